// Transfers measures transactions that each move money from some buyer's account to one seller's, all in one slot.
//
//	go run ./test/transfers --addresses 127.0.0.1:7000,127.0.0.1:7003,127.0.0.1:7006 --rate 5000
//
// Give one node of each region. Transfers begin at fixed times, whatever has become of the earlier ones, and are timed from
// then. Each buyer keeps her token, and a few are far busier than the rest. It exits with status 1 if any answer was wrong.
//
// With --checkout each transfer is a script, which also checks and takes the stock of three items, and writes an order.
// Every order wants the first of them.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/client"
)

var (
	addresses = flag.String("addresses", "127.0.0.1:7000", "one node of each region, separated by commas")
	rate      = flag.Int("rate", 5000, "transfers a second, in all regions together")
	duration  = flag.Duration("duration", 20*time.Second, "how long to send for")
	checkout  = flag.Bool("checkout", false, "make each transfer a checkout of three items")
	buyers    = flag.Int("buyers", 30_000, "accounts that pay")
)

const items, firstStock = 100, 1_000_000_000

// checkoutScript takes the keys of the buyer, the seller, the order and the items. It gives what a plain transfer does.
const checkoutScript = `
for item = 4, 6 do
  if tonumber(redis.call('GET', KEYS[item])) < 1 then return redis.error_reply('sold out') end
end
for item = 4, 6 do redis.call('DECR', KEYS[item]) end
redis.call('SET', KEYS[3], ARGV[1])
return {redis.call('DECR', KEYS[1]), redis.call('INCR', KEYS[2])}`

// A run has its own keys. Each transfer moves one unit, so the seller's balance after it is its place in the order.
type run struct {
	tag      string
	regions  []*client.Client
	sessions []*client.Session // by buyer

	mutex  sync.Mutex
	times  [][]time.Duration // by region
	places map[int64]bool
	paid   []int64 // by buyer
	failed map[string]int
	wrong  int
}

func main() {
	flag.Parse()
	r := &run{tag: "{" + rand.Text()[:8] + "}", places: map[int64]bool{}, paid: make([]int64, *buyers), failed: map[string]int{}}
	for address := range strings.SplitSeq(*addresses, ",") {
		region, err := client.Dial(context.Background(), client.Options{Addresses: []string{address}})
		if err != nil {
			log.Fatal(err)
		}
		r.regions = append(r.regions, region)
	}
	r.times = make([][]time.Duration, len(r.regions))
	for buyer := range *buyers {
		r.sessions = append(r.sessions, r.regions[buyer%len(r.regions)].Session())
	}
	stock := map[string]string{}
	for item := range items {
		stock[r.stock(item)] = strconv.Itoa(firstStock)
	}
	if err := r.sessions[0].MSet(context.Background(), stock); err != nil {
		log.Fatal(err)
	}
	r.send()
	r.audit()
	for region, times := range r.times {
		slices.Sort(times)
		if last := len(times) - 1; last >= 0 {
			at := func(percent int) float64 { return times[last*percent/100].Seconds() * 1000 }
			fmt.Printf("region %d: %d transfers, median %.0f ms, p99 %.0f ms, worst %.0f ms\n", region, len(times), at(50), at(99), at(100))
		}
	}
	fmt.Printf("%.0f transfers a second; failed: %v; wrong: %d\n", float64(len(r.places))/duration.Seconds(), r.failed, r.wrong)
	if r.wrong > 0 {
		log.Fatal("some answers were wrong")
	}
}

func (r *run) account(buyer int) string { return r.tag + strconv.Itoa(buyer) }

func (r *run) seller() string { return r.tag + "seller" }

func (r *run) stock(item int) string { return r.tag + "stock" + strconv.Itoa(item) }

func (r *run) send() {
	popularity := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0)), 1.1, 50, uint64(*buyers-1))
	var running sync.WaitGroup
	began := time.Now()
	for number := range int(duration.Seconds() * float64(*rate)) {
		due, buyer := began.Add(time.Duration(number)*time.Second/time.Duration(*rate)), int(popularity.Uint64())
		time.Sleep(time.Until(due))
		running.Go(func() { r.transfer(buyer, due) })
	}
	running.Wait()
}

// pay returns the two balances that it has left.
func (r *run) pay(buyer int) ([]any, error) {
	session := r.sessions[buyer]
	if !*checkout {
		return session.Atomic(context.Background(), client.Step{"DECR", r.account(buyer)}, client.Step{"INCR", r.seller()})
	}
	second, third := 1+mathrand.IntN(items/2), 1+items/2+mathrand.IntN(items/2-1)
	keys := []string{r.account(buyer), r.seller(), r.tag + "order" + rand.Text(), r.stock(0), r.stock(second), r.stock(third)}
	reply, err := session.Eval(context.Background(), checkoutScript, keys, fmt.Sprint(buyer, 0, second, third))
	balances, _ := reply.([]any)
	return balances, err
}

func (r *run) transfer(buyer int, due time.Time) {
	replies, err := r.pay(buyer)
	took := time.Since(due)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failed[err.Error()]++
		return
	}
	place, _ := replies[1].(int64)
	if place < 1 || r.places[place] {
		r.wrong++
	}
	r.places[place] = true
	r.paid[buyer]++
	region := buyer % len(r.regions)
	r.times[region] = append(r.times[region], took)
}

// audit reads every account in one snapshot in each region. With no failure, each must hold just what was paid.
func (r *run) audit() {
	keys := []string{r.seller()}
	for buyer := range *buyers {
		keys = append(keys, r.account(buyer))
	}
	for item := range items {
		keys = append(keys, r.stock(item))
	}
	for _, region := range r.regions {
		session := region.Session()
		if _, _, err := session.Get(context.Background(), client.Strong, r.seller()); err != nil {
			log.Fatal(err)
		}
		found, err := session.MGet(context.Background(), client.Causal, keys...)
		if err != nil {
			log.Fatal(err)
		}
		sum, _ := strconv.ParseInt(found[r.seller()], 10, 64)
		taken := int64(0)
		for item := range items {
			left, _ := strconv.ParseInt(found[r.stock(item)], 10, 64)
			taken += firstStock - left
		}
		if *checkout && taken != 3*sum {
			r.wrong++
		}
		for buyer, paid := range r.paid {
			balance, _ := strconv.ParseInt(found[r.account(buyer)], 10, 64) // or it is missing
			if sum += balance; balance > -paid || balance < -paid && len(r.failed) == 0 {
				r.wrong++
			}
		}
		if sum != 0 {
			r.wrong++
		}
	}
}
