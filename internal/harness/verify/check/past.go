package check

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// past is the true content of a token. Tokens are strung into chains, each one
// including the one before it, so a past is a position on every chain. A write
// is in a past if some token where it was seen is. A past is never changed in place.
type past []int32

func (p past) has(token *attempt) bool {
	return int(token.chain) < len(p) && p[token.chain] >= token.position
}

// find returns one of the tokens that the past has, or nil.
func (p past) find(tokens []*attempt) *attempt {
	for _, token := range tokens {
		if p.has(token) {
			return token
		}
	}
	return nil
}

func (p past) holds(w *write) bool { return p.find(w.seen) != nil }

func (p past) join(other past) past {
	if len(p) < len(other) {
		p, other = other, p
	}
	copied := false
	for chain, position := range other {
		if position > p[chain] {
			if !copied {
				p, copied = slices.Clone(p), true
			}
			p[chain] = position
		}
	}
	return p
}

func (p past) meet(other past) past {
	met := make(past, min(len(p), len(other)))
	for chain := range met {
		met[chain] = min(p[chain], other[chain])
	}
	return met
}

// sent returns the past that the operation carried.
func (a *attempt) sent() past {
	var sent past
	for _, giver := range a.carries {
		sent = sent.join(giver.token)
	}
	return sent
}

// actsOn returns the past that a covering operation's reply must reflect.
func (a *attempt) actsOn() past {
	if a.write != nil {
		return a.write.after
	}
	return a.sent()
}

// fixPast settles what a write carried, the first time that its result is
// known. Any attempt sent by then may be the one that counted, so only what
// they all carried is certain.
func (w *write) fixPast(now time.Duration) {
	if w.after != nil {
		return
	}
	for _, attempt := range w.attempts {
		if attempt.Refused() || attempt.Call > now {
			continue
		}
		if w.after == nil {
			w.after = append(past{}, attempt.sent()...)
		} else {
			w.after = w.after.meet(attempt.sent())
		}
	}
}

// dependencies returns what must be visible wherever the write is.
func (w *write) dependencies() past {
	if w.Level == command.Eventual { // even one that waits for its token is not promised to pass it on
		return nil
	}
	return w.after
}

// precedes reports whether w is certainly ordered before later: it was in the
// token, or was owed to a bare write, or both are strong and w was over before later began.
func (w *write) precedes(later *write) bool {
	if w.owedTo(later.attempt) && w.destroyedAt == forever {
		return true
	}
	return later.after.holds(w) || w.strong() && later.strong() && w.witness != nil && w.witness.Return < later.earliest
}

// learn notes that the operation's reply proves a write.
func (a *attempt) learn(w *write) {
	w.fixPast(a.Return)
	if w.witness == nil {
		w.witness = a
	}
	w.noteShown(a)
	a.learnt = append(a.learnt, w)
}

// issueToken gives an answered operation its token: what it carried, what it
// learnt, and what that depended on.
func (c *checker) issueToken(a *attempt, buried []burial) {
	if !a.carried {
		return
	}
	inherited := a.sent()
	for _, w := range a.learnt {
		inherited = inherited.join(w.dependencies())
	}
	a.chain, a.position = int32(len(c.chains)), 1
	for _, giver := range a.carries {
		if giver.Client == a.Client && c.chains[giver.chain] == giver {
			a.chain, a.position = giver.chain, giver.position+1
		}
	}
	if a.position == 1 {
		c.chains = append(c.chains, a)
	}
	c.chains[a.chain] = a
	a.token = make(past, len(c.chains))
	copy(a.token, inherited)
	a.token[a.chain] = a.position

	for _, w := range a.learnt {
		if !a.token.holds(w) {
			w.seen = append(w.seen, a)
		}
	}
	for _, found := range buried {
		implies := func(earlier burial) bool { return earlier.until >= found.until && a.token.has(earlier.by) }
		if w := found.write; !slices.ContainsFunc(w.buried, implies) {
			w.buried = append(w.buried, found)
		}
	}
}

// trail returns the steps by which origin's token reached an operation: each
// read of a dependent write, and each handing over of a token.
func trail(from, origin *attempt) []*attempt {
	steps := []*attempt{from}
	if origin == nil {
		return steps
	}
	for from != nil && from != origin {
		previous := from
		if from = previous.stepTowards(origin); from != nil && (from.Client != previous.Client || !slices.Contains(previous.carries, from)) {
			steps = append(steps, previous, from)
		}
	}
	return append(steps, origin)
}

func (a *attempt) stepTowards(origin *attempt) *attempt {
	for _, giver := range a.carries {
		if giver.token.has(origin) {
			return giver
		}
	}
	for _, w := range a.learnt {
		if w != a.write && w.dependencies().has(origin) {
			return w.attempts[slices.IndexFunc(w.attempts, func(a *attempt) bool { return !a.Refused() })]
		}
	}
	return nil
}

// why returns the operations that put a write in a past of a's. If it is not
// there, it is known by its first witness alone.
func (a *attempt) why(w *write, known past) []*attempt {
	steps := append(trail(a, known.find(w.seen)), w.attempts...)
	if w.owedTo(a) {
		steps = append(steps, w.shownBy[a.Region])
	}
	if w.olderThanBoundOf(a) {
		steps = append(steps, w.answer)
	}
	if w.witness != nil && !known.holds(w) {
		steps = append(steps, w.witness)
	}
	return steps
}
