package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// recoveryBound is how long a cluster with no fault may take over any one step.
	recoveryBound = 20 * time.Second
	// sweepBound is how long it may leave an agreed outcome unpublished.
	sweepBound = 10 * time.Second
)

// recover requires that, with the faults over, every node becomes ready and serves every level.
func (r *run) recover() bool {
	// Recovery begins under load, but need not end under it: the smallest limits
	// can keep a busy cluster repairing for ever.
	r.Until(3*time.Second, r.allHealthy)
	r.stopping = true
	r.Until(recoveryBound, func() bool { return r.working == 0 })
	r.Sleep(max(r.Network.Horizon-r.Now(), 0)) // a straggling frame could still carry a write
	r.note("clients have stopped")
	if !r.awaitHealthy("stuck: a node does not become ready") {
		return false
	}

	// In a large cluster each node tries a few shards, and each region all of them.
	shardsEach, works := min(r.shape.Shards, 4), true
	r.Together(len(r.Machines)*shardsEach, func(index int) {
		machine, shard := r.Machines[index/shardsEach], index%r.shape.Shards
		for _, level := range []command.Level{command.Eventual, command.Causal, command.Strong} {
			works = works && r.require(machine, r.probeWrite(shard, level)).Error == nil
		}
	})
	r.traffic.History().Quiet = r.Now()
	return works
}

func (r *run) awaitHealthy(kind string) bool {
	if r.Until(recoveryBound, r.allHealthy) {
		return true
	}
	var detail strings.Builder
	fmt.Fprintf(&detail, "  map %d: %v\n", r.Map.Version, r.Map.Shards)
	for _, machine := range r.Machines {
		if report := machine.Status(); !healthy(machine) {
			fmt.Fprintf(&detail, "  %v: ready %v, unwell %q, silent %v, %+v\n", machine, report.Ready, report.Unwell, report.Silent, report.Replicas)
		}
	}
	r.Failf(kind, "after %v:\n%s", recoveryBound, &detail)
	return false
}

// require is insist for a request that the cluster owes an answer. Its token
// names all that any client has been told.
func (r *run) require(machine *world.Machine, request command.Request) command.Response {
	for _, region := range r.regions {
		request.Past.Vector = request.Past.Vector.Join(region.told)
	}
	response := r.insist([]*world.Machine{machine}, request, recoveryBound)
	if response.Error != nil {
		r.Failf(fmt.Sprintf("stuck: %v requests get %s", request.Level, response.Error.Class),
			"for %v, at %v, on %s of shard %d: %v", recoveryBound, machine, request.Key, r.Map.ShardOf(request.Key), response.Error)
	}
	told := &r.regions[machine.Region].told
	*told = told.Join(response.Past.Vector)
	return response
}

// converge requires that all holders agree by the deadline, and records their final reads.
// The copies are compared before any strong read is made, because a strong read repairs them.
func (r *run) converge(deadline time.Duration) bool {
	r.awaitLapses()
	r.closeLedgers()
	reads, strongReads := r.finalReads()
	// Only the sweep can publish a strong write that was left in doubt, and until then the copies may agree without it.
	r.Until(min(sweepBound, deadline-r.Now()-time.Second), func() bool { return all(r.Machines, swept) })
	copies, agreed := r.awaitAgreement(slices.Concat(reads, r.scribbleReads()), deadline)
	if !agreed {
		return false
	}
	for _, read := range slices.Concat(copies[:len(reads)]...) {
		r.traffic.Record(read)
	}
	return r.readStrongly(strongReads)
}

// swept reports whether every region has said that it has all the outcomes of the strong logs that a machine holds.
// That only ends a wait: whether it is true is for the comparison of copies to show.
func swept(machine *world.Machine) bool {
	unswept := false
	machine.Visit(func(n *node.Node) {
		for _, shard := range n.Cluster.Held(machine.ID) {
			if held := n.Replica(shard); held != nil {
				held.Agreed().Journal(0, func(hlc.Timestamp, []byte) bool {
					unswept = true
					return false
				})
			}
		}
	})
	return !unswept
}

