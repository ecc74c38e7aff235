package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Family implements disk.Family for the state store: the rows of one key are a family.
func Family(rowKey []byte) int { return len(rowKey) - table.ElementNameSize(nameInTable(rowKey)) }

// Layout tells the state store which rows are a table's.
var Layout = disk.Layout{
	Table: func(rowKey []byte) int {
		name := nameInTable(rowKey)
		if name == nil {
			return consensus.HeldFile(rowKey)
		}
		return len(rowKey) - len(name)
	},
	Family:    func(name []byte) int { return len(name) - table.ElementNameSize(name) },
	RowsAfter: table.RowsAfter,
}

// Queue implements disk.Queue for the state store.
func Queue(rowKey []byte) int {
	log, name := consensus.MachineRow(rowKey)
	if size := regional.Queue(name); log == peers.RegionalLog && size > 0 {
		return len(rowKey) - len(name) + size
	}
	return 0
}

// nameInTable returns nil for a row that is in no table.
func nameInTable(rowKey []byte) []byte {
	log, name := consensus.MachineRow(rowKey)
	if log == peers.RegionalLog {
		return regional.TableRow(name)
	}
	return agreed.TableRow(name)
}
