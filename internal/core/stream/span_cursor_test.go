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
	behind, leaps, last := 10*time.Minute, 0, leap{}
	for ; !last.gainedLittle && leaps < 100; leaps++ {
		last, behind = leap{length: behind}, leapTakes+behind/20
		last.judge(behind)
	}
	if leaps > 4 {
		t.Errorf("there were %d leaps", leaps)
	}
	for later, leapsAgain := range map[time.Duration]bool{behind / 3: false, 3 * behind: true, 0: true} {
		after := last
		if after.judge(later); after.gainedLittle == leapsAgain {
			t.Errorf("once batches have left the region %v behind, a leap may follow: %v", later, !leapsAgain)
		}
	}
}
