package shop

import (
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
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
	p.send(request{level: command.Strong, write: true, row: report.Reserve, then: then, otherwise: (*page).takeFailed},
		"RESERVE", p.reservation, reserveOne, milliseconds, decimal(within.Milliseconds()))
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
	p.send(request{level: command.Strong, write: true, row: report.Confirm, then: (*page).confirmedReservation},
		"CONFIRM", p.reservation)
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

// tryVoucher reserves the only unit of a new count, and releases it. An item's stock must only fall.
func (p *page) tryVoucher() {
	p.key = p.uniqueName(p.key, "voucher:")
	p.send(request{level: command.Strong, write: true, then: (*page).reserveVoucher}, "SET", reserveOne)
}

func (p *page) reserveVoucher(resp.Value) {
	p.reservation = p.uniqueName(p.reservation, "")
	p.send(request{level: command.Strong, write: true, row: report.Reserve, then: (*page).releaseVoucher},
		"RESERVE", p.reservation, reserveOne, milliseconds, decimal(checkoutReservation.Milliseconds()))
}

func (p *page) releaseVoucher(value resp.Value) {
	if len(value.Elements) != 2 || value.Elements[0].Integer != 0 || value.Elements[1].Integer != 1 {
		p.wrong(checkStock, "reserving the only one gave %.60v", value)
	}
	p.send(request{level: command.Strong, write: true, row: report.Release, then: (*page).releasedVoucher},
		"RELEASE", p.reservation)
}

func (p *page) releasedVoucher(value resp.Value) {
	if value.Integer != 1 {
		p.wrong(checkStock, "RELEASE gave %.60v", value)
	}
	p.send(request{level: command.Causal, then: (*page).sawVoucher}, "GET")
}

func (p *page) sawVoucher(value resp.Value) {
	if left, _ := parseCount(value); left != 1 {
		p.wrong(checkStock, "got %.60v after the only one was released", value)
	}
	p.nextErrand()
}
