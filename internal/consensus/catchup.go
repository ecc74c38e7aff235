package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/raftlog"
)

// catchUp is what a leader may still send, in this millisecond, of entries that it has applied.
//
// Only a follower that lags needs those. While Raft looks for its place, it sends
// a chunk for every heartbeat answered, and one that wakes from a pause answers
// hundreds at once. Then it sends a whole window in one event. Either would hold
// up the leader's other work.
type catchUp struct {
	at    time.Duration
	bytes int
	short bool // Raft has been given less than it asked for since the last tick
}

// catchUpBytesPerSecond is the pace of a quiet group.
const catchUpBytesPerSecond = 32 << 20

func (g *Group) catchUp() *catchUp {
	c := &g.member.leading.catchUp
	if now := g.Clock.Elapsed().Truncate(time.Millisecond); now != c.at {
		c.at, c.bytes = now, catchUpBytesPerSecond/1000
	}
	return c
}

// allowCatchUp adds what a new entry would cost if no member lagged, so that laggards gain on the busiest log.
func (g *Group) allowCatchUp(entryBytes int) {
	g.catchUp().bytes += entryBytes * len(g.config.Roster)
}

// tickCatchUp has Raft ask again, by a proposal. Acknowledgements alone would bring one share each round trip.
func (g *Group) tickCatchUp() {
	if c := g.catchUp(); c.short {
		c.short = false
		g.Nudge()
	}
}

// Entries may give Raft fewer than it asks for to send, or none. It reads for
// its other purposes in larger pieces than a chunk, and must then get some.
func (s storage) Entries(from, before, mostBytes uint64) (entries []*raftpb.Entry, err error) {
	g := s.group
	if from > g.applied.Index || mostBytes > uint64(g.ChunkBytes) {
		return s.Log.Entries(from, before, mostBytes)
	}
	c := g.catchUp()
	if c.bytes > 0 {
		entries, err = s.Log.Entries(from, before, min(mostBytes, uint64(c.bytes)))
	}
	for _, entry := range entries {
		c.bytes -= raftlog.SizeOf(entry)
	}
	c.short = c.short || err == nil && from+uint64(len(entries)) < before
	return entries, err
}
