package peers

import (
	"fmt"
	"time"
)

// This file bounds how old a message can be, by monotonic clocks alone. An attempt at a write that has
// waited for long may have been repeated and answered elsewhere, under a ONCE id that is now forgotten.

// LongestDelay is the longest for which a request may wait unseen in any one place: in a frame, or in a process that stands still.
const LongestDelay = 2 * time.Minute

// Lapse says why this process must do nothing more, or is nil. Its peers have then shown that it stood still
// while its clock did too, or that it has gone back, as when a snapshot of a machine's memory is resumed.
func (p *Peers) Lapse() error { return p.lapse }

// lapseShownBy compares a peer's account of this process with its own.
func (p *Peers) lapseShownBy(h *header) error {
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
func (p *Peers) overdue(h *header) bool { return p.clock.Since(h.echo) > LongestDelay }
