package topology

import (
	"fmt"
	"strings"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Gate says how far the cluster has been upgraded. It is zero in a map of version.First.
//
// A map can go back after a restore, so the gate only sets things off. Each folder keeps its floor, and each log its
// version.
type Gate struct {
	// Floor is the version that a release must be able to run, to use a folder or to join.
	Floor version.Number `json:"floor"`
	// Active is the version in use. It rises only once every machine has saved that floor.
	Active version.Number `json:"active"`
}

// Support is what one machine has said of itself.
type Support struct {
	// Newest is the latest version that its release can run, and Floor the one that its folder has durably saved.
	Newest version.Number `json:"newest"`
	Floor  version.Number `json:"floor"`
}

// RaiseFloor is the first phase of an upgrade. It fails unless every member, by name, has said that it can run the
// version.
func (m *Map) RaiseFloor(to version.Number, said map[string]Support) error {
	if lacking := m.membersBelow(to, said, func(s Support) version.Number { return s.Newest }); lacking != "" {
		return fmt.Errorf("these machines have not said that they can run version %d: %s; "+
			"start them on a release that can, or remove them if they are dead", to, lacking)
	}
	m.Gate.Floor = max(m.Gate.Floor, to)
	return nil
}

// Activate is the second phase. It fails unless every member has said that it has saved the floor.
func (m *Map) Activate(to version.Number, said map[string]Support) error {
	if m.Gate.Floor < to {
		return fmt.Errorf("the floor has not been raised to version %d", to)
	}
	if lacking := m.membersBelow(to, said, func(s Support) version.Number { return s.Floor }); lacking != "" {
		return fmt.Errorf("these machines have not said that they have saved version %d as their floor: %s", to,
			lacking)
	}
	m.Gate.Active = max(m.Gate.Active, to)
	return nil
}

// membersBelow counts one that has said nothing, such as one that was added just now.
func (m *Map) membersBelow(wanted version.Number, said map[string]Support, field func(Support) version.Number) string {
	var names []string
	for _, node := range m.Nodes {
		if node.State != Removed && field(said[node.Name]) < wanted {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, ", ")
}

// The flags that follow a map's number.
const (
	renumberedFlag = 1 << iota
	gatedFlag
	shardReleasesFlag
	feedFlag
)

// encodeOpening writes what no version may change, since the gate says how to read the rest.
func (m *Map) encodeOpening(w *wire.Writer) {
	w.Uint(m.Version)
	var flags byte
	if m.Renumbered {
		flags = renumberedFlag
	}
	if m.Gate != (Gate{}) {
		flags |= gatedFlag
	}
	if len(m.ShardReleases) > 0 {
		flags |= shardReleasesFlag
	}
	if len(m.Feed) > 0 {
		flags |= feedFlag
	}
	w.Byte(flags)
	if flags&gatedFlag != 0 {
		w.Byte(byte(m.Gate.Floor))
		w.Byte(byte(m.Gate.Active))
	}
	if flags&shardReleasesFlag != 0 {
		encodeShardReleases(w, m.ShardReleases)
	}
	if flags&feedFlag != 0 {
		EncodeFeed(w, m.Feed)
	}
}

func decodeOpening(r *wire.Reader) *Map {
	m := &Map{Version: r.Uint()}
	flags := r.Byte()
	m.Renumbered = flags&renumberedFlag != 0
	if flags&gatedFlag != 0 {
		m.Gate = Gate{version.Number(r.Byte()), version.Number(r.Byte())}
	}
	if flags&shardReleasesFlag != 0 {
		m.ShardReleases = decodeShardReleases(r)
	}
	if flags&feedFlag != 0 {
		m.Feed = DecodeFeed(r)
	}
	return m
}

// GateOf returns an encoded map's gate, even if the rest is of a later version.
func GateOf(encoded []byte) Gate { return decodeOpening(wire.NewReader(encoded)).Gate }
