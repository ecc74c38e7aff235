package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

const writesInBraids, missedInBraids = "writes in braids", "writes that missed their place in a braid"

// With nine shards on three machines, these have one leader however leaders are spread.
var braidedShards = []int{0, 3, 6}

func withBraids(shape *Shape) {
	fullSize(shape)
	shape.Shards = 9
	shape.Limits.Braids = true
	shape.fixLanes(1)
}

func (s scene) newBraider() *pipeliner {
	return &pipeliner{scene: s, acknowledged: map[int]bool{}, refused: map[int]bool{}, braided: braidedShards}
}

// sendBraid reads the response as a connection does.
func (p *pipeliner) sendBraid(machine *world.Machine) {
	keys := make([]string, 2+p.Random.IntN(10))
	for place := range keys {
		keys[place] = p.key(p.next + place)
	}
	request := chainOf(keys...)
	request.Past = p.past
	response := machine.Call(&request)
	after := p.next + len(keys)
	for _, answer := range append([]command.Response{response}, response.Chain...) {
		if answer.Error == nil {
			p.expect(string(answer.Reply) == ":1\r\n", "write %d got %q", p.next, answer.Reply)
			p.past = answer.Past
			p.acknowledged[p.next] = true
		} else if answer.Error.Class != command.Unknown {
			p.refused[p.next] = true
		}
		p.next++
	}
	if response.DoubtsChain() {
		p.next = after
	}
}

// braidBeside has a connection send braids while trouble runs. Readers look for a write out of order, and other
// clients write to the same shards in every region, with tokens that they take from region to region.
func (s scene) braidBeside(trouble func()) *pipeliner {
	writer := s.newBraider()
	var missed []int
	var roaming command.Past
	done := false
	s.Together(10, func(role int) {
		for !done {
			switch role {
			case 0:
				trouble()
				done = true
			case 1:
				writer.sendBraid(pick(s.Random, s.in(us)...))
			case 2, 3, 4:
				request := parse(pick(s.Random, causal, causal, command.Strong), "SET", s.keyIn(pick(s.Random, braidedShards...), fmt.Sprint("other", role)), "1")
				request.Past = roaming
				if response := pick(s.Random, s.Machines...).Call(&request); response.Error == nil {
					roaming = response.Past
				}
			case 5, 6, 7:
				missed = append(missed, writer.readBack(pick(s.Random, s.in(us)...), true)...)
			default:
				missed = append(missed, writer.readBack(pick(s.Random, s.Machines...), role%2 == 0)...)
			}
			s.Sleep(s.Between(0, 10*time.Millisecond))
		}
	})
	s.awaitHealthy("stuck: a node does not become ready")
	for _, number := range missed {
		s.expect(!writer.acknowledged[number], "write %d was missed by a reader who had seen a later one", number)
	}
	for number := range writer.next {
		request := parse(causal, "EXISTS", writer.key(number))
		request.Past = writer.past
		reply := string(s.insist(s.in(us), request, recoveryBound).Reply)
		s.expect(reply == ":1\r\n" || !writer.acknowledged[number], "write %d was acknowledged, and is lost", number)
		s.expect(reply == ":0\r\n" || !writer.refused[number], "write %d was refused, and took effect", number)
	}
	return writer
}

func TestNoWriteOfABraidFailsInAHealthyCluster(t *testing.T) {
	stageWith(t, 4, withBraids, func(s scene) {
		s.Sleep(5 * time.Second)
		writer := s.braidBeside(func() { s.Sleep(4 * time.Second) })
		s.expect(len(writer.acknowledged) == writer.next, "of %d writes, %d were acknowledged", writer.next, len(writer.acknowledged))
		braided := int(s.counter(us, writesInBraids))
		s.expect(braided > writer.next*3/4, "of %d writes, %d were in braids", writer.next, braided)
	})
}

func TestNobodySeesAWriteOfABraidAndThenMissesAnEarlierOne(t *testing.T) {
	stageWith(t, 4, withBraids, func(s scene) {
		s.Sleep(5 * time.Second)
		s.braidBeside(s.troubleWriters)
		s.expect(s.counter(us, writesInBraids) > 0, "no writes were braided")
	})
}

// One follower misses a frame, so it turns the first write's strand away and takes the second's. The other hears nothing.
func TestABareReadWaitsForAStrandThatOnlyItsLeaderHas(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		withBraids(shape)
		shape.SyncTime, shape.FlushDelay = time.Millisecond/2, 0
	}, func(s scene) {
		s.Sleep(5 * time.Second)
		leader, _, reader := s.cast(us)
		first, second := s.keyIn(braidedShards[0], "first"), s.keyIn(braidedShards[1], "second")
		until := s.Now() + 80*time.Millisecond // which is too short for an election
		s.Network.Drops = func(_ *world.Machine, frame []byte) bool {
			from, to := peers.Ends(frame)
			return s.Now() < until && s.Machines[from] == leader && (s.Machines[to] == reader || bytes.Contains(frame, []byte("missed")))
		}
		var braided, bare command.Response
		s.Together(3, func(role int) {
			s.Sleep(time.Duration(role) * 15 * time.Millisecond)
			switch role {
			case 0:
				s.raw(leader, causal, "SET", s.keyIn(braidedShards[0], "value"), "missed")
			case 1:
				request := chainOf(first, second)
				braided = leader.Call(&request)
			case 2:
				s.expect(string(s.raw(leader, eventual, "GET", second).Reply) == "$1\r\n1\r\n", "the second write does not show")
				request := parse(causal, "GET", first)
				request.Bare = true
				bare = reader.Call(&request)
			}
		})
		s.expect(braided.Error == nil && len(braided.Chain) == 1, "the braid got %+v", braided)
		s.expect(string(bare.Reply) == "$1\r\n1\r\n", "the first write was read as %q, %v", bare.Reply, bare.Error)
	})
}

// Each of the other region's writes is due by the time that it shows, so a write to its key must first mark it.
func TestABraidLeavesOutAKeyThatIsAboutToExpire(t *testing.T) {
	stageWith(t, 2, withBraids, func(s scene) {
		s.Sleep(5 * time.Second)
		brief := s.keyIn(braidedShards[0], "brief")
		until := s.Now() + 2*time.Second
		s.Together(4, func(role int) {
			for s.Now() < until {
				if role == 0 {
					s.raw(s.in(eu)[0], causal, "SET", brief, "1", "PX", "5")
					s.Sleep(s.Between(20*time.Millisecond, 60*time.Millisecond))
					continue
				}
				request := chainOf(s.keyIn(braidedShards[1], "before"), brief, s.keyIn(braidedShards[2], "after"))
				response := s.in(us)[role-1].Call(&request)
				for _, answer := range append([]command.Response{response}, response.Chain...) {
					s.expect(answer.Error == nil, "a write got %v", answer.Error)
				}
			}
		})
		s.expect(s.counter(us, writesInBraids) > 0, "no writes were braided")
	})
}
