package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

func stageCold(t *testing.T, script func(scene)) {
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes = 1 << 20
		shape.Limits.CheckpointInterval = time.Second
	}, script)
}

// sparesTheCores lets all that is written reach the disks, and fails if the machines' cores then read those often.
func (s scene) sparesTheCores(what string, requests int, request func(number int)) {
	waits := func() (total int) {
		for _, machine := range s.Machines {
			machine.Visit(func(n *node.Node) {
				held := n.Replica(0)
				total += held.Regional().Waits() + held.Agreed().Waits() - held.Regional().Table().Waits()
			})
		}
		return total
	}
	s.Sleep(3 * time.Second)
	before := waits()
	for number := range requests {
		request(number)
	}
	s.Sleep(time.Second)
	read := waits() - before
	s.expect(read <= requests/10, "%d of %s had the cores read the disk %d times", requests, what, read)
}

func TestRepeatsAreNotLookedUpInTheCore(t *testing.T) {
	const ids = 20
	stageCold(t, func(s scene) {
		client := s.visit(us)
		increment := func(number int) {
			client.gets(causal, fmt.Sprint("ONCE id", number, " INCR weak"), fmt.Sprint(number+1))
			client.gets(strong, fmt.Sprint("ONCE id", number, " INCR agreed"), fmt.Sprint(number+1))
		}
		for number := range ids {
			increment(number)
		}
		s.sparesTheCores("repeats", ids, increment)
	})
}

func (s scene) overfillCaches() {
	writer := s.visit(us)
	for key := range 400 {
		writer.gets(causal, fmt.Sprint("SET k", key, " ", strings.Repeat("x", 4000)), "OK")
	}
}

func TestLargeCollectionsAreNotReadInTheCore(t *testing.T) {
	const size, requests, stride = 1500, 20, 70
	stageCold(t, func(s scene) {
		s.overfillCaches()
		client := s.visit(us)
		var pairs strings.Builder
		for number := range size {
			fmt.Fprint(&pairs, " ", number, " ", number)
		}
		client.gets(causal, "HSET cart"+pairs.String(), fmt.Sprint(size))
		client.gets(causal, "ZADD board"+pairs.String(), fmt.Sprint(size))
		var ids []string
		for range 300 {
			ids = append(ids, client.ask(causal, "XADD thread * text "+strings.Repeat("x", 200)))
		}
		for _, format := range []string{
			"HGET cart %d", "ZSCORE board %d", "ZRANGE board %d %[1]d", "ZRANGEBYSCORE board %d %[1]d",
			"HINCRBY cart %d 0", "ZINCRBY board 0 %d",
		} {
			s.sparesTheCores(format, requests, func(number int) {
				want := fmt.Sprint(number * stride)
				client.gets(causal, fmt.Sprintf(format, number*stride), want, "["+want+"]")
			})
		}
		s.sparesTheCores("XRANGE and HGETALL", requests, func(number int) {
			client.gets(causal, "SET other 1", "OK") // whose checkpoint drops what has been fetched
			s.Sleep(time.Second)
			page := client.ask(causal, "XRANGE thread "+ids[number]+" + COUNT 100")
			s.expect(strings.Count(page, "text") == 100 && strings.Contains(page, ids[number+99]), "XRANGE gave %.60s", page)
			cart := client.ask(causal, "HGETALL cart")
			s.expect(len(strings.Fields(cart)) == 2*size, "HGETALL gave %.60s", cart)
		})
		s.sparesTheCores("XTRIM", requests, func(number int) {
			client.gets(causal, fmt.Sprint("XTRIM thread MAXLEN ", len(ids)-number-1), "1")
		})
	})
}

func TestAPrefetchedKeyNeedsNoWait(t *testing.T) {
	const keys = 20
	stageCold(t, func(s scene) {
		s.overfillCaches()
		s.Sleep(3 * time.Second)
		client := s.visit(us)
		var cold []int // which keys are evicted depends on when the checkpoints fell
		client.machine.Visit(func(n *node.Node) {
			for key := range 400 {
				if !n.Replica(0).Regional().Table().Cached(fmt.Append(nil, "k", key)) {
					cold = append(cold, key)
				}
			}
		})
		waits := func(prefetch bool, from int) uint64 {
			before := s.counter(us, "reads from disk")
			for _, key := range cold[from : from+keys] {
				request := parse(eventual, "GET", fmt.Sprint("k", key))
				if prefetch {
					client.machine.Visit(func(n *node.Node) { n.LaneFor(request.Key).Prefetch("", &request.Command) })
					s.Sleep(50 * time.Millisecond)
				}
				client.gets(eventual, fmt.Sprint("STRLEN k", key), "4000")
			}
			return s.counter(us, "reads from disk") - before
		}
		without, with := waits(false, 0), waits(true, keys)
		s.expect(without == keys && with == 0, "%d reads waited without a prefetch, and %d with one", without, with)
	})
}
