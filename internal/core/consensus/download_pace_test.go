package consensus

import (
	"testing"
	"time"
)

// settledPace returns the MiB a second of a download's last pages, if tripAt gives the time of a write at each pace.
// The log grows by so many entries with each page.
func settledPace(urgent bool, entries uint64, tripAt func(bytesPerSecond float64) time.Duration) float64 {
	const settling, measured = 200, 1000
	pace := downloadPace{rate: new(downloadRate)}
	var now, settledAt time.Duration
	for page := range settling + measured {
		if page == settling {
			settledAt = now
		}
		writes := clientWrites{tripAt(pace.rate.bytesPerSecond), 1 + uint64(page)*entries}
		now = max(now, pace.after(1<<20, urgent, writes, now))
	}
	return measured / (now - settledAt).Seconds()
}

func TestADownloadDoesNotGiveWayToItsOwnPages(t *testing.T) {
	pages := 0
	got := settledPace(false, 1, func(float64) time.Duration {
		pages++
		if pages%3 == 0 {
			return 8 * time.Millisecond
		}
		return time.Millisecond
	})
	if got < 400 {
		t.Errorf("with a third of the trips late, it went at %.0f MiB/s", got)
	}
}

func TestADownloadTakesWhatClientsLeave(t *testing.T) {
	delays := map[bool]time.Duration{false: 5 * time.Millisecond, true: 40 * time.Millisecond}
	for urgent, slowest := range map[bool]float64{false: 32, true: 64} {
		for _, usualTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
			for spareMiB, want := range map[float64]float64{0: slowest, 100: 100, 10_000: 1024} {
				got := settledPace(urgent, 1, func(bytesPerSecond float64) time.Duration {
					if bytesPerSecond > spareMiB*(1<<20) {
						return usualTrip + delays[urgent]
					}
					return usualTrip
				})
				if got < 0.8*want || got > 1.05*want {
					t.Errorf("with %v MiB/s to spare and trips of %v, it went at %.0f", spareMiB, usualTrip, got)
				}
			}
		}
	}
}

// delayedBy is a disk that has been quick once, and is then slow whatever the pace.
func delayedBy(delay time.Duration) func(float64) time.Duration {
	return func(bytesPerSecond float64) time.Duration {
		if bytesPerSecond == 0 {
			return time.Millisecond
		}
		return time.Millisecond + delay
	}
}

func TestARefillGivesWayInStepWithTheDelay(t *testing.T) {
	for delay, want := range map[time.Duration]float64{4 * time.Millisecond: 512, 8 * time.Millisecond: 256, 16 * time.Millisecond: 128} {
		if got := settledPace(true, 1, delayedBy(delay)); got < 0.9*want || got > 1.1*want {
			t.Errorf("with writes late by %v, it went at %.0f MiB/s", delay, got)
		}
	}
}

func TestADownloadDoesNotGiveWayWhileNobodyWrites(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		if got := settledPace(urgent, 0, delayedBy(time.Second)); got < 1000 {
			t.Errorf("it went at %.0f MiB/s", got)
		}
	}
}
