package expiry

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
)

// limiter is the usual rate limiter on one key: INCR, and then PEXPIRE if that gave 1.
type limiter struct {
	window, gap moment // gap is the mean time between two hits in one region
	// lag has how long each region's writes take to reach the others.
	lag [3]moment
}

// run returns the most by which a count exceeded the hits in all regions over the last three windows.
func (l limiter) run(length moment) (excess int64) {
	random := rand.New(rand.NewPCG(1, 5))
	p := newPlayAt(&mix{kind: keytype.Value}, version.Newest)
	arrivals := map[moment][]func(){}
	send := func(origin int, now moment) {
		written := p.copies[origin].takeWritten()
		arrivals[now+l.lag[origin]] = append(arrivals[now+l.lag[origin]], func() {
			for _, write := range written {
				p.copies[(origin+1)%3].merge(write)
				p.copies[(origin+2)%3].merge(write)
			}
		})
	}
	var hits []moment
	var expireAt [3]moment
	for now := moment(1); now < length; now++ {
		for _, arrive := range arrivals[now] {
			arrive()
		}
		delete(arrivals, now)
		origin := int(now % 3)
		c := &p.copies[origin]
		switch {
		case expireAt[origin] == now:
			c.write(now, fmt.Sprint("PEXPIRE k ", l.window))
		case random.Int64N(int64(l.gap)) < 3:
			hits = append(hits, now)
			for hits[0] < now-3*l.window {
				hits = hits[1:]
			}
			count := number(c.write(now, "INCR k"))
			excess = max(excess, count-int64(len(hits)))
			if count == 1 {
				expireAt[origin] = now + 3
			}
		}
		send(origin, now)
	}
	return excess
}

// Nothing is reclaimed here, so a count that reached back to earlier windows could run to thousands.
func TestALimiterWithShortWindowsCountsOnlyRecentHits(t *testing.T) {
	for _, l := range []limiter{
		{window: 50, gap: 6, lag: [3]moment{20, 30, 40}},
		{window: 50, gap: 6, lag: [3]moment{40, 60, 80}},
		{window: 50, gap: 6, lag: [3]moment{2000, 2000, 2000}},
		{window: 50, gap: 6, lag: [3]moment{5, 5, 2000}},
		{window: 20, gap: 6, lag: [3]moment{20, 30, 40}},
		{window: 1000, gap: 20, lag: [3]moment{2500, 2500, 2500}},
	} {
		if excess := l.run(30_000); excess > 0 {
			t.Errorf("%+v counted %d more than all the hits of three windows", l, excess)
		}
	}
}

// An extension from across a long cut covers more of a count's lives than it can tell apart. It must lose none of them,
// and may count a bounded number from before.
func TestACountOfManyLivesStaysSmallAndLosesNothingToALateExtension(t *testing.T) {
	const livesBefore, livesInCut = 2000, 40
	p := newPlay(keytype.Value)
	near, far := &p.copies[us], &p.copies[ap]
	now := moment(0)
	live := func(lives int) {
		for range lives {
			now += 100
			near.write(now, "INCR k")
			near.write(now+1, "PEXPIRE k 50")
		}
	}
	live(livesBefore)
	for _, write := range near.takeWritten() {
		far.merge(write)
	}
	far.write(now+2, "PEXPIRE k 100000")
	live(livesInCut)
	far.write(now+2, "PEXPIRE k 100000")
	if size := len(encode(near.cells(), hlc.Vector{})); size > 200 {
		t.Errorf("the key takes %d bytes", size)
	}
	for _, write := range far.takeWritten() {
		near.merge(write)
	}
	const covered = livesInCut + 1
	if count := number(near.read(now+3, "GET k")); count < covered || count > 6*covered {
		t.Errorf("the count is %d, and the extension covers %d", count, covered)
	}
}
