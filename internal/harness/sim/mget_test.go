package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// mget makes one attempt at a causal MGET with no token.
func (s scene) mget(machine *world.Machine, keys []string, beforePart func(*command.Request)) []history.Operation {
	whole := s.ownOperation(machine, command.Causal, append([]string{"MGET"}, keys...))
	whole.Timeout = 20 * time.Second
	return s.gather(machine, whole, beforePart)
}

// A ring is counts that one client raises in turn, each with the token of the last.
// In a snapshot they therefore fall by one at most, from the first to the last.
type ring struct {
	scene
	keys   []string
	writer *world.Machine
	last   *history.Operation
	writes int
	busy   bool
}

func (s scene) newRing(writer *world.Machine, shards ...int) *ring {
	r := &ring{scene: s, writer: writer}
	for index, shard := range shards {
		r.keys = append(r.keys, s.keyIn(shard, fmt.Sprint("ring", writer.ID, ":", index)))
	}
	return r
}

func (r *ring) raiseNext() {
	r.last = r.must(r.writer, command.Causal, r.last, "INCRBY", r.keys[r.writes%len(r.keys)], "1")
	r.writes++
}

// outdate goes round twice before a part of an MGET is sent, and lets the parts through one at a time.
// So every read finds that all before it are out of date.
func (r *ring) outdate(*command.Request) {
	r.Until(recoveryBound, func() bool { return !r.busy })
	r.busy = true
	r.Sleep(20 * time.Millisecond)
	for range 2 * len(r.keys) {
		r.raiseNext()
	}
	r.Sleep(20 * time.Millisecond)
	r.busy = false
}

func (r *ring) expectSnapshot(reads []history.Operation) {
	var counts []int
	for _, read := range reads {
		r.expect(read.Answered(), "no answer: %v", read)
		reply, _ := history.ParseReply(read.Reply)
		count, _ := strconv.Atoi(reply.Text) // nil is zero
		counts = append(counts, count)
	}
	slices.Reverse(counts)
	r.expect(slices.IsSorted(counts) && counts[len(counts)-1]-counts[0] <= 1, "no snapshot: %v", reads)
}

func (s scene) expectNoPins() {
	for _, machine := range s.Machines {
		machine.Visit(func(n *node.Node) {
			s.expect(n.PinnedBytes.Load() == 0, "%v still holds %d bytes of pins", machine, n.PinnedBytes.Load())
		})
	}
}

func TestAnMGETEndsThoughEachReadOutdatesTheOthers(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		counts := s.newRing(s.in(us)[0], 0, 1)
		for _, reader := range s.in(us) {
			parts := 0
			counts.expectSnapshot(s.mget(reader, counts.keys, func(part *command.Request) {
				parts++
				counts.outdate(part)
			}))
			s.expect(parts <= 4*len(counts.keys), "%d requests are over four rounds", parts)
		}
		s.expect(s.counter(us, "keys pinned") > 0, "no key was pinned")
		s.expectNoPins()
	})
}

func TestAnMGETOfKeysThatAreBusyInEveryRegionIsASnapshot(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		var rings []*ring
		var keys []string
		for _, writer := range []*world.Machine{s.in(us)[0], s.in(eu)[0], s.in(ap)[0]} {
			rings = append(rings, s.newRing(writer, 0, 1, 2))
			keys = append(keys, rings[len(rings)-1].keys...)
		}
		end := s.Now() + time.Second
		s.Together(9, func(index int) {
			for s.Now() < end {
				s.Sleep(s.Between(0, 10*time.Millisecond))
				if index < len(rings) {
					rings[index].raiseNext()
					continue
				}
				longestDelay := s.Between(0, 40*time.Millisecond)
				reads := s.mget(pick(s.Random, s.Machines...), keys, func(*command.Request) { s.Sleep(s.Between(0, longestDelay)) })
				for place, counts := range rings {
					counts.expectSnapshot(reads[3*place:][:3])
				}
			}
		})
		s.expectNoPins()
	})
}

// The reader is unwell, since it hears no other region, and so waits for nothing. But it still keeps up with its leaders.
func TestAnMGETOfBusyKeysEndsAtAMachineThatIsUnwell(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Shards = 4
	}, func(s scene) {
		reader := s.in(us)[0]
		defer s.Network.Separate([]*world.Machine{reader}, s.except(s.in(us)))()
		s.Sleep(8 * time.Second)
		counts := s.newRing(s.in(us)[1], 0, 1, 2, 3)
		const reads = 5
		pins, mostPins := 0, reads*len(counts.keys)
		reading := true
		s.Go(func() {
			for reading && pins <= 10*mostPins { // or a failure would take long to show
				counts.raiseNext()
			}
		})
		for range reads {
			counts.expectSnapshot(s.mget(reader, counts.keys, func(part *command.Request) {
				if part.Step == command.PinKey {
					pins++
				}
				if part.Step != command.ReadPinned {
					s.Sleep(s.Between(0, 30*time.Millisecond))
				}
			}))
		}
		reading = false
		s.Sleep(time.Second)
		s.expect(pins > 0 && pins <= mostPins, "%d MGETs made %d pins", reads, pins)
		s.expectNoPins()
	})
}

// Both writes have reached us, where a third shard holds them back. The cause is read then, and the effect once it shows.
func TestAnMGETDoesNotTakeAHiddenWriteForCovered(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		s.Sleep(4 * time.Second)
		reader, resume := s.stallStreams(2, us)
		counts := s.newRing(s.in(eu)[0], 0, 1)
		counts.raiseNext()
		counts.raiseNext()
		s.Sleep(100 * time.Millisecond)
		s.After(20*time.Millisecond, resume)
		counts.expectSnapshot(s.mget(reader, counts.keys, func(part *command.Request) {
			if string(part.Key) == counts.keys[1] {
				s.Sleep(2 * time.Second)
			}
		}))
	})
}

