package main

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/quayside/tidemark/client"
)

func init() {
	watch(map[string]scenario{"long-pause": {play: (*run).longPause, dur: 150 * second}})
}

// dial returns a Go client of a region, or nil if the run has been aborted. A timeout of zero is the default.
func (r *run) dial(reg string, timeout time.Duration) *client.Client {
	var addrs []string
	for _, n := range r.in(reg) {
		addrs = append(addrs, r.nodes()[n].Addr)
	}
	c, err := client.Dial(r.ctx, client.Options{Addresses: addrs, Timeout: timeout})
	r.must(err)
	return c
}

// longPause freezes one leader for less than the two minutes after which a node must restart, and one for more, under
// the Go client. It does not outlast a ONCE id, so it also leaves writes without one in the sockets of the second.
func (r *run) longPause() {
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	var clients sync.WaitGroup
	stop := make(chan bool)
	for _, reg := range regions {
		c := r.dial(reg, 0)
		if c == nil {
			continue
		}
		defer c.Close()
		for i := range 12 {
			clients.Go(func() {
				r.goClient(c.Session(), fmt.Sprint("own:", reg, i), []client.Level{client.Causal, client.Strong}[i%2], stop)
			})
		}
	}
	r.round("two leaders are paused, for 100 s and for 130 s", func() {
		brief, long := r.leader(key, g[0], "regional_leader"), r.leader(key, g[1], "regional_leader")
		conn, err := net.Dial("tcp", r.nodes()[long].Addr)
		if r.must(err); err != nil {
			return
		}
		defer conn.Close()
		r.sleep(second)
		r.frozen(long, func(node) {
			fmt.Fprint(conn, "CAUSAL - TIMEOUT 60000 SET late:causal v\r\nSTRONG - TIMEOUT 60000 SET late:strong v\r\n")
			r.frozen(brief, func(node) { r.sleep(grace); r.owe(95*second, causal, strong) })
			r.owe(30*second, causal, strong)
		})
		r.sleep(grace)
		r.regain(remedy, causal, strong)
		if n, err := r.clients[r.in(g[2])[0]].Do(r.ctx, strong, "-", "EXISTS", "late:causal", "late:strong").Slice(); err != nil || n[0] != int64(0) {
			r.note("wire P27", "writes that had waited over two minutes at %s took effect: %v, %v", long, n, err)
		}
	})
	close(stop)
	clients.Wait()
}

// goClient is the only writer of a count and a value. Every call must succeed, as two machines of each region
// run, and every reply must be exact.
func (r *run) goClient(s *client.Session, key string, level client.Level, stop chan bool) {
	for n := int64(1); r.pause(200*time.Millisecond, stop); n++ {
		count, err := s.IncrBy(r.ctx, level, key, 1)
		value, _, err2 := s.Get(r.ctx, level, key+":value")
		if err = errors.Join(err, err2, s.Set(r.ctx, level, key+":value", fmt.Sprint(n))); r.ctx.Err() != nil {
			return
		} else if err != nil {
			r.note("available P54", "at %.1f the Go client failed on %s at %v: %v", r.now().Seconds(), key, level, err)
			return
		} else if count != n || int64(num(value)) != n-1 {
			r.note("once P54", "at %.1f increment %d of %s gave %d, and its value was %q", r.now().Seconds(), n, key, count, value)
			return
		}
		r.count("calls of the Go client", 3)
	}
}
