package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// sellBesideViews keeps the stock's past fresh, and the views busy at a weaker level, while ask runs in ap.
// It returns how long each sale took.
func (s scene) sellBesideViews(sale string, ask func()) (took []time.Duration) {
	end := s.Now() + 10*time.Second
	s.Together(4*hlc.Regions+1, func(client int) {
		visitor := s.visit(hlc.Region(client % hlc.Regions))
		for ; s.Now() < end; s.Sleep(s.Between(0, 20*time.Millisecond)) {
			switch {
			case client == 4*hlc.Regions:
				ask()
			case client < hlc.Regions:
				visitor.ask(eventual, "INCR {mug}views")
			default:
				visitor.ask(causal, fmt.Sprint("INCR seen", client))
				began := s.Now()
				got := visitor.ask(strong, sale)
				s.expect(got[0] == '[' || got[0] == '-', "a sale gets %s", got)
				took = append(took, s.Now()-began)
			}
		}
	})
	return took
}

func TestOtherTransactionsOnAHotKeyEndNoTurn(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"GET {mug}views", "INCR {mug}views"} {
		t.Run(last, func(t *testing.T) {
			stageTransactions(t, nil, func(s scene) {
				s.sellBesideViews("ATOMIC 2 DECR {mug}stock 2 INCR {mug}orders", func() {
					got := s.visit(s.anyRegion()).ask(strong, "ATOMIC 2 GET {mug}stock 2 "+last)
					s.expect(got[0] == '[', "a transaction on the stock and the views gets %s", got)
				})
			})
		})
	}
}

func TestATransactionWithNoTimeToTryAgainGetsNoTurn(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		took := s.sellBesideViews("DECR {mug}stock", func() {
			request := transactionOf("", "GET {mug}stock", "GET {mug}views")
			request.Timeout = s.Between(80*time.Millisecond, 250*time.Millisecond)
			s.in(ap)[0].Call(&request)
			s.Sleep(500 * time.Millisecond)
		})
		s.expect(slices.Max(took) < 400*time.Millisecond, "a sale has taken %v", slices.Max(took))
	})
}

// They differ by one member each at every transaction, which is no reason to merge them one by one.
func TestATransactionOnSomeBusySetsIsAnswered(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const sets, members = 10, 10000
		s.Sleep(4 * time.Second)
		machine, lines := s.in(us)[0], s.fillSets(sets, members)
		first := transactionOf("", lines...)
		first.Timeout = time.Minute
		s.transact(machine, first, "[")
		for round := range 3 {
			s.Sleep(2 * time.Second)
			for set := range sets {
				s.raw(machine, causal, "SADD", fmt.Sprint("{shop}", set), fmt.Sprint("new", round))
			}
			before := s.counter(us, "keys merged ahead of their transactions")
			request := transactionOf("", lines...)
			request.Timeout = 2 * time.Second
			s.transact(machine, request, fmt.Sprint(slices.Repeat([]int{members + 1 + round}, sets)))
			s.expect(s.counter(us, "keys merged ahead of their transactions") == before, "keys were merged ahead")
		}
	})
}

// Their sizes stay as they were, so only the offers show how much there is to merge.
func TestATransactionMergesRewrittenKeysAhead(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const hashes, fields = 10, 10000
		s.Sleep(4 * time.Second)
		machine := s.in(us)[0]
		for _, value := range []string{"a", "b"} {
			var lines []string
			for hash := range hashes {
				words := []string{"HSET", fmt.Sprint("{shop}", hash)}
				for field := range fields {
					words = append(words, fmt.Sprint(field), value)
				}
				s.expect(s.raw(machine, causal, words...).Error == nil, "a hash is not written")
				lines = append(lines, fmt.Sprintf("HGET {shop}%d 0", hash))
			}
			before := s.counter(us, "keys merged ahead of their transactions")
			request := transactionOf("", lines...)
			request.Timeout = time.Minute
			s.transact(machine, request, fmt.Sprint(slices.Repeat([]string{value}, hashes)))
			s.expect(s.counter(us, "keys merged ahead of their transactions") > before, "all were merged at once")
		}
	})
}
