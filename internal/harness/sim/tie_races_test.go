package sim

import (
	"fmt"
	"testing"
	"time"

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
