package sim

// A storm takes regions' disks at any moment, also in the middle of another region's recovery, and also with
// snapshots from before an earlier loss. Its oracle needs no account of what was destroyed:
//
//   - While a region keeps its disks, it loses no element that nobody has deleted, and gets none back that has gone.
//   - A client's past includes that of each element that it has read, on any key.
//   - An element that a client missed in spite of its token is lost for good, everywhere. So is a deletion that
//     one missed. The only excuse is a return to old snapshots, after which no region has disks that have served since that read.
//   - An increment counts once or not at all.
//   - A strong write is in every region at the end, unless a majority of its log went together.
//   - The cluster recovers, and all copies agree.
//
//	STORM=1-500 go test ./internal/harness/sim -run TestStormsOfLostDisks
//
// STORM_WITH takes any of "old" (snapshots from before a loss), "two" (regions lost together), "mixed" (each machine's disk
// of another age), "moves", "skew", "lasting" (a machine that is dead or lags throughout),
// "small" (a machine to a region, which is much quicker), "aimed" (snapshots from the middle of copies), "room" (disks that are exhausted or spent),
// "repeats" (of increments, with their ONCE ids), "returns" (of a region's own disks, after it has recovered without them) and "noloss".
// Each adds its kind of fault or request; how much more each finds was not measured. They are off so that a failure names what
// it needs. Turn on those that a change to recovery touches. See journal/bugs/L21-strong-log-went-back.md.

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A stormKey is a cart whose fields are its elements, or a count whose digits in base four are.
type stormKey struct {
	name     string
	shard    topology.ShardID
	counts   bool
	elements []*stormElement
	// deleting counts the deletions of the whole key that may yet take effect.
	deleting int
	// The clients of some regions only read it for a time.
	restsIn    [hlc.Regions]bool
	restsUntil time.Duration
}

type stormElement struct {
	key         *stormKey
	index       int
	origin      string
	deletions   int // the attempts that may have deleted it
	inStrongLog bool
	shown, gone [hlc.Regions]bool
	// These are the first reads that missed the element, and its only deletion, in spite of their tokens.
	missed, deletionMissed miss
	// A repeat may bring back an element that was lost, and was rightly missed.
	repeated bool
	// after is what its writer knew, and so what whoever reads it must see.
	after knowledge
}

// knowledge has the elements in a client's past. Those whose deletion is in it too are true.
type knowledge map[*stormElement]bool

func (k knowledge) add(more knowledge) {
	for e, deleted := range more {
		k[e] = k[e] || deleted
	}
}

// delete notes a deletion, which takes only what its token names.
func (k knowledge) delete(elements ...*stormElement) {
	for _, e := range elements {
		if _, known := k[e]; known {
			k[e] = true
		}
	}
}

type miss struct {
	by string // empty if there was none
	at time.Duration
}

// note keeps the earliest miss. Disks that have served since that one know what was given up, though they are older than the next.
func (m *miss) note(read miss) {
	if m.by == "" {
		*m = read
	}
}

// A stormBackup knows when each region's disks had last served each shard.
type stormBackup struct {
	backup
	served map[[2]int]time.Duration
}

func (e *stormElement) mayBeDeleted() bool { return e.deletions > 0 }

func (e *stormElement) String() string {
	return fmt.Sprintf("%s[%d] (%s)", e.key.name, e.index, e.origin)
}

type storm struct {
	scene
	with    func(string) bool
	keys    []*stormKey
	over    bool
	busy    int
	losses  int
	watched map[[2]int]raftlog.Point
	served  map[[2]int]time.Duration // as in stormBackup
	kept    []stormBackup
	ailing  []*world.Machine // with a fault that lasts as long as the storm
}

func TestStormsOfLostDisks(t *testing.T) {
	var first, last uint64
	if count, _ := fmt.Sscanf(os.Getenv("STORM"), "%d-%d", &first, &last); count == 0 {
		t.Skip("set STORM to a seed, or to a range such as 1-500")
	}
	blowStorms(t, first, last, strings.Split(os.Getenv("STORM_WITH"), ","))
}

