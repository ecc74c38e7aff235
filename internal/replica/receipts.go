package replica

import (
	"time"

	"github.com/quayside/tidemark/internal/agreed"
	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/consensus"
	"github.com/quayside/tidemark/internal/once"
)

// Past either of these bounds an offer goes without its key's receipts. That is safe, and matters
// only if two regions then lose their disks, so no request is refused or kept long for it.
const (
	mostListings    = 64
	listingPatience = 20 * time.Millisecond
)

// listing is the receipts that are being read for an offer.
type listing struct {
	once.List
	awaitedUntil time.Duration // zero once there is nothing to wait for
}

// listReceipts must be called in the same event in which the offer's cells were taken.
func (r *Replica) listReceipts(offer cell.Delta) *listing {
	l := new(listing)
	if len(offer.Parts) == 0 || r.listings == mostListings {
		return l
	}
	l.awaitedUntil = r.Clock.Elapsed() + listingPatience
	r.listings++
	r.regional.ListReceipts(r.State, offer.Key, func(list once.List) {
		*l = listing{List: list}
		r.listings--
		r.fetches++
	})
	return l
}

func (l *listing) addTo(operation []byte) []byte {
	if l.Whole {
		if fuller := agreed.WithReceipts(operation, l.List); len(fuller) <= consensus.MaxCommandBytes {
			return fuller
		}
	}
	return operation
}
