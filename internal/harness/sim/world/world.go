// Package world runs the production core on simulated machines, with a clock,
// a network and disks that all follow from one random source.
//
// One thing happens at a time, in an order that depends only on that source,
// so a run replays exactly. The world offers faults but never causes one, and
// judges only the core's contract with its host: no panic, no frame or disk
// that it cannot read, and one timely answer to each request.
package world

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/replay"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// Config describes a run.
type Config struct {
	// Map starts as the founding one, and is then the latest that any node has taken.
	Map    *topology.Map
	Limits node.Limits
	// At each start a node draws its number of lanes from LeastLanes to MostLanes. Zero means one.
	LeastLanes, MostLanes int
	// RoundTrips gives the delay between each region and the next, in a ring.
	RoundTrips [hlc.Regions]time.Duration
	// FlushDelay is the most by which a host is late in calling Flush.
	FlushDelay time.Duration
	// SyncTime is the usual time that a healthy disk takes to sync.
	SyncTime time.Duration
	// LocalDisks is the chance, at each start of a node, that its disk has been declared local.
	LocalDisks float64
	Random     *rand.Rand
	// Trace, if not nil, gets the nodes' logs and whatever is passed to Tracef.
	Trace io.Writer
}

// Failure is a broken promise.
type Failure struct {
	Kind   string // the same for failures that are likely to share a cause
	At     time.Duration
	Detail string
}

// World is a cluster and everything around it.
type World struct {
	Config
	Machines []*Machine // by NodeID
	Network  Network
	// Newest, unless zero, is that of the release which machines run unless they are given another.
	Newest version.Number
	// Failures holds the first failure of each kind.
	Failures []Failure
	// Counters sums those of every node that has stopped.
	Counters map[string]uint64
	// OnChange, unless nil, is called in the middle of a machine's event, each time that a key changes
	// there. Of the machine it may use only TryRead.
	OnChange func(machine *Machine, key string)

	founded *topology.Map
	gate    topology.Gate // as in GateEver

	activatedAt [version.Newest + 2]time.Duration // by version, as in ActiveSince
	digestKey   keyed.Key
	now         time.Duration
	agenda      agenda
	halted      bool
	twins       twins
	copies      copies
	recorders   map[logName]*replay.Recorder
	processes   []*process
	running     *process

	skews []SkewRange
}

// New returns a world whose machines have empty disks and are switched off.
func New(config Config) *World {
	w := &World{Config: config, founded: config.Map, Counters: map[string]uint64{}, twins: twins{seen: map[logPoint]sighting{}}}
	w.gate = config.Map.Gate
	w.digestKey = keyed.NewKey(config.Random)
	w.Network = newNetwork(w)
	w.copies = newCopies(len(config.Map.Shards))
	for id := range config.Map.Nodes {
		w.Machines = append(w.Machines, newMachine(w, topology.NodeID(id)))
	}
	return w
}

func (w *World) noteMap(taken *topology.Map) {
	if taken.Version > w.Map.Version {
		w.Map = taken
		for _, added := range taken.Nodes[min(len(w.Machines), len(taken.Nodes)):] {
			w.AddMachine(added)
		}
		w.Tracef("MAP", "%d: %v", taken.Version, taken.Shards)
	}
}

// RecallMap takes Map back to the latest that some machine still has, for when all that had a later one may have lost their disks.
func (w *World) RecallMap() {
	w.Map = w.founded
	for _, machine := range w.Machines {
		held := machine.image.besideIdentity
		if machine.Up() {
			held = machine.boot.besideIdentity
		}
		if held != nil && held.Version > w.Map.Version {
			w.Map = held
		}
	}
}

// Now returns the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// After runs action once delay has passed.
func (w *World) After(delay time.Duration, action func()) { w.agenda.add(w.now+delay, action) }

// Between draws a duration from least up to most.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Random.Int64N(int64(most-least)+1))
}

// Chance reports true with the given probability.
func (w *World) Chance(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}

// Failf records a failure. The run goes on, so that one bug does not hide another.
func (w *World) Failf(kind, format string, arguments ...any) {
	if slices.ContainsFunc(w.Failures, func(f Failure) bool { return f.Kind == kind }) {
		return
	}
	w.Failures = append(w.Failures, Failure{kind, w.now, fmt.Sprintf(format, arguments...)})
	w.Tracef("FAILURE", "%s", kind)
}

// Tracef adds a line to the trace, if there is one.
func (w *World) Tracef(who, format string, arguments ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%10.6f %-9s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, arguments...))
	}
}

// Run runs script as a process, and the world around it, until the script
// returns or a failure makes it pointless to go on. It may be called once.
func (w *World) Run(script func()) {
	w.Go(func() {
		script()
		w.halted = true
	})
	w.guard(w.loop)
	for _, process := range w.processes {
		process.stop()
	}
	for _, machine := range w.Machines {
		w.guard(machine.traceStatus)
		w.guard(machine.collectCounters)
	}
}

// A core that spins or floods would take hours of real time to reach any
// simulated deadline, so a second with this many events ends the run.
const maxEventsPerMachineSecond = 50_000

func (w *World) loop() {
	second, events := time.Duration(0), 0
	for !w.halted {
		next := w.agenda.take()
		w.now = next.at
		next.action()
		if events++; w.now-second > time.Second {
			second, events = w.now, 0
		} else if events > maxEventsPerMachineSecond*len(w.Machines) {
			w.Failf("event storm", "%d events in %v", events, w.now-second)
			return
		}
	}
}
