package frontier

import "time"

// A region with a contested write (see replica/writeoff.go) sends nothing of that shard, so none of its new writes shows
// anywhere else, in any shard. It may have to be emptied, and must not acknowledge writes that would then be destroyed.
// Only that shard's leader knows of the contest, so it keeps saying so, and every node of the region hears it with the frontier.
const (
	contestEvery = time.Second
	// contestLapse outlasts a change of that leader.
	contestLapse = 4 * time.Second
)

// Contest says that a shard which this node leads has a contested write.
func (t *Tracker) Contest() {
	if t.clock.Elapsed() >= t.contestedUntil-contestLapse+contestEvery {
		t.hearContests(t.contests+1, true)
	}
}

// hearContests takes a count for news only if its sender does. A node that has restarted also hears of contests that ended long ago.
func (t *Tracker) hearContests(count uint64, lately bool) {
	if count > t.contests && lately {
		t.contestedUntil = t.clock.Elapsed() + contestLapse
	}
	t.contests = max(t.contests, count)
}

// Contested reports whether some shard of the region has lately said that it has a contested write.
func (t *Tracker) Contested() bool { return t.clock.Elapsed() < t.contestedUntil }
