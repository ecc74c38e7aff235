package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
)

// Each request is in the log before the first has shown what it costs. Nor does an earlier, cheap run tell.
func TestABurstOfScriptsThatWriteMuchDoesNotAllRunAtOnce(t *testing.T) {
	const burst, source = 40, "local t = {} for i = 1, tonumber(ARGV[1]) do t[i] = i end return redis.call('SADD', KEYS[1], unpack(t))"
	for name, warm := range map[string]bool{"a new script": false, "one that was cheap": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 1, fullSize, func(s scene) {
				machine := s.in(ap)[0]
				if warm {
					s.raw(machine, strong, "EVAL", source, "1", "small", "1")
				}
				for number := range burst {
					s.Go(func() { s.raw(machine, strong, "EVAL", source, "1", fmt.Sprint("set", number), "4000") })
					s.Sleep(time.Millisecond)
				}
				s.Sleep(150 * time.Millisecond)
				run := 0
				s.in(us)[0].Visit(func(n *node.Node) {
					for number := range burst {
						run += n.Replica(0).Agreed().Record(fmt.Append(nil, "set", number)).Elements() / 4000
					}
				})
				s.expect(0 < run && run <= burst/5, "%d of %d ran before their price was known", run, burst)
				s.Sleep(3 * time.Second)
				s.raw(machine, strong, "EVAL", source, "1", "later", "3")
				s.visitAt(machine).gets(strong, "SCARD later", "3")
			})
		})
	}
}
