//go:build outages

package outages

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	probeInterval = 100 * time.Millisecond
	// steadyPeriod is how long a probe must go without a failure to count as recovered.
	steadyPeriod = 5 * time.Second
	// replyTimeout outlasts a request's own time limit, so that the node's error comes first.
	replyTimeout = 3 * time.Second
)

var levels = []command.Level{command.Eventual, command.Causal, command.Strong}

// probes watch every shard in every region at every level. The shop alone sends
// too few strong requests to each shard to show when it stops and starts.
type probes struct {
	stage   *stage
	clients []*redis.Client // by node
	ctx     context.Context
	cancel  func()
	running sync.WaitGroup

	mutex   sync.Mutex
	all     []*probe
	avoided []string
}

// probe is one client, which owns one count and so knows every answer. It adds one at its level, and
// then reads the count. A traveller writes causally at home, and reads at its level in another region.
type probe struct {
	region  hlc.Region
	shard   topology.ShardID
	level   command.Level
	travels bool
	key     string

	token        string
	acknowledged int64
	sent         int64     // the same, or one more after a write that failed
	attempts     []attempt // under the probes' mutex
}

type attempt struct {
	began, ended time.Time
	region       hlc.Region
	write        bool
	err          error
}

type probeFilter func(*probe) bool

func everywhere(*probe) bool  { return true }
func outsideAP(p *probe) bool { return p.region != ap }

func (p *probe) String() string {
	return fmt.Sprintf("the %v probe of shard %d in region %d", p.level, p.shard, p.region)
}

func startProbes(s *stage) *probes {
	ps := &probes{stage: s}
	ps.ctx, ps.cancel = context.WithCancel(s.Context())
	for _, node := range s.layout.Nodes {
		client := redis.NewClient(&redis.Options{
			Addr: node.ClientAddress, Protocol: 2, DisableIdentity: true,
			MaxRetries: -1, ReadTimeout: replyTimeout, PoolSize: 1000,
		})
		s.Cleanup(func() { client.Close() })
		ps.clients = append(ps.clients, client)
	}
	ps.add(false)
	return ps
}

// add starts a probe for each region, shard and level.
func (ps *probes) add(travels bool) {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	layout := ps.stage.layout
	for region := range hlc.Region(hlc.Regions) {
		for shard := range topology.ShardID(len(layout.Shards)) {
			for _, level := range levels {
				p := &probe{region: region, shard: shard, level: level, travels: travels, token: "-"}
				for number := 0; p.key == "" || layout.ShardOf([]byte(p.key)) != shard; number++ {
					p.key = fmt.Sprint("watch:", len(ps.all), ":", number)
				}
				ps.all = append(ps.all, p)
				ps.running.Go(func() { ps.run(p) })
			}
		}
	}
}

func (ps *probes) stop() {
	ps.cancel()
	ps.running.Wait()
}

// avoid keeps the probes away from faulty nodes, as a load balancer would. What is measured is the shard.
func (ps *probes) avoid(names ...string) {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	ps.avoided = append(ps.avoided, names...)
}

func (ps *probes) pickClient(region hlc.Region) *redis.Client {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	layout := ps.stage.layout
	usable := slices.DeleteFunc(layout.NodesIn(region), func(id topology.NodeID) bool {
		return slices.Contains(ps.avoided, layout.Name(id))
	})
	return ps.clients[usable[rand.IntN(len(usable))]]
}

func (ps *probes) run(p *probe) {
	// With many shards each is probed less often, so that the load stays modest.
	const usualShards = 10
	interval := probeInterval * time.Duration(max(1, len(ps.stage.layout.Shards)/usualShards))
	for ps.ctx.Err() == nil {
		time.Sleep(rand.N(2 * interval))
		if err := ps.step(p); err != nil {
			ps.stage.note("WRONG ANSWERS", err.Error(), "none")
			ps.stage.Errorf("%v: %v", p, err)
			return
		}
	}
}

