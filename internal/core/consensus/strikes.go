package consensus

import (
	"maps"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
)

// strikes returns what this process says of its strikes, to a probe or a census.
func (h *Host) strikes() recovery.Strikes {
	if len(h.Struck) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(h.Struck))
}
