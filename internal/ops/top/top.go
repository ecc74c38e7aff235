// Package top puts the nodes' samples together: the hottest keys and shards of a cluster, and its slowest requests.
package top

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

const (
	// patience is how long a node that hangs can delay a view. A far one needs four round trips, with TLS and a login.
	patience = 1500 * time.Millisecond
	// In even traffic, some keys get a few samples by chance. Those with fewer than this are not called hot.
	leastSamples = 4
)

// Answer is what came of asking a node for its samples: a report, or an error.
type Answer struct {
	Node   string
	Report sampler.Report
	Err    error
}

var errTooOld = errors.New("its release is too old to have `top`")

// Survey asks all members at once, and returns their answers in order.
func Survey(ctx context.Context, members []admin.Member) []Answer {
	answers := make([]Answer, len(members))
	var asking sync.WaitGroup
	for index, member := range members {
		asking.Go(func() {
			report, err := ask(ctx, member.Address)
			answers[index] = Answer{member.Name, report, err}
		})
	}
	asking.Wait()
	return answers
}

func ask(ctx context.Context, address string) (report sampler.Report, err error) {
	reply, err := admin.CallWithin(ctx, patience, address, "TIDEMARK", "TOP")
	switch {
	case err == nil:
		err = json.Unmarshal(reply.Bytes, &report)
	case os.IsTimeout(err):
		err = fmt.Errorf("no answer within %v", patience)
	case strings.HasPrefix(err.Error(), "ERR TIDEMARK supports"):
		err = errTooOld
	}
	return report, err
}

// View is a cluster's last few seconds. Rates are in requests a second, and each key of a request counts as one.
type View struct {
	Nodes   int       `json:"nodes"` // that answered
	Missing []Missing `json:"missing"`
	Rate    float64   `json:"rate"`
	Keys    []Key     `json:"keys"`
	Shards  []Shard   `json:"shards"`
	Slow    []Slow    `json:"slow"`
}

// Missing is a node whose clients a view leaves out.
type Missing struct {
	Node string `json:"node"`
	Why  string `json:"why"`
}

// Shard is the load on one.
type Shard struct {
	Shard int     `json:"shard"`
	Rate  float64 `json:"rate"`
	Share float64 `json:"share"` // of all requests, from 0 to 1
}

// Key is the load on one.
type Key struct {
	Key   sampler.Key `json:"key"`
	Shard int         `json:"shard"`
	Rate  float64     `json:"rate"`
	Share float64     `json:"share"`

	tally sampler.Tally
}

// Slow is a slow request, and the node that saw it.
type Slow struct {
	Node string `json:"node"`
	sampler.Slow
}

// Merge returns all that the answers tell, the hottest and slowest first.
func Merge(answers []Answer) View {
	view := View{Missing: []Missing{}, Keys: []Key{}, Shards: []Shard{}, Slow: []Slow{}}
	keys := map[sampler.Key]*Key{}
	shards := map[int]float64{}
	for _, answer := range answers {
		if answer.Err != nil {
			view.Missing = append(view.Missing, Missing{answer.Node, answer.Err.Error()})
			continue
		}
		view.Nodes++
		report := &answer.Report
		seconds := max(report.Seconds, 1)
		for shard, requests := range report.Shards {
			shards[shard] += requests / seconds
			view.Rate += requests / seconds
		}
		for _, seen := range report.Keys {
			if keys[seen.Key] == nil {
				keys[seen.Key] = &Key{Key: seen.Key, Shard: int(topology.ShardOf([]byte(seen.Key), report.ShardCount))}
			}
			keys[seen.Key].Rate += seen.Requests / seconds
			keys[seen.Key].tally.Add(seen.Tally)
		}
		for _, slow := range report.Slow {
			view.Slow = append(view.Slow, Slow{answer.Node, slow})
		}
	}
	for _, key := range keys {
		exact := key.tally.Requests == float64(key.tally.Samples)
		if exact || key.tally.Samples >= leastSamples {
			key.Share = key.Rate / view.Rate
			view.Keys = append(view.Keys, *key)
		}
	}
	for shard, rate := range shards {
		view.Shards = append(view.Shards, Shard{shard, rate, rate / view.Rate})
	}
	view.sort()
	return view
}

func (v *View) sort() {
	slices.SortFunc(v.Keys, func(a, b Key) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Key, b.Key)) })
	slices.SortFunc(v.Shards, func(a, b Shard) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), a.Shard-b.Shard) })
	slices.SortStableFunc(v.Slow, slowestFirst)
}

// Cut returns the view with at most so many rows in each list.
//
// Slow requests are taken from each level in turn, or ordinary strong ones would leave room for no others.
func (v View) Cut(rows int) View {
	v.Keys = v.Keys[:min(rows, len(v.Keys))]
	v.Shards = v.Shards[:min(rows, len(v.Shards))]
	var turns [][]Slow // the slowest of each level, then the second slowest, and so on
	taken := map[string]int{}
	for _, slow := range v.Slow {
		turn := taken[slow.Level]
		taken[slow.Level]++
		if turn == len(turns) {
			turns = append(turns, nil)
		}
		turns[turn] = append(turns[turn], slow)
	}
	if len(v.Slow) > rows {
		v.Slow = slices.Concat(turns...)[:rows]
		slices.SortStableFunc(v.Slow, slowestFirst)
	}
	return v
}

func slowestFirst(a, b Slow) int { return cmp.Compare(b.Milliseconds, a.Milliseconds) }
