package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// The world knows which writes have no copy left. This file finds them in the clients' record.

// A sentWrite is a causal or eventual write as its region's log would have it.
type sentWrite struct {
	region  hlc.Region
	command string
}

func (r *run) noteAttempt(id int, region hlc.Region, request *command.Request) {
	if request.Level != command.Strong && request.Operation.Writes() {
		var forms []string
		for active := version.Oldest; active <= max(version.Newest, r.shape.Version); active++ {
			forms = append(forms, string(regional.Write(request, active)))
		}
		for _, form := range slices.Compact(forms) {
			sent := sentWrite{region, form}
			r.attempts[sent] = append(r.attempts[sent], id)
		}
	}
}

// recordedWrites returns what became of each recorded causal or eventual write that took effect, by its attempts' IDs.
func (r *run) recordedWrites() map[int]*world.Write {
	operations := r.traffic.History().Operations
	effects, byOnce := map[int]*world.Write{}, map[string][]*world.Write{}
	for _, write := range r.Writes() {
		ids := r.attempts[sentWrite{write.Region, write.Command}]
		if len(ids) > 0 && operations[ids[0]].Once != "" {
			scope := onceScope(operations[ids[0]])
			byOnce[scope] = append(byOnce[scope], write)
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
	attempts := map[string][]int{}
	for _, operation := range operations {
		scope := onceScope(operation)
		if byOnce[scope] != nil {
			attempts[scope] = append(attempts[scope], operation.ID)
		}
	}
	for scope, writes := range byOnce {
		r.shareOut(writes, attempts[scope], effects)
	}
	return effects
}

// shareOut gives each attempt with one ONCE id to one of the writes that the id made. There is more
// than one if an attempt in doubt took effect after every copy of the id had been destroyed.
func (r *run) shareOut(writes []*world.Write, ids []int, effects map[int]*world.Write) {
	operations := r.traffic.History().Operations
	// An answer is the result of the latest write.
	for _, id := range ids {
		effects[id] = writes[0]
		for _, write := range writes {
			if write.At <= operations[id].Return {
				effects[id] = write
			}
		}
	}
	// Each write also needs the attempt that made it, which may have been left in doubt long before.
	taken := map[int]bool{}
	for _, write := range writes {
		senders := slices.Clone(r.attempts[sentWrite{write.Region, write.Command}])
		senders = slices.DeleteFunc(senders, func(id int) bool { return taken[id] || operations[id].Call > write.At })
		index := slices.IndexFunc(senders, func(id int) bool {
			return operations[id].Answered() && effects[id] == write
		})
		if index < 0 {
			index = slices.IndexFunc(senders, func(id int) bool { return operations[id].InDoubt() })
		}
		if index >= 0 {
			effects[senders[index]], taken[senders[index]] = write, true
		}
	}
}

func onceScope(operation history.Operation) string { return operation.Region + " " + operation.Once }

// markDestroyed tells the checker which writes were destroyed, where and when, and which ONCE ids took effect anew.
func (r *run) markDestroyed() {
	for _, write := range r.Writes() {
		if write.DestroyedAt > 0 {
			r.Counters["simulator: writes destroyed"]++
		}
	}
	operations := r.traffic.History().Operations
	effects := r.recordedWrites()
	byOnce := map[string][]*world.Write{}
	for id, write := range effects {
		scope := onceScope(operations[id])
		byOnce[scope] = append(byOnce[scope], write)
	}
	for id, write := range effects {
		operation := &operations[id]
		if operation.Once != "" {
			write, operation.RedoneAt = countsAs(write, byOnce[onceScope(*operation)])
		}
		operation.DestroyedAt, operation.CopiesDestroyedAt = write.DestroyedAt, r.copiesDestroyedAt(write)
		if operation.RedoneAt > 0 {
			r.Counters["simulator: attempts redone"]++
		}
	}
}

// countsAs returns which of a ONCE id's writes the checker is to take this one for, and when that was redone.
// A write stands alone only if the one before had been destroyed. Otherwise clients must see the two as one.
func countsAs(write *world.Write, ofID []*world.Write) (counted *world.Write, redoneAt time.Duration) {
	inOrder := slices.SortedFunc(slices.Values(ofID), func(a, b *world.Write) int { return cmp.Compare(a.At, b.At) })
	counted = inOrder[0]
	for _, later := range inOrder {
		if later.At <= write.At && 0 < counted.DestroyedAt && counted.DestroyedAt < later.At {
			counted, redoneAt = later, later.At
		}
	}
	return counted, redoneAt
}

// copiesDestroyedAt returns when each other region lost its copy of a write, or nil if the write survives.
func (r *run) copiesDestroyedAt(write *world.Write) map[string]time.Duration {
	if write.DestroyedAt == 0 {
		return nil
	}
	times := map[string]time.Duration{}
	for region, at := range write.CopiesDestroyedAt {
		if at > 0 {
			times[r.Map.Regions[region]] = at
		}
	}
	return times
}

// onceWasDestroyed reports whether an operation repeats a write of which no copy is left, and so none of its ONCE id.
// It would rightly take effect again, and the checker cannot follow a value that is written twice, so it is not sent.
func (r *run) onceWasDestroyed(operation history.Operation) bool {
	if operation.Once == "" || !r.regions[r.Machines[r.Map.Find(operation.Node)].Region].destroyed {
		return false
	}
	// Matching every write with its attempts is too costly to do for each retry.
	if !r.anyDestroyedWith(operation.Once) {
		return false
	}
	write := r.recordedWrites()[operation.ID]
	return write != nil && write.DestroyedAt > 0
}

// anyDestroyedWith reports whether some destroyed write was sent with a ONCE id.
func (r *run) anyDestroyedWith(once string) bool {
	operations := r.traffic.History().Operations
	for _, write := range r.Writes() {
		if write.DestroyedAt == 0 {
			continue
		}
		for _, id := range r.attempts[sentWrite{write.Region, write.Command}] {
			if operations[id].Once == once {
				return true
			}
		}
	}
	return false
}

// repeatSurvivors repeats, in each region that has lost its disks, some of its weaker writes that outlived them.
// Clients repeat a write only at once, and so hardly ever across a recovery.
func (r *run) repeatSurvivors() {
	const most = 30
	operations, effects := r.traffic.History().Operations, r.recordedWrites()
	var survivors []history.Operation
	for _, operation := range operations {
		write := effects[operation.ID]
		if write != nil && write.DestroyedAt == 0 && r.regions[write.Region].destroyed && operation.Once != "" && operation.Answered() {
			survivors = append(survivors, operation)
		}
	}
	for index := 0; index < len(survivors); index += len(survivors)/most + 1 {
		first := survivors[index]
		write := effects[first.ID]
		if r.Now()+recoveryBound > write.At+r.Limits.OnceWindow {
			continue
		}
		request := parse(first.Level, first.Words...)
		request.Once = []byte(first.Once)
		before := len(r.Writes())
		response := r.require(pick(r.Random, r.in(write.Region)...), request)
		anew := slices.ContainsFunc(r.Writes()[before:], func(made *world.Write) bool { return made.Shard == write.Shard })
		if response.Error == nil && (anew || string(response.Reply) != first.Reply) {
			r.Failf("a ONCE id did not come back with its write", "a repeat gave %q, and took effect: %v, after %v", response.Reply, anew, first)
			return
		}
		r.Counters["simulator: writes repeated after a loss"]++
	}
}
