package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The weaker SET is sent after the transaction, and acknowledged while that is on its way to the strong leader in eu.
func TestAWatchedTransactionOverwritesNoWeakerSetThatOvertookIt(t *testing.T) {
	t.Parallel()
	stageTransactions(t, nil, func(s scene) {
		leader, _, _ := s.cast(ap)
		request := transactionOf(s.watch(leader), "SET k ours")
		s.Go(func() {
			s.Sleep(15 * time.Millisecond)
			s.tell(leader, command.Causal, "SET k theirs")
		})
		s.expect(leader.Call(&request).Error == nil, "the transaction fails")
		s.settlesOn("GET k", "theirs") // whether the transaction came first, or was aborted
	})
}

// Each weaker write either aborts the transaction or comes after it, so the key ends the same at every delay.
func TestAWeakerWriteAtAnyMomentOfAWatchedTransactionIsKept(t *testing.T) {
	t.Parallel()
	stageTransactions(t, nil, func(s scene) {
		for _, race := range []struct{ first, step, weaker, read, want string }{
			{"SET k old", "SET k ours EX 900", "SET k theirs", "TTL k", "-1"},
			{"SET k old", "SET k ours", "SET k theirs EX 900", "GET k", "theirs"},
			{"SET k old", "EXPIRE k 900", "SET k theirs", "TTL k", "-1"},
			{"HSET k f old", "HSET k f ours", "HSET k f theirs", "HGET k f", "theirs"},
			{"ZADD k 1 m", "ZADD k 2 m", "ZADD k 3 m", "ZSCORE k m", "3"},
		} {
			for region := range hlc.Region(hlc.Regions) {
				leader, follower, _ := s.cast(region)
				for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 15 * time.Millisecond} {
					s.tell(leader, command.Strong, "DEL k", race.first)
					request := transactionOf(s.watch(follower), race.step, race.step)
					s.Go(func() {
						s.Sleep(delay)
						s.tell(leader, command.Causal, race.weaker)
					})
					s.expect(follower.Call(&request).Error == nil, "the transaction fails")
					s.Sleep(500 * time.Millisecond)
					s.settlesOn(race.read, race.want)
				}
			}
		}
	})
}

// The shard has been idle, so its region's log is far behind the time of the transaction.
func TestAWatchedTransactionOverwritesAnEarlierSetFromAcrossACut(t *testing.T) {
	t.Parallel()
	stageTransactions(t, nil, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		s.Sleep(3 * time.Second)
		s.tell(s.in(ap)[0], command.Causal, "SET k theirs")
		s.Sleep(3 * time.Second)
		_, follower, _ := s.cast(us)
		s.transact(follower, transactionOf(s.watch(follower), "SET k ours"), "[OK")
		heal()
		s.settlesOn("GET k", "ours")
	})
}
