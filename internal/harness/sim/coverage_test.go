package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

const offeredAgain = "transactions offered again"

// A market has sellers who each raise a listing and then its price, while buyers bring the prices into the agreed state.
type market struct {
	scene
	sellers, buyers, readers []hlc.Region
	// strongPrices has the sellers set them at the strong level, so that only a token brings the listing's past.
	strongPrices bool
	// writes makes the readers' transactions store an order too.
	writes bool
	// mayFail is for a run with faults, or at a version that gives no turns.
	mayFail bool
}

// trade requires that no transaction shows a price beside an older listing, and returns how many each reader had answered.
func (m market) trade(length time.Duration) (answered []int) {
	end := m.Now() + length
	var clients []func()
	loop := func(region hlc.Region, step func(*visitor)) {
		clients = append(clients, func() {
			for client := m.visit(region); m.Now() < end; m.Sleep(m.Between(0, 20*time.Millisecond)) {
				step(client)
			}
		})
	}
	priceLevel := causal
	if m.strongPrices {
		priceLevel = strong
	}
	var reads [][]string
	for seller, region := range m.sellers {
		listing, price, edition := fmt.Sprint("{mug}listing", seller), fmt.Sprint("{mug}price", seller), 0
		reads = append(reads, []string{"GET", price}, []string{"GET", listing})
		loop(region, func(client *visitor) {
			if edition++; client.ask(causal, fmt.Sprint("SET ", listing, " ", edition)) == "OK" {
				client.ask(priceLevel, fmt.Sprint("SET ", price, " ", edition))
			}
		})
		for _, region := range m.buyers {
			loop(region, func(client *visitor) {
				got := client.ask(strong, "GET "+price)
				_, err := strconv.Atoi(got)
				m.expect(err == nil || got == "nil" || m.mayFail, "a buyer in region %d gets %s", region, got)
			})
		}
	}
	answered = make([]int, len(m.readers))
	for reader, region := range m.readers {
		steps := reads
		if m.writes {
			steps = append(slices.Clip(reads), []string{"INCR", "{mug}orders"})
		}
		loop(region, func(client *visitor) {
			client.past.Vector = hlc.Vector{} // or its token would cover all but the last moment
			got := client.ask(strong, strings.Join(traffic.Atomic(steps...), " "))
			if got[0] != '[' {
				m.expect(m.mayFail, "a transaction in region %d gets %s", region, got)
				return
			}
			answered[reader]++
			values := strings.Fields(strings.Trim(got, "[]"))
			for seller := range m.sellers {
				price, _ := strconv.Atoi(values[2*seller])
				listing, _ := strconv.Atoi(values[2*seller+1])
				m.expect(price <= listing, "a transaction in region %d shows price %d beside listing %d", region, price, listing)
			}
		})
	}
	m.Together(len(clients), func(index int) { clients[index]() })
	return answered
}

func TestATransactionShowsNoPriceWithoutItsListing(t *testing.T) {
	t.Parallel()
	everywhere := []hlc.Region{us, eu, ap}
	for name, m := range map[string]market{
		"sold at home":     {sellers: []hlc.Region{eu}, buyers: []hlc.Region{eu, eu}, readers: []hlc.Region{ap, ap}},
		"sold abroad":      {sellers: []hlc.Region{ap}, buyers: []hlc.Region{ap}, readers: []hlc.Region{eu, us}},
		"by a strong SET":  {sellers: []hlc.Region{us}, strongPrices: true, readers: everywhere},
		"all at all times": {sellers: everywhere, buyers: everywhere, readers: everywhere},
	} {
		for _, writes := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", writes ", writes), func(t *testing.T) {
				stageTransactions(t, nil, func(s scene) {
					m := m
					m.scene, m.writes = s, writes
					answered := m.trade(10 * time.Second)
					fmt.Fprintln(t.Output(), "answered:", answered)
					s.expect(slices.Min(answered) >= 10, "the readers had only %v transactions answered", answered)
				})
			})
		}
	}
}

func TestATransactionShowsNoPriceWithoutItsListingUnderFaults(t *testing.T) {
	stageWith(t, 6, func(shape *Shape) { shape.Shards = 2 }, func(s scene) {
		s.Sleep(4 * time.Second)
		everywhere := []hlc.Region{us, eu, ap}
		m := market{scene: s, sellers: everywhere, buyers: everywhere, readers: everywhere, mayFail: true}
		m.writes, m.strongPrices = s.Random.IntN(2) == 0, s.Random.IntN(3) == 0
		var answered []int
		s.Together(2, func(part int) {
			if part == 0 {
				answered = m.trade(20 * time.Second)
				return
			}
			for range 6 {
				s.Sleep(s.Between(0, time.Second))
				heal := s.isolate(pick(s.Random, s.in(s.anyRegion()), []*world.Machine{pick(s.Random, s.Machines...)})...)
				s.Sleep(s.Between(0, 3*time.Second))
				heal()
			}
		})
		s.expect(slices.Max(answered) > 0, "no transaction was answered")
	})
}

