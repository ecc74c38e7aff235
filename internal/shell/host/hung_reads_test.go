package host

import "testing"

func TestANodeWithdrawsWhileAReadHangsThoughItsWritesWork(t *testing.T) {
	var watchdog diskWatchdog
	for looks := range ticksToWithdraw + 1 {
		watchdog.tick(idleStore, idleStore)
		watchdog.tickReads(looks)
		if watchdog.withdrawn() != (looks == ticksToWithdraw) || watchdog.readsHung() != (looks >= int(readsHungAfter/watchInterval)) {
			t.Fatalf("after %d ticks, withdrawn is %v and readsHung is %v", looks, watchdog.withdrawn(), watchdog.readsHung())
		}
	}
	if watchdog.tickReads(0); watchdog.hungFor() != 0 {
		t.Error("did not return once the disk had answered")
	}
}
