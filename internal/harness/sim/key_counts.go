package sim

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// checkKeyCounts requires that each count of keys which a machine has stored is that of its table's rows.
func (r *run) checkKeyCounts() {
	for _, machine := range r.Machines {
		state, prefixes := machine.State(), map[string]bool{}
		state.Scan(disk.Span{End: []byte{0xff, 0xff}}, disk.Ascending, func(key, _ []byte) bool {
			prefixes[string(key[:replica.Layout.Table(key)])] = true
			return true
		})
		for _, prefix := range slices.Sorted(maps.Keys(prefixes)) {
			log, name := consensus.MachineRow([]byte(prefix))
			if log != peers.RegionalLog || name == nil {
				continue
			}
			row, found := state.Get(append([]byte(prefix[:len(prefix)-len(name)]), regional.CountRow(name)...))
			if !found {
				continue
			}
			saved, _ := binary.Varint(row)
			if keys := countKeys(disk.Space{Reader: state, Prefix: []byte(prefix)}); keys != saved {
				r.Failf("keys are miscounted", "%v has %d in %q, and counts %d", machine, keys, prefix, saved)
			}
			r.Counters["simulator: counts of keys checked"]++
		}
	}
}

func countKeys(rows disk.Space) (keys int64) {
	table.Stored{Space: rows}.Keys("", func(_ []byte, record *table.Record) bool {
		if record.Exists() {
			keys++
		}
		return true
	})
	return keys
}