func TestAFewStorms(t *testing.T) {
	t.Parallel()
	blowStorms(t, 1, 3, nil)
	blowStorms(t, 4, 10, []string{"old", "two"})
	blowStorms(t, 11, 14, []string{"returns", "repeats", "small"})
}

func blowStorms(t *testing.T, first, last uint64, kinds []string) {
	with := func(option string) bool { return slices.Contains(kinds, option) }
	for seed := first; seed <= max(first, last); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Moves: with("moves")}
			// TRACE=1 shows how a run failed, a gain with no figure. It is off because it prints a great deal: turn it on for
			// one run at a time. See journal/simulator.md.
			if os.Getenv("TRACE") != "" {
				options.Trace = t.Output()
			}
			random := rand.New(rand.NewPCG(seed, 1))
			shape := drawShape(random, options)
			if !options.Moves {
				shape.NodesPerRegion = pick(random, 3, 3, 3, 1, 5)
			}
			if with("small") {
				shape.NodesPerRegion = 1
			}
			shape.Shards, shape.Clients, shape.DeletesAll = pick(random, 1, 2, 2, 3), 0, false
			usual := node.DefaultLimits()
			shape.Limits.Requests, shape.Limits.OnceWindow, shape.Limits.TombstoneGrace = usual.Requests, usual.OnceWindow, 0
			shape.Limits.BacklogBytes = pick(random, usual.BacklogBytes, 1<<10, 4<<10)
			result := newRun(seed, options, shape).play(func(r *run) {
				(&storm{scene: scene{r}, with: with, watched: map[[2]int]raftlog.Point{}, served: map[[2]int]time.Duration{}}).blow()
			})
			for _, failure := range result.Failures {
				t.Errorf("seed %d at %v: KIND %s\n%s", seed, failure.At, failure.Kind, failure.Detail)
			}
			if t.Failed() {
				t.Logf("%+v\n%s", shape, strings.Join(result.Schedule, "\n"))
			}
		})
	}
}

func (s *storm) blow() {
	s.Together(pick(s.Random, 0, 30, 200), func(index int) {
		s.raw(pick(s.Random, s.Machines...), causal, "SET", fmt.Sprint("filler", index), "some value")
	})
	for range 3 * s.shape.Shards {
		s.addKey()
	}
	for client := range 5 {
		s.repeat(s.client(client))
	}
	s.Go(func() {
		for {
			s.watch()
			s.Sleep(40 * time.Millisecond)
		}
	})
	s.repeat(func() {
		s.kept = append(s.kept, stormBackup{s.takeBackup(), maps.Clone(s.served)})
		if s.with("aimed") {
			s.awaitCopy()
		} else {
			s.Sleep(s.Between(500*time.Millisecond, 3*time.Second))
		}
	})
	for range s.Random.IntN(3) {
		s.repeat(s.disturb)
	}
	if s.with("lasting") {
		s.ailing = []*world.Machine{pick(s.Random, s.Machines...)}
		s.repeat(s.ail)
	}
	if s.with("room") {
		s.repeat(s.exhaustDisks)
	}
	s.repeat(s.ambush)
	s.repeat(func() {
		if s.with("returns") {
			s.loseAndReturn()
			return
		}
		s.Sleep(spread(s.Random, 500*time.Millisecond, 12*time.Second))
		s.takeDisks()
	})
	length := s.Between(15*time.Second, 35*time.Second)
	if s.with("moves") {
		s.keepMoving(s.Now() + length)
	} else {
		s.Sleep(length)
	}
	s.over = true
	s.Until(2*time.Minute, func() bool { return s.busy == 0 })
	s.note("the storm is over")
	s.emptyRivals()
	if s.Until(2*time.Minute, s.allHealthy) {
		s.judgeTheEnd()
	} else {
		s.Failf("stuck after a storm", "%s", s.describeLeaders())
	}
}

