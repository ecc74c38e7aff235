package check

import (
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

// These checks are for keys that get deadlines. Clocks may be wrong by any amount, so they mostly ask only that a
// lifetime of a year or more does not end. Nothing deletes such a key, and each HSET names a new field, so whatever is
// missing from a hash has expired. A value that expires is a lock, and has only strong writes. If the history knows the
// clocks' errors, a lock must not go earlier than those allow.
const longLifetime = 365 * 24 * time.Hour

// lifetime returns the one that a command gives its key. That of PERSIST is forever.
func (a *attempt) lifetime() (lifetime time.Duration, given bool) {
	var milliseconds string
	switch a.Words[0] {
	case "SET":
		milliseconds, given = a.option("PX")
	case "PERSIST":
		return forever, true
	case "PEXPIRE":
		milliseconds = a.Words[2]
		given = true
	}
	number, _ := strconv.ParseInt(milliseconds, 10, 64)
	return time.Duration(number) * time.Millisecond, given
}

// dooms reports whether a command gives its key a deadline that may come.
func (a *attempt) dooms() bool {
	lifetime, given := a.lifetime()
	return given && lifetime < longLifetime
}

// judgeExpiring is the rest of judge for a key that gets deadlines.
func (j *judgement) judgeExpiring() {
	read := j.read
	for _, shown := range read.view.shown {
		j.checkStaysGone(shown)
	}
	for _, w := range j.required {
		if w.effect != assign || read.view.holder(w.field) != nil {
			continue
		}
		explains := func(e *write) bool { return j.mayHaveExpiredBy(w, e) }
		if !slices.ContainsFunc(read.key.writes, explains) {
			j.violate(Expiry, func() []*attempt { return append(read.why(w, j.known), read.key.writesBy(read)...) },
				"#%d lacks the write of #%d, which no deadline can have removed", read.ID, w.ID)
		} else if read.covers() {
			w.foundGone = append(w.foundGone, read)
		}
	}
}

// mayHaveExpiredBy reports whether the deadline of e can explain why the read lacks a write.
func (j *judgement) mayHaveExpiredBy(missing, e *write) bool {
	writes := j.read.key.writes
	if !e.dooms() || !e.possibleBy(j.read.Return) {
		return false
	}
	// A write that follows the key's end is later than the deadline, if that can only be this one.
	another := func(other *write) bool { return other != e && other.dooms() }
	followed := func(gone *attempt) bool {
		return missing.sentAfter(gone) && !j.record.LostBetween(gone.Call, j.read.Return)
	}
	cameAfterEnd := func(old *write) bool { return slices.ContainsFunc(old.foundGone, followed) }
	if !slices.ContainsFunc(writes, another) && slices.ContainsFunc(writes, cameAfterEnd) {
		return false
	}
	for _, extension := range j.required {
		if extension.effect != schedule || extension.dooms() || !e.precedes(extension) {
			continue
		}
		// Before leases, even a write whose condition failed destroys what it finds gone. With them, the extension keeps
		// all that it found. So it can have missed a write only if another had filled the key again before it.
		mayHaveFoundItGone := func(other *write) bool {
			between := !other.precedes(e) && !extension.precedes(other)
			if j.record.Leases {
				between = between && other.effect == assign && (extension.answer == nil || other.Call <= extension.answer.Return)
			}
			return other != e && other != extension && other.Call <= j.read.Return && between
		}
		if !slices.ContainsFunc(writes, mayHaveFoundItGone) {
			return false
		}
	}
	return true
}

// sentAfter reports whether the write's token includes a read's. One that is being judged has none yet.
func (w *write) sentAfter(read *attempt) bool { return read.token != nil && w.after.has(read) }

// checkStaysGone rejects a write that the reader knows to have expired, unless another can have brought it back.
// With leases, only a change of lifetime can.
func (j *judgement) checkStaysGone(shown *write) {
	read := j.read
	for _, gone := range shown.foundGone {
		inToken := gone.carried && j.known.has(gone)
		agreed := gone.strong() && read.strong() && gone.Return < read.Call
		if !agreed && (!inToken || j.record.LostBetween(gone.Call, read.Return)) {
			continue
		}
		revives := func(w *write) bool {
			mayRevive := !j.record.Leases || w.effect == schedule
			possible := w.possibleBy(read.Return) || j.mayHavePersistedUnawares(w, gone)
			return mayRevive && possible && !gone.sent().holds(w) && !w.sentAfter(gone)
		}
		if !slices.ContainsFunc(read.key.writes, revives) {
			j.violate(Expiry, func() []*attempt { return append(read.key.writesBy(read), gone, read) },
				"#%d shows %s, which #%d had found gone", read.ID, shown.value, gone.ID)
			return
		}
	}
}

// mayHavePersistedUnawares reports whether a write is a PERSIST that answered 0, and may have outranked a deadline that it had
// not heard of, after a read had found the key gone. One that follows every deadline answered so because the key was gone,
// or had been given no TTL since. One that found no key wrote nothing, and nor did any before version 6.
func (j *judgement) mayHavePersistedUnawares(w *write, gone *attempt) bool {
	if w.Words[0] != "PERSIST" || !w.conditionFailed() || w.Call > j.read.Return {
		return false
	}
	answered := w.answer.Return
	unheard := func(e *write) bool { return e.dooms() && e.possibleBy(answered) && !e.precedes(w) }
	mayHaveFound := func(held *write) bool {
		stillGone := func(read *attempt) bool { return w.sentAfter(read) && !j.record.LostBetween(read.Call, answered) }
		return held.effect == assign && held.possibleBy(answered) && !slices.ContainsFunc(held.foundGone, stillGone)
	}
	readerHadIt := w.answer.carried && w.answer.token != nil && gone.sent().has(w.answer) && !j.record.LostBetween(w.Call, j.read.Return)
	return j.record.Rulings && answered >= j.record.RulingsFrom && !readerHadIt &&
		slices.ContainsFunc(w.key.writes, unheard) && slices.ContainsFunc(w.key.writes, mayHaveFound)
}

// writesBy returns the attempts to write the key that were sent before a read ended.
func (k *key) writesBy(read *attempt) []*attempt {
	return slices.DeleteFunc(slices.Clone(k.attempts), func(a *attempt) bool { return a.write == nil || a.Call > read.Return })
}

// lock is the agreed state of a value that expires. If it is doomed, it may be gone once its deadline has come.
type lock struct {
	holder string
	doomed bool
	// deadline counts from when its write was first sent. passed is the latest by which the key has gone.
	deadline, passed time.Duration
}

// checkLock checks that a lock's strong operations are linearizable.
func (c *checker) checkLock(key *key) {
	var operations []porcupine.Operation
	var evidence []*attempt
	add := func(a *attempt, from, until time.Duration) {
		operations = append(operations, porcupine.Operation{Input: a, Call: int64(from), Return: int64(until)})
		evidence = append(evidence, a)
	}
	for _, read := range key.attempts {
		if read.write == nil && read.strong() && read.Answered() {
			add(read, read.Call, read.Return)
		}
	}
	for _, w := range key.writes {
		switch {
		case !w.strong():
			c.undecided("%s is a value that expires, and has a weaker write", key.name)
			return
		case w.answer != nil:
			add(w.answer, w.earliest, w.answer.Return)
		case w.possible:
			add(w.attempt, w.earliest, forever)
		}
	}
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{lock{}} }, Step: c.stepLock}
	if porcupine.CheckOperations(model.ToModel(), operations) {
		c.report.Coverage.LinearizedKeys++
	} else {
		c.violate(Linearizable, just(evidence...), "the strong operations on the lock %s fit no order and time", key.name)
	}
}

