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
}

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
	return Doubt{Needed: d.Needed - 1, Unproven: others}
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
	return Doubt{Needed: max(d.Needed, other.Needed), Unproven: common}
}

// Encode writes the doubt.
func (d Doubt) Encode(w *wire.Writer) {
	w.Uint(uint64(d.Needed))
	topology.EncodeIDs(w, d.Unproven)
}

// DecodeDoubt reads what Encode wrote.
func DecodeDoubt(r *wire.Reader) Doubt {
	return Doubt{Needed: int(r.Uint()), Unproven: topology.DecodeIDs[topology.NodeID](r)}
}
