package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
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
	// runs is what has been read back from the disk for laggards. Past mostRuns, the least recently used goes.
	runs []*run
}

// run is some consecutive entries. A leader's log only grows, so they stay right for as long as it leads.
type run struct {
	from, before uint64
	entries      []*raftpb.Entry
	loading      bool
	usedAt       time.Duration
}

// There is a run for each follower of a strong log. One that nobody has used for runLifetime is dropped.
const mostRuns, chunksInRun, runLifetime = 8, 4, time.Second

// catchUpBytesPerSecond is the pace of a quiet group.
const catchUpBytesPerSecond = 32 << 20

// strongCatchUpMultiple gives each of a returning region's three members about as much as it can apply.
const strongCatchUpMultiple = 6

func (g *Group) catchUp() *catchUp {
	c := &g.member.leading.catchUp
	if now := g.Clock.Elapsed().Truncate(time.Millisecond); now != c.at {
		c.at, c.bytes = now, catchUpBytesPerSecond/1000
		if !g.regional() {
			c.bytes *= strongCatchUpMultiple
		}
	}
	return c
}

// allowCatchUp adds what a new entry would cost if no member lagged, so that laggards gain on the busiest log.
func (g *Group) allowCatchUp(entryBytes int) {
	g.catchUp().bytes += entryBytes * len(g.config.Roster)
}

// tickCatchUp has Raft ask again, by a proposal. Acknowledgements alone would bring one share each round trip.
func (g *Group) tickCatchUp() {
	c := g.catchUp()
	c.runs = slices.DeleteFunc(c.runs, func(r *run) bool { return !r.loading && g.Clock.Since(r.usedAt) > runLifetime })
	if c.short {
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
		entries, err = g.entriesForLaggard(from, before, min(mostBytes, uint64(c.bytes)))
	}
	for _, entry := range entries {
		c.bytes -= raftlog.SizeOf(entry)
	}
	c.short = c.short || err == nil && from+uint64(len(entries)) < before
	return entries, err
}

// entriesForLaggard gives none while they are on their way from the disk. After a cut, three members lack all of a strong
// log's entries, and if the core read those itself, the clients of the leader's region would wait behind it.
func (g *Group) entriesForLaggard(from, before, mostBytes uint64) ([]*raftpb.Entry, error) {
	if !g.log.Evicted(from) {
		return g.log.Entries(from, before, mostBytes)
	}
	r := g.runWith(from)
	if r == nil || r.loading {
		return nil, nil
	}
	if from-r.from >= uint64(len(r.entries)) { // the read ended early
		return g.log.Entries(from, before, mostBytes)
	}
	r.usedAt = g.Clock.Elapsed()
	rest := r.entries[from-r.from : min(before-r.from, uint64(len(r.entries)))]
	count := 0
	for size := uint64(0); count < len(rest); count++ {
		if size += uint64(raftlog.SizeOf(rest[count])); size > mostBytes && count > 0 {
			break
		}
	}
	return rest[:count:count], nil
}

// runWith returns the run for an evicted entry, and starts to read one if need be. It is nil while mostRuns are being read.
func (g *Group) runWith(index uint64) *run {
	c := &g.member.leading.catchUp
	if at := slices.IndexFunc(c.runs, func(r *run) bool { return r.from <= index && index < r.before }); at >= 0 {
		return c.runs[at]
	}
	if len(c.runs) == mostRuns {
		slices.SortStableFunc(c.runs, func(a, b *run) int { return cmp.Compare(a.usedAt, b.usedAt) })
		idle := slices.IndexFunc(c.runs, func(r *run) bool { return !r.loading })
		if idle < 0 {
			return nil
		}
		c.runs = slices.Delete(c.runs, idle, idle+1)
	}
	r := &run{from: index, loading: true}
	r.before = g.log.ReadLater(index, chunksInRun*g.ChunkBytes, func(entries []*raftpb.Entry) {
		r.entries, r.loading, r.usedAt = entries, false, g.Clock.Elapsed()
	})
	c.runs = append(c.runs, r)
	return r
}
