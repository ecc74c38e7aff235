package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func sixShards(shape *Shape) {
	fullSize(shape)
	shape.Shards = 6
}

// readRun plays a connection that is sent strong GETs together, and that runs pause between two of them.
// It returns the counts that it has read before any failure.
func (s scene) readRun(machine *world.Machine, keys []string, pause func()) (counts []int) {
	var serving *node.Node
	if machine.Visit(func(n *node.Node) { serving = n }); serving == nil {
		return nil
	}
	arrival, before := serving.Ticket(), command.Response{}
	for place, key := range keys {
		request := parse(strong, "GET", key)
		request.Bare, request.Ticket, request.Past = true, arrival, before.Past
		var connected bool
		if machine.Visit(func(n *node.Node) { connected = n == serving }); !connected {
			break
		}
		request.JoinRun(before.TrueAt, place < len(keys)-1, serving)
		if before = machine.Call(&request); before.Error != nil {
			break
		}
		count, _ := strconv.Atoi(strings.Split(string(before.Reply), "\r\n")[1])
		counts = append(counts, count)
		pause()
	}
	return counts
}

func TestAPipelinesStrongReadsShareTheirRoundTrips(t *testing.T) {
	stageWith(t, 2, sixShards, func(s scene) {
		s.Sleep(4 * time.Second)
		keys := make([]string, 100)
		s.Together(len(keys), func(place int) {
			keys[place] = s.keyIn(place%len(s.Map.Shards), fmt.Sprint(place))
			s.raw(s.Machines[0], strong, "SET", keys[place], "7", "EX", "1000")
		})
		s.Sleep(2 * time.Second)
		for region := range hlc.Region(hlc.Regions) {
			began := s.Now()
			counts := s.readRun(pick(s.Random, s.in(region)...), keys, func() {})
			fmt.Fprintln(t.Output(), "took:", s.Now()-began)
			s.expect(len(counts) == len(keys) && counts[len(keys)-1] == 7, "the reads gave %v", counts)
			s.expect(s.Now()-began < 300*time.Millisecond, "the reads took %v", s.Now()-began)
		}
	})
}

// readRunsBeside has writers raise a count of data, and then one of its flag. No token links the two, and they are in
// different shards. So a run that reads the flag first must find at least as much data, by the order of real time alone.
func (s scene) readRunsBeside(trouble func()) (runs int) {
	const pairs = 3
	var keys []string
	for pair := range pairs {
		keys = append(keys, s.keyIn(pair%2, fmt.Sprint("flag", pair)), s.keyIn(1-pair%2, fmt.Sprint("data", pair)))
	}
	acknowledged, done := make([]int, len(keys)), false
	raise := func(place int) bool {
		request := parse(strong, "INCR", keys[place])
		raised := pick(s.Random, s.Machines...).Call(&request).Error == nil
		if raised {
			acknowledged[place]++
		}
		return raised
	}
	s.Together(pairs+7, func(role int) {
		for ; !done; s.Sleep(s.Between(0, 300*time.Millisecond)) {
			switch {
			case role < pairs:
				_ = raise(2*role+1) && raise(2*role)
			case role == pairs:
				trouble()
				done = true
			default:
				owed := slices.Clone(acknowledged)
				counts := s.readRun(pick(s.Random, s.Machines...), keys, func() { s.Sleep(pick(s.Random, 0, s.Between(0, 200*time.Millisecond))) })
				for place, count := range counts {
					s.expect(count >= owed[place], "%s was read as %d after it had reached %d", keys[place], count, owed[place])
					s.expect(place%2 == 0 || count >= counts[place-1], "a run read more flags than data: %v", counts)
				}
				runs += len(counts) / len(keys)
			}
		}
	})
	return runs
}

// Both are written after the run's confirmations have ended. The reader's region hears of the flag, and not of the data.
func TestAStrongReadTakesEffectAfterTheOneBeforeIt(t *testing.T) {
	stageWith(t, 2, sixShards, func(s scene) {
		s.Sleep(4 * time.Second)
		other, flag, data := s.keyIn(0, "other"), s.keyIn(0, "flag"), s.keyIn(1, "data")
		reader, writer := s.in(ap)[1], s.in(us)[0]
		s.readRun(reader, []string{other, other}, func() {})
		written := false
		counts := s.readRun(reader, []string{other, flag, data}, func() {
			if written {
				return
			}
			written = true
			until := s.Now() + 600*time.Millisecond
			s.Network.Drops = func(_ *world.Machine, frame []byte) bool {
				_, to := peers.Ends(frame)
				return s.Now() < until && s.Machines[to] == reader && bytes.Contains(frame, []byte(data))
			}
			s.raw(writer, strong, "INCR", data)
			s.raw(s.in(eu)[0], strong, "INCR", flag)
			s.Sleep(200 * time.Millisecond)
		})
		s.expect(slices.Equal(counts, []int{0, 1, 1}), "the run read %v", counts)
	})
}

func TestARunOfStrongReadsKeepsItsOrderUnderFaults(t *testing.T) {
	stageWith(t, 6, func(shape *Shape) { shape.Shards = 2 }, func(s scene) {
		s.Sleep(4 * time.Second)
		runs := s.readRunsBeside(func() {
			for turn := range 9 {
				victims := pick(s.Random, s.in(s.anyRegion()), []*world.Machine{pick(s.Random, s.Machines...)})
				length := s.Between(100*time.Millisecond, 1500*time.Millisecond)
				switch victim := victims[0]; turn % 3 {
				case 0:
					victim.Kill()
					s.Sleep(length)
					victim.Start()
				case 1:
					victim.Pause(length)
					s.Sleep(length)
				case 2:
					heal := s.isolate(victims...)
					s.Sleep(length)
					heal()
				}
				s.Sleep(time.Second)
			}
		})
		s.expect(runs > 20, "only %d runs were answered", runs)
	})
}