// emptyRivals does what status asks of an operator when disks of two histories wait, which needs old snapshots.
// Some of those waits are A6a in docs/known-issues.md.
func (s *storm) emptyRivals() {
	for range hlc.Regions - 1 {
		if !s.with("old") && !s.with("returns") || s.Until(30*time.Second, s.allHealthy) {
			return
		}
		index := slices.IndexFunc(s.Machines, func(machine *world.Machine) bool {
			return slices.ContainsFunc(machine.Status().Replicas, func(r status.Replica) bool {
				return r.Rival != "" || r.Outdated || slices.Contains(r.Strong.Unrelated, machine.Name)
			})
		})
		if index >= 0 {
			region := s.Machines[index].Region
			s.cutPower(s.in(region)...)
			s.replaceDisks(region, stormBackup{}, false)
			s.switchOnLater(s.in(region)...)
		}
	}
}

func (s *storm) describeLeaders() string {
	var text strings.Builder
	for shard := range topology.ShardID(s.shape.Shards) {
		for _, machine := range s.Machines {
			machine.Visit(func(n *node.Node) {
				if held := n.Replica(shard); held != nil && held.Logs()[0].Leads() {
					state := reflect.ValueOf(held.Regional()).Elem().FieldByName("header")
					fmt.Fprintf(&text, "shard %d at %v: serving %v, frontier %v, %+v\n", shard, machine, held.Serving(), n.Frontier.Frontier(), state)
					for origin := range hlc.Region(hlc.Regions) {
						after, last, _ := held.Regional().Retained(origin)
						fmt.Fprintf(&text, "    keeps %d to %d\n", after, last)
					}
				}
			})
		}
	}
	return text.String()
}

func (s *storm) repeat(step func()) {
	s.busy++
	s.Go(func() {
		for !s.over {
			step()
		}
		s.busy--
	})
}

func (s *storm) addKey() {
	shard := s.anyShard()
	s.keys = append(s.keys, &stormKey{name: s.keyIn(int(shard), fmt.Sprint("k", len(s.keys))), shard: shard, counts: s.Chance(0.5)})
}

func (k *stormKey) read() []string {
	if k.counts {
		return []string{"GET", k.name}
	}
	return []string{"HGETALL", k.name}
}

// shows returns which of a key's elements are in a reply.
func (s *storm) shows(key *stormKey, encoded []byte, where any) map[int]bool {
	reply, _ := history.ParseReply(string(encoded))
	shown := map[int]bool{}
	for index := 0; index < len(reply.Items); index += 2 {
		field, _ := strconv.Atoi(reply.Items[index].Text)
		shown[field] = true
	}
	if key.counts && !reply.Nil {
		count, _ := strconv.ParseInt(reply.Text, 10, 64)
		if count < 0 || count&0x2aaaaaaaaaaaaaaa != 0 {
			s.Failf("a count is no sum of its increments", "%s is %s in base four at %v", key.name, strconv.FormatInt(count, 4), where)
			return nil
		}
		for index := range key.elements {
			if count>>(2*index)&1 == 1 {
				shown[index] = true
			}
		}
	}
	return shown
}