// finalReads returns a read of all of each recorded key, and those of them whose keys strong requests have used.
func (r *run) finalReads() (reads, strongReads [][]string) {
	strong := map[string]bool{}
	for _, operation := range r.traffic.History().Operations {
		strong[operation.Key()] = strong[operation.Key()] || operation.Level == command.Strong
	}
	reads = r.traffic.FinalReads()
	for _, read := range reads {
		if strong[read[1]] {
			strongReads = append(strongReads, read)
		}
	}
	return reads, strongReads
}

func (r *run) scribbleReads() (reads [][]string) {
	for _, key := range scribbledKeys {
		reads = append(reads, []string{"GET", key}, []string{"HGETALL", key}, []string{"XRANGE", key, "-", "+"})
		reads = append(reads, []string{"SMEMBERS", key}, []string{"ZRANGE", key, "0", "-1", "WITHSCORES"})
	}
	return reads
}

// readStrongly records a final strong read of each key.
func (r *run) readStrongly(reads [][]string) bool {
	answered := true
	r.Together(len(reads), func(index int) {
		machine := pick(r.Random, r.Machines...)
		read := r.ownOperation(machine, command.Strong, reads[index])
		read.Outcome = outcomeOf(r.require(machine, parse(command.Strong, read.Words...)))
		read.Return, read.Final = r.Now(), true
		if answered = answered && read.Answered(); answered {
			r.traffic.Record(read)
		}
	})
	return answered
}

// ownOperation begins the record of a request that comes from none of the clients.
func (r *run) ownOperation(machine *world.Machine, level command.Level, words []string) history.Operation {
	return history.Operation{
		Client: r.shape.Clients, Region: r.Map.Regions[machine.Region], Node: machine.Name,
		Level: level, Words: words, Timeout: time.Second, Call: r.Now(),
	}
}

// awaitAgreement returns each holder's answer to each read, once all are alike, which they must be by the deadline.
func (r *run) awaitAgreement(reads [][]string, deadline time.Duration) (copies [][]history.Operation, agreed bool) {
	// A write that no replica shows yet would make for agreement too soon.
	for region := range hlc.Region(hlc.Regions) {
		if r.require(pick(r.Random, r.in(region)...), r.probeRead(0, command.Causal)).Error != nil {
			return nil, false
		}
	}
	if r.Now() > deadline {
		r.Failf("stuck: recovery outlasts the time that copies have to agree", "by %v", r.Now()-deadline)
		return nil, false
	}
	for rest := 20 * time.Millisecond; ; rest *= 2 {
		copies = r.readCopies(reads)
		odd := slices.IndexFunc(copies, func(answers []history.Operation) bool { return !alike(answers) })
		if odd < 0 {
			return copies, true
		}
		if r.Now() >= deadline {
			r.Failf("copies do not converge: "+shapeOf(reads[odd][1]), "%s", lines(copies[odd]))
			return nil, false
		}
		r.Sleep(min(rest, deadline-r.Now()))
	}
}

func (r *run) readCopies(reads [][]string) [][]history.Operation {
	copies := make([][]history.Operation, len(reads))
	for index, words := range reads {
		for _, machine := range r.machines(r.Map.Holders(r.Map.ShardOf([]byte(words[1])))) {
			read, request := r.ownOperation(machine, command.Eventual, words), parse(command.Eventual, words...)
			read.Outcome = outcomeOf(machine.Call(&request))
			read.Return, read.Final = r.Now(), true
			copies[index] = append(copies[index], read)
		}
	}
	return copies
}

func alike(answers []history.Operation) bool {
	return all(answers, func(answer history.Operation) bool {
		return answer.Outcome == answers[0].Outcome && (answer.Answered() || answer.Class() == string(command.WrongType))
	})
}

func shapeOf(key string) string {
	shape, _, _ := strings.Cut(key, ":")
	return shape
}