// Before the upgrade a read gets no turn, so it may be refused, but it is never wrong.
func TestAReadOfSeveralKeysIsInCausalOrderAtVersion5(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		fullSize(shape)
		shape.Version = version.Fifth
	}, func(s scene) {
		s.Sleep(4 * time.Second)
		m := market{scene: s, sellers: []hlc.Region{eu}, buyers: []hlc.Region{eu}, readers: []hlc.Region{eu, ap}, mayFail: true}
		answered := m.trade(10 * time.Second)
		s.expect(answered[0] >= 10, "the readers had only %v transactions answered", answered)
	})
}

// Every client has just made a weaker write, so the hot key's past is always later than any offer.
func TestAHotKeyWithFreshTokensMakesFewTransactionsFallShort(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		fullSize(shape)
		shape.Shards = 2
	}, func(s scene) {
		const orders = 1500
		s.Sleep(4 * time.Second)
		s.Together(orders, func(order int) {
			s.Sleep(time.Duration(order) * 3 * time.Second / orders)
			buyer := s.visitAt(s.Machines[order%9])
			buyer.gets(causal, fmt.Sprintf("SET {shop}cart%d hat", order), "OK")
			buyer.gets(causal, fmt.Sprintf("SET seen%d 1", order), "OK")
			steps := [][]string{{"GET", fmt.Sprint("{shop}cart", order)}, {"INCR", "{shop}sold"}}
			if order%4 == 0 {
				steps[1][0] = "GET"
			}
			got := buyer.ask(strong, strings.Join(traffic.Atomic(steps...), " "))
			s.expect(strings.HasPrefix(got, "[hat "), "an order gets %s", got)
		})
		again := s.counter(us, offeredAgain) + s.counter(eu, offeredAgain) + s.counter(ap, offeredAgain)
		fmt.Fprintln(t.Output(), "offered again:", again)
		s.expect(again < orders/100, "%d of %d transactions were offered again", again, orders)
	})
}

// The quote is made from the price by one transaction, and read beside the listing by another that does not name the price.
func TestATransactionsWritesDependOnAllThatItRead(t *testing.T) {
	stageTransactions(t, nil, func(s scene) {
		const quote = "return redis.call('SET', KEYS[2], redis.call('GET', KEYS[1]) or 0)"
		end, quotes := s.Now()+10*time.Second, 0
		s.Together(6, func(client int) {
			for edition := 1; s.Now() < end; edition++ {
				s.Sleep(s.Between(0, 20*time.Millisecond))
				switch client {
				case 0:
					seller := s.visit(us)
					seller.gets(causal, fmt.Sprint("SET {mug}listing ", edition), "OK")
					seller.gets(causal, fmt.Sprint("SET {mug}price ", edition), "OK")
				case 1, 2:
					s.raw(s.in(us)[client], strong, "EVAL", quote, "2", "{mug}price", "{mug}quote")
				default:
					var quoted, listed int
					fmt.Sscanf(s.visit(ap).ask(strong, "ATOMIC 2 GET {mug}quote 2 GET {mug}listing"), "[%d %d]", &quoted, &listed)
					s.expect(quoted <= listed, "a transaction shows quote %d beside listing %d", quoted, listed)
					quotes = max(quotes, quoted)
				}
			}
		})
		s.expect(quotes > 100, "the latest quote read was %d", quotes)
	})
}

// fillSets writes them causally in us, and returns the steps that read their sizes.
func (s scene) fillSets(sets, members int) (lines []string) {
	for set := range sets {
		words := []string{"SADD", fmt.Sprint("{shop}", set)}
		for member := range members {
			words = append(words, fmt.Sprint(member))
		}
		s.expect(s.raw(s.in(us)[0], causal, words...).Error == nil, "a set is not written")
		lines = append(lines, fmt.Sprint("SCARD {shop}", set))
	}
	return lines
}

func TestATransactionMergesManyLargeKeysAFewAtATime(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const sets, members = 40, 10000
		s.Sleep(4 * time.Second)
		lines := s.fillSets(sets, members)
		mergedAt := func() (merged int) {
			s.in(us)[0].Visit(func(n *node.Node) {
				for set := range sets {
					merged += n.Replica(0).Agreed().Table().Known(fmt.Append(nil, "{shop}", set)).Elements() / members
				}
			})
			return merged
		}
		answered := false
		s.Go(func() {
			request := transactionOf("", lines...)
			request.Timeout = time.Minute
			s.transact(s.in(us)[0], request, fmt.Sprint(slices.Repeat([]int{members}, sets)))
			answered = true
		})
		for merged := 0; !answered; {
			s.Sleep(time.Millisecond)
			now := mergedAt()
			s.expect(now-merged <= sets/4, "%d sets were merged at once", now-merged)
			merged = now
		}
	})
}