func (s *storm) client(number int) (step func()) {
	const mostElements = 24
	var past command.Past
	region, known := hlc.Region(number%hlc.Regions), knowledge{}
	refusals := 0
	return func() {
		s.Sleep(s.Between(0, 120*time.Millisecond))
		if s.Chance(0.05) {
			region = s.anyRegion()
		}
		if refusals > 3 {
			past, known, refusals = command.Past{}, knowledge{}, 0
		}
		machine, level := pick(s.Random, s.in(region)...), pick(s.Random, causal, causal, causal, strong)
		key := pick(s.Random, s.keys[max(0, len(s.keys)-pick(s.Random, 4, 8, 100)):]...)
		var once []byte
		send := func(words ...string) command.Response {
			request := parse(level, words...)
			request.Past, request.Once, request.Timeout = past, once, 500*time.Millisecond
			response := machine.Call(&request)
			s.Tracef("client", "%d at %v: %v %v with %v -> %q %v %v", number, machine, level, words, past, response.Reply, response.Error, response.Past)
			if refusals++; response.Error == nil {
				past, refusals = response.Past, 0
			}
			return response
		}
		choice := s.Random.IntN(100)
		if s.Now() < key.restsUntil && key.restsIn[machine.Region] {
			choice = 99
		}
		switch {
		case choice < 45 && len(key.elements) >= mostElements:
			s.addKey()
		case choice < 45:
			e := &stormElement{key: key, index: len(key.elements), deletions: key.deleting, origin: fmt.Sprintf("%v at %v, %v", level, machine, s.Now())}
			key.elements, e.after = append(key.elements, e), maps.Clone(known)
			words, losses := []string{"HSET", key.name, fmt.Sprint(e.index), "v"}, s.losses
			if key.counts {
				words = []string{"INCRBY", key.name, fmt.Sprint(int64(1) << (2 * e.index))}
			}
			if s.with("repeats") && key.counts {
				once = fmt.Append(nil, e.index)
				s.Go(func() { s.repeatLater(e, level, machine.Region, once, words) })
			}
			if send(words...).Error == nil {
				known[e], e.inStrongLog = false, level == strong && losses == s.losses
			}
		case choice < 52 && !key.counts && len(key.elements) > 0:
			e := pick(s.Random, key.elements...)
			e.deletions++
			if send("HDEL", key.name, fmt.Sprint(e.index)).Error == nil {
				known.delete(e)
			}
		case choice < 52:
			key.deleting++
			for _, e := range key.elements {
				e.deletions++
			}
			response := send("DEL", key.name)
			if response.Error == nil || response.Error.Class != command.Unknown {
				key.deleting--
			}
			if response.Error == nil {
				known.delete(key.elements...)
			}
		default:
			response := send(key.read()...)
			if response.Error != nil {
				return
			}
			shown, read := s.shows(key, response.Reply, machine), miss{fmt.Sprintf("%v at %v, %v", level, machine, s.Now()), s.Now()}
			for _, e := range key.elements {
				if _, wasKnown := known[e]; shown[e.index] && !wasKnown {
					if known[e] = false; !e.repeated { // a repeat has no token
						known.add(e.after)
					}
				}
			}
			for _, e := range key.elements {
				switch deleted, isKnown := known[e]; {
				case shown[e.index] && deleted:
					e.deletionMissed.note(read)
				case shown[e.index], shown == nil || !isKnown:
				case e.mayBeDeleted():
					known.delete(e)
				default:
					e.missed.note(read)
				}
			}
		}
	}
}

// repeatLater sends a write again in its region, until that is answered. It must count once, whether or not the first was lost.
func (s *storm) repeatLater(e *stormElement, level command.Level, region hlc.Region, once []byte, words []string) {
	for s.Sleep(s.Between(0, 15*time.Second)); !s.over && !e.mayBeDeleted(); s.Sleep(time.Second) {
		request := parse(level, words...)
		request.Once, request.Timeout, e.repeated = once, 500*time.Millisecond, true
		machine := pick(s.Random, s.in(region)...)
		response := machine.Call(&request)
		s.Tracef("repeat", "at %v: %v %v -> %q %v", machine, level, words, response.Reply, response.Error)
		if response.Error == nil {
			return
		}
	}
}

// watch follows each region's leaders, never going back in a log.
func (s *storm) watch() {
	for _, machine := range s.Machines {
		for shard := range topology.ShardID(s.shape.Shards) {
			machine.Visit(func(n *node.Node) {
				held, place := n.Replica(shard), [2]int{int(machine.Region), int(shard)}
				if held == nil || !held.Serving() || !held.Logs()[0].Leads() {
					return
				}
				if s.served[place] = s.Now(); !s.watched[place].Before(held.Logs()[0].Applied()) {
					return
				}
				s.watched[place] = held.Logs()[0].Applied()
				for _, key := range s.keys {
					if key.shard == shard {
						read := parse(eventual, key.read()...)
						s.follow(key, machine, evaluate.Read(nil, held.Regional().Record(read.Key), &read.Command))
					}
				}
			})
		}
	}
}

