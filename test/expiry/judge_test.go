package expiry

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// The promises.
const (
	converges      = "copies that have the same writes answer alike"
	staysRemoved   = "what a removal saw never shows again"
	noLoss         = "a write is hidden only by its latest TTL, and by none that was removed in time unless it was told of that"
	extends        = "the latest lifetime keeps whatever was added to the key that it found"
	decides        = "the later of two lifetimes decides when the key goes"
	expires        = "a write is shown only while some lifetime for it runs"
	truthful       = "nothing goes sooner than TTL said, unless an earlier deadline, a SET or a deletion arrives"
	punctual       = "something goes when TTL said, unless a write arrives"
	staysGone      = "what a reader found expired returns only by a write that kept it and that the reader lacked"
	likeRedis      = "a command does to its own copy what it would do in Redis"
	reclaims       = "once all is quiet, a copy stores only what it shows"
	backsUp        = "a backup gives a key no deadline only if some of it really has none, and never an early one"
	staysFiled     = "a key stays filed under the same keeper, and by the same time, until what it hid by then is destroyed"
	collectsUnseen = "collection changes no answer"
	totalsAgree    = "a key's lengths and totals are those of what it shows"
)

// judge holds the requests of one history to the promises.
type judge struct {
	requests []*deed
	story    *strings.Builder
	// broken has the story up to the first breach of each promise, and met counts rare cases.
	broken map[string]string
	met    map[string]int
	// upgrading means that some writes went by the rules from before leases, which gave them other lifetimes.
	upgrading bool
	// takenBeforeLeases has the items that a copy found expired while it went by the earlier rules, which destroy more.
	takenBeforeLeases uint64
}

func (j *judge) expect(promise string, holds bool) {
	if _, known := j.broken[promise]; !holds && !known {
		j.broken[promise] = j.story.String()
	}
}

func (j *judge) expectOf(w *deed, promise string, holds bool) {
	if _, known := j.broken[promise]; !holds && !known {
		j.broken[promise] = fmt.Sprintf("%sThat is wrong for item %d.\n", j.story, bits.Len64(w.item)-1)
	}
}

// promise is what a request's client was entitled to think.
type promise struct {
	adds, sets bool
	// makes means that it made the key, by an addition other than SET.
	makes bool
	// chooses means that it gave the key a lifetime, which lasts until the request's until.
	chooses bool
	// replaces means that it took the place of the lifetimes that it saw: a choice does, a DEL, and a
	// write that fills a key which was emptied before its deadline.
	replaces bool
	// endsLifetime means that it did so with no choice of its own, and found the key or knew of a lifetime that was running.
	endsLifetime bool
	// told has the choices whose deadlines an addition may have found on the key, and lasts is the latest of those ends.
	told  deeds
	lasts moment
}

func (d *deed) knows(other *deed) bool { return d.had.has(other) }
func (v view) has(w *deed) bool        { return v.shown&w.item != 0 }

// known returns the requests that a deed's log had, of which something is true.
func (j *judge) known(by *deed, is func(*deed) bool) (found []*deed) {
	for _, d := range j.requests {
		if by.knows(d) && is(d) {
			found = append(found, d)
		}
	}
	return found
}

func (j *judge) knowsAny(by *deed, is func(*deed) bool) bool {
	return slices.ContainsFunc(j.requests, func(d *deed) bool { return by.knows(d) && is(d) })
}

func (d *deed) removesTTL() bool { return d.verb == del && d.foundTTL }

func isChoice(d *deed) bool { return d.chooses }

// replaced reports whether a reader has a request that took the place of a write's lifetime.
func (j *judge) replaced(w, reader *deed) bool {
	return j.knowsAny(reader, func(c *deed) bool { return c.replaces && c.knows(w) })
}

// removed reports whether a reader has a removal that saw and named an addition, or a later value in its place.
func (j *judge) removed(w, reader *deed) bool {
	return j.knowsAny(reader, func(d *deed) bool {
		assigns := d.adds && d.verb != add && d.name == w.name
		takes := d.verb == del || d.sets || assigns || (d.verb == remove && d.name == w.name)
		return (takes && d.knows(w)) || (assigns && w.verb != add && d.at > w.at)
	})
}

// moved reports whether a reader has a request that took the place of a choice before its deadline.
func (j *judge) moved(c, reader *deed) bool {
	return j.knowsAny(reader, func(d *deed) bool { return d.replaces && d.knows(c) && d.at < c.until })
}

// binding reports whether a choice's deadline holds for a reader: nothing moved it in time, nor took its value away.
func (j *judge) binding(c, reader *deed) bool {
	outdone := j.knowsAny(reader, func(d *deed) bool { return d.chooses && d.at > c.at && d.until < c.until })
	return c.chooses && c.until != never && !j.moved(c, reader) && !outdone && !(c.sets && j.removed(c, reader))
}

