package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A voter ID is random but for its low 16 bits, which name its machine, and these.
const (
	// ownedBit is set in the ID of a process, and clear in that of a vacant slot.
	ownedBit = 1 << 61
	// nonzeroBit keeps an ID from being zero, which Raft takes for nobody.
	nonzeroBit = 1 << 62
	// loneBit is set in a vacant ID if either of the other two voters may go on alone.
	loneBit = 1 << 63
)

// NewID makes a voter ID for a machine from random bits.
func NewID(machine topology.NodeID, random uint64) uint64 {
	return VacantID(machine, random) | ownedBit
}

// VacantID makes an ID that holds a machine's slot and that no process will ever have.
func VacantID(machine topology.NodeID, random uint64) uint64 {
	const randomBits, machineBits = 45, 16
	return nonzeroBit | random>>(64-randomBits)<<machineBits | uint64(machine)
}

// AllowingLoneVoter marks a vacant ID. Both voters then have it in their logs that the other may apply rule 4.
func AllowingLoneVoter(vacant uint64) uint64 { return vacant | loneBit }

// AllowsLoneVoter reports whether an ID has that mark.
func AllowsLoneVoter(id uint64) bool { return id&loneBit != 0 }

// MachineOf returns the machine whose slot an ID holds.
func MachineOf(id uint64) topology.NodeID { return topology.NodeID(id) }

// IsVacant reports whether an ID came from VacantID.
func IsVacant(id uint64) bool { return id&(nonzeroBit|ownedBit) == nonzeroBit }

// VoterOn returns a machine's ID among some voters, or zero.
func VoterOn(voters []uint64, machine topology.NodeID) uint64 {
	for _, id := range voters {
		if MachineOf(id) == machine {
			return id
		}
	}
	return 0
}

// Voters is a Raft configuration. Outgoing is empty unless a change is under way, in which case a quorum
// needs a majority of both lists.
type Voters struct{ Incoming, Outgoing []uint64 }

// Lists reports whether an ID has a vote.
func (v Voters) Lists(id uint64) bool {
	return slices.Contains(v.Incoming, id) || slices.Contains(v.Outgoing, id)
}

// Names reports whether a machine has a voter slot.
func (v Voters) Names(machine topology.NodeID) bool {
	return VoterOn(v.Incoming, machine) != 0 || VoterOn(v.Outgoing, machine) != 0
}

// Quorum reports whether the voters that agree are enough to decide.
func (v Voters) Quorum(agrees func(id uint64) bool) bool {
	return majority(v.Incoming, agrees) && (len(v.Outgoing) == 0 || majority(v.Outgoing, agrees))
}

func majority(voters []uint64, agrees func(id uint64) bool) bool {
	count := 0
	for _, id := range voters {
		if agrees(id) {
			count++
		}
	}
	return count > len(voters)/2
}

// Vacancy returns the machine whose slot is vacant, is about to be or has only just stopped being, or Nobody.
func (v Voters) Vacancy() topology.NodeID { return vacancyOf(v.VacantID()) }

// VacantID returns the ID that holds that slot, or zero.
func (v Voters) VacantID() uint64 {
	for _, id := range slices.Concat(v.Incoming, v.Outgoing) {
		if IsVacant(id) {
			return id
		}
	}
	return 0
}

func vacancyOf(vacant uint64) topology.NodeID {
	if vacant == 0 {
		return topology.Nobody
	}
	return MachineOf(vacant)
}

// Encode writes the configuration.
func (v Voters) Encode(w *wire.Writer) {
	EncodeIDs(w, v.Incoming)
	EncodeIDs(w, v.Outgoing)
}

// DecodeVoters reads what Encode wrote.
func DecodeVoters(r *wire.Reader) Voters {
	return Voters{Incoming: DecodeIDs(r), Outgoing: DecodeIDs(r)}
}

// EncodeIDs writes a list of voters, lives or terms.
func EncodeIDs(w *wire.Writer, ids []uint64) {
	w.Count(len(ids))
	for _, id := range ids {
		w.Fixed(id)
	}
}

// DecodeIDs reads what EncodeIDs wrote.
func DecodeIDs(r *wire.Reader) (ids []uint64) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		ids = append(ids, r.Fixed())
	}
	return ids
}
