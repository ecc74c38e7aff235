package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/command"
)

// The weaker SET is sent after the transaction, and acknowledged while that is on its way to the strong leader in eu.
func TestAWatchedTransactionOverwritesNoWeakerSetThatOvertookIt(t *testing.T) {
	t.Parallel()
	known.Bug(t, "N5", `GET k still gives "ours"`)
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
