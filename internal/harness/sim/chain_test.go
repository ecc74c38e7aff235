package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// chainOf returns a bare request that increments each of some keys of one shard.
func chainOf(keys ...string) command.Request {
	request := parse(causal, "INCR", keys[0])
	request.Bare = true
	for _, key := range keys[1:] {
		request.Chain = append(request.Chain, parse(causal, "INCR", key).Command)
	}
	return request
}

// A pipeliner increments new keys in order, as a connection sends them, and notes what it is told.
type pipeliner struct {
	scene
	past                  command.Past
	acknowledged, refused map[int]bool
	next                  int
}

const writesPerShard = 5

func (p *pipeliner) key(number int) string {
	return p.keyIn(number/writesPerShard%len(p.Map.Shards), strconv.Itoa(number))
}

func (p *pipeliner) sendChain(machine *world.Machine) {
	keys := []string{p.key(p.next)}
	for number := p.next + 1; number%writesPerShard != 0; number++ {
		keys = append(keys, p.key(number))
	}
	request := chainOf(keys...)
	request.Past = p.past
	response := machine.Call(&request)
	switch {
	case response.DoubtsChain():
		p.next += len(keys)
	case response.Error != nil:
		p.refused[p.next] = true
		p.next++
	default:
		for _, answer := range append([]command.Response{response}, response.Chain...) {
			p.expect(string(answer.Reply) == ":1\r\n", "write %d got %q, %v", p.next, answer.Reply, answer.Error)
			p.past = answer.Past
			p.acknowledged[p.next] = true
			p.next++
		}
	}
}

// readBack reads the latest keys, newest first, and returns those that it missed after it had seen a later one.
// A bare reader in the writer's region carries no token, as if each read had another connection of a pool. Elsewhere it
// needs its connection's, since shards reveal other regions' writes one by one.
func (p *pipeliner) readBack(machine *world.Machine, bare bool) (missed []int) {
	var past command.Past
	sawLater := false
	newest := p.next + writesPerShard - p.Random.IntN(8*writesPerShard)
	for number := newest; number >= max(0, newest-3*writesPerShard); number-- {
		request := parse(causal, "GET", p.key(number))
		request.Bare = bare
		if !bare || machine.Region != us {
			request.Past = past
		}
		response := machine.Call(&request)
		if response.Error != nil {
			break
		}
		past = response.Past
		if string(response.Reply) != "$-1\r\n" {
			p.expect(string(response.Reply) == "$1\r\n1\r\n", "key %d holds %q", number, response.Reply)
			sawLater = true
		} else if sawLater {
			missed = append(missed, number)
		}
	}
	return missed
}

// With four machines in a region, some chains are forwarded.
func TestNobodySeesAPipelinedWriteAndThenMissesAnEarlierOne(t *testing.T) {
	stageWith(t, 4, func(shape *Shape) {
		shape.Shards = 3
		shape.NodesPerRegion = 4
	}, func(s scene) {
		writer := &pipeliner{scene: s, acknowledged: map[int]bool{}, refused: map[int]bool{}}
		var missed []int
		done := false
		s.Together(6, func(role int) {
			for !done {
				switch role {
				case 0:
					s.troubleWriters()
					done = true
				case 1:
					writer.sendChain(pick(s.Random, s.in(us)...))
				default:
					lacking := writer.readBack(pick(s.Random, s.Machines...), role%2 == 0)
					missed = append(missed, lacking...)
				}
				s.Sleep(s.Between(0, 20*time.Millisecond))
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
		s.expect(s.counter(us, "writes that shared a command") > 0, "no writes were chained")
	})
}

// troubleWriters kills, pauses and cuts off the machines of us in turn, and so each shard's leader.
func (s scene) troubleWriters() {
	for turn := range 6 {
		victim, length := pick(s.Random, s.in(us)...), s.Between(100*time.Millisecond, 1200*time.Millisecond)
		switch turn % 3 {
		case 0:
			victim.Kill()
			s.Sleep(length)
			victim.Start()
		case 1:
			victim.Pause(length)
			s.Sleep(length)
		case 2:
			heal := s.isolate(victim)
			s.Sleep(length)
			heal()
		}
		s.Sleep(time.Second)
	}
}

func TestALinkIsCheckedAsAWriteOfItsOwnWouldBe(t *testing.T) {
	refuseStock := func(request *command.Request) *command.Error {
		if strings.HasSuffix(string(request.Key), "stock") {
			return command.Errorf(command.WrongLevel, "as scripted")
		}
		return nil
	}
	stageWith(t, 1, usualLimits, func(s scene) {
		leader, _, _ := s.cast(us)
		leader.Visit(func(n *node.Node) { n.CheckWrite = refuseStock })
		request := chainOf(s.keyIn(0, "a"), s.keyIn(0, "a"), s.keyIn(0, "stock"), s.keyIn(0, "a"))
		response := leader.Call(&request)
		s.expect(response.Error == nil && len(response.Chain) == 1, "the response is %+v", response)
		s.settlesOn("GET "+s.keyIn(0, "a"), "2")
	})
}

func TestAnEventualChainIsForwardedWhole(t *testing.T) {
	stageWith(t, 1, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		request := chainOf("a", "a")
		request.Level = eventual
		request.Timeout = time.Second
		response := s.except(s.machines(s.Map.Holders(0)))[0].Call(&request)
		s.expect(response.Error == nil && len(response.Chain) == 1, "%d links were answered, and %v", len(response.Chain), response.Error)
	})
}
