package world

import "time"

// withdrawalTimeout is how long a host lets a write hang before it withdraws its node from peers and clients.
// The host is no part of the core, so the world does the same in its place.
const withdrawalTimeout = 20 * time.Second

// A hang is a disk that finishes no sync until it is freed.
type hang struct {
	since time.Duration // when the first sync should have finished
	held  []func()      // at most one sync of each store, for each boot
}

func (h *hang) hold(now time.Duration, finish func()) {
	if len(h.held) == 0 {
		h.since = now
	}
	h.held = append(h.held, finish)
}

// HangDisk keeps every sync from finishing until free is called. The disk must not have hung already.
func (m *Machine) HangDisk() (free func()) {
	hung := new(hang)
	m.hang = hung
	return func() {
		m.hang = nil
		for _, finish := range hung.held {
			m.world.After(0, finish)
		}
	}
}

// Hung reports whether the machine's disk has hung.
func (m *Machine) Hung() bool { return m.hang != nil }

func (m *Machine) withdrawn() bool {
	return m.hang != nil && len(m.hang.held) > 0 && m.world.now-m.hang.since >= withdrawalTimeout
}
