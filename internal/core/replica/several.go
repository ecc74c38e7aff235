package replica

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A transaction on several keys takes the steps of any strong request for its first. This file takes them for the others.

var errEntangled = command.Errorf(command.Overloaded,
	"this shard has too many recent transactions on several keys, or on too large ones, that have yet to reach a second region; retry later")

// onKey returns a request as it would be if its key were another.
func onKey(request *command.Request, key []byte) *command.Request {
	other := *request
	other.Key = key
	return &other
}

// whenOthersCached is whenCached for the other keys, which are all sent for together.
func (r *Replica) whenOthersCached(c *Call, next func()) {
	var fetches []func(store disk.Store, done func())
	for _, key := range c.otherKeys {
		for _, keys := range [...]*table.Table{r.regional.Table(), r.agreed.Table()} {
			if !keys.Cached(key) {
				fetches = append(fetches, func(store disk.Store, done func()) { keys.FetchFor(store, c.User, key, done) })
			}
		}
	}
	if len(fetches) == 0 {
		next()
		return
	}
	r.fetch(c, func(store disk.Store, _ string, _ []byte, done func()) {
		awaited := len(fetches)
		for _, start := range fetches {
			start(store, func() {
				if awaited--; awaited == 0 {
					done()
				}
			})
		}
	}, next)
}

// otherOffers is what a call brings for its other keys.
type otherOffers struct {
	offers []otherOffer
	shown  map[string]hlc.Vector
	// dependencies joins the offers' vectors, and agreedVector those of the keys' agreed copies.
	dependencies, agreedVector hlc.Vector
	parts                      int
}

type otherOffer struct {
	key, encoded []byte
	receipts     *listing
}

// priceOthers returns what a call's other keys cost, as strongCost and likelyLoad do. It reports false if
// any of them may lack a write that the strong log has lost.
func (r *Replica) priceOthers(c *Call) (cost time.Duration, copiedBytes int, whole bool) {
	if len(c.otherKeys) == 0 {
		return 0, 0, true
	}
	steps := c.Steps()
	for _, key := range c.otherKeys {
		ours, theirs := r.regional.Record(key), r.agreed.Record(key)
		if r.orphans.mayLack(key, theirs) {
			return 0, 0, false
		}
		cost += 2 * (evaluate.ScanCost(ours) + evaluate.ScanCost(theirs))
		cost += 2 * max(evaluate.CostOnKey(ours, key, steps, c.Watching()), evaluate.CostOnKey(theirs, key, steps, c.Watching()))
		if c.Operation.Writes() {
			copiedBytes += max(0, theirs.Size()-ours.Size())
		} else {
			copiedBytes += max(ours.Size(), theirs.Size())
		}
	}
	return cost, copiedBytes, true
}

// offerOthers encodes each offer at once, since the next key takes its record's place.
func (r *Replica) offerOthers(c *Call) (others otherOffers) {
	if len(c.otherKeys) == 0 {
		return others
	}
	others.shown = make(map[string]hlc.Vector, len(c.otherKeys))
	for _, key := range c.otherKeys {
		ours, theirs := r.regional.Record(key), r.agreed.Record(key)
		offer := r.offerOf(c, key, ours, theirs)
		others.shown[string(key)] = offer.Shown
		others.dependencies = others.dependencies.Join(offer.Vector)
		others.agreedVector = others.agreedVector.Join(theirs.Vector())
		others.parts += len(offer.Delta.Parts)
		others.offers = append(others.offers, otherOffer{key, agreed.EncodeOther(offer), r.listReceipts(offer.Delta)})
	}
	return others
}

// size leaves out the receipts, which are small.
func (o *otherOffers) size() (bytes int) {
	for _, offer := range o.offers {
		bytes += len(offer.encoded)
	}
	return bytes
}

func (o *otherOffers) receiptsAwaitedUntil() (until time.Duration) {
	for _, offer := range o.offers {
		until = max(until, offer.receipts.awaitedUntil)
	}
	return until
}

// before returns an operation for the first key with these offers, if there are any.
func (o *otherOffers) before(operation []byte) []byte {
	if len(o.offers) == 0 {
		return operation
	}
	var encoded agreed.OtherOffers
	for _, offer := range o.offers {
		encoded.Add(offer.key, offer.encoded, offer.receipts.Receipts)
	}
	return encoded.Before(operation)
}

// publishEach answers a call once each of its keys has been published as if for a call of its own. Those that are tied share a bundle.
func (r *Replica) publishEach(c *Call, reply []byte) {
	expectsEcho := c.expectsEcho
	readEach(c, c.keys(), func(part *Call) {
		part.expectsEcho = expectsEcho && !costlyToCompare(r.agreed.Table().Known(part.Key), r.regional.Table().Known(part.Key))
		r.publish(part, []byte("+"))
	}, func(seen hlc.Vector) { c.Done(r.answer(c.Request, reply, seen)) })
}

