package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// modelSeeds runs COUNT seeds, and at least three, starting at FROM. COUNTS=1 keeps to counts and deletions.
func modelSeeds(t *testing.T, adjust func(*Shape), script func(scene)) {
	runInParallel(t)
	from, _ := strconv.ParseUint(os.Getenv("FROM"), 10, 64)
	count, _ := strconv.ParseUint(os.Getenv("COUNT"), 10, 64)
	var checked uint64
	for seed := from; seed < from+max(count, 3); seed++ {
		var options Options
		// TRACE=1 shows how a run failed, a gain with no figure. It is off because it prints a great deal: turn it on for
		// one run at a time. See journal/simulator.md.
		if os.Getenv("TRACE") != "" {
			options.Trace = t.Output()
		}
		shape := drawShape(rand.New(rand.NewPCG(seed, 1)), options)
		usual := node.DefaultLimits()
		shape.NodesPerRegion, shape.Shards, shape.Clients, shape.DeletesAll = 3+int(seed%2), 1+int(seed%3), 0, false
		shape.Limits.Requests, shape.Limits.OnceWindow = usual.Requests, usual.OnceWindow
		shape.Limits.ChunkBytes = max(shape.Limits.ChunkBytes, 2000)
		adjust(&shape)
		result := newRun(seed, options, shape).play(func(r *run) { script(scene{r}) })
		checked += result.Counters["model: replies checked"]
		for _, failure := range result.Failures {
			t.Errorf("seed %d at %v: %s\n%.3000s\n%+v", seed, failure.At, failure.Kind, failure.Detail, shape)
		}
	}
	t.Log("replies checked:", checked)
}

// A party is the one client of some regions that are in touch.
type party struct {
	scene
	regions []hlc.Region
	past    command.Past
	known   map[string][]*modelWrite
}

// insistOn repeats a request in one region until it has a result.
func (p *party) insistOn(region hlc.Region, level command.Level, words []string) string {
	request := parse(level, words...)
	request.Past, request.Timeout = p.past, 2*time.Second
	if request.Operation.Writes() {
		request.Once = fmt.Append(nil, p.Random.Uint64())
	}
	var response command.Response
	settled := p.Until(90*time.Second, func() bool {
		attempt, machine := request, pick(p.Random, p.in(region)...)
		response = machine.Call(&attempt)
		p.Tracef("party", "at %v: %v %.20q -> %.60q %v %v", machine, level, words[:min(len(words), 8)], response.Reply, response.Error, response.Past)
		return response.Error == nil || response.Error.Class == command.WrongType || response.Error.Class == command.Invalid
	})
	if !settled {
		p.Failf("no answer", "in %v of %v: %v %.20q: %v", region, p.regions, level, words[:2], response.Error)
	}
	if response.Error != nil {
		return string(response.Error.Class)
	}
	p.past = response.Past
	return string(response.Reply)
}

func (p *party) step(key string, words []string) {
	state, region := stateOf(p.known[key]), pick(p.Random, p.regions...)
	if words == nil {
		words = p.drawCommand(key, state, len(p.regions) > 1)
	}
	c, level := parse(causal, words...).Command, pick(p.Random, eventual, causal, causal, strong, strong)
	switch {
	case c.Operation.Conditional():
		level = strong
	case level == strong && len(p.regions) == 1, level == eventual && !c.Operation.Writes():
		level = causal
	case level == eventual:
		p.insistOn(region, causal, []string{"EXISTS", key})
	}
	got := p.insistOn(region, level, words)
	write := &modelWrite{origin: int(region), line: fmt.Sprintf("%v %v in %v: %.12q", p.Now(), level, region, words[:min(len(words), 7)])}
	if level == strong {
		write.origin = int(cell.Strong)
	}
	if id := strings.Fields(strings.ReplaceAll(got, "-", " ")); c.Operation == command.RedisStreamAdd && len(id) == 3 {
		ms, _ := strconv.ParseUint(id[1], 10, 64)
		sequence, _ := strconv.ParseUint(id[2], 10, 64)
		write.stamp = hlc.Timestamp(ms*1000 + sequence/4)
	}
	want := state.run(&c, write)
	p.Counters["model: replies checked"]++
	if got != want {
		var history []string
		for _, earlier := range p.known[key][max(0, len(p.known[key])-15):] {
			history = append(history, fmt.Sprint(earlier.line, " at ", earlier.stamp))
		}
		p.Failf("the model disagrees", "%s gave %.200q, want %.200q, after\n%s", write.line, got, want, strings.Join(history, "\n"))
	}
	if len(write.effects) == 0 {
		return
	}
	if index := slices.IndexFunc(write.effects, func(e *modelEffect) bool { return e.sets }); index >= 0 && write.stamp == 0 {
		for _, earlier := range p.known[key] {
			write.stamp = max(write.stamp, earlier.stamp+1)
		}
		if len(p.regions) < hlc.Regions {
			p.insistOn(region, causal, []string{"EXISTS", key})
			for _, machine := range p.in(region) {
				machine.Visit(func(n *node.Node) {
					if held := n.Replica(p.Map.ShardOf([]byte(key))); held != nil {
						write.stamp = max(write.stamp, held.Regional().Record([]byte(key)).Cell(write.effects[index].name).Stamp())
					}
				})
			}
		}
	}
	p.known[key] = append(p.known[key], write)
}

