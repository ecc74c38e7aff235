package sim

import (
	"fmt"
	"runtime/debug"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Each of the four logs lets a cart grow to 16 MiB by itself, and a deletion names every field.
// The machines' disks are in memory here, so it runs alone, on three of them, and leaves little garbage.
func TestDeletingAHashThatFourLogsFilledAtOnceStopsNoStream(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	stageAlone(t, 1, sized(1, 1), func(s scene) {
		s.Sleep(5 * time.Second)
		fields := 0
		fill := func(machine *world.Machine, level command.Level) {
			words := []string{"HSET", "cart"}
			for range 4000 {
				fields++
				words = append(words, fmt.Sprintf("%01000d", fields), "")
			}
			request := parse(level, words...)
			request.Timeout = 30 * time.Second
			response := machine.Call(&request)
			s.expect(response.Error == nil, "%v HSET at %v: %v", level, machine, response.Error)
		}
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region == to.Region {
				return 0
			}
			return min(s.Now()-5*time.Second, 6*time.Second) / 4 // slowly, so that nobody seems silent
		}
		s.Sleep(10 * time.Second)
		s.Together(15, func(index int) {
			if index < 3 {
				fill(s.in(ap)[0], strong)
				return
			}
			s.Sleep(time.Second)
			fill(s.in(hlc.Region(index % 3))[0], causal)
		})
		s.Network.LinkLag = nil
		s.Sleep(10 * time.Second)
		shopper := s.visit(us)
		shopper.gets(eventual, "HLEN cart", "60000")
		shopper.gets(causal, "DEL cart", "1")
		shopper.gets(causal, "SET other written", "OK")
		if !s.Until(30*time.Second, func() bool { return s.visit(eu).ask(eventual, "GET other") == "written" }) {
			panic("nothing more that us writes to the shard reaches eu") // ends the run, which could not recover
		}
		s.settlesOn("GET other", "written")
		s.settlesOn("EXISTS cart", "0")
	})
}

// The same with no fault, and with followers, to which the deletion goes in pieces. Nine machines could not hold
// it at full size, so the cart and the chunks are both a thirty-second of that.
func TestDeletingAWideHashAtAFollowerReachesEveryMachine(t *testing.T) {
	const strongWrites, strongFields, weakWrites, weakFields = 3, 125, 250, 2
	stageWith(t, 1, func(shape *Shape) { fullSize(shape); shape.Limits.ChunkBytes /= 32 }, func(s scene) {
		hset := func(level command.Level, writer string, first, count int) command.Request {
			words := []string{"HSET", "cart"}
			for field := first; field < first+count; field++ {
				words = append(words, fmt.Sprintf("%s%0*d", writer, command.MaxKeyBytes-1, field), "")
			}
			request := parse(level, words...)
			request.Timeout = 20 * time.Second
			return request
		}
		s.Together(strongWrites+hlc.Regions*weakWrites, func(index int) {
			request, machine := command.Request{}, s.in(us)[index%3]
			if weak := index - strongWrites; weak < 0 {
				request = hset(strong, "s", index*strongFields, strongFields)
			} else {
				region := hlc.Region(weak / weakWrites)
				request, machine = hset(causal, fmt.Sprint(region), weak*weakFields, weakFields), s.in(region)[index%3]
			}
			failure := machine.Call(&request).Error
			s.expect(failure == nil, "write %d got %v", index, failure)
		})
		s.Sleep(5 * time.Second)
		_, follower, _ := s.cast(us)
		shopper, before := s.visitAt(follower), s.counter(eu, "commands sent in pieces")
		shopper.gets(causal, "HLEN cart", fmt.Sprint(strongWrites*strongFields+hlc.Regions*weakWrites*weakFields))
		shopper.gets(causal, "DEL cart", "1")
		shopper.gets(causal, "SET unrelated v", "OK")
		s.settlesOn("GET unrelated", "v")
		s.settlesOn("EXISTS cart", "0")
		s.expect(s.counter(eu, "commands sent in pieces") > before, "the deletion did not go in pieces")
	})
}