// step returns an error only for a wrong answer.
func (ps *probes) step(p *probe) error {
	writeLevel, readRegion := p.level, p.region
	if p.travels {
		writeLevel, readRegion = command.Causal, p.region.Others()[rand.IntN(2)]
	}
	// A write that fails is repeated with the same id, so the count is at most one more than is acknowledged.
	next := p.acknowledged + 1
	p.sent = next
	count, written := ps.send(p, p.region, writeLevel, true, "ONCE", next, "INCR", p.key)
	if written && (count > next || (count < next && writeLevel != command.Eventual)) {
		return fmt.Errorf("write number %d gave the count %d", next, count)
	}
	if written {
		p.acknowledged = next
	} else if p.travels {
		return nil // it has no new token to travel with
	}
	count, read := ps.send(p, readRegion, p.level, false, "GET", p.key)
	if read && (count > next || (count < p.acknowledged && p.level != command.Eventual)) {
		return fmt.Errorf("a read after %d writes gave the count %d", p.acknowledged, count)
	}
	return nil
}

func (ps *probes) send(p *probe, region hlc.Region, level command.Level, write bool, words ...any) (int64, bool) {
	made := attempt{began: time.Now(), region: region, write: write}
	request := append([]any{level.String(), p.token}, words...)
	reply, err := ps.pickClient(region).Do(context.Background(), request...).Slice()
	made.ended = time.Now()
	made.err = err
	ps.mutex.Lock()
	p.attempts = append(p.attempts, made)
	ps.mutex.Unlock()
	if err != nil {
		return 0, false
	}
	p.token = reply[1].(string)
	return countIn(reply), true
}

// countIn takes a missing count for zero.
func countIn(reply []any) int64 {
	count, _ := strconv.ParseInt(fmt.Sprint(reply[0]), 10, 64)
	return count
}

// each visits the attempts that began in a span of time, and have ended.
func (ps *probes) each(from, to time.Time, visit func(*probe, attempt)) {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	for _, p := range ps.all {
		for _, made := range p.attempts {
			if !made.began.Before(from) && made.began.Before(to) {
				visit(p, made)
			}
		}
	}
}

// awaitRecovery returns how long after a moment the last of the chosen probes began to
// work steadily. If some have not by the bound, it describes them instead.
func (ps *probes) awaitRecovery(from time.Time, bound time.Duration, chosen probeFilter) (time.Duration, []string) {
	var took time.Duration
	var stuck []string
	eventually(ps.ctx, time.Until(from.Add(bound+steadyPeriod)), func() bool {
		ps.mutex.Lock()
		defer ps.mutex.Unlock()
		took, stuck = 0, nil
		for _, p := range ps.all {
			if !chosen(p) {
				continue
			}
			since, lastFailure := p.workingSince(from)
			if since.IsZero() || p.attempts[len(p.attempts)-1].ended.Sub(since) < steadyPeriod {
				stuck = append(stuck, fmt.Sprintf("%v: %v", p, lastFailure))
			} else {
				took = max(took, since.Sub(from))
			}
		}
		return len(stuck) == 0
	})
	return took, stuck
}

// workingSince returns when the first write was acknowledged that began after both a moment and the latest failure.
func (p *probe) workingSince(from time.Time) (since time.Time, lastFailure error) {
	for _, made := range slices.Backward(p.attempts) {
		if made.err != nil || made.began.Before(from) {
			return since, made.err
		}
		if made.write {
			since = made.ended
		}
	}
	return since, nil
}

// audit stops the probes. It fails the test unless every region comes to have each acknowledged write, once.
func (ps *probes) audit() {
	ps.stop()
	s := ps.stage
	for region := range hlc.Region(hlc.Regions) {
		var example string
		amiss := slices.Clone(ps.all)
		eventually(s.Context(), healTimeout, func() bool {
			amiss = slices.DeleteFunc(amiss, func(p *probe) bool {
				reply, err := ps.pickClient(region).Do(s.Context(), "EVENTUAL", "-", "GET", p.key).Slice()
				if err == nil && (countIn(reply) == p.acknowledged || countIn(reply) == p.sent) {
					return true
				}
				example = fmt.Sprintf("%v made %d writes, and its count reads %v, %v", p, p.acknowledged, reply, err)
				return false
			})
			return len(amiss) == 0
		})
		if len(amiss) > 0 {
			s.note("LOST WRITES", fmt.Sprintf("%d counts in %s", len(amiss), s.layout.Regions[region]), "none")
			s.Errorf("in %s, %s", s.layout.Regions[region], example)
			return
		}
	}
}
