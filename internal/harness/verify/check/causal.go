package check

import (
	"cmp"
	"slices"
	"time"
)

// checkReads goes through the answers in the order that they came, building
// each one's true past and holding the reply to it.
func (c *checker) checkReads() {
	answered := slices.DeleteFunc(slices.Clone(c.attempts), func(a *attempt) bool { return !a.Answered() })
	slices.SortStableFunc(answered, func(a, b *attempt) int { return cmp.Compare(a.Return, b.Return) })
	for _, a := range answered {
		if a.write != nil {
			a.acknowledge()
		}
		if a.snapshot != nil {
			c.decodeTogether(a.snapshot)
		} else if a.write == nil || a.write.answer == a {
			a.view = c.decode(a)
		}
		var buried []burial
		if a.view != nil {
			buried = c.judge(a)
		}
		c.issueToken(a, buried)
	}
}

func (a *attempt) acknowledge() {
	w := a.write
	w.fixPast(a.Return)
	if w.possible {
		a.learn(w)
		w.stamped = w.stamped || w.effect == assign || w.effect == erase && a.reply.Text != "0"
	}
}

// judgement holds one reply to the writes that it must reflect.
type judgement struct {
	*checker
	read     *attempt
	promise  Promise
	known    past
	required []*write
	deduced  []*write // deletions that the reply shows, as nothing else explains what it lacks
}

// judge checks a reply, and returns the writes that it shows to have been replaced.
func (c *checker) judge(read *attempt) (buried []burial) {
	for _, w := range read.view.shown {
		read.learn(w)
		w.stamped = w.effect == assign
	}
	j := c.newJudgement(read)
	switch {
	case read.key.kind == reservable:
		j.checkStock()
		return nil
	case read.view.totalOnly && read.key.kind <= hash:
		j.checkFieldCount()
		return nil
	case read.view.totalOnly:
		j.checkTotal()
		return nil
	case read.key.expires:
		j.judgeExpiring()
		return nil
	case read.key.kind == redisStream && read.view.from == entryID{}:
		j.checkTotalHasNotFallen(int64(len(read.view.shown)))
	}
	for _, w := range read.view.shown {
		j.checkStillLive(w)
		if _, compares := read.expected(); compares && j.noteWin(read.write, w) {
			buried = append(buried, burial{w, read, forever})
		}
	}
	for _, w := range j.required {
		if read.view.spans(w) && !read.view.shows(w) && j.checkAbsence(w) {
			buried = append(buried, burial{w, read, j.replacedUntil(w)})
		}
	}
	return buried
}

// newJudgement finds what a reply must reflect. At every level that is all that
// the writes which it shows depend on, and for a strong or causal one its token
// too. For a final read it is every write that anyone knows of.
func (c *checker) newJudgement(read *attempt) *judgement {
	j := &judgement{checker: c, read: read, promise: Causal}
	if read.Final {
		j.promise = Durable
	} else if read.covers() {
		j.known = read.actsOn()
	}
	if read.seesRegion() {
		j.promise = Regional
	}
	if read.snapshot != nil {
		j.promise = Snapshot
		j.known = j.known.join(read.snapshot.known)
	}
	if read.Fresh != 0 {
		j.promise = Fresh
	}
	for _, w := range read.view.shown {
		j.known = j.known.join(w.dependencies())
	}
	j.findRequired()
	for deletion := j.nextDeduced(); deletion != nil; deletion = j.nextDeduced() {
		deletion.fixPast(read.Return)
		j.known = j.known.join(deletion.dependencies())
		j.deduced = append(j.deduced, deletion)
		j.findRequired()
	}
	return j
}

func (j *judgement) findRequired() {
	j.required = j.required[:0]
	for _, w := range j.read.key.writes {
		owed := j.read.Final || j.known.holds(w) || w.owedTo(j.read) || w.olderThanBoundOf(j.read)
		known := w.witness != nil && w.outlasts(j.read) && owed
		if w != j.read.write && known || slices.Contains(j.deduced, w) {
			j.required = append(j.required, w)
		}
	}
}

