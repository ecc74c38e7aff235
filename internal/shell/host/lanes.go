package host

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/server"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

const (
	// LanesVariable names the environment variable that overrides a node's setting of lanes.
	LanesVariable = "TIDEMARK_LANES"
	// CoresVariable names the one by which a local cluster gives each node its share of the machine.
	CoresVariable = "TIDEMARK_CORES"
	// coresPerLane leaves the rest for clients' connections, checkpoints, compactions and the kernel.
	coresPerLane = 2
)

// lane runs one of the core's lanes, with a loop of its own.
type lane struct {
	host   *host
	loop   *loop
	intake intake
	core   *node.Node            // only inside the loop, but for what it says that any goroutine may call
	read   transport.ReceiveFunc // for the connections that the loop's reactor reads
}

// countFrom returns the number in an environment variable, or zero if that is not set.
func countFrom(variable string, most int) (int, error) {
	text := os.Getenv(variable)
	if text == "" {
		return 0, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > most {
		return 0, fmt.Errorf("%s must be a number from 1 to %d, not %.32q", variable, most, text)
	}
	return count, nil
}

// countCores must come before anything sets GOMAXPROCS, whose default allows for affinity and for a container's quota.
func (h *host) countCores() error {
	const mostCores = 1 << 16
	share, err := countFrom(CoresVariable, mostCores)
	if err != nil {
		return err
	}
	h.cores = cmp.Or(share, runtime.GOMAXPROCS(0))
	lanes, err := countFrom(LanesVariable, node.MostLanes)
	h.lanesAskedFor = cmp.Or(lanes, h.addresses.Lanes)
	return err
}

// makeLanes gives the host its loops, which all tell the same time.
func (h *host) makeLanes(layout *topology.Map) {
	count := cmp.Or(h.lanesAskedFor, node.UsefulLanes(h.cores/coresPerLane, layout, h.self))
	h.descriptors = h.descriptors.withLanes(len(layout.Nodes), len(layout.Held(h.self)), count)
	h.loop.sleep.measure(h.loop.now())
	for index := range count {
		l := &lane{host: h, loop: h.loop}
		if index > 0 {
			l.loop = newLoop(reactor.New(), h.Surroundings.Skew)
			l.loop.origin = h.loop.origin
			l.loop.sleep.startWith(&h.loop.sleep)
		}
		l.loop.onLongPause = func(reason error) { h.fail(fmt.Errorf("%w: %w", errLongPause, reason)) }
		l.intake = intake{loop: l.loop, start: l.startCall}
		var receive transport.ReceiveFunc
		receive, l.loop.release = h.Surroundings.Delay(l.receive)
		l.read = l.loop.timed(receive)
		h.lanes = append(h.lanes, l)
	}
}

// startLanes builds the core, and starts the turns of all its lanes.
func (h *host) startLanes(config node.Config) (err error) {
	config.Lanes = len(h.lanes)
	config.Post = func(index int, event func()) { h.lanes[index].loop.post(event) }
	config.Wake = func(index int) { h.lanes[index].loop.askForTurn() }
	config.OnMalformed = h.noteMalformed
	config.Unlisted = &unlistedMachines{host: h}
	// Peers are still told the kernel's boot, since they take two boots of one host for clones.
	rebootedAt := h.Surroundings.RebootedAt()
	config.Boot, config.Uptime = h.computer.Boot+uint64(rebootedAt), Uptime()-rebootedAt
	h.core, err = node.New(config, h.loop.now())
	if err != nil {
		h.haltLanes()
		return err
	}
	for index, l := range h.lanes {
		l.core = h.core.Lanes()[index]
		l.loop.start(l.core)
	}
	h.tokens.KeepMissing(h.core.KnowsMissing)
	close(h.coreStarted)
	return nil
}

func (h *host) coreRuns() bool {
	select {
	case <-h.coreStarted:
		return true
	default:
		return false
	}
}

func (h *host) haltLanes() {
	for _, l := range h.lanes {
		l.loop.halt()
	}
}

func (h *host) stopLanes() {
	h.haltLanes()
	for _, l := range h.lanes {
		l.loop.stop()
	}
}

func (h *host) laneOf(shard topology.ShardID) *lane { return h.lanes[h.core.LaneOf(shard).Lane()] }

// inLane returns when one of the core's lanes has run an event, or reports that it halted first.
func (h *host) inLane(core *node.Node, event func()) (ran bool) {
	return h.lanes[core.Lane()].loop.run(event)
}

// tryLanes runs an event in all the lanes at once, and reports whether none had stalled.
func (h *host) tryLanes(event func(core *node.Node)) (allRan bool) {
	ran := make([]bool, len(h.lanes))
	var trying sync.WaitGroup
	for index, l := range h.lanes {
		trying.Go(func() { ran[index] = l.loop.try(func() { event(l.core) }) })
	}
	trying.Wait()
	return !slices.Contains(ran, false)
}

// reader implements transport.ReaderFunc. A peer that calls while the core is starting waits for it.
func (h *host) reader(from topology.NodeID, over peers.Connection) (*reactor.Reactor, transport.ReceiveFunc) {
	<-h.coreStarted
	l := h.lanes[h.core.Reader(from, over).Lane()]
	return l.loop.reactor, l.read
}

// receive takes the frames that one read of a peer's connection brought. It runs within a turn.
func (l *lane) receive(from topology.NodeID, frames [][]byte) {
	if l.host.watchdog.withdrawn() {
		return
	}
	if len(frames) == 0 {
		l.core.Peers.NoteDisconnection(from)
	}
	for _, frame := range frames {
		if err := l.core.Receive(frame); err != nil {
			l.host.noteMalformed(from, err)
		}
		l.loop.stopAfterLongPause()
	}
}

// Serve implements server.Backend. Calls start in their order only within a lane.
func (h *host) Serve(calls []server.Call) {
	var rest []server.Call
	now := time.Now()
	for place, call := range calls {
		if place >= mostTriedCalls || !h.serveCold(call, now) {
			rest = append(slices.Grow(rest, len(calls)-place), call)
		}
	}
	if len(rest) > 0 {
		h.serveInLanes(rest)
	}
}

// serveInLanes takes ownership of the calls.
func (h *host) serveInLanes(calls []server.Call) {
	if len(h.lanes) == 1 || len(calls) == 1 {
		h.lanes[h.core.LaneFor(calls[0].Request.Key).Lane()].intake.offer(calls)
		return
	}
	var counts [node.MostLanes]int
	indexes := make([]uint8, 0, 256)
	for _, call := range calls {
		index := h.core.LaneFor(call.Request.Key).Lane()
		indexes = append(indexes, uint8(index))
		counts[index]++
	}
	var batches [node.MostLanes][]server.Call
	room := make([]server.Call, len(calls)) // one allocation for all the batches
	for index, count := range counts[:len(h.lanes)] {
		batches[index] = room[:0:count]
		room = room[count:]
	}
	for place, index := range indexes {
		batches[index] = append(batches[index], calls[place])
	}
	for index, l := range h.lanes {
		if len(batches[index]) > 0 {
			l.intake.offer(batches[index])
		}
	}
}

// prefetch is for server.Config.
func (h *host) prefetch(user string, commands []command.Command) {
	batches := make([][]*command.Command, len(h.lanes))
	for place := range commands {
		index := h.core.LaneFor(commands[place].Key).Lane()
		batches[index] = append(batches[index], &commands[place])
	}
	for index, l := range h.lanes {
		if len(batches[index]) > 0 {
			l.loop.offer(func() { l.prefetch(user, batches[index]) }, func() {})
		}
	}
}

func (l *lane) prefetch(user string, commands []*command.Command) {
	for _, c := range commands {
		l.core.Prefetch(user, c)
	}
}

func (l *lane) startCall(call server.Call) {
	if l.host.removal.removed.Load() {
		call.Done(command.Response{Error: errRemoved})
	} else if l.host.watchdog.withdrawn() {
		call.Done(command.Response{Error: errWithdrawn})
	} else if !call.Postponed() {
		l.core.Serve(call.Request, call.Done)
	}
}
