// Package shop owns the benchmark's workload: the data, what shoppers do with
// it, and the checks on every answer.
//
// A check reports only what no correct store could have done, whatever the
// faults and however many generators run. To that end each cart, and each
// item's listing and price, has one writer at a time, and one whose write is in
// doubt is no longer held to an order. Counts and stock have many writers, and
// are held to the range that the acknowledged and the doubtful writes allow.
//
// The steps are Load (once for each seed), Open, then Run and Audit for each rate.
package shop

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// Shop is what one generator knows about the data. It outlasts a Run.
type Shop struct {
	openedAt time.Time // when the counts were first read

	options   Options
	cluster   *driver.Cluster
	namespace string
	plan      plan
	zipf      zipf
	// promotion is the chance that a weaker request is sent as a strong one.
	promotion float64

	// untouched is true if nobody has written to the data since it was loaded, so that all of it is known.
	untouched bool
	// opening is, for each region, a token that includes the loaded data.
	opening [hlc.Regions][]byte
	// During a Run, each element of these two belongs to one worker.
	shoppers []*shopper
	sellers  []*seller
	// These have an account for each item, then one for the hot key.
	views, stock []account
	holds        []*placedHold
	runs         uint64
	features     *features // nil unless the options ask for them

	mutex sync.Mutex
	wrong report.WrongAnswers
}

// New returns a shop that has not yet spoken to its cluster.
func New(options Options, cluster *driver.Cluster) (*Shop, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	s := &Shop{
		options:   options,
		cluster:   cluster,
		untouched: options.Untouched,
		namespace: ":" + strconv.FormatUint(options.Seed, 36) + ":",
		zipf:      newZipf(options.Items, options.Zipf),
		shoppers:  make([]*shopper, options.Users),
		sellers:   make([]*seller, options.Items),
		views:     make([]account, options.Items+1),
		stock:     make([]account, options.Items+1),
	}
	s.plan, _ = options.Mix.plan(options.Features)
	if options.Features > 0 {
		s.features = newFeatures(options.Items)
	}
	if missing := options.StrongPercent/100 - s.plan.strongShare; missing > 0 {
		s.promotion = missing / (1 - s.plan.strongShare)
	}
	return s, nil
}

// hotItem is the number of the flash sale's stock key and of the hot count.
func (s *Shop) hotItem() int { return s.options.Items }

// alone reports whether the books have every write to counts and stock.
func (s *Shop) alone() bool { return s.options.Generators == 1 && !s.options.SkipBooks }

// Run starts pages at rate requests a second until end, and waits for the last.
func (s *Shop) Run(ctx context.Context, rate float64, end time.Time, recorder *report.Recorder) error {
	workers := s.hire(rate)
	failures := make([]error, len(workers))
	var running sync.WaitGroup
	for index, each := range workers {
		running.Go(func() { failures[index] = each.run(ctx, end, recorder) })
	}
	running.Wait()
	for _, each := range workers {
		s.holds = append(s.holds, each.holds...)
	}
	return errors.Join(failures...)
}

// hire shares the load, the users and the items out among workers.
func (s *Shop) hire(rate float64) (workers []*worker) {
	options := &s.options
	s.runs++
	var shopping []*worker
	var byRegion [hlc.Regions][]*worker
	for region := range hlc.Region(hlc.Regions) {
		share := options.Shares[region] / sum(options.Shares[:])
		flashRate := options.FlashRate * options.FlashShares[region] / sum(options.FlashShares[:])
		count := math.Ceil((share*(rate+options.HotCountRate) + flashRate) / options.WorkerRate)
		for index := range int(count) {
			stream := s.runs<<48 | uint64(options.Generator)<<24 | uint64(len(workers))
			w := newWorker(s, region, rand.New(rand.NewPCG(options.Seed, stream)))
			w.schedule(rate*share/requestsPerPage/count, w.startPage)
			w.schedule(options.HotCountRate*share/count, w.startHotView)
			w.schedule(flashRate/count, w.startFlashPurchase)
			if index == 0 {
				w.schedule(probesPerSecond/float64(options.Generators), w.startProbe)
			}
			workers = append(workers, w)
			if share > 0 {
				shopping, byRegion[region] = append(shopping, w), append(byRegion[region], w)
			}
		}
	}
	for index, w := range shopping {
		w.firstItem, w.itemStride = index*options.Generators+options.Generator, len(shopping)*options.Generators
	}
	for user := options.Generator; user < options.Users; user += options.Generators {
		local := byRegion[s.home(user)]
		local[user/options.Generators%len(local)].away.push(user)
	}
	return workers
}

// home returns the region that a user shops in.
func (s *Shop) home(user int) (home hlc.Region) {
	left := sum(s.options.Shares[:]) * float64(s.scatter(user)>>11) / (1 << 53)
	for region, share := range s.options.Shares {
		if share > 0 && left >= 0 {
			home, left = hlc.Region(region), left-share
		}
	}
	return home
}

// The checks, as a report names them.
const (
	checkValue    = "a value was never written, or is missing"
	checkBackward = "a read went backward"
	checkPrice    = "a price showed before its listing"
	checkCart     = "a cart is not as its owner left it"
	checkThread   = "a thread is out of order"
	checkMessage  = "a message that the token includes is missing"
	checkStock    = "stock was oversold or misreported"
	checkHold     = "a conditional write misjudged its condition"
	checkViews    = "a count is more than was ever added"
	checkExpiry   = "a key did not expire as it was told to"
	checkFollow   = "a follower missed an entry, or got one twice"
	checkFresh    = "a fresh read was too stale"
	checkSet      = "a set is not as its owner left it"
	checkRanking  = "a ranking has a wrong score or order"
	checkKept     = "an acknowledged write is missing"
	checkBooks    = "the books do not balance"
)

func (s *Shop) reportWrong(check, format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wrong.Add(report.Wrong{Check: check, Count: 1, Example: fmt.Sprintf(format, arguments...)})
}

// Wrong returns the wrong answers so far.
func (s *Shop) Wrong() report.WrongAnswers {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.wrong)
}
