package recovery

import (
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// InSync is a regional log's in-sync set, which only the release of version.Fifth makes. Under that release, any of the Members
// may go on alone as by rule 4. It is a value, as a History is.
type InSync struct {
	// Since is the entry that began the set, and names it. Later entries may leave members out.
	Since   raftlog.Point
	Members []uint64
	// Arbiters are kept only to be written again.
	Arbiters []Arbiter
}

// Arbiter is a process of the log's region that has no part in the log.
type Arbiter struct {
	Machine topology.NodeID
	Boot    uint64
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
