package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// raceOnATie has one transaction write two new keys, while weaker and strong requests race on the first. Only the
// transaction writes the second. So whoever is shown its effect on the first, however indirectly, must find the second.
// It returns how many were.
func (s scene) raceOnATie(round int, payer, racers hlc.Region) (shown int) {
	first, second := fmt.Sprintf("{%d}a", round), fmt.Sprintf("{%d}b", round)
	follow := func(client *visitor, how string) {
		shown++
		s.Together(hlc.Regions, func(region int) {
			reader := client.handTo(hlc.Region(region))
			s.expect(reader.ask(causal, "GET "+second) != "nil", "%s in region %d, and then %v lacks %s", how, racers, reader.machine, second)
		})
	}
	// The weaker write must be stamped after the transaction, and before a strong request has published that.
	start := s.Between(10*time.Millisecond, 70*time.Millisecond)
	s.Together(6, func(racer int) {
		client := s.visit(racers)
		if racer == 0 {
			client = s.visit(payer)
		}
		if s.Random.IntN(2) == 0 { // a token brings an echo
			client.ask(eventual, "GET old")
		}
		if racer > 0 {
			s.Sleep(start + s.Between(0, 25*time.Millisecond))
		}
		switch racer {
		case 0:
			client.ask(strong, fmt.Sprintf("MSET %s paid %s paid", first, second))
		case 1:
			client.ask(causal, "SET "+first+" other")
		case 2:
			client.ask(strong, "SETNX "+first+" early")
		case 3:
			if client.ask(strong, "SET "+first+" taken GET") == "paid" {
				follow(client, "a strong write is given "+first)
			}
		case 4:
			client.ask(strong, "SET "+first+" shipped IFEQ paid")
		default:
			for range 30 {
				if value := client.ask(eventual, "GET "+first); value == "paid" || value == "shipped" {
					follow(client, "an eventual read finds "+first+" "+value)
					return
				}
				s.Sleep(5 * time.Millisecond)
			}
		}
	})
	return shown
}

func TestEveryReplyThatShowsATransactionHasATokenForAllOfIt(t *testing.T) {
	t.Parallel()
	for _, payer := range []hlc.Region{us, eu, ap} {
		for _, racers := range []hlc.Region{us, eu, ap} {
			t.Run(fmt.Sprintf("paid in %d, raced in %d", payer, racers), func(t *testing.T) {
				stageTransactions(t, nil, func(s scene) {
					s.raw(s.in(us)[0], command.Causal, "SET", "old", "1")
					s.Sleep(time.Second)
					shown := 0
					for round := range 100 {
						shown += s.raceOnATie(round, payer, racers)
					}
					s.expect(shown >= 5, "only %d replies showed the transaction", shown)
					s.tiesEnd()
				})
			})
		}
	}
}

// The counter has been deleted and collected, so the release changes no cell of it. The tie has ended when ap returns,
// and the bundle is at the end of a backlog.
func TestAReleaseFromAMissingCounterLeadsToTheRestOfItsTransaction(t *testing.T) {
	stageTransactions(t, func(limits *node.Limits) { limits.ChunkBytes, limits.TombstoneGrace = 200, 0 }, func(s scene) {
		clerk := s.visit(us)
		clerk.gets(strong, "SET {t}stock 5", "OK")
		clerk.gets(strong, "RESERVE {t}stock order 2 PX 3600000", "[3 2]")
		clerk.gets(strong, "DEL {t}stock", "1")
		s.Sleep(30 * time.Second)
		heal := s.isolate(s.in(ap)...)
		s.fillShard(us, 0, "a", 3000)
		s.fillShard(eu, 0, "b", 3000)
		request := transactionOf("", "RELEASE {t}stock order", "INCR {t}refunds")
		request.Once = []byte("id")
		s.expect(printed(s.insist(s.in(us), request, 10*time.Second)) == "[1 1]", "the transaction fails")
		s.settleBetween(us, eu)
		s.expect(s.Until(3*time.Second, func() bool { return !slices.ContainsFunc(s.except(s.in(ap)), s.holdsTies) }), "ties stay")
		heal()
		s.expect(s.Until(time.Minute, func() bool {
			reader := s.visit(ap)
			if reader.ask(strong, "RESERVED {t}stock") != "0" {
				return false
			}
			refunds := reader.ask(causal, "GET {t}refunds")
			s.expect(refunds != "nil", "a reader is shown the release, and then not the refund")
			return refunds == "1"
		}), "the transaction never shows")
	})
}
