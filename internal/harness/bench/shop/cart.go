package shop

import (
	"math"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// cart is what a cart must hold. Only its owner writes it, so this is exact.
type cart struct {
	// lines has the version of each field, whose name is its index.
	lines []uint64
	// doubtful is the writes that may land at any later time. A cart that has any is no longer exact.
	doubtful []lineWrite
	changed  bool // by an acknowledged write
}

// lineWrite gives one line a version, or removes it.
type lineWrite struct {
	line    int
	version uint64
}

func (c *cart) inDoubt() bool { return len(c.doubtful) > 0 }

// mayHave reports whether a line may end with a version: that of its last acknowledged write, or of one in doubt.
func (c *cart) mayHave(line int, version uint64) bool {
	return c.lines[line] == unknown || c.lines[line] == version || slices.Contains(c.doubtful, lineWrite{line, version})
}

const (
	absent  = 0
	unknown = math.MaxUint64 // left by an earlier run, and learnt at the first read
)

// usualLines returns about how many lines a user's cart has.
func (s *Shop) usualLines(user int) int { return s.options.CartLines * s.userFactor(user) }

// loadedLines returns how many lines the loader puts in a user's cart.
func (s *Shop) loadedLines(user int) int {
	usual := s.usualLines(user)
	spread := usual / 3
	return usual - spread + int(s.scatter(user)%uint64(2*spread+1))
}

func (s *Shop) openingCart(user int) cart {
	lines, loaded := make([]uint64, 2*s.usualLines(user)+2), s.loadedLines(user)
	for line := range lines {
		if !s.untouched {
			lines[line] = unknown
		} else if line < loaded {
			lines[line] = loadedVersion
		}
	}
	return cart{lines: lines}
}

func (p *page) readCart()   { p.getCart(command.Causal) }
func (p *page) reviewCart() { p.getCart(command.Strong) }

func (p *page) getCart(level command.Level) {
	p.about("cart", p.shopper.user)
	p.send(request{level: level, then: (*page).sawCart}, "HGETALL")
}

func (p *page) sawCart(value resp.Value) {
	defer p.nextErrand()
	lines := p.shopper.cart.lines
	found := p.emptyLines(len(lines))
	if !readLines(found, p.key, value) {
		p.wrong(checkValue, "got %.60v", value)
		return
	}
	if !p.ordered() || p.shopper.cart.inDoubt() {
		return
	}
	for line, version := range found {
		if lines[line] == unknown {
			lines[line] = version
		} else if lines[line] != version {
			p.wrong(checkCart, "line %d has version %d, not %d (0 is absent)", line, version, lines[line])
			return
		}
	}
}

// readLines notes the version of each line of a cart, and reports whether all are intact.
func readLines(versions []uint64, key []byte, cart resp.Value) bool {
	for pairs := cart.Elements; len(pairs) >= 2; pairs = pairs[2:] {
		// The checksum covers the field's name, so an intact line has a good one.
		version, intact := unstamp(key, pairs[0].Bytes, pairs[1].Bytes)
		if !intact {
			return false
		}
		line, _ := strconv.Atoi(string(pairs[0].Bytes))
		versions[line] = version
	}
	return true
}

func (w *worker) emptyLines(count int) []uint64 {
	w.lines = append(w.lines[:0], make([]uint64, count)...)
	return w.lines
}

// changeCart sets any line, or deletes one, which keeps a cart about half full.
func (p *page) changeCart() {
	lines := p.shopper.cart.lines
	p.line = p.random.IntN(len(lines))
	p.about("cart", p.shopper.user)
	p.field = strconv.AppendInt(p.field[:0], int64(p.line), 10)
	change := request{level: command.Causal, write: true, then: (*page).changedCart, otherwise: (*page).changeFailed}
	if p.random.IntN(4) > 0 && lines[p.line] != absent {
		p.written = absent
		p.send(change, "HDEL", p.field)
		return
	}
	p.written = p.nextVersion()
	p.send(change, "HSET", p.field, p.stamped(p.field, p.written, p.shop.options.Line))
}

func (p *page) changedCart(resp.Value) {
	p.shopper.cart.lines[p.line] = p.written
	p.shopper.cart.changed = true
	p.readCart()
}

func (p *page) changeFailed(inDoubt bool) {
	if inDoubt {
		p.shopper.cart.doubtful = append(p.shopper.cart.doubtful, lineWrite{p.line, p.written})
	}
}

func (p *page) clearCart() {
	if p.shop.userFactor(p.shopper.user) > 1 {
		p.changeCart() // or a long run would soon have no outsize cart left
		return
	}
	p.about("cart", p.shopper.user)
	p.send(request{level: command.Causal, write: true, then: (*page).clearedCart, otherwise: (*page).clearFailed}, "DEL")
}

func (p *page) clearedCart(resp.Value) {
	clear(p.shopper.cart.lines)
	p.shopper.cart.changed = true
	p.readCart()
}

func (p *page) clearFailed(inDoubt bool) {
	if !inDoubt {
		return
	}
	for line := range p.shopper.cart.lines {
		p.shopper.cart.doubtful = append(p.shopper.cart.doubtful, lineWrite{line, absent})
	}
}
