package shop

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

var (
	takeOneOrNone = bytes.Fields([]byte("BYINT -1 LBOUND 0"))
	ifAbsent      = []byte("NX")
	ifEqual       = []byte("IFEQ")
)

// One confirmation in this many names the wrong old value, and must be refused.
const mistakenHoldOdds = 16

// loadedStock keeps one item in sixteen scarce, so every run sells some out.
func (s *Shop) loadedStock(item int) int64 {
	switch {
	case item == s.hotItem():
		return s.options.FlashStock
	case item%16 == 7:
		return 3
	}
	return 1_000_000
}

func (p *page) aboutStock(item int) {
	p.item, p.sold = item, p.shop.stock[item].sold.Load()
	p.about("stock", item)
}

func (p *page) readStock() {
	p.aboutStock(p.drawItem())
	p.send(request{level: command.Strong, then: (*page).sawStock}, "GET")
}

func (p *page) sawStock(value resp.Value) {
	if left, isCount := parseCount(value); isCount {
		p.checkStock(left, 0)
	} else {
		p.wrong(checkValue, "got %.60v", value)
	}
	p.nextErrand()
}

// checkStock holds an answer to linearizability: stock only falls, so it is at
// most what any answer said before this request left, less what it took itself.
func (p *page) checkStock(left int64, taken int32) {
	stock := &p.shop.stock[p.item]
	least, most := int64(0), stock.opening-int64(p.sold+taken)
	if p.shop.mayHaveLapsed(p.item) {
		most = stock.opening - int64(taken)
	}
	if p.shop.alone() {
		least = max(0, stock.opening-int64(stock.possible.Load()))
	}
	if left < least || left > most {
		p.wrong(checkStock, "%d are left after taking %d; expected %d to %d", left, taken, least, most)
		return
	}
	stock.noteSold(int32(stock.opening - left))
}

func (p *page) buyInFlashSale() {
	if p.shop.options.Reserve > 0 {
		p.reserve(p.shop.hotItem(), p.shop.options.Reserve, (*page).reservedInFlashSale)
		return
	}
	p.takeStock(p.shop.hotItem(), (*page).boughtInFlashSale)
}

func (p *page) boughtInFlashSale(value resp.Value) {
	p.checkTaken(value)
	p.nextErrand()
}

// checkOut takes stock, places a hold and confirms it. An item that is sold out
// gets its hold too, as a back order, so the mix does not drift during a run.
func (p *page) checkOut() {
	if p.shop.options.Reserve > 0 || p.shop.features != nil {
		p.reserve(p.drawItem(), checkoutReservation, (*page).placeOrder)
		return
	}
	p.takeStock(p.drawItem(), (*page).placeHold)
}

func (p *page) takeStock(item int, then func(*page, resp.Value)) {
	p.aboutStock(item)
	p.shop.stock[item].possible.Add(1)
	p.send(request{level: command.Strong, write: true, once: true, then: then, otherwise: (*page).takeFailed},
		"INCREX", takeOneOrNone...)
}

func (p *page) takeFailed(inDoubt bool) { p.shop.stock[p.item].failed(inDoubt) }

func (p *page) checkTaken(value resp.Value) {
	stock, parts := &p.shop.stock[p.item], value.Elements
	switch {
	case len(parts) == 2 && parts[1].Integer == -1:
		stock.certain.Add(1)
		p.checkStock(parts[0].Integer, 1)
	case len(parts) == 2 && parts[1].Integer == 0 && parts[0].Integer == 0:
		stock.failed(false)
		p.checkStock(0, 0)
	default:
		p.wrong(checkStock, "taking one gave %.60v", value)
	}
}

func (p *page) placeHold(value resp.Value) {
	p.checkTaken(value)
	p.sendHold((*page).confirmHold)
}

func (p *page) sendHold(then func(*page, resp.Value)) {
	p.key = p.uniqueName(p.key, "hold:")
	p.written = p.nextVersion()
	p.hold = stamp(p.hold, p.key, nil, p.written, p.shop.options.Hold, p.random)
	p.send(request{level: command.Strong, write: true, once: true, then: then}, "SET", p.hold, ifAbsent)
}

func (p *page) confirmHold(value resp.Value) {
	if value.Kind == resp.Nil {
		p.wrong(checkHold, "SET NX was refused on a new key")
		p.nextErrand()
		return
	}
	if p.shop.options.ReadBack {
		p.placed = &placedHold{bytes.Clone(p.key), p.written}
		p.holds = append(p.holds, p.placed)
	}
	p.written = p.nextVersion()
	expected, then := p.hold, (*page).confirmedHold
	if p.random.IntN(mistakenHoldOdds) == 0 {
		expected, then = p.hold[1:], (*page).mistookHold
	}
	p.send(request{level: command.Strong, write: true, once: true, then: then},
		"SET", p.stamped(nil, p.written, p.shop.options.Hold), ifEqual, expected)
}

func (p *page) confirmedHold(value resp.Value) {
	if value.Kind == resp.Nil {
		p.wrong(checkHold, "SET IFEQ was refused with the right old value")
	} else if p.placed != nil {
		p.placed.version = p.written
	}
	p.nextErrand()
}

func (p *page) mistookHold(value resp.Value) {
	if value.Kind != resp.Nil {
		p.wrong(checkHold, "SET IFEQ was accepted with the wrong old value")
	}
	p.nextErrand()
}
