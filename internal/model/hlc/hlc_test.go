package hlc_test

import (
	"math"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestVectorsFormALattice(t *testing.T) {
	vector := func(number int) hlc.Vector {
		return hlc.Vector{hlc.Timestamp(number % 3), hlc.Timestamp(number / 3 % 3), hlc.Timestamp(number / 9 % 3)}
	}
	const count = 27
	for number := range count * count * count {
		a, b, c := vector(number), vector(number/count), vector(number/count/count)
		if a.Join(b).Within(c) != (a.Within(c) && b.Within(c)) || c.Within(a.Meet(b)) != (c.Within(a) && c.Within(b)) ||
			(a == b) != (a.Within(b) && b.Within(a)) {
			t.Fatalf("%v, %v and %v break a law", a, b, c)
		}
	}
}

func TestTheClockNeverGoesBack(t *testing.T) {
	var clock hlc.Clock
	for _, step := range []struct {
		what string
		do   func()
		want hlc.Timestamp
	}{
		{"calibrating", func() { clock.Calibrate(hlc.Reading{Earliest: 5000}) }, 5000},
		{"time passing", func() { clock.Advance(time.Millisecond) }, 6000},
		{"the wall clock jumping back", func() { clock.Calibrate(hlc.Reading{Earliest: 2000}) }, 6000},
		{"a later timestamp", func() { clock.Observe(9000) }, 9000},
		{"an earlier one", func() { clock.Observe(10) }, 9000},
		{"real time catching up", func() { clock.Advance(10 * time.Millisecond) }, 11000},
	} {
		if step.do(); clock.Now() != step.want {
			t.Errorf("after %s it is %d, want %d", step.what, clock.Now(), step.want)
		}
	}
	if hlc.Timestamp(5).Add(-time.Hour) != 0 || hlc.At(time.Unix(-1, 0)) != 0 {
		t.Error("a time before the epoch wrapped round to the far future")
	}
}

func TestArithmeticNeverWraps(t *testing.T) {
	const year = 365 * 24 * time.Hour
	now := hlc.At(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	for _, late := range []hlc.Timestamp{now.Add(290 * year).Add(290 * year), hlc.Max, math.MaxInt64, math.MaxUint64} {
		if late.Sub(now) < 290*year || now.Sub(late) > -290*year {
			t.Errorf("%d is %v after the present, which is %v after it", late, late.Sub(now), now.Sub(late))
		}
		for _, step := range []time.Duration{time.Second, math.MaxInt64} {
			if sum := late.Add(step); sum < min(late, hlc.Max) || sum > hlc.Max {
				t.Errorf("%d and %v make %d", late, step, sum)
			}
		}
	}
	for _, wall := range []time.Time{time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC), time.Unix(1<<60, 0)} {
		if read := hlc.At(wall); read < now || read.Add(40*year) > hlc.Horizon {
			t.Errorf("a wall clock at %v is read as %d", wall, read)
		}
	}
}

func TestNoRunOfCredibleTimestampsPassesTheHorizon(t *testing.T) {
	now, known := hlc.At(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)), hlc.Horizon.Add(-time.Minute)
	for range 10_000 {
		known = hlc.LatestCredible(now, known)
	}
	if known != hlc.Horizon {
		t.Errorf("clients took the clock to %d, and the horizon is %d", known, hlc.Horizon)
	}
	if issued := hlc.Horizon + 5; hlc.LatestCredible(now, issued) != issued {
		t.Error("a cluster that is past the horizon would refuse its own timestamps")
	}
}

func TestAWaitAllowsForAStallAndStillEnds(t *testing.T) {
	var clock hlc.Clock
	clock.Advance(time.Minute)
	clock.NoteStall()
	clock.Advance(time.Minute + time.Second)
	if waited := clock.Waited(0); waited != time.Second {
		t.Errorf("a second after a stall, a wait has lasted %v", waited)
	}
	clock.Advance(time.Minute + 5*time.Second)
	if waited := clock.Waited(0); waited != clock.Elapsed() {
		t.Errorf("long after a stall, a wait has lasted only %v", waited)
	}
}
