package faults_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// The cut's times, from the start of the traffic.
const (
	cutAt     = 2 * time.Second
	healAt    = 17 * time.Second
	trafficTo = 22 * time.Second
	// The majority has this long to resume strong requests.
	failover = 3 * time.Second
)

// This is the short form of the ten-minute cut in docs/performance.md.
func TestShopSellsThroughACut(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about half a minute")
	}
	outcome := shopThroughCut(t, devtest.Start(t, dev.Options{}), "ap")
	if len(outcome.Wrong) > 0 || outcome.Unaudited != "" {
		t.Errorf("wrong answers %+v; audit %q", outcome.Wrong, outcome.Unaudited)
	}

	var refused, crossings int64
	for _, point := range outcome.Timeline {
		at := time.Duration(point.Second * float64(time.Second))
		if at < cutAt+failover || at >= healAt-time.Second {
			continue
		}
		if slices.Contains(point.Answered[:], 0) || point.Latency[report.FlashSale.String()].Count == 0 {
			t.Errorf("at %v a region, or the flash sale, got no answers: %+v", at, point)
		}
		for _, failure := range point.Failures {
			switch {
			case failure.Request == report.Crossed.String():
				crossings += failure.Count
			case failure.Region == "ap" && strings.HasPrefix(failure.Request, "strong") && failure.Error == command.NoQuorum:
				refused += failure.Count
			default:
				t.Errorf("at %v a request failed that the cut does not excuse: %+v", at, failure)
			}
		}
	}
	if refused == 0 || crossings == 0 {
		t.Errorf("the cut did not show: %d strong requests refused, %d tokens stopped at it", refused, crossings)
	}
}

// shopThroughCut runs the shop, with a flash sale and a hot count, while a region is cut off and healed.
func shopThroughCut(t *testing.T, cluster *dev.Cluster, region string) *report.Report {
	members, err := cluster.Members()
	if err != nil {
		t.Fatal(err)
	}
	target, err := bench.NewTarget(members)
	if err != nil {
		t.Fatal(err)
	}
	options := bench.DefaultOptions()
	options.Rate, options.WarmUp, options.Duration, options.Tick = 1500, 0, trafficTo, time.Millisecond
	options.Shop.Seed, options.Shop.Items, options.Shop.Users = 1, 500, 2000
	options.Shop.FlashRate, options.Shop.FlashShares, options.Shop.HotCountRate = 100, [hlc.Regions]float64{1, 1, 0}, 100

	options.LoadOnly = true
	if _, err := bench.Run(t.Context(), target, options, io.Discard, io.Discard); err != nil {
		t.Fatal(err)
	}
	options.LoadOnly, options.SkipLoad, options.StartAt = false, true, time.Now().Add(5*time.Second)
	faulted := make(chan error, 1)
	go func() { faulted <- cutAndHeal(t.Context(), cluster, region, options.StartAt) }()
	result, err := bench.Run(t.Context(), target, options, io.Discard, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if err := <-faulted; err != nil {
		t.Fatal(err)
	}
	return result.Reports[0]
}

func cutAndHeal(ctx context.Context, cluster *dev.Cluster, region string, start time.Time) error {
	time.Sleep(time.Until(start.Add(cutAt)))
	if err := cluster.Fault(ctx, "cut", region); err != nil {
		return err
	}
	time.Sleep(time.Until(start.Add(healAt)))
	return cluster.Fault(ctx, "heal")
}
