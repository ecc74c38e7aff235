package shop

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

// account follows one count that many workers change, each time by one.
type account struct {
	opening int64
	// certain counts the changes that were acknowledged. possible also counts
	// those in flight or in doubt.
	certain, possible atomic.Int32
	// sold is, for stock, the most that any answer has shown to be gone.
	sold atomic.Int32
}

func (a *account) failed(inDoubt bool) {
	if !inDoubt {
		a.possible.Add(-1)
	}
}

func (a *account) noteSold(sold int32) {
	for known := a.sold.Load(); sold > known && !a.sold.CompareAndSwap(known, sold); {
		known = a.sold.Load()
	}
}

// readOpeningBalances learns what earlier runs left in every count.
func (s *Shop) readOpeningBalances(ctx context.Context) error {
	s.openedAt = time.Now()
	read := func(kind string, accounts []account, level command.Level) *sweep {
		region := s.home(0)
		return &sweep{
			region: region, level: level, count: len(accounts),
			ask: func(item int, call *driver.Call, guarantee driver.Guarantee) {
				guarantee.Token = s.opening[region]
				call.Encode(guarantee, "GET", s.key(nil, kind, item))
			},
			got: func(item int, reply *driver.Reply) {
				var isCount bool
				if accounts[item].opening, isCount = parseCount(reply.Value); !isCount {
					s.reportWrong(checkValue, "%s opened as %.60v", s.key(nil, kind, item), reply.Value)
				}
			},
		}
	}
	return runSweeps(ctx, s.cluster, read("views", s.views, command.Causal), read("stock", s.stock, command.Strong))
}

// Books says, for each count that was written, where it must end.
type Books map[string]Balance

// Balance is a count's first value, and the least and most that it has changed by.
type Balance struct {
	Opening int64 `json:"opening"`
	Least   int64 `json:"least"`
	Most    int64 `json:"most"`
}

// Books returns this generator's books. No Run may be in progress.
func (s *Shop) Books() Books {
	books := Books{}
	for item := range s.views {
		if views := &s.views[item]; views.possible.Load() > 0 {
			books[string(s.key(nil, "views", item))] = Balance{views.opening, int64(views.certain.Load()), int64(views.possible.Load())}
		}
		if stock := &s.stock[item]; stock.possible.Load() > 0 {
			balance := Balance{stock.opening, -int64(stock.possible.Load()), -int64(stock.certain.Load())}
			books[string(s.key(nil, "stock", item))] = s.afterLapses(item, balance)
		}
	}
	return books
}

// Merge adds the books of another generator of the same run.
func (b Books) Merge(other Books) {
	for key, more := range other {
		b[key] = Balance{more.Opening, b[key].Least + more.Least, b[key].Most + more.Most}
	}
}

// Audit reads every count in every region, until the regions agree on a value
// that the books allow. Any count still amiss after patience is wrong.
func (b Books) Audit(ctx context.Context, cluster *driver.Cluster, patience time.Duration) (wrong report.WrongAnswers, err error) {
	deadline := time.Now().Add(patience)
	for amiss := slices.Sorted(maps.Keys(b)); len(amiss) > 0; time.Sleep(passGap) {
		lastPass, keys := time.Now().After(deadline), amiss
		counts, err := readEverywhere(ctx, cluster, keys)
		if err != nil {
			return nil, err
		}
		amiss = nil
		for index, key := range keys {
			found, least, most := counts[index], b[key].Opening+b[key].Least, b[key].Opening+b[key].Most
			switch {
			case slices.Min(found[:]) == slices.Max(found[:]) && max(least, 0) <= found[0] && found[0] <= most:
			case lastPass:
				example := fmt.Sprintf("%s is %v in %v; expected one value from %d to %d", key, found, cluster.Regions, least, most)
				wrong.Add(report.Wrong{Check: checkBooks, Count: 1, Example: example})
			default:
				amiss = append(amiss, key)
			}
		}
	}
	return wrong, nil
}

// readEverywhere returns each region's copy of each count, or -1 where it has none.
func readEverywhere(ctx context.Context, cluster *driver.Cluster, keys []string) ([][hlc.Regions]int64, error) {
	counts := make([][hlc.Regions]int64, len(keys))
	return counts, sweepEverywhere(ctx, cluster, len(keys),
		func(index int, call *driver.Call, guarantee driver.Guarantee) {
			call.Encode(guarantee, "GET", []byte(keys[index]))
		},
		func(region hlc.Region, index int, value resp.Value) {
			counts[index][region] = -1
			if count, isCount := parseCount(value); isCount {
				counts[index][region] = count
			}
		})
}
