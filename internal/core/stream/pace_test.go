package stream

import (
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
)

// paced plays a drain of chunks that each took a minute to write, beside a write every millisecond.
type paced struct {
	Pace
	now time.Duration
}

// run returns the mean pause. Took gives a write's latency from the present pause, or is nil if nobody writes.
func (p *paced) run(length time.Duration, draining, crowded bool, took func(pause time.Duration) time.Duration) time.Duration {
	var pause, total time.Duration
	for range length / time.Millisecond {
		if p.now += time.Millisecond; draining {
			pause = p.after(1, 1, time.Minute, p.now)
		}
		if total += pause; took != nil {
			p.Note(took(pause), crowded, p.now)
		}
	}
	return total / (length / time.Millisecond)
}

func always(latency time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return latency }
}

// calm returns a pace whose node's writes usually take so long.
func calm(latency time.Duration) *paced {
	p := new(paced)
	p.run(5*time.Second, false, false, always(latency))
	return p
}

func TestThePaceSettlesNearThePauseThatKeepsWritesQuick(t *testing.T) {
	for _, needed := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond} {
		p, took := calm(3*time.Millisecond), func(pause time.Duration) time.Duration {
			if pause < needed {
				return 200 * time.Millisecond
			}
			return 10 * time.Millisecond
		}
		p.run(3*time.Second, true, true, took)
		if pause := p.run(5*time.Second, true, true, took); pause < needed || pause > needed*3/2 {
			t.Errorf("writes need a pause of %v, and get %v", needed, pause)
		}
	}
}

func TestWritesThatAreInNoDangerDoNotHoldADrainBack(t *testing.T) {
	for name, each := range map[string]struct {
		usual   time.Duration
		crowded bool
	}{"they were always slow": {150 * time.Millisecond, true}, "they are few": {3 * time.Millisecond, false}} {
		p := calm(each.usual)
		p.run(5*time.Second, true, each.crowded, always(200*time.Millisecond))
		if pause := p.after(1, 1, time.Minute, p.now); pause > time.Millisecond {
			t.Errorf("%s: the pause is %v", name, pause)
		}
	}
}

func TestTheSlowestPaceGainsOnAnyStreamAndEndsWithTheWrites(t *testing.T) {
	p := calm(3 * time.Millisecond)
	p.run(5*time.Second, true, false, always(time.Second))
	if pause := p.after(1, 1, time.Minute, p.now); pause != longestPause {
		t.Errorf("beside writes that take a second, the pause is %v", pause)
	}
	const span = 30 * time.Millisecond
	if pause := p.after(1, 1, span, p.now); pause > span/leastSpeed {
		t.Errorf("a chunk that took %v to write waits for %v", span, pause)
	}
	p.run(paceMemory, true, false, nil)
	if pause := p.after(1, 1, time.Minute, p.now); pause != 0 {
		t.Errorf("with no writes, the pause is %v", pause)
	}
}

func TestEveryKindOfCatchingUpGivesWayAsFarAsBatchesDo(t *testing.T) {
	const chunkBytes = 256 << 10
	p := calm(3 * time.Millisecond)
	p.run(5*time.Second, true, false, always(time.Second))
	if pause := p.afterSpanPart(chunkBytes, time.Minute, 0, p.now); pause != longestPause {
		t.Errorf("a part of a span waits for %v", pause)
	}
	const took = 30 * time.Millisecond
	if pause := p.afterSpanPart(chunkBytes, took, 0, p.now); pause > took/leastSpeed {
		t.Errorf("a part that took %v to write waits for %v", took, pause)
	}
	if _, pause := p.foldStep(chunkBytes, 4096, regional.FoldStep{}, p.now); pause < longestPause/2 {
		t.Errorf("a step of a fold waits for %v", pause)
	}
	if p.ReplayDivisor(p.now) == 1 {
		t.Error("strong logs are replayed at full speed")
	}
	p.run(10*time.Second, true, false, always(3*time.Millisecond))
	if divisor := p.ReplayDivisor(p.now); divisor != 1 {
		t.Errorf("beside quick writes, the replay is still divided by %d", divisor)
	}
}

func TestStoringASpanGivesWayToTheLogWithNoClients(t *testing.T) {
	const chunkBytes, diskDelay = 256 << 10, 50 * time.Millisecond
	var p Pace
	if pause := p.afterSpanPart(chunkBytes, time.Minute, 0, time.Hour); pause != 0 {
		t.Errorf("on an idle disk a part waits for %v", pause)
	}
	if pause := p.afterSpanPart(chunkBytes, time.Minute, diskDelay, time.Hour); pause < diskDelay {
		t.Errorf("on a disk that takes %v a part waits for only %v", diskDelay, pause)
	}
	if pause := p.afterSpanPart(chunkBytes, time.Minute, time.Minute, time.Hour); pause > longestPause {
		t.Errorf("after a stall a part waits for %v", pause)
	}
}

