package runs

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk/ceiling"
)

const (
	// sliceBytes is how much a merge does between rests: about a quarter of a millisecond's work, and one transfer.
	sliceBytes          = 128 << 10
	leastBytesPerSecond = 12 << 20
	// For each byte that writes add, a large table's tiers must pass about three, and its base five.
	tierLead, wholeLead = 1.5, 8
	// Merges into the base are never hurried so as to end sooner than this.
	wholeHorizon = 2 * time.Minute
	// Merges go this many times as fast for each run that is overdue, so they find the pace of any rate of writes.
	hurryPerRun = 1.15
	// inflowMemory is about how far back the rate of writes is averaged.
	inflowMemory = 20 * time.Second
)

// pace spreads merges evenly, at a little more than the rate that writes call for.
// A sync of the log waits for whatever else the disk has been given, so a burst would delay every write.
type pace struct {
	mutex sync.Mutex
	// rate is the bytes a second that all merges together pass, or zero for no limit.
	rate  float64
	dueAt time.Time
	// ceiling holds them below that while the log's commits are late.
	ceiling ceiling.Ceiling

	inflow       float64
	stackedBytes int64
	adjustedAt   time.Time
}

// demand is what the pace goes by.
type demand struct {
	stackedBytes, wholeBytes int64
	overdueRuns              int
	// These are for work that somebody is waiting for. It gets neededRate whatever that costs the log, and wantedRate if that costs nothing.
	neededRate, wantedRate float64
	diskFull               bool
}

func (p *pace) adjust(d demand, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if passed := now.Sub(p.adjustedAt); !p.adjustedAt.IsZero() && passed > 0 {
		weight := min(1, float64(passed)/float64(inflowMemory))
		p.inflow += weight * (float64(d.stackedBytes-p.stackedBytes)/passed.Seconds() - p.inflow)
	}
	p.stackedBytes, p.adjustedAt = d.stackedBytes, now
	forBases := min(wholeLead*p.inflow, float64(d.wholeBytes)/wholeHorizon.Seconds())
	hurry := math.Pow(hurryPerRun, float64(min(d.overdueRuns, 100)))
	p.rate = max(d.neededRate, d.wantedRate, leastBytesPerSecond+tierLead*p.inflow+forBases) * hurry
	p.ceiling.SetLeast(max(d.neededRate, leastBytesPerSecond) * hurry)
	if d.diskFull {
		p.rate = 0
	}
}

// spend rests for what is left of the time that some bytes should take. It fails only once ctx has ended.
func (p *pace) spend(ctx context.Context, bytes int64) error {
	return sleep(ctx, p.restAfter(bytes, time.Now()))
}

func (p *pace) restAfter(bytes int64, now time.Time) time.Duration {
	// A sleep that was too long is made up for, but idle time is not saved for a burst.
	const mostCredit = 5 * time.Millisecond
	p.mutex.Lock()
	defer p.mutex.Unlock()
	earliest := now.Add(-mostCredit)
	if p.rate == 0 || p.dueAt.Before(earliest) {
		p.dueAt = earliest
	}
	if p.rate == 0 {
		return 0
	}
	p.dueAt = p.dueAt.Add(time.Duration(float64(bytes) / p.rate * float64(time.Second)))
	return max(p.dueAt.Sub(now), p.ceiling.After(int(bytes), earliest, now))
}

func sleep(ctx context.Context, length time.Duration) error {
	if length > 0 {
		select {
		case <-time.After(length):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
