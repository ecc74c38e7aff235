package shop

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// An edit gives an item's listing, and then its price, the same new version.
// Each edit depends on the one before, so versions rise in causal order.

// seller is the one writer of an item's listing and price.
type seller struct {
	token   []byte // includes the item's latest write
	version uint64
	// listing and price are the versions that were last acknowledged, or zero.
	listing, price uint64
	// busy is set during an edit. After a write in doubt it stays set, because
	// that write could land after a later one and rightly win.
	busy bool
}

// sighting is the newest of an item that a shopper's token includes.
type sighting struct {
	item           int
	listing, price uint64
}

// sighting returns the shopper's memory of the current item, forgetting another if need be.
func (p *page) sighting() *sighting {
	memory := &p.shopper.seen[p.item%len(p.shopper.seen)]
	if memory.item != p.item {
		*memory = sighting{item: p.item}
	}
	return memory
}

// advance checks a version against the newest that the token includes, and raises that.
func (p *page) advance(newest *uint64, version uint64) {
	if version < *newest && p.ordered() {
		p.wrong(checkBackward, "got version %d with a token that includes %d", version, *newest)
	}
	*newest = max(*newest, version)
}

func (p *page) glanceAtListing() {
	p.item, p.written = p.drawItem(), 0
	p.about("listing", p.item)
	p.send(request{level: command.Eventual, then: (*page).sawListing}, "GET")
}

func (p *page) comparePrice() {
	p.item = p.drawItem()
	p.about("price", p.item)
	p.send(request{level: command.Causal, then: (*page).sawPrice}, "GET")
}

func (p *page) checkPrice(value resp.Value) {
	p.written = 0
	if version, found := p.versionOf(nil, value); found {
		p.written = version
		p.advance(&p.sighting().price, version)
	}
}

func (p *page) sawPrice(value resp.Value) {
	p.checkPrice(value)
	p.about("listing", p.item)
	p.send(request{level: command.Causal, then: (*page).sawListing}, "GET")
}

func (p *page) sawListing(value resp.Value) {
	if version, found := p.versionOf(nil, value); found {
		if version < p.written && p.ordered() {
			p.wrong(checkPrice, "got version %d after a price of version %d", version, p.written)
		}
		p.advance(&p.sighting().listing, version)
	}
	p.nextErrand()
}

func (p *page) editItem() {
	if !p.claimItem() {
		p.nextErrand()
		return
	}
	owner := p.shop.sellers[p.item]
	owner.version = max(owner.version+1, p.nextVersion())
	p.written = owner.version
	p.about("listing", p.item)
	p.send(request{
		level: command.Causal, write: true, alsoToken: owner.token,
		then: (*page).wroteListing, otherwise: (*page).editFailed,
	}, "SET", p.stamped(nil, p.written, p.shop.options.listingSize(p.random)))
}

// claimItem picks, by popularity, one of the worker's items that is not being edited.
func (p *page) claimItem() bool {
	const popularAttempts, attempts = 64, 128
	for attempt := range attempts {
		p.item = p.drawItem()
		if attempt >= popularAttempts {
			p.item = p.random.IntN(p.shop.options.Items/p.itemStride+1)*p.itemStride + p.firstItem
		}
		if p.item%p.itemStride != p.firstItem || p.item >= p.shop.options.Items {
			continue
		}
		if p.shop.sellers[p.item] == nil {
			p.shop.sellers[p.item] = &seller{}
		}
		if owner := p.shop.sellers[p.item]; !owner.busy {
			owner.busy = true
			return true
		}
	}
	return false
}

func (p *page) wroteListing(resp.Value) {
	p.sighting().listing = p.written
	p.shop.sellers[p.item].listing = p.written
	p.rememberEdit()
	p.about("price", p.item)
	p.send(request{level: command.Causal, write: true, then: (*page).wrotePrice, otherwise: (*page).editFailed},
		"SET", p.stamped(nil, p.written, p.shop.options.Line))
}

func (p *page) wrotePrice(resp.Value) {
	p.sighting().price = p.written
	p.shop.sellers[p.item].price = p.written
	if p.shop.features != nil {
		p.shop.features.notePrice(p.item, p.written, p.loop.Now())
	}
	p.rememberEdit()
	p.shop.sellers[p.item].busy = false
	p.nextErrand()
}

func (p *page) rememberEdit() {
	owner := p.shop.sellers[p.item]
	owner.token = append(owner.token[:0], p.actor.token...)
}

func (p *page) editFailed(inDoubt bool) { p.shop.sellers[p.item].busy = inDoubt }
