package consensus

import (
	"errors"
	"iter"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Saved is a member's log and checkpoint, in stores that no node is using. It only reads them.
type Saved struct {
	log   *raftlog.Log
	space disk.Space
	mark  mark
}

// OpenSaved returns what some stores hold of the group at an address, which may be nothing.
func OpenSaved(log disk.Store, state disk.Reader, address peers.Address) (*Saved, error) {
	opened, err := raftlog.Open(log, Prefix(address))
	if err != nil {
		return nil, err
	}
	s := &Saved{log: opened, space: generationSpace(state, address, opened.Generation())}
	s.mark, err = readMark(s.space, version.Newest)
	if err != nil {
		return nil, err
	}
	if !opened.Holds(s.mark.applied) {
		return nil, errors.New("the log and the state are from different times")
	}
	return s, nil
}

// AnyMember returns a machine that has been in the group, or Nobody if the stores hold nothing of it.
func (s *Saved) AnyMember() topology.NodeID {
	member := earliestMachine(s.mark.voters.Voters)
	if member != topology.Nobody {
		return member
	}
	for entry := range s.entries() {
		r := wire.NewReader(entry.Data)
		_, kind := openEntry(r)
		if entry.GetType() == raftpb.EntryNormal && r.Err() == nil && kind == recoveryEntry {
			voters, _, _ := decodeRecovery(r)
			return earliestMachine(voters.Incoming)
		}
	}
	return member
}

// earliestMachine is the likeliest to be in a map that has gone back.
func earliestMachine(voters []uint64) topology.NodeID {
	earliest := machineOf(voters[0])
	for _, voter := range voters {
		earliest = min(earliest, machineOf(voter))
	}
	return earliest
}

// Replay gives a machine the checkpoint, and then every later entry. Nothing says which of the last
// ones were committed, so it applies them all.
func (s *Saved) Replay(machine Machine) error {
	err := machine.Restore(s.space.Sub(machineSpace), s.mark.machine)
	if err != nil {
		return err
	}
	if s.mark.machine == nil {
		machine.UseVersion(s.mark.version)
	}
	p := newReplayer(machine, version.Newest)
	p.group.version = s.mark.version
	p.group.applied = s.mark.applied
	p.group.pieces = readPieces(s.space.Sub(piecesSpace))
	for entry := range s.entries() {
		err = p.group.takeUpEntries([]*raftpb.Entry{entry})
		if err != nil {
			return err
		}
		p.Apply(entry)
	}
	return nil
}

// entries yields those after the checkpoint.
func (s *Saved) entries() iter.Seq[*raftpb.Entry] {
	return func(yield func(*raftpb.Entry) bool) {
		for index := s.mark.applied.Index + 1; index <= s.log.Last().Index; index++ {
			entries, _ := s.log.Entries(index, index+1, math.MaxUint64) // the log holds that index
			if !yield(entries[0]) {
				return
			}
		}
	}
}
