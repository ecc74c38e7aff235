package sim

import (
	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/reservation"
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

// reservationBytes returns the size of the rows that rightly outlast their keys: the marks of doubt, and for each id
// that is held or remembered, its row and its place in an index, and a total for each key with held ones. It is zero if there are more.
func reservationBytes(machine *world.Machine) (size int) {
	rowsLeft, totalsLeft := 0, 0
	for _, replica := range machine.Status().Replicas {
		rowsLeft += 2 * int(replica.ReservationsHeld+replica.ReservationsKept)
		totalsLeft += int(replica.ReservationsHeld)
	}
	machine.State().Scan(disk.Span{End: []byte{0xff, 0xff}}, disk.Ascending, func(key, value []byte) bool {
		log, name := consensus.MachineRow(key)
		name = agreed.ReservationRow(name)
		if log == peers.StrongLog && name != nil {
			size += len(key) + len(value)
			if reservation.IsTotalRow(name) {
				totalsLeft--
			} else if !reservation.IsMarkRow(name) {
				rowsLeft--
			}
		}
		return true
	})
	if rowsLeft < 0 || totalsLeft < 0 {
		return 0
	}
	return size
}