func TestAFoldTakesSmallStepsBesideClientsWhoOnlyRead(t *testing.T) {
	const chunkBytes = 256 << 10
	var p Pace
	alone, _ := p.foldStep(chunkBytes, 4096, regional.FoldStep{}, time.Hour)
	p.NoteClient(time.Hour)
	if size, pause := p.foldStep(chunkBytes, 4096, regional.FoldStep{}, time.Hour); size > alone/8 || pause != 0 {
		t.Errorf("a step has %d bytes, against %d with no clients, and the next waits for %v", size, alone, pause)
	}
}

func TestABusyNodeGivesWayLongBeforeItWouldRefuse(t *testing.T) {
	p := calm(3 * time.Millisecond)
	p.run(3*time.Second, true, true, always(40*time.Millisecond))
	if pause := p.after(1, 1, time.Minute, p.now); pause != longestPause {
		t.Errorf("beside a crowd of writes that take 40 ms, the pause is %v", pause)
	}
}

// Before there were turns, each of a lane's shards folded 64 KiB every 25 ms, whatever its rows.
func TestAFoldNeverRunsFlatOutOnABusyNode(t *testing.T) {
	const shards, chunkBytes = 6, 256 << 10
	for _, rowBytes := range []int{40, 1000} {
		p := calm(3 * time.Millisecond)
		p.run(10*time.Second, true, true, always(3*time.Millisecond))
		var dueAt [shards]time.Duration
		folded := 0
		for range 1000 {
			p.run(time.Millisecond, true, true, always(3*time.Millisecond))
			for shard := range dueAt {
				if p.now >= dueAt[shard] {
					size, pause := p.foldStep(chunkBytes, 4096, regional.FoldStep{Bytes: 100 * rowBytes, Rows: 100}, p.now)
					dueAt[shard] = p.now + pause
					folded += size
				}
			}
		}
		if rows := folded / rowBytes; folded > shards*40*chunkBytes/4 || rows > 60_000 || rows < 10_000 {
			t.Errorf("in a second, a busy lane folds %d bytes in %d rows", folded, rows)
		}
	}
	p := calm(3 * time.Millisecond)
	p.run(10*time.Second, true, false, always(3*time.Millisecond))
	if _, pause := p.foldStep(chunkBytes, 4096, regional.FoldStep{}, p.now); pause > time.Millisecond {
		t.Errorf("beside a few quick writes, a fold pauses for %v", pause)
	}
}

func TestTheStreamsOfABusyLaneTakeTurnsAndShareAThirdOfIt(t *testing.T) {
	const cost = 2 * time.Millisecond
	for _, streams := range []int{1, 12, 60} {
		p := calm(3 * time.Millisecond)
		dueAt, counts := make([]time.Duration, streams), make([]int, streams)
		for elapsed := range 10_000 {
			p.run(time.Millisecond, false, true, always(3*time.Millisecond))
			together := 0
			for stream := range dueAt {
				if p.now >= dueAt[stream] {
					dueAt[stream] = p.now + p.turn(cost, time.Minute, p.now)
					counts[stream]++
					together++
				}
			}
			if together > 1 && elapsed > 0 {
				t.Fatalf("%d of %d streams went together", together, streams)
			}
		}
		fair := int(10 * time.Second / laneShare / cost / time.Duration(streams))
		if slices.Min(counts) < fair-1 || slices.Max(counts) > fair+2 {
			t.Errorf("%d streams had from %d to %d turns each, not %d", streams, slices.Min(counts), slices.Max(counts), fair)
		}
	}
}

func TestNoQueueOfTurnsKeepsAStreamFromGaining(t *testing.T) {
	const took = 30 * time.Millisecond
	p := calm(3 * time.Millisecond)
	p.run(time.Second, false, true, always(3*time.Millisecond))
	for range 1000 {
		if pause := p.turn(time.Second, took, p.now); pause > took/leastSpeedInTurns {
			t.Fatalf("a chunk that took %v to write waits for %v", took, pause)
		}
	}
	if pause := p.turn(time.Millisecond, time.Hour, p.now); pause > longestPause {
		t.Errorf("the queue is %v long", pause)
	}
}

func TestAFoldGivesWayToWritesThatAreNotYetSlow(t *testing.T) {
	for latency, want := range map[time.Duration]time.Duration{4 * time.Millisecond: leastFoldPause, 8 * time.Millisecond: mostFoldPause} {
		p := calm(3 * time.Millisecond)
		p.run(10*time.Second, true, true, always(latency))
		if _, pause := p.foldStep(256<<10, 4096, regional.FoldStep{Bytes: 1000, Rows: 1}, p.now); pause != want {
			t.Errorf("beside writes of %v, a step of a fold waits for %v, not %v", latency, pause, want)
		}
	}
}
