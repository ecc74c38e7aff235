package recovery

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Doubt is what a recovery could not prove: that its log has every entry which was ever committed.
// The zero Doubt means that it could. A Doubt is a value, and no method changes one in place.
type Doubt struct {
	// Needed is how many more proven disks it would have taken.
	Needed int
	// Unproven lists the participants whose disks an operator could vouch for.
	Unproven []topology.NodeID
	// Accepted means that an operator has given up disks or machines for it. Only a regional log has it, from version.Sixth.
	Accepted bool
}

// acceptedMark is added to Needed as it is encoded.
const acceptedMark = 1 << 10

// None reports whether the log is known to be whole.
func (d Doubt) None() bool { return d.Needed == 0 }

// Trustable reports whether an operator's word would be enough to end the doubt.
func (d Doubt) Trustable() bool { return !d.None() && d.Needed <= len(d.Unproven) }

// Awaits reports whether the word that a machine's disk was not restored would lessen the doubt.
func (d Doubt) Awaits(machine topology.NodeID) bool {
	return d.Trustable() && slices.Contains(d.Unproven, machine)
}

// Trusting returns the doubt that is left by the word that a machine's disk was not restored.
func (d Doubt) Trusting(machine topology.NodeID) Doubt {
	switch {
	case !d.Awaits(machine):
		return d
	case d.Needed == 1:
		return Doubt{}
	}
	others := slices.DeleteFunc(slices.Clone(d.Unproven), func(id topology.NodeID) bool { return id == machine })
	return Doubt{Needed: d.Needed - 1, Unproven: others, Accepted: d.Accepted}
}

// And returns a doubt that ends only when both would have.
func (d Doubt) And(other Doubt) Doubt {
	switch {
	case d.None():
		return other
	case other.None():
		return d
	}
	common := slices.DeleteFunc(slices.Clone(d.Unproven), func(id topology.NodeID) bool {
		return !slices.Contains(other.Unproven, id)
	})
	return Doubt{Needed: max(d.Needed, other.Needed), Unproven: common, Accepted: d.Accepted || other.Accepted}
}

// Encode writes the doubt.
func (d Doubt) Encode(w *wire.Writer) {
	needed := uint64(d.Needed)
	if d.Accepted {
		needed |= acceptedMark
	}
	w.Uint(needed)
	topology.EncodeIDs(w, d.Unproven)
}

// DecodeDoubt reads what Encode wrote.
func DecodeDoubt(r *wire.Reader) Doubt {
	needed := r.Uint()
	return Doubt{Needed: int(needed &^ acceptedMark), Unproven: topology.DecodeIDs[topology.NodeID](r), Accepted: needed&acceptedMark != 0}
}
