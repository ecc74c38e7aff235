package sim

import (
	"fmt"
	"testing"
	"time"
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
