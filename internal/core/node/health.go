package node

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A write that has taken this long means that its disk is stuck.
const (
	logStuckAfter   = 250 * time.Millisecond
	stateStuckAfter = 5 * time.Second
)

// hungAfter is how much longer than that it takes for the disk to count as hung.
const hungAfter = 3 * time.Second

// watchedStore times a store's writes. Raft's heartbeats do not wait for the
// disk, so without this a leader with a stuck one would lead for ever.
type watchedStore struct {
	disk.Store
	clock      *hlc.Clock
	name       string
	stuckAfter time.Duration
	started    []time.Duration // when each unfinished write began
	typical    time.Duration
	latest     time.Duration // how long the latest to finish took
	finishedAt time.Duration
	// post brings a callback back to the lane, since all lanes share the store.
	post func(event func())
	// onStart, unless nil, may add to each write.
	onStart func(*disk.Batch)
	// onFinish is called as each write ends, before its own callback.
	onFinish func()
}

func (n *Node) watch(store disk.Store, clock *hlc.Clock, name string, stuckAfter time.Duration) *watchedStore {
	return &watchedStore{Store: store, clock: clock, name: name, stuckAfter: stuckAfter, post: n.post, onFinish: n.noteDisks}
}

func (s *watchedStore) Write(batch *disk.Batch, done func()) {
	if s.onStart != nil {
		s.onStart(batch)
	}
	s.started = append(s.started, s.clock.Elapsed())
	finish := func() { s.finish(done) }
	s.Store.Write(batch, func() { s.post(finish) })
}

func (s *watchedStore) finish(done func()) {
	const smoothing = 16
	s.latest = s.clock.Since(s.started[0])
	s.typical += (min(s.latest, s.stuckAfter) - s.typical) / smoothing
	s.started, s.finishedAt = s.started[1:], s.clock.Elapsed()
	if s.onFinish(); done != nil {
		done()
	}
}

func (s *watchedStore) ReadLater(read, done func()) { s.Store.ReadLater(read, func() { s.post(done) }) }

func (s *watchedStore) SearchLater(search func(disk.Reader), done func()) {
	disk.SearchLater(s.Store, s.Store, search, func() { s.post(done) })
}

func (s *watchedStore) ScanLater(read, done func()) {
	disk.ScanLater(s.Store, read, func() { s.post(done) })
}

func (s *watchedStore) ScanFamily(span disk.Span, mostBytes int, visit func(key, value []byte) bool) (small bool) {
	return disk.ScanFamily(s.Store, span, mostBytes, visit)
}

func (s *watchedStore) slow() bool {
	if len(s.started) > 0 && s.clock.Since(s.started[0]) > s.stuckAfter {
		return true
	}
	return s.typical > s.stuckAfter/2 && s.clock.Since(s.finishedAt) < s.stuckAfter
}

// delay returns how long a write may be expected to take. One slow write is forgotten in a few times its own
// length, so that a stall which is long past does not slow the next election of a quiet cluster.
func (s *watchedStore) delay() (delay time.Duration) {
	const remembered = 4
	if s.clock.Since(s.finishedAt) < remembered*s.latest {
		delay = s.latest
	}
	if len(s.started) > 0 {
		delay = max(delay, s.clock.Since(s.started[0]))
	}
	return delay
}

func (s *watchedStore) hung() bool {
	return len(s.started) > 0 && s.clock.Since(s.started[0]) > s.stuckAfter+hungAfter
}

// SetReadsHung says whether the disk has left a read unanswered for seconds. It then counts as hung, though its writes
// may work. The host times that, since a lane cannot tell a read that hangs from one that waits its turn.
func (n *Node) SetReadsHung(hung bool) { n.amend(func(o *orders) { o.readsHung = hung }) }

// noteDisks runs at ticks, and also as writes end. A node that still counted as hung would not acknowledge them.
func (n *Node) noteDisks() {
	n.Peers.SetHung(n.orders.readsHung || slices.ContainsFunc(n.disks[:], (*watchedStore).hung))
	n.Peers.SetDiskDelay(n.disks[0].delay())
}

// complaint gives this node's own reason to avoid leading, if it has one.
func (n *Node) complaint() string {
	for _, store := range n.disks {
		if store.slow() {
			return "writes to its " + store.name + " are slow or stuck"
		}
	}
	switch {
	case n.orders.readsHung:
		return "reads of its disk are stuck"
	case n.Retiring:
		return "it is stopping"
	case n.orders.diskFull:
		return "its disk is full"
	case n.othersLateFor > laneLateAfter:
		return "one of its lanes has stalled"
	}
	return ""
}

// GiveUpDamaged is a strike of what this node has set aside, in each of the lane's groups that waits for it. It reports whether any did.
func (n *Node) GiveUpDamaged() (waited bool) {
	for _, held := range n.held {
		for _, log := range held.Logs() {
			if report := log.Status(n.Cluster); report.Damaged && len(report.WaitingFor) > 0 {
				log.GiveUpDamaged()
				waited = true
			}
		}
	}
	return waited
}
