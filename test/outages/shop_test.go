//go:build outages

package outages

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/bench/shop"
)

// shopTraffic is the benchmark's workload, run until it is stopped, with the fate of every request kept.
type shopTraffic struct {
	stage   *stage
	shop    *shop.Shop
	cluster *driver.Cluster
	stop    func()
	samples []report.Sample
	mutex   sync.Mutex // for samples
}

// openShop loads the data, and sends no traffic yet.
func openShop(s *stage, options shop.Options) *shopTraffic {
	cluster := &driver.Cluster{Regions: s.layout.Regions, Tick: time.Millisecond, Connections: 1}
	for _, node := range s.layout.Nodes {
		cluster.Addresses[node.Region] = append(cluster.Addresses[node.Region], node.ClientAddress)
	}
	options.Seed = 1
	store, err := shop.New(options, cluster)
	s.must(err)
	s.must(cluster.RouteByShard(s.Context()))
	s.must(store.Load(s.Context(), new(shop.Progress)))
	s.must(store.Open(s.Context()))
	return &shopTraffic{stage: s, shop: store, cluster: cluster}
}

func startShop(s *stage, items int) *shopTraffic {
	options := shop.DefaultOptions()
	options.Items = items
	options.Users = 10_000
	traffic := openShop(s, options)
	recorder := report.NewRecorder(&report.Report{Regions: s.layout.Regions, Start: time.Now()}, time.Second)
	recorder.Observe = func(sample report.Sample) {
		traffic.mutex.Lock()
		defer traffic.mutex.Unlock()
		traffic.samples = append(traffic.samples, sample)
	}
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() {
		const longerThanAnyTest = time.Hour
		err := traffic.shop.Run(ctx, *rate, time.Now().Add(longerThanAnyTest), recorder)
		if !errors.Is(err, context.Canceled) {
			s.Errorf("the shop stopped early: %v", err)
		}
	})
	traffic.stop = func() {
		cancel()
		running.Wait()
	}
	return traffic
}

// between returns the requests that were due in a span of time, and have ended.
func (t *shopTraffic) between(from, to time.Time) (samples []report.Sample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, sample := range t.samples {
		if sample.Class != report.Visibility && !sample.Due.Before(from) && sample.Due.Before(to) {
			samples = append(samples, sample)
		}
	}
	return samples
}

// audit stops the traffic. It fails the test unless every count adds up in every region.
func (t *shopTraffic) audit() {
	t.stop()
	unbalanced, err := t.shop.Books().Audit(t.stage.Context(), t.cluster, healTimeout)
	if err != nil {
		t.stage.Errorf("the shop's books could not be read: %v", err)
	}
	t.complain(unbalanced)
}

// expectNoWrongAnswer stops the traffic, and judges all that it was told.
func (t *shopTraffic) expectNoWrongAnswer() {
	t.stop()
	t.complain(t.shop.Wrong())
}

func (t *shopTraffic) complain(answers report.WrongAnswers) {
	for _, wrong := range answers {
		t.stage.note("WRONG ANSWERS", wrong.Check, "none")
		t.stage.Errorf("wrong answers: %+v", wrong)
	}
}
