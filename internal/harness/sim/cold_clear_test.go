package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// The simulator's events take no time, so deletions that are answered at one instant were
// applied in one event. On a real node that event needs memory for all their fields at once.
func TestDeletionsOfWideHashesAreRationedWhenTheyAreNotCached(t *testing.T) {
	const fields, carts = 10000, 12
	stageWith(t, 1, func(shape *Shape) { fullSize(shape); shape.Limits.CacheBytes = 64 << 10 }, func(s scene) {
		machine, _, _ := s.cast(us)
		for index := range carts {
			s.raw(machine, command.Causal, withFields(fields, "HSET", fmt.Sprint(index))...)
		}
		s.Sleep(2 * node.DefaultLimits().CheckpointInterval)
		for index := range 5000 { // other clients' keys push the carts out of the cache
			s.raw(machine, command.Eventual, "HGETALL", fmt.Sprint("other:", index))
			if index%500 == 0 {
				s.raw(machine, command.Causal, withFields(2000, "HSET", fmt.Sprint("another:", index))...)
			}
		}
		machine.Visit(func(n *node.Node) {
			for index := range carts {
				known := n.Replica(0).Regional().Table().Known(fmt.Append(nil, index))
				s.expect(known.Elements() == 0, "the script failed to evict cart %d", index)
			}
		})

		var together int
		began := s.Now()
		s.Together(carts, func(index int) {
			request := parse(command.Causal, "DEL", fmt.Sprint(index))
			request.Timeout = 2 * time.Second
			if machine.Call(&request).Error == nil && s.Now()-began < 150*time.Millisecond {
				together++
			}
		})
		s.expect(0 < together && together <= 2, "%d carts of %d fields were deleted at once", together, fields)
	})
}

// The deletions go straight into the log, as if every estimate had failed, and the machines then replay them with nothing cached.
func TestMachinesThatHoldAnEntryOfManyWideDeletionsStartAndAgree(t *testing.T) {
	const fields, carts = 15000, 8
	stageWith(t, 1, sized(3, 1), func(s scene) {
		machine, _, _ := s.cast(us)
		heal := s.isolate(s.in(us)...) // which spares the other regions the memory
		for index := range carts {
			s.raw(machine, command.Causal, withFields(fields, "HSET", fmt.Sprint(index))...)
		}
		var deleted [carts]bool
		count, answered := 0, 0
		machine.Visit(func(n *node.Node) {
			held := n.Replica(0)
			for index := range carts {
				request := parse(command.Eventual, "DEL", fmt.Sprint(index))
				held.Logs()[0].Submit(regional.Write(&request, version.Newest), n.Clock.Elapsed()+time.Second, func(consensus.ProposalResult) {
					if answered, deleted[index] = answered+1, !held.Regional().Outcome().Deferred; deleted[index] {
						count++
					}
				})
			}
		})
		s.Until(time.Second, func() bool { return answered == carts })
		s.expect(0 < count && count < carts, "one entry deleted %d of %d carts", count, carts)
		for _, each := range s.in(us) {
			each.Kill()
		}
		for _, each := range s.in(us) {
			each.Start()
		}
		s.Sleep(2 * time.Second)
		for _, each := range s.in(us) {
			for index, gone := range deleted {
				reply := s.raw(each, command.Eventual, "EXISTS", fmt.Sprint(index)).Reply
				s.expect(gone == (string(reply) == ":0\r\n"), "cart %d was deleted: %v, and EXISTS at %v gives %q", index, gone, each, reply)
			}
		}
		heal()
	})
}

// All are priced while the cart is small, and share an entry. Those that it leaves must still be applied, once each.
func TestWritesThatAnEntryLeavesAreSentAgain(t *testing.T) {
	const writes = 40
	stageWith(t, 1, sized(1, 1), func(s scene) {
		machine, large := s.in(us)[0], strings.Repeat("v", command.MaxValueBytes)
		s.raw(machine, command.Causal, "SET", "ready", "v")
		for _, level := range []command.Level{command.Causal, command.Strong} {
			before, cart, count := s.counter(us, "commands left to a later entry"), fmt.Sprint("cart", level), fmt.Sprint("count", level)
			call := func(words ...string) *command.Error {
				request := parse(level, words...)
				request.Timeout = 10 * time.Second
				return machine.Call(&request).Error
			}
			s.Together(1+2*writes, func(index int) {
				switch {
				case index == 0:
					call("HSET", cart, "f", large)
				case index <= writes:
					call("HINCRBY", cart, "f", "1")
				default:
					failure := call("INCR", count)
					s.expect(failure == nil, "%v INCR got %v", level, failure)
				}
			})
			s.expect(s.counter(us, "commands left to a later entry") > before, "the script filled no %v entry", level)
			s.visit(us).gets(level, "GET "+count, fmt.Sprint(writes))
			s.Sleep(time.Second)
		}
	})
}