func (c *checker) stepLock(before, input, _ any) (after []any) {
	a := input.(*attempt)
	starts := []lock{before.(lock)}
	if starts[0].doomed {
		starts = append(starts, lock{passed: max(starts[0].passed, starts[0].deadline)})
	}
	for _, start := range starts {
		next, reply := start.apply(a)
		if !a.Answered() || (reply == a.reply.Text && c.record.MayHaveCome(start.passed, a.Return)) {
			after = append(after, next)
		}
	}
	return after
}

// apply takes GET, SET with NX and PX, or PEXPIRE. A reply of nil is empty.
func (l lock) apply(a *attempt) (next lock, reply string) {
	switch name := a.Words[0]; {
	case name == "GET":
		return l, l.holder
	case name == "SET" && l.holder == "":
		return l.heldBy(a.Words[2], a), "OK"
	case name == "SET":
		return l, ""
	case l.holder == "":
		return l, "0"
	}
	return l.heldBy(l.holder, a), "1"
}

func (l lock) heldBy(holder string, a *attempt) lock {
	lifetime, _ := a.lifetime()
	return lock{holder: holder, doomed: a.dooms(), deadline: a.write.earliest + lifetime, passed: l.passed}
}

// expiredSince reports whether a read can differ from an earlier one only because its key has expired in between.
func (a *attempt) expiredSince(earlier *attempt) bool {
	empty := a.reply.Text == "" && len(a.reply.Items) == 0
	return a.key.expires && empty && a.strong() && a.Call >= earlier.Return
}
