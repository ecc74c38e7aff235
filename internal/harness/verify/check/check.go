// Package check judges a history against the store's promises. It is pure and
// deterministic, and knows nothing of how the store works: the causal past of a
// request is worked out from whose tokens it carried, never from a token's contents.
//
// Every check is sound. A write in doubt may take effect at any later time or
// never, and a violation is reported only if no such choice explains the record.
//
// The only loss that it allows is of a write which the history says was destroyed.
// Such a write is owed like any other until then, and must be absent afterwards.
// Its ONCE id goes with it, so the history may say that another attempt was then redone.
//
// It understands the commands that package traffic sends, on keys that keep one
// type and are never written the same value twice.
package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// Promise names what was broken.
type Promise string

// The promises that are checked.
const (
	Linearizable Promise = "linearizable" // strong operations, also among weaker writes
	Causal       Promise = "causal"       // a reply includes its token's past, and that of all it shows
	OneOrder     Promise = "one order"    // everyone agrees which write won, and how a Redis stream runs
	Regional     Promise = "a bare command sees its region"
	Fresh        Promise = "a fresh read is within its bound"
	Snapshot     Promise = "a causal MGET is a snapshot"
	Atomic       Promise = "a transaction is atomic and isolated"
	Watched      Promise = "a watch notices writes"
	Written      Promise = "only what was written"
	Refusal      Promise = "refused means never"
	Once         Promise = "once"
	Durable      Promise = "nothing acknowledged is lost"
	Gone         Promise = "a destroyed write stays gone"
	Expiry       Promise = "expiry" // a key goes only by a deadline, and then stays gone
	Convergent   Promise = "convergence"
	Minority     Promise = "the minority refuses"
	Available    Promise = "availability"
	Timely       Promise = "timeout"
	Protocol     Promise = "protocol" // replies, errors and tokens have the stated form
)

// The limits that a history is held to.
const (
	ConvergenceLimit = 30 * time.Second
	// TimeoutSlack allows for a busy machine on top of a request's own timeout.
	TimeoutSlack   = 3 * time.Second
	maxTokenLength = 64
	// maxExamples bounds the violations kept for each promise; the rest are only counted.
	maxExamples = 3
)

// Verdict is the outcome of a check.
type Verdict string

// Undecided means that nothing was found wrong, but not everything could be checked.
const (
	Passed    Verdict = "passed"
	Failed    Verdict = "failed"
	Undecided Verdict = "undecided"
)

// Violation is a broken promise, with the few operations that show it.
type Violation struct {
	Promise  Promise             `json:"promise"`
	Message  string              `json:"message"`
	Evidence []history.Operation `json:"evidence"`
}

func (v Violation) String() string {
	lines := []string{fmt.Sprintf("%s: %s", v.Promise, v.Message)}
	for _, operation := range v.Evidence {
		lines = append(lines, "    "+operation.String())
	}
	return strings.Join(lines, "\n")
}

// Report is what a check found.
type Report struct {
	Verdict    Verdict         `json:"verdict"`
	Violations []Violation     `json:"violations,omitempty"` // the first few of each promise
	Broken     map[Promise]int `json:"broken,omitempty"`     // how often each promise was broken
	Undecided  []string        `json:"undecided,omitempty"`  // what could not be checked, and why
	Coverage   Coverage        `json:"coverage"`
}

// Coverage says how much there was to check.
type Coverage struct {
	Operations     int `json:"operations"`
	Answered       int `json:"answered"`
	InDoubt        int `json:"in_doubt"`
	Refused        int `json:"refused"`
	Keys           int `json:"keys"`
	LinearizedKeys int `json:"linearized_keys"`
	ConvergedKeys  int `json:"converged_keys"`
	// Committed and Aborted count the transactions on ledgers that were answered.
	Committed int `json:"committed,omitempty"`
	Aborted   int `json:"aborted,omitempty"`
	// Transfers counts those between accounts that were answered, and Audits the reads and backups of several accounts.
	Transfers int `json:"transfers,omitempty"`
	Audits    int `json:"audits,omitempty"`
	// Owed counts the requests that the store was bound to answer, and Missed those it did not.
	Owed   int `json:"owed"`
	Missed int `json:"missed"`
}