// subject reports whether an addition must give way to a choice, which is so if it knew of nothing later.
func (j *judge) subject(w, c *deed) bool {
	later := j.knowsAny(w, func(d *deed) bool { return (d.chooses || d.removesTTL()) && d.at > c.at })
	remade := j.knowsAny(w, func(d *deed) bool { return d.makes && d.knows(c) }) || (w.makes && w.knows(c))
	return !later && !remade
}

func (j *judge) notePromise(d *deed) {
	exists := d.before.shown != 0
	d.adds = d.item != 0 && (d.verb != setNew || !exists)
	d.sets = d.adds && d.verb < put
	d.makes = d.adds && !d.sets && !exists
	d.chooses = d.sets || (d.verb == expire && exists && (d.ruled || d.until != never || d.before.end != never))
	if d.verb == setKeep {
		d.until = d.after.end
	}
	running := func(c *deed) bool {
		cutShort := j.knowsAny(d, func(later *deed) bool { return later.at > c.at && later.until <= d.at && j.binding(later, d) })
		return c.chooses && c.until > d.at && !j.replaced(c, d) && !cutShort
	}
	d.replaces = d.chooses || d.verb == del || (d.makes && j.knowsAny(d, running))
	d.endsLifetime = d.replaces && !d.chooses && (exists || j.knowsAny(d, running))
	d.lasts = never
	if exists && !d.unleased && !d.sets {
		j.noteFound(d)
	}
	if d.chooses {
		d.lasts = d.until
	}
}

// noteFound is for a request to a key that exists, and has had a deadline.
func (j *judge) noteFound(d *deed) {
	d.lasts = 0
	for _, k := range j.known(d, func(k *deed) bool { return (k.adds || k.chooses) && k.lasts > d.at }) {
		if j.replaced(k, d) {
			continue
		}
		lasts := k.lasts
		if k.chooses {
			d.told.add(k)
		}
		for _, c := range j.known(d, isChoice) {
			if k.told.has(c) {
				d.told.add(c)
			}
			if !k.chooses && j.binding(c, d) && k.at < c.until && j.subject(k, c) {
				lasts = min(lasts, c.until)
			}
		}
		d.lasts = max(d.lasts, lasts)
	}
}

func (j *judge) judgeRequest(r *deed) {
	j.notePromise(r)
	var unremoved uint64
	for _, w := range j.known(r, func(w *deed) bool { return w.adds && !j.removed(w, r) }) {
		unremoved |= w.item
		if r.before.has(w) {
			j.expectOf(w, expires, j.mayShow(w, r))
			continue
		}
		j.met["a write was found expired"]++
		j.expectOf(w, noLoss, w.item&j.takenBeforeLeases != 0 || j.mayHide(w, r))
		j.expectOf(w, extends, !j.extended(w, r))
	}
	j.expect(staysRemoved, r.before.shown&^unremoved == 0)
	j.judgeLatestChoice(r)
	j.judgeOwnWrite(r)
	for _, earlier := range j.requests {
		if r.knows(earlier) {
			j.judgePair(earlier, r, unremoved)
		}
	}
	j.requests = append(j.requests, r)
}

// covers reports whether a choice is for a write: it found the write there, or knew neither of it nor that its life of the key had ended.
func (j *judge) covers(x, w *deed) bool {
	took := func(c *deed) bool {
		return (x.sawCome(c) && w.at < c.until && !j.moved(c, x)) || (c.removesTTL() && w.at < c.at)
	}
	return (x.after.has(w) && !j.lingered(w, x)) || (!x.knows(w) && !j.knowsAny(x, took))
}

// outranked reports whether a request had a later choice that did not see one, and so did not go by that one's deadline.
func (j *judge) outranked(c, by *deed) bool {
	return j.knowsAny(by, func(y *deed) bool { return y.chooses && y.at > c.at && !y.knows(c) })
}

// lingered reports whether a request that knew of a deadline found an increment from before it, in a total that had yet to be split there.
func (j *judge) lingered(w, x *deed) bool {
	next := j.known(x, w.isContinuedBy)
	return x.ruled && j.knowsAny(x, func(c *deed) bool {
		unsplit := func(k *deed) bool { return k.at > c.until && k.before.has(w) && (!k.knows(c) || j.outranked(c, k)) }
		return x.sawCome(c) && w.at < c.until && slices.ContainsFunc(next, unsplit)
	})
}

