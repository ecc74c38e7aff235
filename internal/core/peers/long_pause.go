package peers

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This file bounds how old a message can be, by monotonic clocks alone. An attempt at a write that has
// waited for long may have been repeated and answered elsewhere, under a ONCE id that is now forgotten.

// LongestDelay is the longest for which a frame may be on its way, or a process stand still.
const LongestDelay = 2 * time.Minute

// LongestStep is the longest for which a request that a node has started may wait unseen in any one place, before it is dropped.
// It is much shorter, because one attempt can wait in MostSteps places, and an id must outlast them all: past its deadline,
// unsent and in a frame, first to be forwarded and then to be proposed, and last at the leader.
const LongestStep, MostSteps = 15 * time.Second, 7

// LongPause says why this process must do nothing more, or is nil. Its peers have then shown that it stood still
// while its clock did too, or that it has gone back, as when a snapshot of a machine's memory is resumed.
func (p *knowledge) LongPause() error { return p.longPause }

// longPauseShownBy compares a peer's account of this process with its own.
func (p *knowledge) longPauseShownBy(h *header) error {
	switch missed := h.echo - p.clock.Elapsed(); {
	case h.toBoot != p.boot:
		return nil
	case h.heard > p.all[h.from].sequence:
		return fmt.Errorf("%s has had frames from this process that it does not remember sending", p.Name(h.from))
	case missed > LongestDelay:
		return fmt.Errorf("%s has seen %v pass that this machine's clock did not count", p.Name(h.from), missed.Round(time.Second))
	}
	return nil
}

// reckon returns what the monotonic clock of a window's boot must read by now, at least. It allows for a
// clock that runs a little slow, which would otherwise seem to have stopped during a very long cut.
func (w *window) reckon(now time.Duration) time.Duration {
	const slowness = 256 // as one part in so many
	silence := now - w.heardAt
	return w.sentAt + silence - (silence / slowness).Truncate(time.Second)
}

// keepsTime reports whether a frame's time follows on from that of its boot's last, and if so notes it.
// One that does not has been long on its way, or its sender's clock has stood still.
func (w *window) keepsTime(h *header, now time.Duration) bool {
	if w.timed && w.reckon(now)-h.sentAt > LongestDelay {
		return false
	}
	w.timed, w.sentAt, w.heardAt = true, h.sentAt, now
	return true
}

// overdue reports whether a frame for this boot may have been sent too long ago, however gradually its link
// has come to lag. Its echo is a time on this node's own clock before which it cannot have been sent.
func (p *knowledge) overdue(echo time.Duration) bool { return p.clock.Since(echo) > LongestDelay }

// hearsay is one node's reckoning of the clock of another that has fallen silent. A process that has never heard the
// silent one takes it for its own, so that a suspension has witnesses for as long as any process is left that knows of it.
// It is never more than that clock should read, so it can stop no node whose clock has kept time.
type hearsay struct {
	of    topology.NodeID
	boot  uint64 // zero if there is nothing to tell
	reads time.Duration
}

// silentAfter is longer than the beat of a node that rests.
const silentAfter = 2 * RestingBeat

// noteSilent lists the neighbours of which there is something to tell.
func (p *knowledge) noteSilent() {
	p.silent = p.silent[:0]
	for _, id := range p.neighbours {
		if other := &p.all[id]; len(other.windows) > 0 && p.clock.Since(other.spokeAt) > silentAfter {
			p.silent = append(p.silent, id)
		}
	}
}

// hearsayIn returns what the frame with this sequence should tell. Frames take the silent neighbours in turn.
func (p *knowledge) hearsayIn(sequence uint64) hearsay {
	if len(p.silent) == 0 {
		return hearsay{}
	}
	id := p.silent[(uint64(p.self)+sequence)%uint64(len(p.silent))]
	other, round := &p.all[id], sequence/uint64(len(p.silent))
	// A process that has only hearsay cannot tell which boot is the latest, so those take turns too.
	w := cmp.Or(other.window(other.boot), &other.windows[round%uint64(len(other.windows))])
	return hearsay{id, w.boot, w.reckon(p.clock.Elapsed())}
}

// believe takes hearsay of a boot that this process has not heard for itself. A reckoning is raised only by
// a whole step, or passing it to and fro would have it run with the fastest of the tellers' clocks.
func (p *knowledge) believe(told hearsay) {
	if told.boot == 0 || told.of == p.self || int(told.of) >= len(p.all) {
		return
	}
	other, now := &p.all[told.of], p.clock.Elapsed()
	heard := window{boot: told.boot, timed: true, sentAt: told.reads, heardAt: now}
	switch w := other.window(told.boot); {
	case w == nil: // it goes last, so that it cannot push out the window of a boot that still runs
		other.windows = append(other.windows[:min(len(other.windows), bootsRemembered-1)], heard)
	case w.latest == 0 && told.reads > w.reckon(now)+LongestStep:
		*w = heard
	}
}

// BootsHeard counts the processes that this one has heard.
func (p *knowledge) BootsHeard() uint64 { return p.bootsHeard }

// Reckonings returns what this process knows of the others' clocks, for its successor to Recall.
func (p *Peers) Reckonings() []byte {
	defer p.unlock()
	return p.lock().reckonings()
}

func (p *knowledge) reckonings() []byte {
	var w wire.Writer
	for id := range p.all {
		other := &p.all[id]
		for index := range other.windows {
			// Of a node that is heard, the earlier boots are surely over.
			if known := &other.windows[index]; known.timed && (known.boot == other.boot || p.clock.Since(other.spokeAt) > silentAfter || other.boot == 0) {
				w.Uint(uint64(id))
				w.Fixed(known.boot)
				w.Int(int64(known.reckon(p.clock.Elapsed())))
			}
		}
	}
	return w.Bytes
}

// Recall takes an earlier process's Reckonings as hearsay. However old they are, no clock should read less.
func (p *Peers) Recall(reckonings []byte) error {
	node := p.lock()
	defer p.unlock()
	r := wire.NewReader(reckonings)
	for r.More() {
		node.believe(hearsay{topology.NodeID(r.Uint()), r.Fixed(), time.Duration(r.Int())})
	}
	return r.Err()
}

// KnownBy reports whether a node's present process had shown, by a time, that it had heard this one.
// A new one is heard, and takes what is sent to it, before it has shown that at all.
func (p *knowledge) KnownBy(id topology.NodeID, by time.Duration) bool {
	other := &p.all[id]
	return other.knownTo != 0 && other.knownTo == other.boot && other.knownSince <= by
}

// Stale reports whether a node's latest frame may have been on its way for longer than any working link takes, as when it waited for this process.
func (p *knowledge) Stale(id topology.NodeID) bool {
	const longestLag = 5 * time.Second
	return p.all[id].roundTrip > longestLag
}

// FirstKnownAt returns when any process first showed that, or zero if none has.
func (p *knowledge) FirstKnownAt() time.Duration { return p.firstKnownAt }

// noteKnown takes a frame that is addressed to this boot.
func (p *knowledge) noteKnown(h *header) {
	if other := &p.all[h.from]; other.knownTo != h.fromBoot {
		other.knownTo, other.knownSince = h.fromBoot, p.clock.Elapsed()
		p.firstKnownAt = cmp.Or(p.firstKnownAt, other.knownSince)
	}
}
