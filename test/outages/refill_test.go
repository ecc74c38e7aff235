//go:build outages

package outages

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/bench/shop"
)

var refillMebibytes = flag.Int("refill-mib", 100, "the listings that each node holds before a refill")

func TestRefillUnderLoad(t *testing.T) { refillUnderLoad(t, *refillMebibytes, *rate) }

// refillUnderLoad empties one machine under the shop's traffic, which goes through the Go client. The machine must
// refill with the load still on, and no request may fail (P73, P74).
func refillUnderLoad(t *testing.T, mebibytes int, perSecond float64) {
	const emptied, listingBytes = "us-3", 4 << 10
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	s := newStage(t, setup{})
	defer s.expectNoPanic()
	options := shop.DefaultOptions()
	options.Items, options.Listing = mebibytes<<20/listingBytes, shop.Size{Median: listingBytes, Largest: listingBytes}
	options.Users = max(usualItems, int(perSecond))
	traffic := openGoClientShop(s, options)
	s.awaitHealthy()

	outcome := &report.Report{Regions: s.layout.Regions, Start: time.Now()}
	recorder := report.NewRecorder(outcome, time.Second)
	answered, failed := 0, 0
	recorder.Observe = func(sample report.Sample) {
		switch {
		case sample.Class == report.Visibility:
		case sample.Error == nil:
			answered++
		default:
			failed++
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	traffic.stop = cancel
	finished := make(chan error, 1)
	go func() { finished <- traffic.shop.Run(ctx, perSecond, time.Now().Add(2*healTimeout), recorder) }()

	time.Sleep(3 * calmPeriod)
	s.fault("crash", emptied)
	s.must(os.RemoveAll(filepath.Join(s.cluster.Dir(), emptied)))
	began := time.Now()
	s.fault("start", emptied)
	s.awaitHealthy()
	s.note("healthy with the load on", seconds(time.Since(began)), seconds(healTimeout))
	time.Sleep(3 * calmPeriod) // in which it takes its logs back
	cancel()
	if err := <-finished; !errors.Is(err, context.Canceled) {
		s.Errorf("the shop stopped early: %v", err)
	}
	recorder.Close()

	printTimeline(os.Stdout, outcome)
	printFailures(os.Stdout, outcome)
	s.note("failed", fmt.Sprintf("%d, beside %d answered", failed, answered), "0")
	if failed > 0 || answered == 0 {
		s.Errorf("%d requests failed beside a refill, and %d were answered", failed, answered)
	}
	traffic.cluster.Carrier = nil
	traffic.audit()
}
