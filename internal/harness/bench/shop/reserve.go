package shop

import (
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	// checkoutReservation outlasts any run, so that stock only falls even if a confirmation fails.
	checkoutReservation = 30 * 24 * time.Hour
	// awaitedReservation is the longest for whose release the audit has the patience.
	awaitedReservation = 10 * time.Second
)

var (
	reserveOne   = []byte("1")
	milliseconds = []byte("PX")
)

func (p *page) reserve(item int, within time.Duration, then func(*page, resp.Value)) {
	p.aboutStock(item)
	p.shop.stock[item].possible.Add(1)
	p.reservation = p.uniqueName(p.reservation, "")
	p.send(request{level: command.Strong, write: true, then: then, otherwise: (*page).takeFailed},
		"RESERVE", p.reservation, reserveOne, milliseconds, strconv.AppendInt(nil, within.Milliseconds(), 10))
}

// checkReserved judges the reply as the one that INCREX would have given.
func (p *page) checkReserved(value resp.Value) {
	p.reserved = len(value.Elements) == 2 && value.Elements[1].Integer == 1
	if len(value.Elements) == 2 {
		value.Elements[1].Integer *= -1
	}
	p.checkTaken(value)
}

// reservedInFlashSale walks away.
func (p *page) reservedInFlashSale(value resp.Value) {
	p.checkReserved(value)
	p.nextErrand()
}

func (p *page) placeOrder(value resp.Value) {
	p.checkReserved(value)
	p.sendHold((*page).confirmReservation)
}

func (p *page) confirmReservation(value resp.Value) {
	if value.Kind == resp.Nil {
		p.wrong(checkHold, "SET NX was refused on a new key")
	}
	p.about("stock", p.item)
	p.send(request{level: command.Strong, write: true, then: (*page).confirmedReservation}, "CONFIRM", p.reservation)
}

func (p *page) confirmedReservation(value resp.Value) {
	if (value.Integer == 1) != p.reserved {
		p.wrong(checkStock, "CONFIRM gave %.60v, and whether the id was reserved is %v", value, p.reserved)
	}
	p.nextErrand()
}

// mayHaveLapsed reports whether any of an item's stock may have come back.
func (s *Shop) mayHaveLapsed(item int) bool {
	const margin = time.Second
	return item == s.hotItem() && s.options.Reserve > 0 && time.Since(s.openedAt) > s.options.Reserve-margin
}

// afterLapses corrects the balance of an item's stock for the buyers who walked away.
func (s *Shop) afterLapses(item int, balance Balance) Balance {
	if item == s.hotItem() && s.options.Reserve > 0 && s.options.Reserve <= awaitedReservation {
		return Balance{Opening: balance.Opening}
	}
	if s.mayHaveLapsed(item) {
		balance.Most = 0
	}
	return balance
}