// Check judges a history. It does not change it.
func Check(record *history.History) Report {
	c := &checker{record: withSetsRestated(record), sent: record.Operations, report: Report{Broken: map[Promise]int{}}}
	if err := c.index(); err != nil {
		return Report{Verdict: Undecided, Undecided: []string{err.Error()}}
	}
	c.checkReplies()
	c.checkOnce()
	c.groupSnapshots()
	c.checkReads()
	for _, key := range c.keys {
		c.checkConvergence(key)
		c.checkOrder(key)
		c.checkLinearizable(key)
	}
	c.checkLedgers()
	c.checkBank()
	c.checkMinority()
	if !record.FaultsUnknown {
		c.checkTimeouts()
		c.checkAvailability()
	}

	switch {
	case len(c.report.Violations) > 0:
		c.report.Verdict = Failed
	case len(c.report.Undecided) > 0:
		c.report.Verdict = Undecided
	default:
		c.report.Verdict = Passed
	}
	return c.report
}

// String gives the report for a person to read.
func (r Report) String() string {
	var text strings.Builder
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "%s\n\n", violation)
	}
	for _, reason := range r.Undecided {
		fmt.Fprintf(&text, "undecided: %s\n", reason)
	}
	c := r.Coverage
	fmt.Fprintf(&text, "%d operations: %d answered, %d refused, %d in doubt; %d of %d owed answers missed\n",
		c.Operations, c.Answered, c.Refused, c.InDoubt, c.Missed, c.Owed)
	if c.Committed+c.Aborted > 0 {
		fmt.Fprintf(&text, "%d transactions committed, and %d aborted by a watch\n", c.Committed, c.Aborted)
	}
	if c.Transfers > 0 {
		fmt.Fprintf(&text, "%d transfers between keys, and %d reads of several\n", c.Transfers, c.Audits)
	}
	fmt.Fprintf(&text, "%d keys: %d linearized, %d converged\n%s", c.Keys, c.LinearizedKeys, c.ConvergedKeys, r.Verdict)
	if len(r.Broken) > 0 {
		fmt.Fprintf(&text, " %s", strings.TrimPrefix(fmt.Sprint(r.Broken), "map"))
	}
	return text.String()
}

// checker holds what the checks share.
type checker struct {
	record   *history.History
	sent     []history.Operation // as they were before any was restated
	attempts []*attempt          // by ID
	keys     []*key              // in order of first use
	settled  bool                // the history ends with final reads
	chains   []*attempt          // the last token of each chain
	report   Report
}

// violate reports a violation. The evidence is gathered only if it will be kept.
func (c *checker) violate(promise Promise, evidence func() []*attempt, format string, arguments ...any) {
	if c.report.Broken[promise]++; c.report.Broken[promise] > maxExamples {
		return
	}
	attempts := slices.Clone(evidence())
	slices.SortFunc(attempts, func(a, b *attempt) int { return a.ID - b.ID })
	violation := Violation{Promise: promise, Message: fmt.Sprintf(format, arguments...)}
	for _, attempt := range slices.Compact(attempts) {
		violation.Evidence = append(violation.Evidence, c.sent[attempt.ID])
	}
	c.report.Violations = append(c.report.Violations, violation)
}

// just is evidence that is already at hand.
func just(attempts ...*attempt) func() []*attempt {
	return func() []*attempt { return attempts }
}

// undecided notes something that could not be checked. Only the first few are spelt out.
func (c *checker) undecided(format string, arguments ...any) {
	if len(c.report.Undecided) < maxExamples {
		c.report.Undecided = append(c.report.Undecided, fmt.Sprintf(format, arguments...))
	}
}
