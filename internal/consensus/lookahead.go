package consensus

import (
	"iter"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/wire"
)

// contents returns the parts of an entry that the machine will be given, if it has any.
func contents(entry *raftpb.Entry) (preamble []byte, commands iter.Seq[[]byte], found bool) {
	r := wire.NewReader(entry.Data)
	if entry.GetType() != raftpb.EntryNormal || r.Byte() != commandsEntry {
		return nil, nil, false
	}
	_, preamble = r.Uint(), r.Blob()
	rest := r.Rest()
	return preamble, func(yield func([]byte) bool) {
		more := true
		eachCommand(rest, func(_, command []byte) { more = more && yield(command) })
	}, true
}

// expect shows the machine the entries that have just entered the log.
func (g *Group) expect(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if _, commands, found := contents(entry); found {
			for command := range commands {
				g.config.Machine.Expect(g.State, command)
			}
		}
	}
}

// awaited is the entry that is next to be applied, while its keys come from the disk.
type awaited struct {
	index   uint64
	fetches int
	since   time.Duration
}

// awaits reports whether to put off applying an entry. A read in the core would hold up
// every group and request of the node, where waiting here holds up only this log.
// Past a heartbeat the core reads after all, so that a stuck disk still shows as a stuck node.
func (g *Group) awaits(entry *raftpb.Entry) bool {
	m := g.member
	if m.awaited == nil || m.awaited.index != entry.GetIndex() {
		if !g.config.Machine.Strained() {
			return false
		}
		preamble, commands, found := contents(entry)
		if !found {
			return false
		}
		next := &awaited{index: entry.GetIndex(), since: g.Clock.Elapsed()}
		m.awaited, next.fetches = next, g.config.Machine.Await(g.State, preamble, commands, func() {
			next.fetches--
			g.dirty = g.dirty || next.fetches == 0
		})
		if next.fetches > 0 {
			g.Counters["entries that waited for their keys"]++
		}
	}
	return m.awaited.fetches > 0 && g.Clock.Since(m.awaited.since) < g.config.Heartbeat
}