func TestAnMGETOfQuietKeysTakesOneRound(t *testing.T) {
	stageWith(t, 2, withOutsiders, func(s scene) {
		quiet, other := s.newRing(s.in(us)[0], 0, 1, 2, 3), s.newRing(s.in(eu)[0], 0, 1, 2, 3)
		quiet.outdate(nil)
		s.Sleep(time.Second)
		other.outdate(nil)
		s.Sleep(time.Second)
		for _, reader := range s.Machines {
			parts := 0
			quiet.expectSnapshot(s.mget(reader, quiet.keys, func(*command.Request) { parts++ }))
			s.expect(parts == len(quiet.keys), "%v made %d requests for %d keys", reader, parts, len(quiet.keys))
			other.raiseNext()
		}
	})
}

func TestAnMGETPinsAgainIfAPinIsLost(t *testing.T) {
	t.Parallel()
	mishaps := map[string]func(s scene, holder *world.Machine){
		"to a restart": func(s scene, holder *world.Machine) {
			restart(holder)
			s.Until(recoveryBound, s.allHealthy)
		},
		"to a move": func(s scene, holder *world.Machine) {
			s.drain(holder)
			s.awaitMove()
		},
		"to a pause": func(s scene, holder *world.Machine) {
			holder.Pause(3 * time.Second)
			s.Sleep(time.Second)
		},
		"to its age": func(s scene, _ *world.Machine) {
			s.Sleep(11 * time.Second)
			s.expectNoPins()
		},
	}
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, withOutsiders, func(s scene) {
				outsider := s.in(us)[slices.IndexFunc(s.in(us), func(m *world.Machine) bool {
					return !slices.Contains(s.roster(0, us), m)
				})]
				counts, pins := s.newRing(outsider, 0, 1), 0
				counts.expectSnapshot(s.mget(outsider, counts.keys, func(part *command.Request) {
					first := string(part.Key) == counts.keys[0]
					if first && part.Step == command.PinKey {
						pins++
					}
					counts.outdate(part)
					if first && part.Step == command.ReadPinned && pins == 1 {
						s.Sleep(time.Second) // for the other key's writes
						mishap(s, s.Machines[part.Pin.Holder])
					}
				}))
				s.expect(pins == 2, "the key was pinned %d times", pins)
			})
		})
	}
}

func TestAnOldTableThatStandsInKeepsPins(t *testing.T) {
	stageWith(t, 1, smallBacklog(2), func(s scene) {
		_, _, heal := s.cutWhileATableStandsIn()
		defer heal()
		s.Sleep(2 * time.Second)
		counts := s.newRing(s.in(ap)[0], 0, 0)
		counts.expectSnapshot(s.mget(s.in(ap)[1], counts.keys, counts.outdate))
		s.expect(s.counter(ap, "keys pinned") == 2, "want two pins")
	})
}

// A write reaches ap after its deadline and its key's pin, and is within the past that another key shows. Whatever then
// settles it is outside that past. With busy keys that can happen in every round, so it must not cost the pin.
func TestAnMGETShowsNoValueThatArrivedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]struct{ late, next, want, wantAfter string }{
		"marked":      {late: "SET lease late PX 5", want: "nil", wantAfter: "nil"},
		"given later": {late: "PEXPIRE lease 5", want: "nil", wantAfter: "nil"},
		"replaced":    {late: "SET lease late PX 5", next: "SET lease new", want: "nil", wantAfter: "new"},
		"deleted":     {late: "SET lease late PX 5", next: "DEL lease", want: "nil", wantAfter: "nil"},
		"refilled":    {late: "SET lease late PX 5", next: "INCR lease", want: "nil", wantAfter: "1"},
		"not yet due": {late: "SET lease late PX 1900", next: "PERSIST lease", want: "late", wantAfter: "late"},
	} {
		t.Run(name, func(t *testing.T) {
			stageUnderBothRules(t, 2, fullSize, func(s scene) {
				s.Sleep(4 * time.Second) // for leaders to stop moving
				s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
					if from.Region != ap && to.Region == ap {
						return 300 * time.Millisecond
					}
					return 0
				}
				writer, reader := s.visit(us), s.visit(ap)
				step := func(step command.SnapshotStep, pin command.Pin) command.Response {
					request := parse(causal, "GET", "lease")
					request.Step, request.Pin, request.Past, request.Timeout = step, pin, reader.past, 5*time.Second
					response := reader.machine.Call(&request)
					s.expect(response.Error == nil, "step %d got %v", step, response.Error)
					reader.past = response.Past
					return response
				}
				writer.gets(causal, "SET lease old", "OK")
				s.Sleep(time.Second)
				writer.ask(causal, script.late)
				writer.gets(causal, "SET other v", "OK")
				s.Sleep(200 * time.Millisecond)
				pin := step(command.PinKey, command.Pin{}).Coverage.Pin
				s.Sleep(800 * time.Millisecond)
				reader.gets(causal, "GET other", "v")
				if script.next != "" {
					writer.ask(causal, script.next)
				}
				s.Sleep(1500 * time.Millisecond)
				reply, _ := history.ParseReply(string(step(command.ReadPinned, pin).Reply))
				s.expect(cmp.Or(reply.Text, "nil") == script.want, "the pin reads %q, want %s", reply.Text, script.want)
				token := reader.past.Vector
				reader.gets(causal, "GET lease", script.wantAfter)
				s.expect(script.want != "nil" || reader.past.Vector.Within(token), "the token lacks what ended the value")
				s.Network.LinkLag = nil
			})
		})
	}
}
