package cell

import (
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
)

// A member of a sorted set is a cell that has only tallies. An origin has one for the scores that it has assigned, and
// one for its increments. A removal resets the tallies that it saw, and so takes nothing else. A value would not do:
// its tombstone beats every earlier write, seen or not.
//
//  1. The exact score is the latest assignment that is not reset, or zero, plus all the increments that are not.
//     Nothing in it is rounded, so neither the order of merges nor a reset can leave an error behind.
//  2. Redis rounds after each increment. So an increment also records what it answered, and the exact score that this
//     stood for. A reader gets the latest increment's answer while the exact score still rounds to the same float.
//  3. Otherwise there was a concurrent write, and a reader gets the exact score, rounded once.
//
// Only an assignment can be infinite, and only one counts. So no merge can make a score that is not a number.

// tallyKind says what the amounts of a tally mean. The numbers are stored. Before version.Third all are counting.
type tallyKind uint8

const (
	counting  tallyKind = iota // the total of some integers
	assigning                  // the bits of the last score assigned
	adding                     // the bits of the score that the last increment answered
	carrying                   // as counting, in 128 bits, from version.Sixth on
)

// increments is what a sum of the kind adding has besides its amount. It is never changed.
type increments struct {
	total exact
	// basis is the member's exact score just after the last of them, rounded.
	basis float64
}

// incrementsBytes is about what one takes when it is encoded, but for the digits of a long total.
const incrementsBytes = 16

func (s sum) score() float64 { return math.Float64frombits(uint64(s.amount)) }

func (s sum) added() increments {
	if s.increments == nil {
		return increments{}
	}
	return *s.increments
}

// amountOf gives both zeros the same bits, since they are one score.
func amountOf(score float64) int64 {
	if score == 0 {
		return 0
	}
	return int64(math.Float64bits(score))
}

func (t *tally) live() bool { return t.total.stamp > t.reset.stamp }

// follows orders tallies by their last writes. Any follows nil.
func (t *tally) follows(other *tally) bool {
	if other == nil || t.total.stamp > other.total.stamp {
		return true
	}
	return t.total.stamp == other.total.stamp && t.origin > other.origin
}

// addedBytes is what a tally of the kind adding takes beyond tallyBytes. A reset does not make it more.
func (t *tally) addedBytes() int {
	sums := 2 + len(t.steps.list()) + len(t.splits.list())
	return sums * (incrementsBytes + max(t.total.added().total.longBytes(), t.reset.added().total.longBytes()))
}

func (c Cell) scored() bool { return len(c.tallies) > 0 && !c.tallies[0].kind.counts() }

// Score returns the score of a sorted set's member, or zero if it is not live.
func (c Cell) Score() float64 {
	score, lastAdded := c.exactScore(0)
	if lastAdded != nil && lastAdded.total.added().basis == score {
		return lastAdded.total.score()
	}
	return score
}

// exactScore returns the exact score plus a finite change, rounded, and the tally of the latest live increment or nil.
func (c Cell) exactScore(change float64) (score float64, lastAdded *tally) {
	var total exact
	var lastAssigned *tally
	for index := range c.tallies {
		t := &c.tallies[index]
		switch {
		case !t.live():
		case t.kind == assigning && t.follows(lastAssigned):
			lastAssigned = t
		case t.kind == adding:
			total = total.plus(t.total.added().total).plus(t.reset.added().total.negated())
			if t.follows(lastAdded) {
				lastAdded = t
			}
		}
	}
	if lastAssigned != nil {
		score = lastAssigned.total.score()
	}
	if math.IsInf(score, 0) {
		return score, lastAdded
	}
	return total.plus(exact{short: score}).plus(exact{short: change}).rounded(), lastAdded
}

// SetScore returns the write that gives a member a score, which must be a number.
func (c Cell) SetScore(by Author, score float64) Cell {
	written := Cell{tallies: c.resetTallies()}
	own := written.ownTally(by, assigning)
	own.total = sum{stamp: by.Stamp, amount: amountOf(score)}
	index, found := findTally(written.tallies, &own)
	if found {
		written.tallies[index] = own
	} else {
		written.tallies = slices.Insert(written.tallies, index, own)
	}
	return written
}

// AddScore returns the write that adds to a member's score, and the new score. If that is not a number, the write is
// zero. An infinite change is an assignment.
func (c Cell) AddScore(by Author, change float64) (written Cell, score float64) {
	score = c.Score() + change
	if math.IsNaN(score) {
		return Cell{}, score
	}
	if math.IsInf(change, 0) {
		return c.SetScore(by, score), score
	}
	basis, _ := c.exactScore(change)
	own := c.ownTally(by, adding)
	total := own.total.added().total.plus(exact{short: change})
	own.total = sum{stamp: by.Stamp, amount: amountOf(score), increments: &increments{total, basis}}
	return Cell{tallies: []tally{own}}, score
}

// encodeIncrements writes the rest of a tally of the kind adding.
func (t *tally) encodeIncrements(w *wire.Writer) {
	t.total.added().encode(w)
	t.reset.added().encode(w)
}

func (added increments) encode(w *wire.Writer) {
	added.total.encode(w)
	w.Fixed(math.Float64bits(added.basis))
}

func decodeIncrements(r *wire.Reader) increments {
	return increments{decodeExact(r), math.Float64frombits(r.Fixed())}
}

// decodeScored reads the rest of a tally of scores, and checks it.
func (t *tally) decodeScored(r *wire.Reader) {
	if math.IsNaN(t.total.score()) || math.IsNaN(t.reset.score()) {
		r.Fail()
	}
	if t.kind != adding {
		return
	}
	both := new([2]increments)
	for index := range both {
		both[index] = decodeIncrements(r)
	}
	t.total.increments = &both[0]
	t.reset.increments = &both[1]
}
