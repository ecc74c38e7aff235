package sim

import (
	"slices"

	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/sim/world"
	"github.com/quayside/tidemark/internal/verify/history"
)

// The world knows which writes have no copy left. This file finds them in the clients' record.

// A sentWrite is a causal or eventual write as its region's log would have it.
type sentWrite struct {
	region  hlc.Region
	command string
}

func (r *run) noteAttempt(id int, region hlc.Region, request *command.Request) {
	if request.Level != command.Strong && request.Operation.Writes() {
		sent := sentWrite{region, string(regional.Write(request))}
		r.attempts[sent] = append(r.attempts[sent], id)
	}
}

// recordedWrites returns what became of each recorded causal or eventual write that took effect, by its attempts' IDs.
func (r *run) recordedWrites() map[int]*world.Write {
	operations := r.traffic.History().Operations
	effects, byOnce := map[int]*world.Write{}, map[string]*world.Write{}
	for _, write := range r.Writes() {
		ids := r.attempts[sentWrite{write.Region, write.Command}]
		if len(ids) > 0 && operations[ids[0]].Once != "" {
			byOnce[onceScope(operations[ids[0]])] = write
			continue
		}
		// Writes with no id may be alike in all else. An answer tells them apart, since its token has the stamp.
		index := slices.IndexFunc(ids, func(id int) bool {
			return operations[id].Answered() && r.tokens[id].past.Vector[write.Region] == write.Stamp
		})
		if index < 0 {
			index = slices.IndexFunc(ids, func(id int) bool {
				return operations[id].InDoubt() && operations[id].Call <= write.At && effects[id] == nil
			})
		}
		if index >= 0 {
			effects[ids[index]] = write
		}
	}
	for _, operation := range operations {
		if write := byOnce[onceScope(operation)]; write != nil {
			effects[operation.ID] = write
		}
	}
	return effects
}

func onceScope(operation history.Operation) string { return operation.Region + " " + operation.Once }

// markDestroyed tells the checker which writes were destroyed, and when.
func (r *run) markDestroyed() {
	for _, write := range r.Writes() {
		if write.DestroyedAt > 0 {
			r.Counters["simulator: writes destroyed"]++
		}
	}
	operations := r.traffic.History().Operations
	for id, write := range r.recordedWrites() {
		operations[id].DestroyedAt = write.DestroyedAt
	}
}

// onceWasDestroyed reports whether an operation repeats a write of which no copy is left, and so none of its ONCE id.
// It would rightly take effect again, and the checker cannot follow a value that is written twice, so it is not sent.
func (r *run) onceWasDestroyed(operation history.Operation) bool {
	if operation.Once == "" || !r.regions[r.Machines[r.Map.Find(operation.Node)].Region].destroyed {
		return false
	}
	write := r.recordedWrites()[operation.ID]
	return write != nil && write.DestroyedAt > 0
}
