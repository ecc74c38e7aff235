package shop

import (
	"errors"
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Shape describes the stored data. Runs that share data must agree on it.
type Shape struct {
	// Seed is part of every key, so data of different seeds never meet.
	Seed          uint64 `json:"seed"`
	Items         int    `json:"items"`
	Users         int    `json:"users"`
	CartLines     int    `json:"cart_lines"`
	ThreadEntries int    `json:"thread_entries"`
	FlashStock    int64  `json:"flash_stock"`
	Listing       Size   `json:"listing_bytes"`
	Message       Size   `json:"message_bytes"`
	Hold          Size   `json:"hold_bytes"`
	Line          Size   `json:"line_bytes"` // of a price or a cart line
	// OutsizePercent of the listings, carts and threads are many times their usual size. See outsize.go.
	OutsizePercent float64 `json:"outsize_percent,omitempty"`
}

// Options describes the data and the traffic, all but its rate.
type Options struct {
	Shape
	Mix  Mix     `json:"mix"`
	Zipf float64 `json:"zipf"`
	// HotSpotPeriod is how often other items become the popular ones. Zero means never.
	HotSpotPeriod time.Duration `json:"hot_spot_period_ns"`
	// StrongPercent, if above the mix's own share, is reached by making weaker requests strong.
	StrongPercent float64 `json:"strong_percent"`
	// CausalAsEventual sends causal requests as eventual ones, and checks no order.
	CausalAsEventual bool `json:"causal_as_eventual"`
	// Once gives every write a ONCE id, as the client libraries do.
	Once bool `json:"once"`
	// Features is the percentage of requests that go to expiry, reservations, following, freshness, snapshots and sets.
	// Unless it is zero, checkouts reserve too, and each of those has its own rows in the report.
	Features float64 `json:"features_percent,omitempty"`
	// SkipBooks reads no count before the run and audits none after it, so a count is checked only against what was loaded.
	SkipBooks bool `json:"skip_books"`
	// Untouched says that no run has written to the loaded data, so the counts need not be read first.
	Untouched bool `json:"untouched,omitempty"`
	// ReadBack keeps what Shop.ReadBack needs, which grows with the run.
	ReadBack bool `json:"read_back,omitempty"`
	// VisitPages is the mean number of pages after which a shopper leaves.
	VisitPages float64 `json:"visit_pages"`
	// Shares weighs the regions that this generator sends from.
	Shares [hlc.Regions]float64 `json:"region_shares"`

	// FlashRate and HotCountRate are writes a second to one key each, on top of the mix.
	FlashRate    float64              `json:"flash_per_second"`
	FlashShares  [hlc.Regions]float64 `json:"flash_region_shares"`
	HotCountRate float64              `json:"hot_count_per_second"`
	// Reserve, unless zero, has stock sold by reservation. It is for how long the flash sale's buyers reserve theirs.
	Reserve time.Duration `json:"reserve_ns,omitempty"`
	// During Rush, only the errands that write are run. That makes a long cut's backlog in a short one.
	Rush Spell `json:"rush,omitzero"`
	// During Surge the mix stays the same, as when shoppers are moved to or from a region.
	Surge Spell `json:"surge,omitzero"`

	// Generator, from zero, is this process's place among the Generators of a run.
	Generator  int `json:"generator"`
	Generators int `json:"generators"`
	// WorkerRate is the most requests a second that one thread is given.
	WorkerRate float64 `json:"worker_rate"`
}

// Spell is a part of a run in which pages come Speed times as often. Its times count from the start of the warm-up.
type Spell struct {
	Speed float64       `json:"speed"`
	From  time.Duration `json:"from_ns"`
	Until time.Duration `json:"until_ns"`
}

func (s Spell) includes(elapsed time.Duration) bool { return elapsed >= s.From && elapsed < s.Until }

// DefaultOptions returns the standard workload.
func DefaultOptions() Options {
	shares := [hlc.Regions]float64{45, 35, 20}
	return Options{
		Shape: Shape{
			Items: 200_000, Users: 200_000, CartLines: 3, ThreadEntries: 2, FlashStock: 1e9,
			Listing: Size{700, 8 << 10}, Message: Size{120, 1 << 10}, Hold: Size{200, 200}, Line: Size{32, 32},
		},
		Mix: DefaultMix(), Zipf: 0.9, VisitPages: pagesPerVisit, Shares: shares, FlashShares: shares, Generators: 1, WorkerRate: 75_000,
	}
}

// Validate reports the first option that cannot work.
func (o *Options) Validate() error {
	switch {
	case o.Generator < 0 || o.Generator >= o.Generators:
		return fmt.Errorf("there is no generator %d among %d; they count from 0", o.Generator, o.Generators)
	case min(o.Items, o.Users) < 100*o.Generators:
		return errors.New("give at least 100 items and 100 users for each generator")
	case min(o.CartLines, o.ThreadEntries) < 0 || o.FlashStock < 0:
		return errors.New("cart lines, thread entries and stock cannot be negative")
	case min(o.Zipf, o.FlashRate, o.HotCountRate, o.StrongPercent, o.OutsizePercent) < 0 || max(o.StrongPercent, o.OutsizePercent) > 100:
		return errors.New("skew and rates cannot be negative, and a percentage is at most 100")
	case sum(o.Shares[:]) <= 0 || sum(o.FlashShares[:]) <= 0:
		return errors.New("at least one region must send")
	case o.VisitPages < 1:
		return errors.New("a visit has at least one page")
	case o.Reserve != 0 && o.Reserve < time.Millisecond:
		return errors.New("a reservation lasts for at least a millisecond")
	case o.Rush != Spell{} && (o.Rush.Speed < 1 || o.Rush.Until <= o.Rush.From):
		return errors.New("a rush needs a speed of at least 1, and must end after it begins")
	case o.Surge != Spell{} && (o.Surge.Speed < 0.01 || o.Surge.Until <= o.Surge.From):
		return errors.New("a surge needs a speed of at least 0.01, and must end after it begins")
	case o.Features < 0 || o.Features >= 100:
		return errors.New("the features' percentage must be from 0 to below 100")
	case o.Features > 0 && (o.StrongPercent > 0 || o.CausalAsEventual):
		return errors.New("--features cannot be used with --strong or --causal-as-eventual")
	case o.WorkerRate < 1000:
		return errors.New("a worker's rate must be at least 1000")
	}
	_, err := o.Mix.plan(o.Features)
	return err
}

// Size is a log-normal distribution of lengths. As a flag it is "median" or "median,largest".
type Size struct {
	Median  int `json:"median"`
	Largest int `json:"largest"`
}

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	if count, _ := fmt.Sscanf(text, "%d,%d", &s.Median, &s.Largest); count == 0 {
		return errors.New("want bytes as MEDIAN or MEDIAN,LARGEST")
	} else if count == 1 {
		s.Largest = s.Median
	}
	if s.Median < headerBytes || s.Largest < s.Median || s.Largest > command.MaxValueBytes {
		return fmt.Errorf("want %d <= median <= largest <= %d", headerBytes, command.MaxValueBytes)
	}
	return nil
}

// String implements pflag.Value.
func (s *Size) String() string { return fmt.Sprintf("%d,%d", s.Median, s.Largest) }

// Type implements pflag.Value.
func (s *Size) Type() string { return "median[,largest]" }

func sum(numbers []float64) (total float64) {
	for _, number := range numbers {
		total += number
	}
	return total
}
