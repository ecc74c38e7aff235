package transfer

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Pull is the receiving end of one copy.
type Pull struct {
	clock *hlc.Clock
	send  func(Request)
	// window is nil if each page must be asked for.
	window *window

	request          Request
	header           []byte // of the first page
	pieces           []byte // of the page that is awaited
	rest             uint64 // as in the last of those
	awaiting, spoilt bool
	startedAt        time.Duration
	since            time.Duration // when it began to wait, for the source or for its own disk
	askedAt          time.Duration
	heardAt          time.Duration // since, or any later time at which the source said that it had stalled
}

// Start asks for the first page. Session must be random.
func Start(session uint64, clock *hlc.Clock, send func(Request)) *Pull {
	return StartAt(nil, session, clock, send)
}

// StartAt is Start for a receiver that already has the rows before from.
func StartAt(from []byte, session uint64, clock *hlc.Clock, send func(Request)) *Pull {
	p := &Pull{clock: clock, send: send, startedAt: clock.Elapsed(), request: Request{Session: session, Opens: true, From: from}}
	p.Continue()
	return p
}

// Place is all that it takes to go on with a copy in another process.
type Place struct {
	session, serial uint64
	header, from    []byte
}

// Encode writes the place.
func (p Place) Encode(w *wire.Writer) {
	w.Fixed(p.session)
	w.Uint(p.serial)
	w.Blob(p.header)
	w.Blob(p.from)
}

// DecodePlace reads what Encode wrote.
func DecodePlace(r *wire.Reader) Place { return Place{r.Fixed(), r.Uint(), r.Blob(), r.Blob()} }

// Place returns where the pages end that have been accepted.
func (p *Pull) Place() Place {
	place := Place{session: p.request.Session, header: p.header, from: p.request.From}
	if p.window != nil {
		place.serial = p.window.serial
	}
	return place
}

// Resume asks for the page at a place, with a window as in Widen. There is no answer unless the source still has the session open.
func Resume(place Place, clock *hlc.Clock, send func(Request), trip func() time.Duration) *Pull {
	const laterRequests = 1 << 32 // more than the earlier process can have sent since
	p := &Pull{clock: clock, send: send, startedAt: clock.Elapsed(), header: place.header, window: newWindow(trip)}
	p.request = Request{Session: place.session, From: place.from}
	p.window.serial = place.serial + laterRequests
	p.await(true)
	return p
}

// Widen lets the source send pages ahead. Trip gives the present round trip to it.
// From now on, look for an Early page after each Continue.
func (p *Pull) Widen(trip func() time.Duration) { p.window = newWindow(trip) }

// Early returns the awaited page, to be given to Accept, if it came before it was asked for.
func (p *Pull) Early() (page Page, found bool) {
	if p.window == nil || !p.awaiting {
		return Page{}, false
	}
	return p.window.take(p.request.From)
}

// Accept reports whether page is the one awaited. If so, deal with it and then,
// unless it is the last, call Continue. It gathers pieces itself, and makes the last of them the whole page.
func (p *Pull) Accept(page *Page) bool {
	if page.Session != p.request.Session {
		return false
	}
	if !p.awaiting || !bytes.Equal(page.From, p.request.From) {
		if p.window != nil && bytes.Compare(page.From, p.request.From) >= 0 {
			p.window.keep(*page)
		}
		return false
	}
	if page.Stalled {
		p.heardAt = min(p.clock.Elapsed(), p.since+longestStall)
		return false
	}
	if page.Skip != p.request.Skip {
		return false
	}
	if p.request.Opens && page.Skip == 0 {
		p.header = bytes.Clone(page.Header)
	}
	// A request for the first page that comes very late can make the source freeze again.
	if p.spoilt = !bytes.Equal(page.Header, p.header) || page.Skip > 0 && uint64(len(page.Rows))+page.Rest != p.rest; p.spoilt {
		return false
	}
	if page.Rest > 0 {
		p.pieces, p.rest = append(p.pieces, page.Rows...), page.Rest
		p.request.Skip = uint64(len(p.pieces))
		p.Continue()
		return false
	}
	if page.Skip > 0 {
		page.Rows, p.pieces = append(p.pieces, page.Rows...), nil
	}
	p.awaiting, p.since, p.askedAt = false, p.clock.Elapsed(), p.clock.Elapsed()
	p.request = Request{Session: p.request.Session, From: bytes.Clone(page.Next)}
	if p.window != nil {
		p.window.adjust()
	}
	return true
}

// Continue asks for the next page.
func (p *Pull) Continue() { p.await(false) }

func (p *Pull) await(again bool) {
	now := p.clock.Elapsed()
	p.awaiting, p.since, p.heardAt = true, now, now
	p.ask(again)
}

func (p *Pull) ask(again bool) {
	request := p.request
	if p.window != nil {
		p.window.describe(&request, again)
	}
	p.askedAt = p.clock.Elapsed()
	p.send(request)
}

// ContinueAt is Continue for a receiver that wants the same checkpoint's rows from some other name on, even after the last page.
func (p *Pull) ContinueAt(from []byte) {
	jumps := !bytes.Equal(from, p.request.From)
	p.request.From = from
	p.await(jumps)
}

// Tick repeats an unanswered request, or says why there is none, and reports whether the source is still worth waiting for.
func (p *Pull) Tick() bool {
	stalled := !p.awaiting && len(p.request.From) > 0 && p.clock.Since(p.since) < longestStall
	switch {
	case p.clock.Since(p.askedAt) <= repeatAfter:
	case p.awaiting:
		p.ask(true)
	case stalled:
		p.askedAt = p.clock.Elapsed()
		p.send(Request{Session: p.request.Session, Stalled: true, From: p.request.From})
	}
	return !p.spoilt && (!p.awaiting || p.clock.Since(p.heardAt) < Patience(p.since-p.startedAt))
}
