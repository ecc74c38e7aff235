package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/schedule"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file has what marking and reclaiming share: taking rounds of cached keys from an index, at a pace.

const (
	// mostDueFetches bounds one reader's fetches, which share the disk with those of clients.
	mostDueFetches = roundKeys
	// fetchAttempts allows for a fetch that a checkpoint overtakes, which keeps nothing.
	fetchAttempts = 2
	// mostRoundCost ends a round of large keys early.
	mostRoundCost = 2 * time.Millisecond
	// One kind of round may take one part in dueShare of a node's time, over all of its shards. That part grows by as
	// much again for each hurryAfter that the rounds are behind, so they keep up with any rate of writes.
	dueShare   = 16
	hurryAfter = 20 * time.Second
)

// dueReader takes rows from an index of deadlines, without making the core wait for their keys.
type dueReader struct {
	index *schedule.Index // which a repair may replace
	// from is the first row that is wanted. Those before fetched have been sent for.
	from, fetched schedule.Row
	fetching      int
}

// dueRound is the keys of one command.
type dueRound struct {
	// clearing means that the command retracts the keys' elements.
	clearing bool
	// waits, if set, leaves a key to a later round.
	waits func(key []byte) bool

	keys [][]byte
	last schedule.Row
	cost time.Duration
}

// fetchAhead sends for the keys of the next two rounds, in each table.
func (d *dueReader) fetchAhead(store disk.Store, index *schedule.Index, through hlc.Timestamp, tables ...*table.Table) {
	if d.index != index {
		*d = dueReader{index: index, fetching: d.fetching}
	}
	index.ReadAhead(store)
	// A fetch may fold its key and so change the index. The rows are therefore listed first.
	var rows []schedule.Row
	visited := 0
	index.Due(d.from, through, func(row schedule.Row) bool {
		if !row.Before(d.fetched) {
			rows = append(rows, row)
		}
		visited++
		return visited < 2*roundKeys
	})
	for _, row := range rows {
		if d.fetching >= mostDueFetches {
			return
		}
		d.fetched = row.Next()
		key := []byte(row.Name)
		for _, keys := range tables {
			d.fetch(store, keys, key, fetchAttempts)
		}
	}
}

func (d *dueReader) fetch(store disk.Store, keys *table.Table, key []byte, attempts int) {
	if keys.Cached(key) {
		keys.Peek(key) // a use, or the cache would evict it first
		return
	}
	if attempts == 0 {
		return
	}
	d.fetching++
	keys.Fetch(store, key, func() {
		d.fetching--
		d.fetch(store, keys, key, attempts-1)
	})
}

// gather adds keys that are due to a round, up to the first that is still on its way from the disk. One that has come
// and has not been kept is taken all the same, or a cache that is too small would stop expiry.
func (d *dueReader) gather(round *dueRound, through hlc.Timestamp, tables ...*table.Table) {
	d.index.Due(d.from, through, func(row schedule.Row) bool {
		if len(round.keys) == roundKeys || round.cost >= mostRoundCost || !row.Before(d.fetched) {
			return false
		}
		key := []byte(row.Name)
		for _, keys := range tables {
			if d.fetching > 0 && !keys.Cached(key) {
				return false
			}
		}
		head := tables[0].Known(key)
		round.cost += evaluate.MergeCost(1, head.Size()-head.LiveBytes()) // the value is saved again with its deadline
		if round.clearing || head.Leased() {                              // whose mark counts what is still shown
			round.cost += evaluate.ScanCost(head)
		}
		if round.clearing {
			round.cost += evaluate.MergeCost(head.LiveElements()+head.HiddenElements(), 0)
		}
		if round.waits != nil && round.waits(key) {
			return true
		}
		round.keys = append(round.keys, key)
		round.last = row
		return true
	})
}

// roundPace spaces out one kind of round.
type roundPace struct {
	awaited int // of the last round's commands and calls
	nextAt  time.Duration
}

func (p *roundPace) allows(now time.Duration) bool { return p.awaited == 0 && now >= p.nextAt }

// restAfter puts off the next round, given how far behind this one was.
func (l *shardLogs) restAfter(p *roundPace, round dueRound, behind time.Duration) {
	const longestRest = time.Second
	shards := len(l.Cluster.Held(l.Peers.Self()))
	rest := round.cost * time.Duration(dueShare*shards) / (1 + max(behind, 0)/hurryAfter)
	p.nextAt = l.Clock.Elapsed() + min(rest, longestRest)
}

func (l *shardLogs) submitRound(p *roundPace, encoded []byte, counter string) {
	p.awaited++
	l.regionalLog.Submit(encoded, l.housekeepingDeadline(), func(result consensus.ProposalResult) {
		p.awaited--
		l.countKeys(result, counter)
	})
}

func (l *shardLogs) countKeys(result consensus.ProposalResult, counter string) {
	if result == consensus.Applied {
		l.Counters[counter] += uint64(l.regional.Outcome().Keys)
	} else {
		l.noteFailure("rounds of expiry", errNoRegionalQuorum)
	}
}
