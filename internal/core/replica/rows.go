package replica

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Family implements disk.Family for the state store: the rows of one key are a family.
func Family(rowKey []byte) int {
	log, name := consensus.MachineRow(rowKey)
	if log == peers.RegionalLog {
		name = regional.TableRow(name)
	} else {
		name = agreed.TableRow(name)
	}
	return len(rowKey) - table.ElementNameSize(name)
}