// mayHide reports whether a deadline has come that applies to a write.
func (j *judge) mayHide(w, r *deed) bool {
	var lastCovered moment
	for _, x := range j.known(r, isChoice) {
		// Before leases, a later SET took the place of a deadline that it had not seen.
		outranked := j.upgrading && j.knowsAny(r, func(d *deed) bool { return d.sets && d.at > x.at })
		over := j.knowsAny(r, func(c *deed) bool { return c.chooses && c.at >= x.at && c.until <= w.at })
		stands := x.ruled && !j.upgrading && !over && !j.moved(x, r) && !(x.sets && j.removed(x, r))
		if (x.after.has(w) && !outranked && !j.lingered(w, x)) || (stands && j.covers(x, w)) {
			lastCovered = x.at
		}
	}
	return j.knowsAny(r, func(c *deed) bool {
		if !c.chooses || c.until <= w.at || c.until > r.at || c.at < lastCovered {
			return false
		}
		remade := j.knowsAny(w, func(d *deed) bool { return d.removesTTL() && d.at > c.at }) && w.makes && !w.unleased
		raced := !w.knows(c) && !remade && !j.moved(c, r)
		return c == w || w.told.has(c) || raced || j.upgrading
	})
}

// extended reports whether the latest choice is running, and is of a key that an unseen write was added to.
func (j *judge) extended(w, r *deed) bool {
	choices := j.known(r, isChoice)
	if len(choices) == 0 {
		return false
	}
	last := choices[len(choices)-1]
	if last.until <= r.at || j.replaced(last, r) || last.sets || last.knows(w) {
		return false
	}
	endedSince := j.knowsAny(last, func(c *deed) bool { return c.chooses && w.at < c.until && c.until <= last.at })
	return !endedSince && j.knowsAny(last, func(k *deed) bool { return k.adds && last.after.has(k) && k.at < w.at && k.verb != add })
}

// judgeLatestChoice is for a key that has had nothing but choices since its writes, all of them while it ran.
func (j *judge) judgeLatestChoice(r *deed) {
	choices := j.known(r, isChoice)
	if len(choices) == 0 || r.before.shown == 0 {
		return
	}
	last := choices[len(choices)-1]
	unsettles := func(d *deed) bool {
		return (d.adds && !d.sets && d != last && !last.knows(d)) || (d.replaces && !d.chooses) || (d.chooses && d.until <= last.at)
	}
	if last.until > r.at && !j.knowsAny(r, unsettles) {
		j.expect(decides, r.before.end == last.until)
	}
}

func (d *deed) sawCome(c *deed) bool { return c.chooses && d.knows(c) && c.until <= d.at }

// misled reports whether a request saw a deadline come which a reader knows to have been moved. It then covers what it found expired.
func (j *judge) misled(d, reader *deed) bool {
	return j.knowsAny(d, func(c *deed) bool { return d.sawCome(c) && !j.moved(c, d) && !j.binding(c, reader) })
}

// carriers returns the additions whose lease is a write's too. A log's writes are shown from one on, so those are
// the log's earlier ones, itself, and the later ones that found it there.
func (j *judge) carriers(w, reader *deed) []*deed {
	return j.known(reader, func(k *deed) bool {
		return k.adds && !k.chooses && k.origin == w.origin && (k.after.has(w) || k.at < w.at)
	})
}

// mayShow reports whether some lifetime for a write is running.
func (j *judge) mayShow(w, r *deed) bool {
	came := j.known(r, func(c *deed) bool { return c.until <= r.at && j.binding(c, r) })
	for _, x := range j.known(r, func(x *deed) bool { return x.chooses || (x.replaces && x.makes) }) {
		// A later choice that has run out takes hold, even if it did not see this one.
		cutShort := slices.ContainsFunc(came, func(c *deed) bool { return c.at > x.at })
		sawTaken := slices.ContainsFunc(came, func(c *deed) bool {
			outranked := j.knowsAny(x, func(y *deed) bool { return y.chooses && y.at > c.at && !y.sawCome(c) })
			return x.sawCome(c) && w.at < c.until && !outranked
		})
		sawDeleted := x.sets && j.knowsAny(x, func(d *deed) bool { return d.removesTTL() && w.at < d.at })
		covers := (x.chooses && x.after.has(w)) || (!sawTaken && (j.misled(x, r) || (x.chooses && !x.knows(w) && !sawDeleted)))
		if covers && x.lasts > r.at && !cutShort && !j.replaced(x, r) {
			return true
		}
	}
	for _, k := range j.carriers(w, r) {
		taken := slices.ContainsFunc(came, func(c *deed) bool { return min(w.at, k.at) < c.until && j.subject(k, c) })
		if k.lasts > r.at && !taken && ((k.unleased && !j.accountedFor(k, r)) || !j.replaced(k, r)) {
			return true
		}
	}
	// A running total is split where its log found it hidden, or another region saw it pass a deadline. Otherwise an increment shows with the next.
	next := j.known(r, w.isContinuedBy)
	return len(next) > 0 && next[0].before.has(w) && !j.mustSplit(w, next[0], r) && j.mayShow(next[0], r)
}