func (s *storm) follow(key *stormKey, machine *world.Machine, reply []byte) {
	shown, region := s.shows(key, reply, machine), machine.Region
	for _, e := range key.elements {
		switch {
		case shown == nil:
		case shown[e.index] && e.gone[region]:
			s.Failf("a deleted element came back", "%v at %v", e, machine)
		case shown[e.index] && e.missed.by != "" && !e.repeated:
			s.Failf("a read missed a write that was not lost", "%v shows at %v, and was missed by %s", e, machine, e.missed.by)
		case shown[e.index]:
			e.shown[region] = true
		case e.shown[region] && !e.mayBeDeleted():
			s.Failf("an element vanished", "%v at %v", e, machine)
		case e.shown[region] && e.deletionMissed.by != "" && e.deletions == 1 && !e.repeated:
			s.Failf("a read missed a deletion that was not lost", "%v has gone at %v, and was shown to %s", e, machine, e.deletionMissed.by)
		case e.shown[region]:
			e.gone[region] = true
		}
	}
}

func (s *storm) disturb() {
	s.Sleep(spread(s.Random, 100*time.Millisecond, 4*time.Second))
	region := s.anyRegion()
	switch s.Random.IntN(10) {
	case 0, 1, 2, 3:
		length := spread(s.Random, 300*time.Millisecond, 9*time.Second)
		s.note("cut off %s for %v", s.Map.Regions[region], length)
		heal := s.isolate(s.in(region)...)
		s.Sleep(length)
		heal()
	case 4:
		_, leader := s.leaders(pick(s.Random, s.in(region)...), s.anyShard())
		s.separate([]*world.Machine{leader}, s.except(s.in(region)))
	case 5:
		if machines := s.roster(s.anyShard(), region); len(machines) >= 3 {
			s.note("split %v", machines)
			healFirst, healRest := s.Network.Separate(machines[:1], machines[1:]), s.Network.Separate(machines[1:2], machines[2:])
			s.Sleep(spread(s.Random, time.Second, 6*time.Second))
			healFirst()
			healRest()
		}
	case 7:
		if s.with("skew") {
			s.skewClocks()
		}
	case 6:
		s.powerCycle(s.in(region)...)
	default:
		pick(s.Random, s.crashNode, s.crashNode, s.pauseNode, s.cutOneWay, s.cutPartly, s.reorderFrames, s.slowDisks, s.loseFrames)()
	}
}

func (s *storm) ail() {
	machine := s.ailing[0]
	if s.Chance(0.5) {
		s.switchOff(machine)
		defer s.switchOn(machine)
	} else {
		machine.Lag = s.Between(200*time.Millisecond, 2*time.Second)
		s.note("%v lags by %v", machine, machine.Lag)
	}
	s.Until(time.Hour, func() bool { return s.over })
	machine.Lag = 0
}

func (s *storm) exhaustDisks() {
	victims, room := s.victims(), pick(s.Random, peers.Exhausted, peers.Exhausted, peers.Spent)
	s.note("disks of %v are short of room, by degree %d", victims, room)
	giveRoom(room, victims...)
	s.Sleep(s.Between(200*time.Millisecond, 7*time.Second))
	giveRoom(peers.Ample, victims...)
	s.Sleep(s.Between(0, 3*time.Second))
}

// ambush waits for a region to take a step in a recovery or a copy, and strikes just afterwards.
func (s *storm) ambush() {
	region, shard := s.anyRegion(), s.anyShard()
	step := pick(s.Random, (*regional.Machine).Reconciling, (*regional.Machine).Copying, func(m *regional.Machine) bool {
		_, anyOpen := m.Gaps()
		return anyOpen
	})
	states := func() (states [hlc.Regions]bool) {
		for region := range hlc.Region(hlc.Regions) {
			for _, machine := range s.roster(shard, region) {
				machine.Visit(func(n *node.Node) {
					held := n.Replica(shard)
					states[region] = states[region] || held != nil && held.Logs()[0].CaughtUp() && step(held.Regional())
				})
			}
		}
		return states
	}
	before := states()
	if !s.Until(3*time.Second, func() bool { return states() != before }) || s.over || s.Chance(0.3) {
		return
	}
	if after := states(); s.Chance(0.7) {
		for other := range after {
			if after[other] != before[other] {
				region = hlc.Region(other)
			}
		}
	}
	s.Sleep(pick(s.Random, 0, s.Between(0, 700*time.Millisecond)))
	switch s.Random.IntN(5) {
	case 0:
		s.takeDisks()
	case 1, 2:
		_, leader := s.leaders(s.roster(shard, region)[0], shard)
		s.cycle(s.switchOff, leader)
	default:
		length := spread(s.Random, 500*time.Millisecond, 9*time.Second)
		s.note("cut off %s for %v", s.Map.Regions[region], length)
		s.After(length, s.isolate(s.in(region)...))
		s.busy++
		s.After(length, func() { s.busy-- })
		s.Sleep(s.Between(0, length))
	}
}

