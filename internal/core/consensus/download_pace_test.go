package consensus

import (
	"testing"
	"time"
)

// settledPace returns the MiB a second of a download's last pages, if tripAt gives the time of a write at each pace.
func settledPace(urgent bool, tripAt func(bytesPerSecond float64) time.Duration) float64 {
	const settling, measured = 200, 1000
	pace := downloadPace{rate: new(downloadRate)}
	var now, settledAt time.Duration
	for page := range settling + measured {
		if page == settling {
			settledAt = now
		}
		now = max(now, pace.after(1<<20, urgent, tripAt(pace.rate.bytesPerSecond), now))
	}
	return measured / (now - settledAt).Seconds()
}

func TestADownloadDoesNotGiveWayToItsOwnPages(t *testing.T) {
	pages := 0
	got := settledPace(false, func(float64) time.Duration {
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
	for urgent, slowest := range map[bool]float64{false: 32, true: 64} {
		for _, usualTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
			for spareMiB, want := range map[float64]float64{0: slowest, 100: 100, 10_000: 512} {
				got := settledPace(urgent, func(bytesPerSecond float64) time.Duration {
					if bytesPerSecond > spareMiB*(1<<20) {
						return usualTrip + 5*time.Millisecond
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
