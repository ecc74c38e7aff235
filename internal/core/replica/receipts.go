package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/once"
)

// Past either of these bounds an offer goes without its key's receipts. That is safe, and matters
// only if two regions then lose their disks, so no request is refused or kept long for it.
const (
	mostListings    = 64
	listingPatience = 20 * time.Millisecond
)

// listing is the receipts that are being read for an offer.
type listing struct {
	agreed.Receipts
	key          []byte
	awaitedUntil time.Duration // zero once there is nothing to wait for
}

// listReceipts must be called in the same event in which the offer's cells were taken.
func (r *Replica) listReceipts(offer cell.Delta) *listing {
	l := &listing{key: offer.Key}
	if len(offer.Parts) == 0 || r.listings == mostListings {
		return l
	}
	l.awaitedUntil = r.Clock.Elapsed() + listingPatience
	r.listings++
	listed := func(receipts agreed.Receipts) {
		l.Receipts, l.awaitedUntil = receipts, 0
		r.listings--
		r.fetches++
	}
	r.regional.ListReceipts(r.State, offer.Key, func(list once.List) {
		if l.List = list; list.Whole && len(list.Rows) > 1 { // a single receipt costs less to send than to look for
			r.agreed.Lacking(r.State, offer.Key, list, listed)
		} else {
			listed(l.Receipts)
		}
	})
	return l
}

func (l *listing) addTo(operation []byte) []byte {
	if fuller := agreed.WithReceipts(operation, l.key, l.Receipts); len(fuller) <= consensus.MaxCommandBytes {
		return fuller
	}
	return operation
}
