package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	us hlc.Region = iota
	eu
	ap
)

// A scene is a run of nine nodes and one shard, in which a script makes every request and fault.
type scene struct{ *run }

// stage plays a script under several seeds, beside other tests. TRACE=1 prints all that happens.
// A test that calls it in subtests, or after known.Bug, must begin with t.Parallel, or it holds up every other test.
func stage(t *testing.T, script func(scene)) { stageWith(t, 5, func(*Shape) {}, script) }

// stageWith is stage for a script that is costly, or needs a shape of its own.
func stageWith(t *testing.T, seeds uint64, adjust func(*Shape), script func(scene)) {
	runInParallel(t)
	stageAlone(t, seeds, adjust, script)
}

// runInParallel is t.Parallel for a test that may have called it already, as one that stages two scripts has.
// Package testing offers no way to ask, and answers a second call with a panic that changes nothing.
func runInParallel(t *testing.T) {
	defer func() {
		if refusal := recover(); refusal != nil && !strings.Contains(fmt.Sprint(refusal), "called multiple times") {
			panic(refusal)
		}
	}()
	t.Parallel()
}

// stageAlone is stageWith for a script that measures the whole process, such as its memory: no other test runs meanwhile.
func stageAlone(t *testing.T, seeds uint64, adjust func(*Shape), script func(scene)) {
	const ms = time.Millisecond
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var options Options
			// TRACE=1 shows how a run failed, a gain with no figure. It is off because it prints a great deal: turn it on for
			// one run at a time. See journal/simulator.md.
			if os.Getenv("TRACE") != "" {
				options.Trace = t.Output()
			}
			shape := drawShape(rand.New(rand.NewPCG(seed, 1)), options)
			shape.NodesPerRegion, shape.Shards, shape.Home, shape.Clients = 3, 1, eu, 0
			shape.RoundTrips = [hlc.Regions]time.Duration{40 * ms, 60 * ms, 80 * ms}
			shape.Limits.Requests, shape.Limits.OnceWindow = node.DefaultLimits().Requests, node.DefaultLimits().OnceWindow
			// LANES=3 plays every script with that many lanes on each node, which tries the same promises on other code;
			// that gain has no figure. It is off because it takes twice as long. Turn it on after a change to what lanes
			// share. See journal/lanes.md.
			lanes, _ := strconv.Atoi(os.Getenv("LANES"))
			shape.fixLanes(lanes)
			// Many scripts part one shard from the rest by way of its leader. LEADERS=shared plays them with one leader for
			// all, which a few of them cannot bear. See journal/one-leader.md.
			shape.SpreadLeaders = os.Getenv("LEADERS") != "shared"
			adjust(&shape)
			if shape.Limits.ChunkBytes < node.DefaultLimits().ChunkBytes && !shape.Windows {
				shape.Limits.WindowBytes = 0
			}
			result := newRun(seed, options, shape).play(func(r *run) { script(scene{r}) })
			fmt.Fprintf(t.Output(), "%v simulated, digest %016x\n", result.Simulated.Round(time.Second), result.Digest)
			for _, failure := range result.Failures {
				t.Errorf("at %v: %s\n%s", failure.At, failure.Kind, failure.Detail)
			}
		})
	}
}

func usualLimits(shape *Shape) { shape.Limits = node.DefaultLimits() }

func fullSize(shape *Shape) {
	shape.Limits, shape.Timeout, shape.DeletesAll = node.DefaultLimits(), 2*time.Second, false
}

// stageAtFullSize is stage with the limits of production, changed by tune.
func stageAtFullSize(t *testing.T, tune func(*node.Limits), script func(scene)) {
	stageWith(t, 3, func(shape *Shape) {
		fullSize(shape)
		if tune != nil {
			tune(&shape.Limits)
		}
	}, script)
}

// try makes one attempt, with the token that after got.
func (s scene) try(machine *world.Machine, level command.Level, after *history.Operation, words ...string) *history.Operation {
	operation := s.ownOperation(machine, level, words)
	if after != nil && after.Answered() {
		operation.Carries = []int{after.ID}
	}
	return s.attempt(machine, operation)
}