// awaitCopy mostly returns in the middle of some region's copy, or just after one.
func (s *storm) awaitCopy() {
	copying := func() bool {
		return slices.ContainsFunc(s.Machines, func(machine *world.Machine) (copying bool) {
			machine.Visit(func(n *node.Node) {
				for shard := range topology.ShardID(s.shape.Shards) {
					copying = copying || n.Replica(shard) != nil && n.Replica(shard).Regional().Copying()
				}
			})
			return copying
		})
	}
	s.Sleep(s.Between(100*time.Millisecond, time.Second))
	if s.Until(4*time.Second, copying) && s.Chance(0.4) {
		s.Until(2*time.Second, func() bool { return !copying() })
	}
}

func (s *storm) takeDisks() {
	if s.over || s.with("noloss") {
		return
	}
	regions := []hlc.Region{s.anyRegion()}
	if s.with("two") && s.Chance(0.3) {
		regions = append(regions, s.anyOther(regions[0]))
	}
	var victims []*world.Machine
	for _, region := range regions {
		victims = append(victims, s.in(region)...)
	}
	rejoined := all(s.except(slices.Concat(victims, s.ailing)), func(machine *world.Machine) (rejoined bool) {
		machine.Visit(func(n *node.Node) {
			rejoined = true
			for shard := range topology.ShardID(s.shape.Shards) {
				rejoined = rejoined && (n.Replica(shard) == nil || n.Replica(shard).Logs()[1].CaughtUp() && n.Replica(shard).Logs()[1].Rejoined())
			}
		})
		return rejoined
	})
	strongSurvives := rejoined && len(regions) == 1 && s.ailing == nil
	if !rejoined && !s.with("two") {
		return
	}
	s.cutPower(victims...)
	for _, region := range regions {
		snapshot := stormBackup{}
		if len(s.kept) > 0 && s.Chance(0.6) {
			snapshot = pick(s.Random, s.kept...)
		}
		if s.with("mixed") && s.Chance(0.6) {
			snapshot = s.mixSnapshots(region)
		}
		s.replaceDisks(region, snapshot, strongSurvives)
	}
	s.losses++
	s.switchOnLater(victims...)
	if !s.with("old") {
		s.kept = nil
	}
}

// loseAndReturn has a region recover on empty disks after a cut, and then gives it its own. Meanwhile some keys are left alone.
func (s *storm) loseAndReturn() {
	region := s.anyRegion()
	swap := func(disks stormBackup) {
		s.cutPower(s.in(region)...)
		s.replaceDisks(region, disks, false)
		s.losses++
		s.kept = nil
		s.switchOnLater(s.in(region)...)
	}
	s.Until(10*time.Second, s.allHealthy)
	s.Sleep(s.Between(0, 3*time.Second))
	for _, key := range s.keys {
		key.restsUntil, key.restsIn = s.Now()+s.Between(0, 25*time.Second), [...]bool{region != us, region != eu, region != ap}
	}
	s.Sleep(time.Second)
	heal := s.isolate(s.in(region)...)
	s.Sleep(s.Between(time.Second, 3*time.Second))
	own := stormBackup{s.takeBackup(), maps.Clone(s.served)}
	for _, key := range s.keys {
		key.restsIn[region] = true
	}
	swap(stormBackup{})
	heal()
	s.Until(10*time.Second, s.allHealthy)
	swap(own)
}

