package interop

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// pairs is counts in twos. The second of each is raised only with the token of raising the first,
// so a reply in which it is the greater shows an effect without its cause.
type pairs struct {
	b     *testing.B
	nodes []*redis.Client
	keys  []any
}

func dialEveryNode(b *testing.B) (clients []*redis.Client) {
	nodes, err := devtest.Start(b, dev.Options{RoundTrips: dev.DefaultRoundTrips}).Nodes()
	if err != nil {
		b.Fatal(err)
	}
	for _, node := range nodes {
		client := redis.NewClient(&redis.Options{Addr: node.Addr, Protocol: 2, MaxRetries: -1})
		b.Cleanup(func() { client.Close() })
		clients = append(clients, client)
	}
	return clients
}

func newPairs(b *testing.B, nodes []*redis.Client, keyCount int) *pairs {
	p := &pairs{b: b, nodes: nodes}
	for index := range keyCount {
		p.keys = append(p.keys, fmt.Sprint(b.Name(), ":", index))
	}
	for pair := range keyCount / 2 {
		p.raise(nodes[pair%len(nodes)], pair)
	}
	time.Sleep(time.Second) // so that every region has them before the timing begins
	return p
}

func (p *pairs) raise(node *redis.Client, pair int) {
	var token any = "-"
	for _, key := range p.keys[2*pair:][:2] {
		reply, err := node.Do(context.Background(), "CAUSAL", token, "INCR", key).Slice()
		if err != nil {
			p.b.Error(err)
			return
		}
		token = reply[1]
	}
}

// keepBusy has four clients at each node raise pairs, a few far more often than the rest, until the benchmark ends.
func (p *pairs) keepBusy() {
	var writers sync.WaitGroup
	p.b.Cleanup(writers.Wait)
	for index := range 4 * len(p.nodes) {
		popular := rand.NewZipf(rand.New(rand.NewPCG(uint64(index), 0)), 1.1, 1, uint64(len(p.keys)/2-1))
		writers.Go(func() {
			for p.b.Context().Err() == nil {
				p.raise(p.nodes[index%len(p.nodes)], int(popular.Uint64()))
			}
		})
	}
}

// timeReads sends one MGET at a time, after the given level and options.
func (p *pairs) timeReads(prefix ...any) {
	words := slices.Concat(prefix, []any{"MGET"}, p.keys)
	var times []time.Duration
	torn := 0
	for p.b.Loop() {
		began := time.Now()
		reply, err := p.nodes[0].Do(p.b.Context(), words...).Slice()
		times = append(times, time.Since(began))
		if err != nil {
			p.b.Fatal(err)
		}
		if p.isTorn(reply[0].([]any)) {
			torn++
		}
	}
	slices.Sort(times)
	p.b.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
	p.b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
	p.b.ReportMetric(float64(torn), "torn")
}

func (p *pairs) isTorn(values []any) bool {
	for pair := range slices.Chunk(values, 2) {
		first, firstErr := strconv.Atoi(fmt.Sprint(pair[0]))
		second, secondErr := strconv.Atoi(fmt.Sprint(pair[1]))
		if firstErr != nil || secondErr != nil {
			p.b.Fatalf("%v are not two counts", pair)
		}
		if first < second {
			return true
		}
	}
	return false
}

func BenchmarkCausalMGET(b *testing.B) {
	nodes := dialEveryNode(b)
	for _, load := range []string{"idle", "quiet", "busy"} {
		for _, keyCount := range []int{2, 100, 1000} {
			b.Run(fmt.Sprint(load, "/", keyCount), func(b *testing.B) {
				read := newPairs(b, nodes, keyCount)
				switch load {
				case "quiet":
					others := &pairs{b: b, nodes: nodes}
					for index := range 1000 {
						others.keys = append(others.keys, fmt.Sprint("other:", index))
					}
					others.keepBusy()
				case "busy":
					read.keepBusy()
				}
				read.timeReads("CAUSAL", "-")
			})
		}
	}
}

func BenchmarkFresh(b *testing.B) {
	nodes := dialEveryNode(b)
	for _, bound := range []int{0, 100, 160, 1000} {
		b.Run(fmt.Sprint(bound), func(b *testing.B) {
			read := newPairs(b, nodes, 2)
			read.keepBusy()
			read.timeReads("EVENTUAL", "-", "FRESH", bound)
		})
	}
	b.Run("idle", func(b *testing.B) { newPairs(b, nodes, 2).timeReads("EVENTUAL", "-", "FRESH", 0) })
}
