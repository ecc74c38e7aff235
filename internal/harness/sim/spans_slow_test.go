package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// Each commit in ap takes over a second, so that many writes are always on their way into its logs.
func TestARegionWhoseLogsAreSlowKeepsUpWithTheOthers(t *testing.T) {
	const lag = 1100 * time.Millisecond
	for cut, spanBytes := range map[time.Duration]int{0: 2000, 4 * time.Second: 1 << 20} {
		t.Run(fmt.Sprint("after a cut of ", cut), func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) {
				usualLimits(shape)
				shape.Shards, shape.Limits.SpanWrites, shape.Limits.SpanBytes = spanShards, 5, spanBytes
			}, func(s scene) {
				sound, laggard, dead := s.cast(ap)
				laggard.Lag = lag
				s.Sleep(5 * time.Second)
				dead.Crash()
				s.Sleep(20 * time.Second)
				owedFrom, end := s.Now()+30*time.Second, s.Now()+60*time.Second
				s.Go(func() {
					for number := 0; s.Now() < end; number++ {
						s.raw(s.in(us)[0], causal, "SET", fmt.Sprint("key", number%200), "v")
						s.Sleep(50 * time.Millisecond)
					}
				})
				heal := s.isolate(s.in(ap)...)
				s.Sleep(cut)
				heal()
				s.Sleep(owedFrom - s.Now())
				for s.Now() < end {
					read := parse(causal, "GET", "news")
					read.Past, read.Timeout = s.raw(s.in(us)[0], causal, "INCR", "news").Past, 2*time.Second+4*lag
					refusal := sound.Call(&read).Error
					s.expect(refusal == nil, "a token from us got %v", refusal)
				}
				laggard.Lag = 0
				dead.Start()
			})
		})
	}
}

// ap's backlog takes a chain of spans, of which its leader has one link in memory at a time. Each commit in us takes over a second.
func TestAChainOfSpansIntoASlowLogHoldsUpNoToken(t *testing.T) {
	t.Parallel()
	const lag = 1100 * time.Millisecond
	for name, test := range map[string]struct {
		chunkBytes, spanBytes, writes int
		owedInUS                      bool // only if batches could bring it all in a few commits
	}{
		"short links": {256 << 10, 700, 150, true},
		"long links":  {300, 60_000, 1200, false},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, func(shape *Shape) {
				usualLimits(shape)
				shape.Limits.SpanWrites, shape.Limits.SpanBytes, shape.Limits.ChunkBytes = 5, test.spanBytes, test.chunkBytes
			}, func(s scene) {
				sound, laggard, dead := s.cast(us)
				laggard.Lag = lag
				s.Sleep(5 * time.Second)
				dead.Crash()
				s.Sleep(20 * time.Second)
				heal := s.isolate(s.in(ap)...)
				s.Sleep(2 * time.Second)
				s.writeKeys(ap, test.writes, "SET %s v", "OK")
				read := parse(causal, "GET", "news")
				read.Past, read.Timeout = s.raw(s.in(ap)[0], causal, "INCR", "news").Past, 2*time.Second
				s.Sleep(2 * time.Second)
				heal()
				s.Sleep(20 * time.Second)
				expectServed := func(at *world.Machine, read command.Request) {
					refusal := at.Call(&read).Error
					s.expect(refusal == nil, "at %v, a token from ap got %v", at, refusal)
				}
				expectServed(s.in(eu)[0], read)
				if test.owedInUS {
					expectServed(sound, read)
				}
				s.expect(s.counter(ap, "spans merged") > 0, "no span was merged")
				laggard.Lag = 0
				dead.Start()
			})
		})
	}
}