// tryOnce makes one attempt at a causal write with a ONCE id.
func (s scene) tryOnce(machine *world.Machine, id string, words ...string) *history.Operation {
	operation := s.ownOperation(machine, command.Causal, words)
	operation.Once = id
	return s.attempt(machine, operation)
}

// attempt records an operation, sends it, and records its outcome.
func (s scene) attempt(machine *world.Machine, operation history.Operation) *history.Operation {
	operation.Outcome = history.Outcome{Error: history.Lost}
	operation = s.traffic.Record(operation)
	operation.Outcome = s.send(machine, operation)
	operation.Return = s.Now()
	s.traffic.History().Operations[operation.ID] = operation
	return &operation
}

// must repeats a request for as long as that is safe, and fails unless it succeeds.
func (s scene) must(machine *world.Machine, level command.Level, after *history.Operation, words ...string) (last *history.Operation) {
	writes := parse(level, words...).Operation.Writes()
	s.Until(recoveryBound, func() bool {
		last = s.try(machine, level, after, words...)
		return last.Answered() || writes && last.InDoubt()
	})
	s.expect(last.Answered(), "no answer: %v", last)
	return last
}

// raw insists on a request that the history does not record.
func (s scene) raw(machine *world.Machine, level command.Level, words ...string) command.Response {
	request := command.Request{Command: parse(level, words...).Command, Level: level, Timeout: 2 * time.Second}
	return s.insist([]*world.Machine{machine}, request, 5*time.Second)
}

func (s scene) expect(holds bool, format string, arguments ...any) {
	if !holds {
		s.Failf("the script's expectation", format, arguments...)
	}
}

func (s scene) expectValue(read *history.Operation, value string) {
	s.expect(read.Reply == history.Bulk(value).Encode(), "want %q: %v", value, read)
}

// cast returns a region's leader and its two followers.
func (s scene) cast(region hlc.Region) (leader, second, third *world.Machine) {
	roster := s.shuffled(s.in(region))
	_, leader = s.leaders(roster[0], 0)
	for index, machine := range roster {
		if machine == leader {
			return leader, roster[(index+1)%3], roster[(index+2)%3]
		}
	}
	panic("the leader is outside its region")
}

func (s scene) counter(region hlc.Region, name string) (total uint64) {
	for _, machine := range s.in(region) {
		total += machine.Status().Counters[name]
	}
	return total
}

func (s scene) isolate(machines ...*world.Machine) (heal func()) {
	return s.Network.Separate(machines, s.except(machines))
}

// awaitSuccessor waits until witness knows of a new strong or regional leader.
func (s scene) awaitSuccessor(old, witness *world.Machine, ofStrongLog bool) {
	s.expect(s.Until(recoveryBound, func() bool {
		var name string
		witness.Visit(func(n *node.Node) {
			if name = n.Locate(0).RegionalLeader; ofStrongLog {
				name = n.Locate(0).StrongLeader
			}
		})
		return name != "" && name != old.Name
	}), "nobody succeeds %v", old)
}

// A diskSupply gives a machine the disk that it will restart on.
type diskSupply func(*world.Machine) world.Image

func emptyDisks(*world.Machine) world.Image { return world.EmptyImage() }

// backUp supplies each machine with what its own disk holds now.
func backUp(machines []*world.Machine) diskSupply {
	images := map[*world.Machine]world.Image{}
	for _, machine := range machines {
		images[machine] = machine.Backup()
	}
	return func(machine *world.Machine) world.Image { return images[machine] }
}

// restartOn cuts the power of all a region's machines, and then starts them on other disks.
func (s scene) restartOn(region hlc.Region, disks diskSupply) {
	for _, machine := range s.in(region) {
		machine.ReplaceDisk(disks(machine))
	}
	for _, machine := range s.in(region) {
		machine.Start()
	}
}
