package replica

import (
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
	remaining, seen := 1+len(c.otherKeys), hlc.Vector{}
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
			c.Done(r.answer(c.Request, reply, seen))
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
	expectsEcho := c.expectsEcho
	for _, key := range append([][]byte{c.Key}, c.otherKeys...) {
		request := &command.Request{Level: c.Level, Timeline: c.Timeline, Command: command.Command{Operation: command.Exists, Key: key}}
		part := &Call{Call: call.Call{Request: request, Deadline: c.Deadline, Done: done}, Reroute: reroute}
		part.expectsEcho = expectsEcho && !costlyToCompare(r.agreed.Table().Known(key), r.regional.Table().Known(key))
		r.publish(part, []byte("+"))
	}
}
