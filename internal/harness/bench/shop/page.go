package shop

import (
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
)

// session is someone who carries a token.
type session struct {
	token   []byte
	region  hlc.Region
	wroteAt time.Time
	// newestMessage is the latest entry of the thread that the token includes.
	newestMessage command.EntryID
}

// shopper is a user, and what the user's token is known to include.
type shopper struct {
	session
	user    int
	readyAt time.Time
	cart    cart
	seen    [8]sighting
	// messages has the acknowledged entries of the user's thread, if they are to be read back.
	messages []command.EntryID
	// belongings is nil until an errand needs it.
	belongings *belongings
}

// page is a state machine that runs errands back to back, one request at a
// time. Each step sends a request and names the step that takes its answer.
type page struct {
	*worker
	shopper     *shopper // nil for a lone request
	errandsLeft int
	// actor sends the requests: the shopper, or guest.
	actor *session
	guest session

	call    driver.Call
	key     []byte
	request request
	class   report.Class
	due     time.Time

	// What the current errand is about.
	item    int
	line    int
	written uint64 // the version being written, or that of the price just read
	sold    int32  // how much of the item was known to be sold before the request
	hold    []byte
	placed  *placedHold // nil unless holds are to be read back
	score   int64       // the item's, after the shopper raised it
	sent    time.Time   // no later than the latest request about the login
	// reservation is the id of the latest RESERVE, and reserved whether that took any.
	reservation []byte
	reserved    bool
}

// request says how to send a command and what follows it.
type request struct {
	level command.Level
	write bool
	once  bool
	fresh time.Duration
	// row, unless zero, is the request's class in a run that times each feature.
	row report.Class
	// alsoToken is merged with the actor's.
	alsoToken []byte
	then      func(*page, resp.Value)
	// otherwise, if set, hears of a failure. The errand ends either way.
	otherwise func(p *page, inDoubt bool)
}

func (p *page) nextErrand() {
	if p.errandsLeft == 0 {
		p.closePage(p)
		return
	}
	p.errandsLeft--
	p.actor = &p.shopper.session
	next := p.shop.plan.draw(p.random)
	if p.rushing && !next.writes {
		p.nextErrand()
		return
	}
	next.start(p)
}

// actAsGuest sends the rest of the errand from region, on a copy of token.
func (p *page) actAsGuest(token []byte, region hlc.Region) {
	p.guest = session{token: append(p.guest.token[:0], token...), region: region}
	p.actor = &p.guest
}

// about sets the key of the requests that follow.
func (p *page) about(kind string, number int) { p.key = p.shop.key(p.key, kind, number) }

func (p *page) send(r request, verb string, arguments ...[]byte) {
	r.level = p.adjust(r.level)
	guarantee := driver.Guarantee{Level: r.level, Token: p.actor.token, Fresh: r.fresh}
	if r.once || (r.write && p.shop.options.Once) {
		p.once = p.uniqueName(p.once, "")
		guarantee.Once = p.once
	}
	if len(r.alsoToken) > 0 {
		p.token = append(append(append(p.token[:0], p.actor.token...), ','), r.alsoToken...)
		guarantee.Token = p.token
	}
	p.request = r
	p.call.Region = p.actor.region
	p.class, p.call.Lane = p.classify(r)
	if r.row != 0 && p.shop.features != nil && p.shopper != nil {
		p.class = r.row
	}
	p.call.Encode(guarantee, verb, p.key, arguments...)
	p.loop.Send(&p.call)
}

// adjust applies the options that change a request's level. They leave the hot count alone.
func (p *page) adjust(level command.Level) command.Level {
	switch {
	case p.shop.promotion > 0 && p.shopper != nil && p.random.Float64() < p.shop.promotion:
		return command.Strong
	case level == command.Causal && p.shop.options.CausalAsEventual:
		return command.Eventual
	}
	return level
}

func (p *page) classify(r request) (report.Class, driver.Lane) {
	switch {
	case p.actor.region != p.region:
		return report.Crossed, driver.Slow
	case r.fresh > 0:
		return report.FreshRead, driver.Slow
	case r.level == command.Eventual && r.write:
		return report.EventualWrite, driver.Writes
	case r.level == command.Eventual:
		return report.EventualRead, driver.Reads
	case r.level == command.Causal && r.write:
		return report.CausalWrite, driver.Writes
	case r.level == command.Causal:
		return report.CausalRead, driver.Reads
	case !r.write:
		return report.StrongRead, driver.Slow
	case p.shopper == nil:
		return report.FlashSale, driver.Slow
	case p.due.Sub(p.actor.wroteAt) < report.Recent:
		return report.StrongWriteAfterWrite, driver.Slow
	}
	return report.StrongWrite, driver.Slow
}

func (p *page) answered(reply *driver.Reply) {
	now := p.loop.Now()
	p.samples = append(p.samples, report.Sample{
		Class: p.class, Region: p.call.Region, From: p.region, Slot: slot.Of(p.key),
		Due: p.due, Latency: now.Sub(p.due), Error: reply.Error,
	})
	p.due = now
	if reply.Error != nil {
		if p.request.otherwise != nil {
			p.request.otherwise(p, reply.InDoubt())
		}
		p.nextErrand()
		return
	}
	p.actor.token = append(p.actor.token[:0], reply.Token...)
	if p.request.write {
		p.actor.wroteAt = now
	}
	p.request.then(p, reply.Value)
}

// ordered reports whether the answer in hand had to include all of the token.
func (p *page) ordered() bool {
	return p.request.level != command.Eventual && !p.shop.options.CausalAsEventual
}

// wrong reports that the answer in hand failed a check.
func (p *page) wrong(check, format string, arguments ...any) {
	p.shop.reportWrong(check, "%s, %v %s in %s: %s", p.loop.Now().Format("15:04:05.000"),
		p.request.level, p.key, p.shop.cluster.Regions[p.call.Region], fmt.Sprintf(format, arguments...))
}

// versionOf checks a value of the current key and returns its version. It is
// not found if the value is wrong, or missing from a copy that may lag.
func (p *page) versionOf(field []byte, value resp.Value) (version uint64, found bool) {
	if value.Kind == resp.Nil && !p.ordered() {
		return 0, false
	}
	version, intact := unstamp(p.key, field, value.Bytes)
	if !intact {
		p.wrong(checkValue, "got %.60v", value)
	}
	return version, intact
}

// stamped returns a value for the current key. It lasts until the worker's next one.
func (p *page) stamped(field []byte, version uint64, size Size) []byte {
	p.value = stamp(p.value, p.key, field, version, size, p.random)
	return p.value
}
