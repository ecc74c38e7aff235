package shop

import (
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	// probesPerSecond is from each region. Their requests are not counted in the rate.
	probesPerSecond = 10
	leastPollGap    = 4 * time.Millisecond
	// probePatience is recorded for a write that has not shown by then.
	probePatience = 5 * time.Second
)

// probe times how long a write takes to show in another region. It writes a
// new key causally, and polls for it there with eventual reads and no token.
type probe struct {
	*worker
	call    driver.Call
	key     []byte
	due     time.Time
	watched hlc.Region
}

func (w *worker) startProbe(due time.Time) {
	others := w.region.Others()
	p := &probe{worker: w, key: w.uniqueName(nil, "probe:"), due: due, watched: others[w.random.IntN(len(others))]}
	// The latest shopper's token gives the write a real write's dependencies.
	token := w.shop.opening[w.region]
	if !w.thinking.empty() {
		token = w.shop.shoppers[w.thinking[len(w.thinking)-1]].token
	}
	w.open++
	p.call = driver.Call{Region: w.region, Lane: driver.Writes, Done: p.written}
	p.call.Encode(driver.Guarantee{Level: command.Causal, Token: token}, "SET", p.key, []byte("1"))
	w.loop.Send(&p.call)
}

func (p *probe) written(reply *driver.Reply) {
	if reply.Error != nil {
		p.open--
		return
	}
	p.call = driver.Call{Region: p.watched, Lane: driver.Reads, Done: p.polled}
	p.call.Encode(driver.Guarantee{Level: command.Eventual}, "GET", p.key)
	p.poll()
}

func (p *probe) poll() { p.loop.Send(&p.call) }

func (p *probe) polled(reply *driver.Reply) {
	elapsed := p.loop.Now().Sub(p.due)
	if shown := reply.Error == nil && reply.Value.Kind != resp.Nil; !shown && elapsed < probePatience {
		p.loop.After(max(leastPollGap, elapsed/32), p.poll)
		return
	}
	p.open--
	p.samples = append(p.samples, report.Sample{Class: report.Visibility, Region: p.watched, Due: p.due, Latency: elapsed})
}
