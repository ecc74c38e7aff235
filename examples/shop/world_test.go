package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
)

const never = -1

// conditions are what a checkout meets.
type conditions struct {
	stock    map[string]int64
	declined bool
	patience time.Duration
}

// A world is one shop's keys, under a prefix of their own, and its card processor's books.
type world struct {
	conditions
	t          *testing.T
	regions    []*client.Client
	prefix     string
	buyers     *client.Session
	added      map[string][]string // each buyer's lines
	authorized sync.Map            // cents, by order
	captured   sync.Map
	wake       chan struct{}
	running    sync.WaitGroup
}

func newWorld(t *testing.T, regions []*client.Client, given conditions) *world {
	w := &world{
		conditions: given, t: t, regions: regions, prefix: rand.Text(), buyers: regions[0].Session(),
		added: map[string][]string{}, wake: make(chan struct{}),
	}
	t.Cleanup(w.running.Wait)
	for product, count := range w.stock {
		check(t, w.buyers.Set(t.Context(), client.Strong, w.prefix+stockOf+product, fmt.Sprint(count)))
	}
	return w
}

func (w *world) add(buyer string, products ...string) {
	for _, product := range products {
		line := rand.Text()
		_, err := w.buyers.HSet(w.t.Context(), client.Causal, w.prefix+"cart:"+buyer, map[string]string{line: product})
		check(w.t, err)
		w.added[buyer] = append(w.added[buyer], line)
	}
}

// run starts a process, and returns its calls if it ends, or nil if it stops first. With no buyer it sweeps.
// It never gets an earlier process's token, which a crash would have lost.
func (w *world) run(region, stopAt int, buyer string) []string {
	p := &process{world: w, session: w.regions[region%3].Session(), stopAt: stopAt, stopped: make(chan struct{})}
	c := checkout{store: p, payments: p, patience: w.patience}
	ended := make(chan struct{})
	w.running.Go(func() {
		defer close(ended)
		var err error
		if buyer == "" {
			err = c.sweep(w.t.Context())
		} else {
			p.session.Merge(w.buyers.Token())
			err = c.buy(w.t.Context(), buyer)
		}
		_, refused := errors.AsType[refusal](err)
		if err != nil && !refused && w.t.Context().Err() == nil {
			w.t.Errorf("after %v: %v", p.calls, err)
		}
	})
	select {
	case <-p.stopped:
		return nil
	case <-ended:
		return p.calls
	}
}

// wakeAll lets the stopped processes end.
func (w *world) wakeAll() {
	close(w.wake)
	w.running.Wait()
}

func (w *world) count(key string) int64 {
	text, _, err := w.regions[1].Session().Get(w.t.Context(), client.Strong, w.prefix+key)
	count, bad := strconv.ParseInt(text, 10, 64)
	if err != nil || bad != nil || count < 0 {
		w.t.Errorf("%s is %q, %v", key, text, err)
	}
	return count
}

func (w *world) hash(key string) map[string]string {
	fields, err := w.regions[1].Session().Fresh(0).HGetAll(w.t.Context(), client.Causal, w.prefix+key)
	check(w.t, err)
	return fields
}

// audit checks that each line is in its cart or was bought once, and that just those were paid for.
// It returns how many of each product were sold.
func (w *world) audit() map[string]int64 {
	w.t.Helper()
	sold := map[string]int64{}
	var owed, paid int64
	for buyer, lines := range w.added {
		places := map[string]int{}
		for line := range w.hash("cart:" + buyer) {
			places[line]++
		}
		for _, o := range w.orders(buyer) {
			for _, item := range o.Items {
				for _, line := range item.Lines {
					places[line]++
					sold[item.Product]++
					owed += prices[item.Product]
				}
			}
		}
		for _, line := range lines {
			if places[line] != 1 {
				w.t.Errorf("a line of %s's is in %d places, counting the cart and the orders", buyer, places[line])
			}
		}
	}
	for _, cents := range w.captured.Range {
		paid += cents.(int64)
	}
	if paid != owed {
		w.t.Errorf("%d cents were paid for goods worth %d", paid, owed)
	}
	return sold
}

func (w *world) orders(buyer string) (orders []order) {
	for _, stored := range w.hash(ordersOf + buyer) {
		var o order
		check(w.t, json.Unmarshal([]byte(stored), &o))
		orders = append(orders, o)
	}
	return orders
}

// miscounted describes the products of which what is sold and what is for sale do not add up.
func (w *world) miscounted(sold map[string]int64) string {
	var wrong []string
	for product, first := range w.stock {
		left := w.count(stockOf + product)
		if left+sold[product] != first {
			wrong = append(wrong, fmt.Sprintf("%s: %d sold and %d left of %d", product, sold[product], left, first))
		}
	}
	return strings.Join(wrong, "; ")
}

// expect audits the shop and its stock, and checks how many cups and teapots were sold.
func (w *world) expect(cups, teapots int64) {
	w.t.Helper()
	sold := w.audit()
	wrong := w.miscounted(sold)
	if wrong != "" || sold["cup"] != cups || sold["teapot"] != teapots {
		w.t.Fatalf("sold %v; want %d cups and %d teapots. %s", sold, cups, teapots, wrong)
	}
	if left := w.hash(unfinished); len(left) > 0 {
		w.t.Errorf("%d orders are unfinished", len(left))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
