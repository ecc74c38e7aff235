// Package bench runs the shop workload against a cluster and says whether a
// rate holds.
//
// It owns the order of a run: load, warm up, measure, audit, judge. Package shop
// is the traffic and its checks, driver the connections, and report the figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/bench/shop"
)

// Options says what to run.
type Options struct {
	Shop shop.Options `json:"shop"`
	// Rate is this generator's requests a second, or where a search begins.
	Rate     float64       `json:"rate"`
	Search   bool          `json:"search"`
	WarmUp   time.Duration `json:"warm_up_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Settle is how long the regions get to agree on the counts after the load stops.
	Settle   time.Duration `json:"settle_ns"`
	Interval time.Duration `json:"interval_ns"` // of the timeline

	LoadOnly bool `json:"load_only"`
	SkipLoad bool `json:"skip_load"`
	// StartAt, unless zero, is when the warm-up begins.
	StartAt time.Time `json:"start_at,omitzero"`

	RouteByShard bool          `json:"route_by_shard"`
	Connections  int           `json:"connections"`
	Rotate       bool          `json:"rotate,omitempty"`
	Tick         time.Duration `json:"tick_ns"`
}

// DefaultOptions returns a short run of the standard workload.
func DefaultOptions() Options {
	return Options{
		Shop: shop.DefaultOptions(), Rate: 20_000,
		WarmUp: 5 * time.Second, Duration: 30 * time.Second, Settle: 30 * time.Second, Interval: time.Second,
		Connections: 1, Tick: 250 * time.Microsecond,
	}
}

// Validate reports the first option that cannot work.
func (o *Options) Validate() error {
	switch {
	case o.Rate <= 0 || o.Duration <= 0 || o.Tick <= 0 || o.Connections < 1:
		return errors.New("the rate, duration, tick and connections must be above zero")
	case o.WarmUp < 0 || o.Settle < 0 || o.Interval < 10*time.Millisecond:
		return errors.New("times cannot be negative, and the timeline's interval is at least 10ms")
	case o.LoadOnly && o.SkipLoad:
		return errors.New("--load-only with --skip-load leaves nothing to do")
	case o.Search && (o.Shop.Generators > 1 || !o.StartAt.IsZero()):
		return errors.New("--search cannot be used with --generators or --start-at")
	case o.Shop.Generators > 1 && !o.LoadOnly && (!o.SkipLoad || o.StartAt.IsZero()):
		return errors.New("generators that share a run need --skip-load and the same --start-at; load first with --load-only")
	}
	return o.Shop.Validate()
}

// Result is everything that one generator found.
type Result struct {
	Options Options `json:"options"`
	// Reports has one for each rate that was tried, in order.
	Reports []*report.Report `json:"reports"`
	// HighestHeld is zero if no rate held.
	HighestHeld float64 `json:"highest_rate_held"`
	// Books is left for Merge to audit when several generators share a run.
	Books shop.Books `json:"books,omitempty"`
}

func (r *Result) add(outcome *report.Report) {
	outcome.Judge()
	r.Reports = append(r.Reports, outcome)
	if outcome.Held {
		r.HighestHeld = max(r.HighestHeld, outcome.Offered)
	} else if len(outcome.Wrong) > 0 {
		r.HighestHeld = 0
	}
}

// WrongAnswers returns how many answers were wrong. One voids the result.
func (r *Result) WrongAnswers() (count int64) {
	for _, each := range r.Reports {
		count += each.Wrong.Total()
	}
	return count
}

// run is one call of Run.
type run struct {
	Options
	target   Target
	cluster  *driver.Cluster
	shop     *shop.Shop
	progress io.Writer
}

// Run prepares the data and offers one rate, or searches. It writes progress as
// it goes, and each rate's table to tables.
func Run(ctx context.Context, target Target, options Options, progress, tables io.Writer) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{Options: options, target: target, cluster: target.cluster(options), progress: progress}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	result := &Result{Options: options}
	if options.LoadOnly {
		return result, nil
	}
	var bounds search
	for rate := options.Rate; rate > 0; {
		outcome, err := r.offer(ctx, rate)
		if err != nil {
			return nil, err
		}
		result.add(outcome)
		outcome.Print(tables)
		if !options.Search || len(outcome.Wrong) > 0 {
			break
		}
		if rate = bounds.next(rate, outcome.Held); rate == 0 {
			fmt.Fprintf(tables, "\nThe highest rate that held: %.0f ops/s.\n", result.HighestHeld)
		}
	}
	if options.Shop.Generators > 1 && !options.Shop.SkipBooks {
		result.Books = r.shop.Books()
		fmt.Fprintln(tables, "Counts and stock are audited when all generators' results are merged.")
	}
	return result, nil
}

func (r *run) prepare(ctx context.Context) (err error) {
	if err := r.Validate(); err != nil {
		return err
	}
	r.Shop.SkipBooks = r.Shop.SkipBooks || r.LoadOnly
	if r.shop, err = shop.New(r.Shop, r.cluster); err != nil {
		return err
	}
	if r.RouteByShard {
		if err := r.cluster.RouteByShard(ctx); err != nil {
			return err
		}
	}
	if !r.SkipLoad {
		if err := r.load(ctx); err != nil {
			return fmt.Errorf("loading: %w", err)
		}
	}
	if r.LoadOnly && r.Shop.Generator > 0 {
		return nil // the first generator waits for all
	}
	if err := r.shop.Open(ctx); err != nil {
		return err
	}
	fmt.Fprintf(r.progress, "The data of seed %d shows in every region.\n", r.Shop.Seed)
	if r.StartAt.IsZero() {
		return nil
	}
	// Otherwise another generator's writes could be in this one's opening balances.
	const clockError = time.Second
	if late := time.Since(r.StartAt.Add(-clockError)); late > 0 {
		return fmt.Errorf("ready %v too late for --start-at; give a later time", late.Round(time.Millisecond))
	}
	return sleepUntil(ctx, r.StartAt)
}

func (r *run) load(ctx context.Context) error {
	var progress shop.Progress
	started := time.Now()
	show := func() {
		fmt.Fprintf(r.progress, "%5.0fs loaded %d of %d\n", time.Since(started).Seconds(), progress.Done.Load(), progress.Total.Load())
	}
	stop := every(2*time.Second, show)
	err := r.shop.Load(ctx, &progress)
	stop()
	show()
	return err
}

// offer warms up, measures one rate and audits the books.
func (r *run) offer(ctx context.Context, rate float64) (*report.Report, error) {
	begin := r.StartAt
	if begin.IsZero() {
		begin = time.Now()
	}
	outcome := &report.Report{
		Regions: r.cluster.Regions, Start: begin.Add(r.WarmUp), Seconds: r.Duration.Seconds(),
		Offered: rate + r.Shop.FlashRate + r.Shop.HotCountRate,
	}
	fmt.Fprintf(r.progress, "\nOffering %.0f ops/s: %v of warm-up, then %v measured.\n", outcome.Offered, r.WarmUp, r.Duration)
	end := outcome.Start.Add(r.Duration)
	recorder := report.NewRecorder(outcome, r.Interval)
	measured := make(chan usage, 1)
	go func() { measured <- r.measureUsage(ctx, outcome.Start, end) }()

	stop := every(100*time.Millisecond, r.progressPrinter(recorder))
	err := r.shop.Run(ctx, rate, end, recorder)
	stop()
	if err != nil {
		return nil, err
	}
	recorder.Close()
	spent := <-measured
	outcome.Nodes, outcome.GeneratorCPUSeconds, outcome.Wrong = spent.nodes, spent.generator.Seconds(), r.shop.Wrong()
	if r.Shop.ReadBack {
		r.readBack(ctx, outcome)
	}
	if r.Shop.Generators == 1 && !r.Shop.SkipBooks {
		audit(ctx, r.shop.Books(), r.cluster, r.Settle, outcome, r.progress)
	}
	return outcome, ctx.Err()
}

// progressPrinter returns a function that prints a line for each second that the timeline has gained.
func (r *run) progressPrinter(recorder *report.Recorder) func() {
	shown := 0
	return func() {
		if timeline := recorder.Timeline(); time.Duration(len(timeline)-shown)*r.Interval >= time.Second {
			fmt.Fprintf(r.progress, "%s   wrong %d\n", report.Progress(timeline[shown:], r.Interval), r.shop.Wrong().Total())
			shown = len(timeline)
		}
	}
}

func (r *run) readBack(ctx context.Context, outcome *report.Report) {
	started := time.Now()
	keys, wrong, err := r.shop.ReadBack(ctx, r.Settle)
	if err != nil {
		outcome.Unaudited = err.Error()
		return
	}
	outcome.Wrong.Add(wrong...)
	fmt.Fprintf(r.progress, "Read back %d keys in every region in %.1fs, of which %d were carts with a write in doubt.\n",
		keys, time.Since(started).Seconds(), r.shop.CartsInDoubt())
}

func audit(ctx context.Context, books shop.Books, cluster *driver.Cluster, settle time.Duration, outcome *report.Report, progress io.Writer) {
	started := time.Now()
	wrong, err := books.Audit(ctx, cluster, settle)
	if err != nil {
		outcome.Unaudited = err.Error()
		return
	}
	outcome.Wrong.Add(wrong...)
	fmt.Fprintf(progress, "Audited %d counts in every region in %.1fs.\n", len(books), time.Since(started).Seconds())
}

// search doubles the rate until it fails, then bisects.
type search struct{ held, failed float64 }

// next takes the outcome of one rate, and returns the one to try next or zero.
func (s *search) next(rate float64, held bool) float64 {
	const precision, leastRate = 1.05, 500
	if held {
		s.held = rate
	} else {
		s.failed = rate
	}
	switch {
	case s.failed == 0:
		return 2 * rate
	case s.failed < 2*leastRate || s.failed <= s.held*precision:
		return 0
	}
	return math.Round((s.held + s.failed) / 2)
}

// every calls do at each interval. Once stop returns, do is not running.
func every(interval time.Duration, do func()) (stop func()) {
	stopping := make(chan struct{})
	go func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				do()
			case <-stopping:
				return
			}
		}
	}()
	return func() { stopping <- struct{}{} }
}

func sleepUntil(ctx context.Context, moment time.Time) error {
	select {
	case <-time.After(time.Until(moment)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