// mustSplit reports whether a reader's region got the next increment after one singly, when it had a deadline between the two.
func (j *judge) mustSplit(w, next, r *deed) bool {
	had := next.singlyAfter[r.origin]
	between := func(c *deed) bool {
		replaced := j.knowsAny(r, func(d *deed) bool { return had.has(d) && d.replaces && d.knows(c) })
		return had.has(c) && w.at < c.until && c.until <= next.at && j.binding(c, r) && !replaced
	}
	return r.origin != strong && r.verb != correct && !j.upgrading && w.ruled && j.knowsAny(r, between)
}

// accountedFor reports whether a reader has a request that says that it saw a write with no lease. A DEL or a refill does.
// Of a strong write the key's first choice does too, but a DEL that did not find it there needs a region's correction.
func (j *judge) accountedFor(w, reader *deed) bool {
	corrected := w.origin != strong || (reader.origin != strong && reader.verb != correct)
	return j.knowsAny(reader, func(d *deed) bool {
		if w.origin == strong && d.before.has(w) && (d.verb == del || (d.verb == expire && d.chooses && d.unleased)) {
			return true
		}
		return corrected && d.knows(w) && (d.verb == del || (d.makes && d.replaces))
	})
}

// isContinuedBy reports whether a later increment is in the same running total.
func (d *deed) isContinuedBy(later *deed) bool {
	return d.verb == add && later.verb == add && later.origin == d.origin && later.name == d.name && later.at > d.at
}

// revives reports whether a request can have brought back a write that reader a found expired, for reader b.
// It takes a choice that may cover the write, an addition by the write's own log, or the removal of a deadline before it came.
func (j *judge) revives(d, w, a, b *deed) bool {
	movedInTime := j.knowsAny(d, func(c *deed) bool { return c.chooses && a.knows(c) && d.at < c.until && c.until <= a.at })
	if d.replaces && (movedInTime || j.misled(d, b)) {
		return true
	}
	if !d.chooses {
		return d.adds && d.origin == w.origin && d.after.has(w)
	}
	unseen := !d.knows(w) || j.knowsAny(b, func(k *deed) bool { return w.isContinuedBy(k) && k.before.has(w) && !d.knows(k) })
	return d.after.has(w) || unseen
}

func (j *judge) judgeOwnWrite(r *deed) {
	if r.verb == correct { // it may bring the end forward, and what that hides is judged at the next request
		j.expect(likeRedis, r.after.shown&^r.before.shown == 0)
		return
	}
	want := r.before.shown
	for _, w := range j.requests {
		if w.adds && w.name == r.name && (r.verb == put || r.verb == remove) {
			want &^= w.item
		}
	}
	switch {
	case r.sets:
		want = r.item
	case r.adds:
		want |= r.item
	case r.verb == del:
		want = 0
	}
	j.expect(likeRedis, r.after.shown == want)
	switch {
	case want == 0:
		j.expect(likeRedis, r.after.end == 0)
	case r.verb == expire || (r.sets && r.verb != setKeep):
		j.expect(likeRedis, r.after.end == r.until)
	case r.before.shown == 0:
		j.expect(likeRedis, r.after.end == never)
	default:
		j.expect(likeRedis, r.after.end >= r.before.end)
	}
}

// judgePair is for a request b that has the token of an earlier one, a. Unremoved is the writes that b has no removal of.
func (j *judge) judgePair(a, b *deed, unremoved uint64) {
	news := j.known(b, func(d *deed) bool { return d != a && !a.knows(d) })
	anyNews := func(is func(*deed) bool) bool { return slices.ContainsFunc(news, is) }

	for _, w := range j.known(a, func(w *deed) bool { return w.adds && !a.after.has(w) && b.before.has(w) }) {
		j.met["an expired write returned"]++
		j.expectOf(w, staysGone, anyNews(func(d *deed) bool { return j.revives(d, w, a, b) }))
	}

	lost := a.after.shown & unremoved &^ b.before.shown
	if a.after.shown != 0 && b.at >= a.after.end {
		j.expect(punctual, lost != 0 || anyNews(func(d *deed) bool { return d.verb != get }))
		return
	}
	j.expect(truthful, lost == 0 || anyNews(func(d *deed) bool {
		return d.sets || (d.chooses && d.until <= b.at) || d.endsLifetime || d.verb == correct
	}))
}