func lines(operations []history.Operation) string {
	var text strings.Builder
	for _, operation := range operations {
		fmt.Fprintf(&text, "    %.300v\n", operation)
	}
	return text.String()
}

// deleteEverything requires that deleted keys stay so while their tombstones are collected.
func (r *run) deleteEverything() {
	r.note("deleting every key")
	var reads [][]string
	recorded, _ := r.finalReads()
	for _, read := range recorded {
		reads = append(reads, []string{"EXISTS", read[1]})
	}
	for _, key := range slices.Concat(scribbledKeys, r.bookKeys) {
		reads = append(reads, []string{"EXISTS", key})
	}
	for _, box := range r.inboxes {
		reads = append(reads, []string{"EXISTS", box.key})
	}
	deleted := true
	r.Together(len(reads), func(index int) {
		key, machine := reads[index][1], pick(r.Random, r.Machines...)
		// The strong read brings in any outcome still unpublished, which a weaker deletion would not see.
		deleted = r.require(machine, parse(command.Strong, "EXISTS", key)).Error == nil &&
			r.require(machine, parse(pick(r.Random, command.Causal, command.Strong), "DEL", key)).Error == nil && deleted
	})
	if !deleted {
		return
	}
	if r.shape.patient() {
		r.awaitCollection()
	} else {
		r.Sleep(r.Between(0, 2*time.Second))
	}
	r.expectAbsent(reads)
}

func (r *run) expectAbsent(reads [][]string) {
	const absent = ":0\r\n"
	r.Together(len(reads), func(index int) {
		machine := pick(r.Random, r.Machines...)
		if response := r.require(machine, parse(command.Strong, reads[index]...)); response.Error == nil && string(response.Reply) != absent {
			r.Failf("a deleted key came back", "a strong read at %v finds %s", machine, reads[index][1])
		}
	})
	copies, _ := r.awaitAgreement(reads, r.Now()+check.ConvergenceLimit)
	for _, answers := range copies {
		if answers[0].Reply != absent {
			r.Failf("a deleted key came back", "%s", lines(answers))
		}
	}
}

// awaitCollection requires that every state store shrinks to little more than its bookkeeping.
func (r *run) awaitCollection() {
	// Each log's header is one row, which holds no key and grows only with the recoveries that it remembers.
	const bytesPerHeader, bytesPerReplica = 3 << 10, 256
	isHeader := func(key []byte) bool { return len(key) == 8 && key[7] == 'a' }
	bloated := func(machine *world.Machine) bool {
		replicas := max(len(machine.Status().Replicas), 1)
		allowed, headers, headerBytes := bytesPerHeader, 0, 0
		if r.Map.Version > 0 && r.Map.Holds(machine.ID, directory.Shard) {
			allowed += len(r.Map.Encode())
		}
		machine.State().Scan(disk.Span{End: []byte{0xff, 0xff}}, disk.Ascending, func(key, value []byte) bool {
			if isHeader(key) && len(value) <= allowed && headers < 2*replicas {
				headers, headerBytes = headers+1, headerBytes+len(key)+len(value)
			}
			return true
		})
		return machine.StateBytes()-headerBytes-reservationBytes(machine) > bytesPerReplica*replicas
	}
	for deadline := r.Now() + 2*shortOnceWindow + recoveryBound; r.Now() < deadline; r.Sleep(time.Second) {
		if !slices.ContainsFunc(r.Machines, bloated) {
			return
		}
	}
	if index := slices.IndexFunc(r.Machines, bloated); index >= 0 {
		machine := r.Machines[index]
		r.Failf("deleted data is not collected", "%v still has %d bytes:\n%s", machine, machine.StateBytes(), firstRows(machine.State()))
	}
}

func firstRows(store disk.Reader) string {
	const most = 40
	var rows []string
	store.Scan(disk.Span{End: []byte{0xff, 0xff}}, disk.Ascending, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("    %q: %d bytes", key, len(value)))
		return len(rows) < most
	})
	return strings.Join(rows, "\n")
}
