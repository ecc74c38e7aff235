//go:build outages

package outages

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/bench/goclient"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/bench/shop"
	"github.com/quayside/tidemark/internal/model/hlc"
)

var (
	flashRate  = flag.Float64("flash", 5000, "the bad day's strong purchases a second of one item")
	cutSeconds = flag.Int("cut-seconds", 30, "how long ap is cut off on the bad day")
	dead       = flag.String("dead", "us-3", "the machine that dies on the bad day")
	lagging    = flag.String("lagging", "eu-2", "the machine that hears 2 s late on the bad day")
)

// TestBadDay sends the shop's traffic and a flash sale through the Go client, with its default options. One machine
// dies and another falls 2 s behind; then ap is cut off too; then all is mended. With the usual two machines, every
// strong request in the cut needs the one that lags.
func TestBadDay(t *testing.T) {
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	s := newStage(t, setup{})
	defer s.expectNoPanic()
	traffic := openBadDayShop(s)

	day := newBadDay(time.Now(), time.Duration(*cutSeconds)*time.Second)
	deadIn, _, _ := strings.Cut(*dead, "-")
	laggingIn, _, _ := strings.Cut(*lagging, "-")
	day.sharesARegion = deadIn == laggingIn
	day.laggingRegion = hlc.Region(slices.Index(s.layout.Regions[:], laggingIn))
	day.cutNeedsLaggard = deadIn != "ap" && laggingIn != "ap"
	outcome := &report.Report{Regions: s.layout.Regions, Start: day.begins[calm]}
	recorder := report.NewRecorder(outcome, time.Second)
	recorder.Observe = day.observe
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	traffic.stop = cancel
	finished := make(chan error, 1)
	go func() { finished <- traffic.shop.Run(ctx, *rate, day.ends, recorder) }()

	time.Sleep(time.Until(day.begins[deadAndLagging]))
	s.fault("kill", *dead)
	s.fault("lag", *lagging, "2s")
	time.Sleep(time.Until(day.begins[cutToo]))
	s.fault("cut", "ap")
	time.Sleep(time.Until(day.begins[healed]))
	s.fault("heal")
	s.fault("start", *dead)
	s.must(<-finished)
	recorder.Close()

	day.print(os.Stdout, outcome)
	day.judge(s)
	traffic.expectNoWrongAnswer()
	s.awaitHealthy()
	traffic.cluster.Carrier = nil
	traffic.audit()
	s.note("wrong answers", fmt.Sprint(traffic.shop.Wrong().Total()), "0")
}

func openBadDayShop(s *stage) *shopTraffic {
	options := shop.DefaultOptions()
	options.Items = max(usualItems, int(*rate))
	options.Users = options.Items
	options.FlashRate = *flashRate
	return openGoClientShop(s, options)
}

// openGoClientShop loads the data directly, and leaves the Go client to carry what follows.
func openGoClientShop(s *stage, options shop.Options) *shopTraffic {
	options.WorkerRate = 25_000 // a worker also starts a goroutine for each request
	traffic := openShop(s, options)
	clients := new(goclient.Clients)
	for region, addresses := range traffic.cluster.Addresses {
		regional, err := client.Dial(s.Context(), client.Options{Addresses: addresses})
		s.must(err)
		s.Cleanup(func() { regional.Close() })
		clients[region] = regional
	}
	traffic.cluster.Carrier = clients
	return traffic
}