// nextDeduced returns a deletion that is not yet required, though it alone can explain why the reply lacks a write.
func (j *judgement) nextDeduced() *write {
	view := j.read.view
	for _, w := range j.required {
		removed := w.effect == add || w.effect == assign && view.holder(w.field) == nil
		if !removed || !view.spans(w) || view.shows(w) {
			continue
		}
		removers := j.removersOf(w)
		if len(removers) == 1 && !slices.Contains(j.required, removers[0]) {
			return removers[0]
		}
	}
	return nil
}

// replacerOf returns a required write that has certainly overwritten or removed another, or nil.
func (j *judgement) replacerOf(w *write) *write {
	for _, later := range j.required {
		replaces := later.effect != add && later.touches(w.field)
		if replaces && w.precedes(later) {
			return later
		}
	}
	return nil
}

// checkStillLive rejects a shown write that the reader knows to have been replaced.
func (j *judgement) checkStillLive(shown *write) {
	if later := j.replacerOf(shown); later != nil {
		j.violate(j.promise, func() []*attempt {
			return append(j.read.why(later, j.known), later.why(shown, later.after)...)
		}, "#%d shows %s, though it must reflect #%d, which replaced it", j.read.ID, shown.value, later.ID)
		return
	}
	index := slices.IndexFunc(shown.buried, func(b burial) bool {
		return j.read.Return < b.until && (j.read.Final || j.known.has(b.by))
	})
	if index >= 0 {
		earlier := shown.buried[index].by
		j.violate(j.promise, func() []*attempt {
			if j.read.Final {
				return append(earlier.why(shown, earlier.token), j.read)
			}
			return append(earlier.why(shown, earlier.token), trail(j.read, earlier)...)
		}, "#%d goes back to %s, which #%d had found replaced", j.read.ID, shown.value, earlier.ID)
	}
}

// checkAbsence looks for the reason why a required write is not shown, and
// reports whether it has been overwritten or removed.
func (j *judgement) checkAbsence(missing *write) bool {
	if missing.effect != add {
		if winner := j.read.view.holder(missing.field); winner != nil && missing.stamped {
			return j.noteWin(winner, missing)
		}
	}
	if missing.effect != add && missing.effect != assign {
		return false
	}
	switch removers := j.removersOf(missing); {
	case len(removers) == 0:
		j.violate(j.promise, func() []*attempt { return j.read.why(missing, j.known) },
			"#%d lacks the write of #%d, which it must reflect and nothing could have removed", j.read.ID, missing.ID)
		return false
	case len(removers) == 1:
		// There is no other explanation, so the reader has seen this deletion.
		j.read.learn(removers[0])
		if removers[0].effect == erase {
			removers[0].stamped = true
			j.noteWin(removers[0], missing)
		}
	}
	return true
}

// replacedUntil returns the earliest that what explains a write's absence can have been destroyed.
func (j *judgement) replacedUntil(missing *write) time.Duration {
	if winner := j.read.view.holder(missing.field); winner != nil && missing.effect != add {
		return winner.destroyedAt
	}
	until := forever
	for _, remover := range j.removersOf(missing) {
		until = min(until, remover.destroyedAt)
	}
	return until
}

// removersOf returns the deletions that could explain why a write is not shown.
func (j *judgement) removersOf(missing *write) (removers []*write) {
	for _, w := range j.read.key.writes {
		deletes := w.effect == erase || w.effect == sweep
		if !deletes || w == j.read.write || !w.touches(missing.field) || !w.possibleFor(j.read) {
			continue
		}
		// Resetting a count takes only the increments that it saw. A field is
		// different: what was deleted there may be a later-stamped value that hides this one.
		tooEarly := missing.effect == add && w.witness != nil && w.witness.Return < missing.earliest
		overwritten := slices.ContainsFunc(j.required, func(later *write) bool {
			return later.effect == assign && later.field == missing.field && w.precedes(later)
		})
		if !tooEarly && !overwritten {
			removers = append(removers, w)
		}
	}
	return removers
}

// noteWin records that one write beat another, for checkOrder. It reports
// whether the loser is a value that must never come back.
func (j *judgement) noteWin(winner, loser *write) bool {
	key := j.read.key
	if key.wins == nil {
		key.wins = map[[2]*write]*attempt{}
	}
	if pair := [2]*write{loser, winner}; key.wins[pair] == nil {
		key.wins[pair] = j.read
	}
	return loser.effect == assign
}