func (c *Call) keys() [][]byte { return slices.Concat([][]byte{c.Key}, c.otherKeys) }

// readEach starts a read for each of some of a call's keys, and runs next with the join of their pasts.
// If any of them fails or is rerouted, so is the call, once they have all ended.
func readEach(c *Call, keys [][]byte, start func(part *Call), next func(seen hlc.Vector)) {
	remaining, seen := len(keys), hlc.Vector{}
	var failure *command.Error
	var rerouted bool
	finish := func() {
		switch remaining--; {
		case remaining > 0:
		case rerouted:
			retry(c, consensus.Dropped, failure)
		case failure != nil:
			c.Fail(failure)
		default:
			next(seen)
		}
	}
	done := func(response command.Response) {
		seen = seen.Join(response.Past.Vector)
		if response.Error != nil {
			failure = response.Error
		}
		finish()
	}
	reroute := func(_ *Call, reason *command.Error) {
		failure, rerouted = reason, true
		finish()
	}
	for _, key := range keys {
		request := &command.Request{Level: c.Level, Timeout: c.Timeout, User: c.User, Timeline: c.Timeline}
		request.Command = command.Command{Operation: command.Exists, Key: key}
		start(&Call{Call: call.Call{Request: request, Deadline: c.Deadline, Done: done}, Reroute: reroute, BeganAt: c.BeganAt})
	}
}

const (
	// mostMerged is the effort of the keys that are merged together, beside one that is larger.
	mostMerged = table.EntryEffort / 2
	// mostCompared bounds what a transaction goes through in one event to find its offers.
	mostCompared = 4 * table.EntryEffort
)

var errKeysKeepChanging = command.Errorf(command.Overloaded,
	"too many of this transaction's keys are large and have recent weaker writes; retry, or use fewer of them")

// mergesAhead reports whether a transaction has too much to compare or to merge at once. Its keys are then merged a few
// at a time, by strong reads of their own, and it is offered again. That is done once for each, since they may be busy.
func (r *Replica) mergesAhead(c *Call) bool {
	if len(c.otherKeys) == 0 {
		return false
	}
	keys := c.keys()
	compared, merged := make([]int, len(keys)), make([]int, len(keys))
	for index, key := range keys {
		if ours, theirs := r.regional.Table().Known(key), r.agreed.Table().Known(key); !ours.SameElements(theirs) {
			compared[index], merged[index] = ours.EffortToCompare(theirs), ours.LeastEffortToMerge(theirs)
		}
	}
	efforts, tooMuchToCompare := merged, besideLargest(compared) > mostCompared
	if tooMuchToCompare || c.mergesMuch {
		efforts = compared
	} else if besideLargest(merged) <= mostMerged {
		return false
	}
	var batch [][]byte
	through := c.mergedAhead
	for effort := 0; through < len(keys) && effort < mostMerged; through++ {
		if efforts[through] > lightBytes {
			effort += efforts[through]
			batch = append(batch, keys[through])
		}
	}
	if len(batch) == 0 {
		if tooMuchToCompare {
			c.Fail(errKeysKeepChanging)
		}
		return tooMuchToCompare
	}
	r.Counters["keys merged ahead of their transactions"] += uint64(len(batch))
	readEach(c, batch, func(part *Call) {
		if !r.Serve(part) {
			part.Reroute(part, errRepairing)
		}
	}, func(hlc.Vector) {
		c.mergedAhead = through
		r.serveAgain(c, errKeysKeepChanging)
	})
	return true
}

// offersTooMuch reports whether a transaction must merge its keys ahead after all, since their sizes hid how much they differ.
func (r *Replica) offersTooMuch(c *Call, others *otherOffers) bool {
	const mostParts = 1 << 16
	if c.mergesMuch || others.parts <= mostParts {
		return false
	}
	c.mergesMuch, c.mergedAhead = true, 0
	r.serveAgain(c, errKeysKeepChanging)
	return true
}

func besideLargest(efforts []int) int {
	total := 0
	for _, effort := range efforts {
		total += effort
	}
	return total - slices.Max(efforts)
}

// lastAttempt returns when a call should no longer start again. A write that did might end in doubt.
func (c *Call) lastAttempt() time.Duration {
	if c.Operation.Writes() {
		return c.lastStart()
	}
	return c.Deadline - c.Timeout/8
}

// serveAgain starts a call from the beginning, if it has time.
func (r *Replica) serveAgain(c *Call, reason *command.Error) {
	if r.Clock.Elapsed() >= c.lastAttempt() {
		c.Fail(reason)
	} else if !r.Serve(c) {
		c.Reroute(c, reason)
	}
}
