package recorder

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

const (
	settlers        = 64
	settlingTimeout = 2 * time.Second
	betweenRounds   = 200 * time.Millisecond
	// maxUnsettled ends the settling early. So many keys are proof enough, and
	// each of a dead cluster's would take a timeout to fail.
	maxUnsettled = 100
)

// comparison is the latest reads of one key.
type comparison struct {
	words []string
	reads []history.Operation
	// earlier holds one read for each different reply that the copies gave before.
	earlier []history.Operation
}

// startAgain sets the reads aside. It was too soon for the copies to have to agree, but
// what they showed is judged as any other eventual read is.
func (c *comparison) startAgain() {
	for _, read := range c.reads {
		alike := func(kept history.Operation) bool { return kept.Reply == read.Reply }
		if read.Answered() && read.Level == command.Eventual && !slices.ContainsFunc(c.earlier, alike) {
			read.Final = false
			c.earlier = append(c.earlier, read)
		}
	}
	c.reads = nil
}

// Settle reads every written key from all its holders until they agree or time
// is up, and records the last reads. Faults and Load must have ended.
//
// The copies are compared before any strong read is made, because a strong read repairs them.
func (r *Recorder) Settle() {
	record := r.History()
	record.Quiet = r.Now()
	var comparisons []*comparison
	for _, words := range slices.Backward(r.generator.FinalReads()) {
		comparisons = append(comparisons, &comparison{words: words})
	}
	deadline := record.Quiet + check.ConvergenceLimit
	r.awaitLapses(deadline)
	r.closeLedgers(deadline)
	if r.repeat(comparisons, deadline, r.readCopies) {
		r.repeat(comparisons, deadline, r.readAgreed)
	}
	for _, comparison := range comparisons {
		for _, read := range slices.Concat(comparison.earlier, comparison.reads) {
			r.generator.Record(read)
		}
	}
}

// awaitLapses leaves a record by which the final reads must find every brief reservation released.
func (r *Recorder) awaitLapses(deadline time.Duration) {
	var stocks []*comparison
	for _, words := range r.generator.StockReads() {
		stocks = append(stocks, &comparison{words: words})
	}
	r.repeat(stocks, deadline, func(open connections, c *comparison) {
		read := r.finalRead(open, r.nodes[rand.IntN(len(r.nodes))].Name, command.Strong, c.words)
		read.Final = false
		c.reads = []history.Operation{read}
	})
	for _, stock := range stocks {
		for _, read := range stock.reads {
			r.generator.Record(read)
		}
	}
	if len(stocks) > 0 {
		time.Sleep(check.LapseLimit)
	}
}

// repeat reads each key until its reads agree, or until reads begun after the
// deadline do not. It reports whether all agreed.
func (r *Recorder) repeat(comparisons []*comparison, deadline time.Duration, read func(connections, *comparison)) bool {
	var next, unsettled atomic.Int64
	var workers sync.WaitGroup
	for range settlers {
		workers.Go(func() {
			open := r.newConnections()
			defer open.close()
			for index := next.Add(1) - 1; index < int64(len(comparisons)) && unsettled.Load() < maxUnsettled; index = next.Add(1) - 1 {
				for {
					late := r.Now() > deadline
					if read(open, comparisons[index]); comparisons[index].agrees() {
						break
					} else if late {
						unsettled.Add(1)
						break
					}
					time.Sleep(betweenRounds)
				}
			}
		})
	}
	workers.Wait()
	return unsettled.Load() == 0
}

func (c *comparison) agrees() bool {
	return !slices.ContainsFunc(c.reads, func(read history.Operation) bool {
		return !read.Answered() || read.Reply != c.reads[0].Reply
	})
}

// readCopies reads the key at each of its holders.
func (r *Recorder) readCopies(open connections, c *comparison) {
	var location status.Location
	guide := r.nodes[0].Name
	if open.ask(r.addresses[guide], &location, "LOCATE", c.words[1]) != nil || len(location.Replicas) == 0 {
		location.Replicas = nil
		for _, node := range r.nodes {
			location.Replicas = append(location.Replicas, node.Name)
		}
	}
	c.startAgain()
	for _, holder := range location.Replicas {
		c.reads = append(c.reads, r.finalRead(open, holder, command.Eventual, c.words))
	}
}

// readAgreed adds a strong read. If an earlier one differed, a write in doubt
// may have surfaced since the copies were read, so they are read again.
func (r *Recorder) readAgreed(open connections, c *comparison) {
	if last := len(c.reads) - 1; c.reads[last].Level == command.Strong && c.reads[last].Answered() {
		r.readCopies(open, c)
	} else if c.reads[last].Level == command.Strong {
		c.reads = c.reads[:last]
	}
	node := r.nodes[rand.IntN(len(r.nodes))].Name
	c.reads = append(c.reads, r.finalRead(open, node, command.Strong, c.words))
}

func (r *Recorder) finalRead(open connections, node string, level command.Level, words []string) history.Operation {
	read := history.Operation{
		Client: r.clients, Region: r.regions[node], Node: node, Level: level,
		Words: words, Timeout: settlingTimeout, Final: true, Call: r.Now(),
	}
	read.Outcome, _ = open.perform(r.addresses[node], read, nil)
	read.Return = r.Now()
	return read
}
