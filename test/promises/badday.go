package main

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quayside/tidemark/client"
)

func init() {
	watch(map[string]scenario{"bad-day": {play: (*run).badDay, dur: 100 * second}})
}

// badDay puts the Go client, with its default options, beside a dead machine and one that hears 2 s late,
// and then in a flash sale during a cut.
func (r *run) badDay() {
	g := shuffled(r, regions)
	clients := map[string]*client.Client{}
	for _, reg := range regions {
		clients[reg] = r.dial(reg, 0)
		if clients[reg] == nil {
			return
		}
		defer clients[reg].Close()
	}
	r.patience.Store(int64(10 * second))
	defer r.patience.Store(0)

	dead, lagging := r.in(g[0])[2], r.in(g[0])[1]
	r.round(fmt.Sprintf("%s is dead, and %s hears 2 s late", dead, lagging), func() {
		r.fault("crash", dead)
		r.fault("lag", lagging, "2s")
		r.sleep(remedy)
		r.oweGoClients("slow", client.Causal, clients[g[0]])
	})
	lagging = r.in(g[1])[1]
	r.round(fmt.Sprintf("%s is dead, %s hears 2 s late, and %s is cut off", dead, lagging, g[2]), func() {
		r.fault("crash", dead)
		r.fault("lag", lagging, "2s")
		r.fault("cut", g[2])
		r.sleep(remedy)
		r.oweGoClients("majority", client.Strong, clients[g[0]], clients[g[1]])
	})
	r.patience.Store(0)
	r.round(fmt.Sprintf("a flash sale while %s is cut off", g[2]), func() { r.sellInACut(clients, g[2]) })
}

// oweGoClients runs goClient for a while in several sessions of each client.
func (r *run) oweGoClients(name string, level client.Level, clients ...*client.Client) {
	var sessions sync.WaitGroup
	stop := make(chan bool)
	for i, c := range clients {
		for j := range 12 {
			sessions.Go(func() { r.goClient(c.Session(), fmt.Sprint("own:", name, i, ":", j), level, stop) })
		}
	}
	r.sleep(10 * second)
	close(stop)
	sessions.Wait()
}

// purchase is one strong increment by the Go client.
type purchase struct {
	region       string
	began, ended time.Duration
	count        int64
	err          error
}

func (r *run) sellInACut(clients map[string]*client.Client, cutOff string) {
	var purchases []*purchase
	var selling sync.WaitGroup
	stop := make(chan bool)
	selling.Go(func() {
		for begun := r.now(); r.pause(5*time.Millisecond, stop); {
			for len(purchases) < int(float64(r.rate)*(r.now()-begun).Seconds()) {
				p := &purchase{region: regions[len(purchases)%len(regions)], began: r.now()}
				purchases = append(purchases, p)
				selling.Go(func() {
					p.count, p.err = clients[p.region].Session().IncrBy(r.ctx, client.Strong, "own:sale", 1)
					p.ended = r.now()
				})
			}
		}
	})
	r.sleep(2 * second)
	cut := r.now()
	r.fault("cut", cutOff).Alone = true
	r.sleep(15 * second)
	heal := r.now()
	r.fault("heal")
	r.sleep(grace + 5*second)
	close(stop)
	selling.Wait()
	total, err := clients[cutOff].Session().IncrBy(r.ctx, client.Strong, "own:sale", 0)
	if r.ctx.Err() != nil {
		return
	}
	if err != nil {
		r.note("available P32", "the sale's count could not be read: %v", err)
		return
	}
	r.judgeCounts(purchases, total)
	r.judgeRefusals(purchases, cutOff, cut, heal)
}

// judgeCounts checks that each purchase that was answered counted once, and none that was refused.
func (r *run) judgeCounts(purchases []*purchase, total int64) {
	given := map[int64]bool{}
	inDoubt := 0
	for _, p := range purchases {
		switch {
		case errors.Is(p.err, client.ErrUnknown):
			inDoubt++
		case p.err != nil:
		case given[p.count] || p.count < 1 || p.count > total:
			r.note("linearizable P6", "a purchase got the count %d, which is another's or beyond %d", p.count, total)
			return
		default:
			given[p.count] = true
		}
	}
	r.count("purchases of the Go client", len(given))
	if total > int64(len(given)+inDoubt) {
		r.note("refused P54", "the sale counted %d, with %d answered and %d in doubt", total, len(given), inDoubt)
	}
}

// judgeRefusals reports the first purchase that failed though it was owed, or was not refused promptly in the cut.
func (r *run) judgeRefusals(purchases []*purchase, cutOff string, cut, heal time.Duration) {
	for _, p := range purchases {
		excusedUntil := cut + grace
		if p.region == cutOff {
			excusedUntil = heal + grace
		}
		excused := p.ended >= cut && p.began < excusedUntil
		if p.err != nil && !excused {
			r.note("available P54", "at %.1f a purchase in %s failed: %v", p.began.Seconds(), p.region, p.err)
			return
		}
		known := p.region == cutOff && p.began > cut+grace && p.began < heal-grace
		if known && (!errors.Is(p.err, client.ErrNoQuorum) || p.ended-p.began > grace) {
			r.note("minority P54", "at %.1f a purchase in the cut took %v, and gave %v",
				p.began.Seconds(), p.ended-p.began, p.err)
			return
		}
	}
}
