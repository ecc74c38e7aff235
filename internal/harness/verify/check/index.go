package check

import (
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// attempt is an operation, and what has been worked out about it.
type attempt struct {
	*history.Operation
	key     *key
	write   *write // nil for a read
	reply   history.Reply
	carries []*attempt

	snapshot *snapshot // nil unless it is a part of one

	carried         bool  // a later operation sent its token
	chain, position int32 // its place among tokens, if carried
	token           past
	view            *view    // what its reply shows, if anything
	learnt          []*write // the writes that its reply proves
}

// kind is the type of a key, as its commands reveal it.
type kind uint8

const (
	value kind = iota
	hash       // a value is checked as a hash with one nameless field
	redisStream
	tally      // a count whose increments are distinct powers of four, so that a total names them
	count      // any other count
	reservable // a count that takes reservations
)

type key struct {
	name     string
	kind     kind
	attempts []*attempt
	writes   []*write
	byValue  map[string]*write // by the value, entry or amount that it is the first to add
	expires  bool              // some command sets or removes its deadline
	hasBare  bool              // some command on it must see its region
	totals   []*attempt        // the reads of a count, in order of return
	lapsedBy time.Duration     // of a reservable key
	wins     map[[2]*write]*attempt
}

// effect is what a write does.
type effect uint8

const (
	assign   effect = iota // gives a field a value; the later timestamp wins
	erase                  // takes a field's value away; the later timestamp wins
	add                    // adds to a count or a Redis stream
	sweep                  // removes whatever it saw of a hash or a count
	schedule               // sets or removes a deadline
)

// write is all the attempts that together may take effect once.
type write struct {
	*attempt // the first, for the command and the level
	attempts []*attempt
	number   int // its place in key.writes
	effect   effect
	field    string
	value    string
	amount   int64

	possible bool          // some attempt may have taken effect
	earliest time.Duration // when the first such attempt was sent, or when it was redone
	answer   *attempt      // the first to be answered
	witness  *attempt      // the first operation to prove that it took effect
	// destroyedAt is when its last copy was destroyed, or forever.
	destroyedAt time.Duration
	// previous and next are the writes that its ONCE id made before and after it, if the id was redone.
	previous, next *write
	// stamped means that it certainly competes by timestamp. A deletion that
	// found nothing may have left no trace.
	stamped bool
	entry   entryID // of a Redis stream entry, once someone has seen it
	entryBy *attempt

	after past // what it carried, whichever attempt took effect
	// shownBy is, for each region, the first reply there to prove it.
	shownBy map[string]*attempt
	seen    []*attempt // the tokens where it enters a past
	buried  []burial
	// foundGone is the reads that found it to have expired.
	foundGone []*attempt
}

// A burial is a read's finding that a write had been overwritten or removed.
type burial struct {
	write *write
	by    *attempt
	// until is when the finding lapses, because what may have replaced the write was destroyed.
	until time.Duration
}

type syntax struct {
	kind   kind
	words  []int // the numbers of words that are understood
	writes bool
}

var syntaxes = map[string]syntax{
	"GET": {value, []int{2}, false}, "SET": {value, []int{3, 4, 5, 6}, true},
	"PEXPIRE": {value, []int{3}, true}, "PERSIST": {value, []int{2}, true},
	"DEL": {value, []int{2}, true}, "DELIFEQ": {value, []int{3}, true},
	"HGET": {hash, []int{3}, false}, "HGETALL": {hash, []int{2}, false},
	"HLEN": {hash, []int{2}, false}, "HSET": {hash, []int{4}, true}, "HDEL": {hash, []int{3}, true},
	"XRANGE": {redisStream, []int{4}, false}, "XREVRANGE": {redisStream, []int{6}, false},
	"XLEN": {redisStream, []int{2}, false}, "XADD": {redisStream, []int{5}, true},
	"INCRBY": {count, []int{3}, true}, "INCREX": {count, []int{4, 6, 8}, true},
	"SADD":    {count, []int{3}, true}, // see sets.go
	"RESERVE": {reservable, []int{6}, true},
	"CONFIRM": {reservable, []int{3}, true}, "RELEASE": {reservable, []int{3}, true},
}

// index groups the operations by key, and the attempts at each write.
func (c *checker) index() error {
	byName := map[string]*key{}
	for id := range c.record.Operations {
		next, err := c.newAttempt(id)
		if err != nil {
			return err
		}
		if byName[next.Key()] == nil {
			byName[next.Key()] = &key{name: next.Key(), byValue: map[string]*write{}}
			c.keys = append(c.keys, byName[next.Key()])
		}
		next.key = byName[next.Key()]
		next.key.attempts = append(next.key.attempts, next)
		next.key.kind = max(next.key.kind, syntaxes[next.Words[0]].kind)
		next.key.hasBare = next.key.hasBare || next.seesRegion()
		if _, given := next.lifetime(); given {
			next.key.expires = true
		}
		c.attempts = append(c.attempts, next)
		c.settled = c.settled || next.Final
	}
	c.report.Coverage.Keys = len(c.keys)
	for _, key := range c.keys {
		key.groupWrites()
		key.lapsedBy = c.lapsedBy(key)
		if err := key.linkRedoneWrites(); err != nil {
			return err
		}
		if err := key.describeWrites(); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) newAttempt(id int) (*attempt, error) {
	next := &attempt{Operation: &c.record.Operations[id]}
	if next.ID != id || len(next.Words) < 2 || next.Level > command.Strong || !slices.Contains(syntaxes[next.Words[0]].words, len(next.Words)) {
		return nil, fmt.Errorf("operation %d (%v) is not one that the checker understands", id, next.Words)
	}
	if next.DestroyedAt > 0 && (next.strong() || !syntaxes[next.Words[0]].writes) {
		return nil, fmt.Errorf("operation %d is said to be destroyed, which only a causal or eventual write can be", id)
	}
	if next.RedoneAt > 0 && (next.strong() || next.Once == "" || next.Answered() && next.Return < next.RedoneAt) {
		return nil, fmt.Errorf("operation %d cannot be redone: it is strong, has no ONCE id or was answered first", id)
	}
	if next.Bare && next.Once != "" {
		return nil, fmt.Errorf("operation %d is bare, and so cannot have a ONCE id", id)
	}
	for _, giver := range next.Carries {
		if giver < 0 || giver >= id || !c.attempts[giver].Answered() || c.attempts[giver].Return > next.Call {
			return nil, fmt.Errorf("operation %d carries a token that operation %d had not got", id, giver)
		}
		c.attempts[giver].carried = true
		next.carries = append(next.carries, c.attempts[giver])
	}
	if next.Answered() {
		next.reply, _ = history.ParseReply(next.Reply) // checkReplies reports what is malformed
	}
	return next, nil
}

// groupWrites joins attempts that share a ONCE id: from anywhere if strong, within a region if not.
// Those that were redone are a write apart.
func (k *key) groupWrites() {
	type scope struct {
		once, region string
		redoneAt     time.Duration
	}
	groups := map[scope]*write{}
	for _, next := range k.attempts {
		if !syntaxes[next.Words[0]].writes {
			continue
		}
		scope := scope{next.Once, next.Region, next.RedoneAt}
		if next.Level == command.Strong {
			scope.region = ""
		}
		if next.Once == "" || groups[scope] == nil {
			groups[scope] = &write{attempt: next, number: len(k.writes), destroyedAt: forever}
			k.writes = append(k.writes, groups[scope])
		}
		next.write = groups[scope]
		next.write.include(next)
	}
}

// linkRedoneWrites puts the writes that one ONCE id made in the order in which they took effect.
func (k *key) linkRedoneWrites() error {
	for _, w := range k.writes {
		if w.RedoneAt == 0 {
			continue
		}
		for _, other := range k.writes {
			earlier := !other.strong() && other.Once == w.Once && other.Region == w.Region && other.RedoneAt < w.RedoneAt
			if earlier && (w.previous == nil || w.previous.RedoneAt < other.RedoneAt) {
				w.previous = other
			}
		}
		if w.previous == nil || !slices.Equal(w.previous.Words, w.Words) {
			return fmt.Errorf("operation %d is said to be redone, but no other attempt at it came first", w.ID)
		}
		w.previous.next = w
	}
	return nil
}

func (w *write) include(next *attempt) {
	w.attempts = append(w.attempts, next)
	earliest := max(next.Call, next.RedoneAt)
	if !next.Refused() && (!w.possible || earliest < w.earliest) {
		w.possible, w.earliest = true, earliest
	}
	if next.Answered() && (w.answer == nil || next.Return < w.answer.Return) {
		w.answer = next
	}
	if next.DestroyedAt > 0 {
		w.destroyedAt = next.DestroyedAt
	}
}

// describeWrites works out what each write does.
func (k *key) describeWrites() error {
	if k.kind == count && k.isTally() {
		k.kind = tally
	}
	for _, w := range k.writes {
		w.describe()
		w.possible = w.possible && !w.conditionFailed()
		adds := (w.effect == assign || w.effect == add) && w.previous == nil
		switch {
		case w.effect == sweep && (k.kind == redisStream || k.kind >= count), w.effect == assign && k.kind > hash:
			return fmt.Errorf("the checker does not understand %v on this type of key", w.Words)
		case adds && k.kind < count && k.byValue[w.value] != nil:
			return fmt.Errorf("%s is written to %s twice, so a read of it names no one write", w.value, k.name)
		case adds:
			k.byValue[w.value] = w
		}
	}
	return nil
}

func (k *key) isTally() bool {
	var used uint64
	for _, w := range k.writes {
		if w.Words[0] == "DEL" || w.previous != nil {
			continue
		}
		amount, _ := strconv.ParseUint(w.Words[2], 10, 63)
		if bits.OnesCount64(amount) != 1 || bits.TrailingZeros64(amount)%2 != 0 || used&amount != 0 {
			return false
		}
		used |= amount
	}
	return true
}

func (w *write) describe() {
	switch words := w.Words; words[0] {
	case "SET":
		w.effect, w.value = assign, words[2]
	case "HSET":
		w.effect, w.field, w.value = assign, words[2], words[3]
	case "HDEL":
		w.effect, w.field = erase, words[2]
	case "DEL", "DELIFEQ":
		if w.effect = sweep; w.key.kind == value {
			w.effect = erase
		}
	case "RESERVE", "CONFIRM", "RELEASE":
		w.describeReservation()
	case "PEXPIRE", "PERSIST":
		w.effect = schedule
	case "XADD":
		w.effect, w.value = add, words[4]
	case "INCRBY", "SADD":
		w.effect, w.value = add, words[2]
		w.amount, _ = strconv.ParseInt(words[2], 10, 64)
	case "INCREX":
		w.effect = add
		w.amount, _ = strconv.ParseInt(words[3], 10, 64)
	}
}

// option returns the word after name in the command.
func (a *attempt) option(name string) (string, bool) {
	for index := 2; index+1 < len(a.Words); index++ {
		if a.Words[index] == name {
			return a.Words[index+1], true
		}
	}
	return "", false
}

// expected returns the value that a compare-and-set names.
func (a *attempt) expected() (string, bool) {
	if a.Words[0] == "DELIFEQ" {
		return a.Words[2], true
	}
	return a.option("IFEQ")
}

func (w *write) conditionFailed() bool {
	if w.answer == nil {
		return false
	}
	switch reply := w.answer.reply; w.Words[0] {
	case "SET":
		return reply.Nil
	case "DELIFEQ", "PEXPIRE", "PERSIST":
		return reply.Text == "0"
	case "INCREX":
		return len(reply.Items) == 2 && reply.Items[1].Text == "0"
	}
	return false
}

// possibleBy reports whether the write could have taken effect by then.
func (w *write) possibleBy(then time.Duration) bool { return w.possible && w.earliest <= then }

// possibleFor reports whether the write could have been there at some moment of an operation.
func (w *write) possibleFor(a *attempt) bool {
	return w.possibleBy(a.Return) && a.Call <= w.destroyedAt && !w.redoneBy(a.Return)
}

// possibleAt is possibleFor, but asks also that a destroyed write was in the operation's region at the time.
func (w *write) possibleAt(a *attempt) bool {
	if w.destroyedAt == forever || w.Region == a.Region {
		return w.possibleFor(a)
	}
	return w.possibleFor(a) && slices.ContainsFunc(w.attempts, func(own *attempt) bool {
		until, reached := own.CopiesDestroyedAt[a.Region]
		return reached && a.Call <= until
	})
}

// redoneBy reports whether the write's ONCE id had taken effect anew by then. A reply that comes later
// is not of this write, since every machine that had it was stopped before its region could go on.
func (w *write) redoneBy(then time.Duration) bool { return w.next != nil && w.next.RedoneAt <= then }

// outlasts reports whether a copy of the write, if it took effect, was left when an operation ended.
func (w *write) outlasts(a *attempt) bool { return a.Return < w.destroyedAt }

// touches reports whether the write can change a field.
func (w *write) touches(field string) bool { return w.effect == sweep || w.field == field }

func (a *attempt) strong() bool { return a.Level == command.Strong }

// covers reports whether the operation must act on a state that includes its token.
// A write must at every level, so only an eventual read need not.
func (a *attempt) covers() bool {
	return a.Level != command.Eventual || a.write != nil
}
