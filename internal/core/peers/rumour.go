package peers

import (
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/version"
)

// Some clients go on with a transaction whose WATCH they have left at another node, or at an earlier boot of this one.
// Only a cluster that has such clients should pay for guarding against that, so frames spread the word that it has.

// A hop says how a node knows. It passes on only the first two, so the rumour cannot keep itself alive.
type hop uint8

const (
	unheard hop = iota
	firstHand
	secondHand
	thirdHand
)

// rumourLasts is for each hop. It far outlasts the time from a WATCH to its EXEC, even across a restart.
const rumourLasts = 10 * time.Minute

type rumour struct {
	raised, known, inherited atomic.Bool
	until                    [thirdHand + 1]time.Duration // by hop
}

// tell returns the hop for a frame.
func (r *rumour) tell(now time.Duration, active version.Number) hop {
	if !r.known.Load() && !r.raised.Load() {
		return unheard
	}
	if r.raised.Swap(false) {
		r.until[firstHand] = now + rumourLasts
	}
	r.known.Store(now < max(r.until[firstHand], r.until[secondHand], r.until[thirdHand]))
	for _, way := range [...]hop{firstHand, secondHand} {
		if now < r.until[way] && active >= version.Sixth {
			return way
		}
	}
	return unheard
}

// hear takes a frame's hop. A neighbour's first frame says what it knew before this node started.
func (r *rumour) hear(told hop, first bool, now time.Duration) {
	if told != firstHand && told != secondHand {
		return
	}
	r.until[told+1] = now + rumourLasts
	r.known.Store(true)
	if first {
		r.inherited.Store(true)
	}
}

// NoteLooseWatch says that a client which can lose its watches has sent one. Any goroutine may call it.
func (p *Peers) NoteLooseWatch() { p.shared.knowledge.rumour.raised.Store(true) }

// LooseWatches reports whether any node has lately been told so, and whether one had been before this node started.
// Any goroutine may call it.
func (p *Peers) LooseWatches() (lately, beforeStart bool) {
	r := &p.shared.knowledge.rumour
	return r.raised.Load() || r.known.Load(), r.inherited.Load()
}
