package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// A stopped shard in us hides all of that region's new writes elsewhere, although the other shards' streams arrive.
func TestAHiddenExtensionKeepsItsKey(t *testing.T) {
	t.Parallel()
	for _, level := range []command.Level{causal, strong} {
		stageWith(t, 1, sized(6, 12), func(s scene) {
			s.Sleep(4 * time.Second)
			dead, healthy := s.stopShard(5)
			s.Sleep(6 * time.Second)
			key := func(name string) string { return s.keyIn(healthy[0], name) }
			far := s.visit(ap)
			for _, name := range []string{"extended", "kept", "ranOut", "alone"} {
				far.gets(causal, "HSET "+key(name)+" user ann", "1")
				far.gets(causal, "EXPIRE "+key(name)+" 9", "1")
			}
			s.Sleep(2 * time.Second)
			var near *visitor
			for _, machine := range s.in(us) {
				if machine.Up() {
					near = s.visitAt(machine)
				}
			}
			s.Together(1500, func(n int) { // more than one request may look through
				s.visitAt(near.machine).gets(causal, "SET "+key(fmt.Sprint("filler", n))+" 1", "OK")
			})
			near.past = far.past
			near.gets(causal, "EXPIRE "+key("extended")+" 3600", "1")
			near.gets(causal, "PERSIST "+key("kept"), "1")
			near.gets(causal, "EXPIRE "+key("ranOut")+" 8", "1")
			s.Sleep(9 * time.Second)
			far.ask(causal, "HSET "+key("alone")+" first 1") // which finds that us has stalled
			s.Sleep(5 * time.Second)
			far.gets(level, "HSET "+key("alone")+" seen 1", "1")
			far.gets(level, "HSET "+key("ranOut")+" seen 1", "1")
			far.ask(level, "HSET "+key("extended")+" seen 1")
			far.ask(level, "HSET "+key("kept")+" seen 1")
			startAll(dead)
			s.Sleep(15 * time.Second)
			s.staysAs("HGET "+key("extended")+" user", "ann", "HGET "+key("kept")+" user", "ann")
		})
	}
}
