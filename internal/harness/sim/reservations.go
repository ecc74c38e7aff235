package sim

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/model/command"
)

// awaitLapses leaves a record by which the final reads must find every brief reservation released.
func (r *run) awaitLapses() {
	reads := r.traffic.StockReads()
	if len(reads) == 0 {
		return
	}
	r.Together(len(reads), func(index int) {
		machine := pick(r.Random, r.Machines...)
		read := r.ownOperation(machine, command.Strong, reads[index])
		read.Outcome = outcomeOf(r.require(machine, parse(command.Strong, read.Words...)))
		read.Return = r.Now()
		r.traffic.Record(read)
	})
	r.Sleep(check.LapseLimit)
}

// isReservation reports whether a row of the state store is one of those, which outlast their keys.
func isReservation(rowKey []byte) bool {
	log, name := consensus.MachineRow(rowKey)
	return log == peers.StrongLog && agreed.IsReservationRow(name)
}