// mixSnapshots gives each of a region's machines a disk of its own age: an empty one, a snapshot, or the one that it has.
func (s *storm) mixSnapshots(region hlc.Region) stormBackup {
	mixed := stormBackup{s.takeBackup(), map[[2]int]time.Duration{}}
	for _, machine := range s.in(region) {
		from := pick(s.Random, stormBackup{}, stormBackup{mixed.backup, s.served})
		if len(s.kept) > 0 && s.Chance(0.6) {
			from = pick(s.Random, s.kept...)
		}
		s.note("%v is to have its disk of %v", machine, from.at)
		mixed.images[machine.ID] = from.of(machine)
		for shard := range topology.ShardID(s.shape.Shards) {
			if place := [2]int{int(region), int(shard)}; s.Map.Holds(machine.ID, shard) {
				mixed.served[place] = max(mixed.served[place], from.served[place])
			}
		}
	}
	return mixed
}

func (s *storm) replaceDisks(region hlc.Region, snapshot stormBackup, strongSurvives bool) {
	s.note("%s gets its disks of %v", s.Map.Regions[region], snapshot.at)
	for _, machine := range s.in(region) {
		if snapshot.images == nil {
			machine.ReplaceDisk(world.EmptyImage())
		} else {
			machine.ReplaceDisk(snapshot.images[machine.ID])
		}
	}
	s.RecallMap()
	s.watch() // or a read since the last look would be excused though other regions are serving
	maps.DeleteFunc(s.watched, func(place [2]int, _ raftlog.Point) bool { return place[0] == int(region) })
	for shard := range s.shape.Shards {
		place := [2]int{int(region), shard}
		s.served[place] = snapshot.served[place]
	}
	for _, key := range s.keys {
		// Only disks that have served since a read can know that what it missed was given up.
		var remembered time.Duration
		for region := range hlc.Regions {
			remembered = max(remembered, s.served[[2]int{region, int(key.shard)}])
		}
		for _, e := range key.elements {
			for _, read := range []*miss{&e.missed, &e.deletionMissed} {
				if (s.with("old") || s.with("returns")) && remembered < read.at {
					*read = miss{}
				}
			}
			e.shown[region], e.gone[region], e.inStrongLog = false, false, e.inStrongLog && strongSurvives
		}
	}
}

func (s *storm) judgeTheEnd() {
	s.Sleep(5 * time.Second)
	for _, machine := range s.Machines {
		machine.Visit(func(n *node.Node) {
			if !slices.Equal(n.Cluster.Encode(), s.Map.Encode()) {
				s.Failf("two maps have one number", "%v has %+v, and another %+v", machine, n.Cluster, s.Map)
			}
		})
	}
	for _, key := range s.keys {
		var answers map[string][]string
		var reply []byte
		agreed := s.Until(30*time.Second, func() bool {
			answers = map[string][]string{}
			for _, machine := range s.machines(s.Map.Holders(key.shard)) {
				request := parse(eventual, key.read()...)
				reply = machine.Call(&request).Reply
				answers[string(reply)] = append(answers[string(reply)], machine.Name)
			}
			return len(answers) == 1 && reply != nil
		})
		if !agreed {
			s.Failf("copies never agree", "%s: %q", key.name, answers)
			return
		}
		shown := s.shows(key, reply, "the end")
		for _, e := range key.elements {
			if shown[e.index] && e.missed.by != "" && !e.repeated {
				s.Failf("a read missed a write that was not lost", "%v was missed by %s", e, e.missed.by)
			}
			if shown != nil && !shown[e.index] && e.inStrongLog && !e.mayBeDeleted() {
				s.Failf("a strong write does not show", "%v", e)
			}
		}
		if read := s.raw(pick(s.Random, s.Machines...), strong, key.read()...); string(read.Reply) != string(reply) {
			s.Failf("a strong read differs from every copy", "%s: %q %v, and not %q", key.name, read.Reply, read.Error, reply)
		}
	}
}
