package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// InSync is a regional log's in-sync set, from version.Fifth on. No machine applies an entry after Since until each of the
// Members has it in memory or has been excused. So one that has stayed up, and has not been excused, may go on alone by rule 4.
// It is a value, as a History is.
type InSync struct {
	// Since is the entry that began the set, and names it. Later entries may leave members out.
	Since   raftlog.Point
	Members []uint64
	// Arbiters decide between excusing a member, which any one of them may do, and letting it go on alone, which takes all.
	Arbiters []Arbiter
}

// Arbiter is a process of the log's region that has no part in the log.
type Arbiter struct {
	Machine topology.NodeID
	Boot    uint64
}

// Excusals lists members of one in-sync set that can never go on alone by it.
type Excusals struct {
	Since   raftlog.Point
	Members []uint64
}

// Covers reports whether a member of a set is among them.
func (e Excusals) Covers(set InSync, member uint64) bool {
	return e.Since == set.Since && slices.Contains(e.Members, member)
}

// Unexcused returns the members of a set that are not.
func (e Excusals) Unexcused(set InSync) []uint64 {
	return slices.DeleteFunc(slices.Clone(set.Members), func(member uint64) bool { return e.Covers(set, member) })
}

// inSyncFollows opens a History that has a set, as hostsFollow does one that names hosts.
const inSyncFollows = 0x7d

// Encode writes the set. One with no members takes no room, so that earlier versions read a History without one.
func (s InSync) Encode(w *wire.Writer) {
	if len(s.Members) == 0 {
		return
	}
	w.Byte(inSyncFollows)
	s.Since.Encode(w)
	EncodeIDs(w, s.Members)
	w.Count(len(s.Arbiters))
	for _, arbiter := range s.Arbiters {
		w.Uint(uint64(arbiter.Machine))
		w.Fixed(arbiter.Boot)
	}
}

// DecodeInSync reads what Encode wrote.
func DecodeInSync(r *wire.Reader) InSync {
	ahead := *r
	if ahead.Byte() != inSyncFollows {
		return InSync{}
	}
	*r = ahead
	s := InSync{Since: raftlog.DecodePoint(r), Members: DecodeIDs(r)}
	for count := r.Count(); count > 0 && r.More(); count-- {
		s.Arbiters = append(s.Arbiters, Arbiter{topology.NodeID(r.Uint()), r.Fixed()})
	}
	return s
}
