package host

import "testing"

const ticksToWithdraw = int(hangTimeout / watchInterval)

func idleStore() (bool, uint64) { return false, 0 }
func hungStore() (bool, uint64) { return true, 0 }

// The watchdog counts its own ticks and reads no clock, so a pause of any length is one tick.
func TestANodeWithdrawsWhileEitherStoreHangs(t *testing.T) {
	for _, stores := range [][2]progressFunc{{hungStore, idleStore}, {idleStore, hungStore}} {
		var watchdog diskWatchdog
		for tick := range ticksToWithdraw {
			if watchdog.withdrawn() {
				t.Fatalf("withdrew after only %d ticks", tick)
			}
			watchdog.tick(stores[0], stores[1])
		}
		if !watchdog.withdrawn() {
			t.Fatal("did not withdraw")
		}
		watchdog.tick(idleStore, idleStore)
		if watchdog.withdrawn() || watchdog.hungFor() != 0 {
			t.Error("did not return once the disk had answered")
		}
	}
}

func TestASlowDiskIsNotHung(t *testing.T) {
	var watchdog diskWatchdog
	for tick := range 5 * ticksToWithdraw {
		slowStore := func() (bool, uint64) { return true, uint64(tick / (ticksToWithdraw / 2)) }
		watchdog.tick(slowStore, idleStore)
		if watchdog.withdrawn() {
			t.Fatalf("withdrew at tick %d from a disk that still answers", tick)
		}
	}
}
