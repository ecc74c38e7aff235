package stream

import (
	"testing"
	"time"
)

func TestALanesFoldsShareTheTimeThatTheirStepsTake(t *testing.T) {
	const took, length = 50 * time.Millisecond, time.Minute
	for latency, share := range map[time.Duration]int{3 * time.Millisecond: 3, 20 * time.Millisecond: 15} {
		for _, shards := range []int{2, 12, 60} {
			p := calm(3 * time.Millisecond)
			p.run(10*time.Second, true, false, always(latency))
			endsAt, steps := make([]time.Duration, shards), 0
			for end := p.now + length; p.now < end; p.run(10*time.Millisecond, true, false, always(latency)) {
				for shard := range endsAt {
					if p.now >= endsAt[shard] {
						endsAt[shard] = p.now + p.afterFoldStep(took, false, p.now) + took
						steps++
					}
				}
			}
			if fair := int(length/took) / share; steps < fair*9/10 || steps > fair+shards+1 {
				t.Errorf("beside writes of %v, %d shards took %d steps, not %d", latency, shards, steps, fair)
			}
		}
	}
}

func TestAFoldWaitsLittleIfItIsAwaitedAndNotAtAllWithoutClients(t *testing.T) {
	p := calm(3 * time.Millisecond)
	for range 100 {
		if pause := p.afterFoldStep(time.Second, true, p.now); pause > longestPause {
			t.Fatalf("one that is awaited waits for %v", pause)
		}
	}
	if pause := p.afterFoldStep(time.Second, false, p.now+time.Hour); pause != 0 {
		t.Errorf("with no clients it waits for %v", pause)
	}
}

func TestLeapsThatGainNothingDoNotFollowEachOther(t *testing.T) {
	const leapTakes = 7 * time.Second
	behind, leaps := 10*time.Minute, 0
	for last := (leap{}); !last.gainedLittle(behind) && leaps < 100; leaps++ {
		last.length, behind = behind, leapTakes+behind/20
	}
	if leaps > 4 || (leap{length: behind}).gainedLittle(3*behind) {
		t.Errorf("there were %d leaps, or none follows once batches have lost ground", leaps)
	}
}
