package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// Each offer is held several times over on all nine replicas, so a node that made many at once would exhaust them all.
func TestStrongRequestsOfferOneLargeKeyAtATimeAndAreAllAnswered(t *testing.T) {
	const carts, fields = 3, 9 // two carts are more than a node may offer at once
	stageAlone(t, 1, sized(1, carts), func(s scene) {
		machine, value := s.in(us)[0], strings.Repeat("v", command.MaxValueBytes)
		for cart := range carts {
			for field := range fields {
				s.raw(machine, causal, "HSET", s.keyIn(cart, "cart"), fmt.Sprint(field), value)
			}
		}
		s.Sleep(2 * time.Second)
		before, answered := s.Network.Bytes, 0
		s.Together(carts, func(cart int) {
			request := parse(strong, "HLEN", s.keyIn(cart, "cart"))
			if cart == 1 {
				request = parse(strong, "HSET", s.keyIn(cart, "cart"), "one", "more")
			}
			request.Timeout = 30 * time.Second
			response := machine.Call(&request)
			s.expect(response.Error == nil, "cart %d: %v", cart, response.Error)
			answered++
			// A cart goes to the leader, and from there to the two other replicas.
			sent := int(s.Network.Bytes-before) / command.MaxValueBytes
			s.expect(sent < (3*answered+1)*fields, "%d MiB had been sent by answer %d", sent, answered)
		})
	})
}

// No one shard has enough for a checkpoint of its own.
func TestANodeWithManyShardsBoundsWhatIsUnsavedInAllOfThem(t *testing.T) {
	const shards, valuesEach = 24, 5
	shape := func(shape *Shape) {
		sized(1, shards)(shape)
		shape.Limits.CheckpointInterval = time.Hour
	}
	stageAlone(t, 1, shape, func(s scene) {
		machine, value := s.in(us)[0], strings.Repeat("v", command.MaxValueBytes)
		defer s.isolate(machine)() // so that only one node does the work
		for shard := range shards {
			for number := range valuesEach {
				s.raw(machine, causal, "SET", s.keyIn(shard, fmt.Sprint(number)), value)
			}
		}
		s.Sleep(time.Second)
		s.expect(machine.StateBytes() > 24*command.MaxValueBytes, "only %d bytes have been saved", machine.StateBytes())
	})
}

// Calls that are sent just as their shard stops stay until their time is up. With one, the room is taken by the offer of a whole hash.
func TestLargeStrongWritesThatAreStuckOnOneShardHoldUpNoOther(t *testing.T) {
	for _, scale := range []struct{ stuck, fields int }{{20, 0}, {1, 15}} {
		stageAlone(t, 1, sized(5, 5), func(s scene) {
			const stopped, healthy = 0, 2
			s.Sleep(4 * time.Second)
			machine, dead := s.roster(healthy, us)[0], s.roster(stopped, us)[:2]
			s.expect(machine == s.roster(stopped, us)[2], "the two shards share no survivor")
			value := strings.Repeat("v", 900_000)
			for field := range scale.fields {
				s.raw(machine, causal, "HSET", s.keyIn(stopped, "0"), fmt.Sprint(field), value)
				s.raw(machine, causal, "HSET", s.keyIn(healthy, "k"), fmt.Sprint(field%5), value)
			}
			s.Sleep(2 * time.Second)
			s.cutPower(dead...)
			s.Together(scale.stuck+1, func(index int) {
				if index < scale.stuck {
					request := parse(strong, "HSET", s.keyIn(stopped, fmt.Sprint(index)), "f", value)
					request.Timeout = 15 * time.Second
					machine.Call(&request)
					return
				}
				s.Sleep(4 * time.Second)
				request := parse(strong, "HSET", s.keyIn(healthy, "k"), "f", value)
				request.Timeout = 4 * time.Second
				failure := machine.Call(&request).Error
				s.expect(failure == nil, "beside %d stuck writes, one to a healthy shard got %v", scale.stuck, failure)
			})
			restart(dead...)
		})
	}
}
