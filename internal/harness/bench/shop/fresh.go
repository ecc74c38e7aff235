package shop

import (
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

const freshness = 500 * time.Millisecond

// acknowledged is two versions of a price. The older has been acknowledged for longer than freshness.
type acknowledged struct {
	older, newer uint64
	newerAt      time.Time
}

// notePrice passes over a version while the last is young, or a busy item would never have one that is due.
func (f *features) notePrice(item int, version uint64, now time.Time) {
	last := f.prices[item].Load()
	if last == nil || now.Sub(last.newerAt) > freshness {
		f.prices[item].Store(&acknowledged{older: f.priceDue(item, now), newer: version, newerAt: now})
	}
}

// priceDue returns a version that a fresh read must include, if it is sent from now on.
func (f *features) priceDue(item int, now time.Time) uint64 {
	last := f.prices[item].Load()
	switch {
	case last == nil:
		return absent
	case now.Sub(last.newerAt) > freshness:
		return last.newer
	}
	return last.older
}

func (p *page) readFreshPrice() {
	p.item = p.drawItem()
	p.written = p.shop.features.priceDue(p.item, p.loop.Now())
	p.about("price", p.item)
	p.send(request{level: command.Eventual, fresh: freshness, then: (*page).sawFreshPrice}, "GET")
}

func (p *page) sawFreshPrice(value resp.Value) {
	version, _ := p.versionOf(nil, value)
	if version < p.written {
		p.wrong(checkFresh, "got version %d, over %v after %d was acknowledged", version, freshness, p.written)
	}
	p.nextErrand()
}

// readItemAtOnce names the listing first, which is the order in which separate reads could miss it.
func (p *page) readItemAtOnce() {
	p.item = p.drawItem()
	p.about("listing", p.item)
	p.field = p.shop.key(p.field, "price", p.item)
	p.send(request{level: command.Causal, row: report.Snapshot, then: (*page).sawItem}, "MGET", p.field)
}

func (p *page) sawItem(value resp.Value) {
	if len(value.Elements) != 2 {
		p.wrong(checkValue, "MGET gave %.60v", value)
		p.nextErrand()
		return
	}
	p.about("price", p.item)
	p.checkPrice(value.Elements[1])
	p.about("listing", p.item)
	p.sawListing(value.Elements[0])
}
