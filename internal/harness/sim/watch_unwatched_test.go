package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// These transactions watch the key k, and also write one that they do not watch. The strong leader is in eu.

func TestNoWeakerWriteFallsBetweenAWatchedTransactionsWrites(t *testing.T) {
	t.Parallel()
	stageTransactions(t, nil, func(s scene) {
		leader, _, _ := s.cast(ap)
		request := transactionOf(s.watch(leader), "SET k ours", "SET {k}other ours")
		s.Go(func() {
			s.Sleep(10 * time.Millisecond)
			s.tell(leader, command.Causal, "SET k theirs", "SET {k}other theirs")
		})
		s.transact(leader, request, "[OK")
		s.settlesOn("GET k", "theirs")
		s.settlesOn("GET {k}other", "theirs")
	})
}

// besideABusyKey has each of some transactions take about one round trip, while another key of theirs gets a write every so often.
func (s scene) besideABusyKey(coordinator, writer *world.Machine, level command.Level, gap time.Duration, write string) (writes int) {
	busy := true
	s.Go(func() {
		for ; busy; s.Sleep(gap) {
			writes++
			s.Go(func() { s.tell(writer, level, write) })
		}
	})
	for range 5 {
		request := transactionOf(s.watch(coordinator), "SET k ours", write)
		began := s.Now()
		s.transact(coordinator, request, "[OK")
		s.expect(s.Now()-began < 400*time.Millisecond, "the transaction takes %v", s.Now()-began)
		writes++
	}
	busy = false
	s.Sleep(time.Second)
	return writes
}

func TestAWatchedTransactionIsSentOnceBesideAKeyThatTakesWeakerWrites(t *testing.T) {
	t.Parallel()
	stageTransactions(t, nil, func(s scene) {
		leader, follower, _ := s.cast(ap)
		writes := s.besideABusyKey(follower, leader, command.Causal, 300*time.Microsecond, "INCR {k}stock")
		s.settlesOn("GET {k}stock", fmt.Sprint(writes))
	})
}

// An increment with a stamp below its total's would be lost.
func TestWatchedTransactionsShareAKeyThatTakesStrongWrites(t *testing.T) {
	t.Parallel()
	stageTransactions(t, nil, func(s scene) {
		far, _, _ := s.cast(ap)
		near, _, _ := s.cast(eu)
		writes := s.besideABusyKey(far, near, command.Strong, 10*time.Millisecond, "INCR {k}stock")
		s.settlesOn("GET {k}stock", fmt.Sprint(writes))
		writes = s.besideABusyKey(far, near, command.Strong, 10*time.Millisecond, "HINCRBY {k}shelf hats 1")
		s.settlesOn("HGET {k}shelf hats", fmt.Sprint(writes))
	})
}

// The strong write to the other key is made while the transaction travels, and after the weaker SET.
func TestAWatchedTransactionOverwritesNoWeakerSetThoughAnotherOfItsKeysIsWritten(t *testing.T) {
	t.Parallel()
	known.Bug(t, "N5", `still gives "ours"`)
	stageTransactions(t, nil, func(s scene) {
		far, _, _ := s.cast(ap)
		near, _, _ := s.cast(eu)
		request := transactionOf(s.watch(far), "SET k ours", "INCR {k}stock")
		s.Go(func() {
			s.Sleep(10 * time.Millisecond)
			s.tell(far, command.Causal, "SET k theirs")
			s.tell(near, command.Strong, "INCR {k}stock")
		})
		s.expect(far.Call(&request).Error == nil, "the transaction fails")
		s.settlesOn("GET k", "theirs")
	})
}