func (s scene) troubleOneMachineAtATime(done *bool) {
	for s.Sleep(s.Between(0, 8*time.Second)); !*done; s.Sleep(s.Between(3*time.Second, 10*time.Second)) {
		victim := s.victim()
		switch s.Random.IntN(5) {
		case 0, 1:
			victim.Kill()
			s.Sleep(s.Between(0, time.Second))
			victim.Start()
		case 2:
			victim.Lag = s.Between(0, 2*time.Second)
			s.Sleep(s.Between(0, 3*time.Second))
			victim.Lag = 0
		case 3:
			s.loseFrames()
		case 4:
			s.duplicateFrames()
		}
	}
}

func (s scene) troubleClocks(done *bool) {
	const year = 365 * 24 * time.Hour
	for s.Sleep(s.Between(0, 10*time.Second)); !*done; s.Sleep(s.Between(0, 10*time.Second)) {
		skew := pick(s.Random, 0, 0, -1, time.Duration(1)) * pick(s.Random, spread(s.Random, time.Millisecond, 200*year), 500*time.Millisecond, 25*time.Hour)
		for _, machine := range pick(s.Random, s.victims(), s.Machines, s.except(s.in(s.anyRegion()))) {
			machine.MisleadNow(skew)
		}
		s.note("skew %v", skew)
	}
}

// Regions part and meet, and every reply must be the model's for the writes that its side knows of.
func TestRepliesMatchTheModelAsRegionsPartAndMeet(t *testing.T) {
	modelSeeds(t, func(*Shape) {}, func(s scene) {
		keys := []string{"a", "b", "c", ""}[:1+s.Random.IntN(4)]
		var parties [hlc.Regions]*party
		for region := range parties {
			parties[region] = &party{}
		}
		done, heal := false, func() {}
		if s.Chance(0.6) {
			s.Go(func() { s.troubleOneMachineAtATime(&done) })
		}
		if s.Chance(0.5) {
			s.Go(func() { s.troubleClocks(&done) })
		}
		const phases = 8
		for phase := 0; phase <= phases && len(s.Failures) == 0; phase++ {
			alone := s.anyRegion()
			others := alone.Others()
			sides := pick(s.Random, [][]hlc.Region{{us, eu, ap}}, [][]hlc.Region{{us}, {eu}, {ap}}, [][]hlc.Region{{alone}, others[:]}, [][]hlc.Region{{alone}, others[:]})
			if phase == phases {
				sides = [][]hlc.Region{{us, eu, ap}}
			}
			s.note("sides %v", sides)
			var heals []func()
			var current []*party
			for _, side := range sides {
				p := &party{scene: s, regions: side, known: map[string][]*modelWrite{}}
				var machines []*world.Machine
				for _, region := range side {
					machines, p.past = append(machines, s.in(region)...), p.past.Merge(parties[region].past)
					for key, writes := range parties[region].known {
						for _, write := range writes {
							if !slices.Contains(p.known[key], write) {
								p.known[key] = append(p.known[key], write)
							}
						}
					}
				}
				heals, current = append(heals, s.isolate(machines...)), append(current, p)
			}
			heal()
			heal = func() {
				for _, undo := range heals {
					undo()
				}
			}
			s.Together(len(current), func(index int) {
				p := current[index]
				for range s.Random.IntN(40) {
					if len(s.Failures) == 0 {
						p.step(pick(s.Random, keys...), nil)
					}
					if s.Chance(0.3) {
						s.Sleep(spread(s.Random, time.Millisecond, 1500*time.Millisecond))
					}
				}
				for _, key := range keys {
					for _, words := range [][]string{{"GET", key}, {"HGETALL", key}, {"XRANGE", key, "-", "+"}} {
						p.step(key, words)
					}
				}
				for _, region := range slices.Concat(p.regions, p.regions) {
					for shard := range s.shape.Shards {
						p.insistOn(region, causal, []string{"GET", s.probeKeys[shard]})
					}
					parties[region] = p
				}
			})
		}
		done = true
		heal()
		s.Sleep(5 * time.Second)
		for _, key := range keys {
			for _, words := range [][]string{{"GET", key}, {"HGETALL", key}, {"XRANGE", key, "-", "+"}} {
				c := parse(eventual, words...)
				want := stateOf(parties[us].known[key]).run(&c.Command, nil)
				s.expect(s.Until(30*time.Second, func() bool {
					return all(s.Machines, func(machine *world.Machine) bool {
						request := c
						response := machine.Call(&request)
						return string(response.Reply) == want || response.Error != nil && string(response.Error.Class) == want
					})
				}), "the copies of %q do not come to the model's %v", key, words)
			}
		}
	})
}
