// Package transfer owns the copying of a frozen span of rows from one node to
// another. Snapshots and the repair of a region both use it.
//
// The receiver pulls one page at a time and repeats a request that gets no
// answer, so lost messages only cost time. The source reads in the background,
// and holds at most the page that it expects to be asked for next. An end
// that waits for its own disk says so, lest the other take it for dead.
package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	repeatAfter  = 500 * time.Millisecond
	abandonAfter = 5 * time.Second
	// longestStall bounds the time for which an end that waits for its disk can keep the other waiting.
	// It outlasts the 20 s after which a node whose disk has hung falls silent.
	longestStall = 25 * time.Second
	// mostSessions bounds a source's open views. Further receivers wait.
	mostSessions = 4
	// A page ends with a whole row, which may be a record of many megabytes. Past this many times the usual size it goes
	// in pieces. As one frame it would silence its link for so long that the receiver gave up, at the same row every time.
	pagesInPiece, leastPieceBytes = 2, 4 << 10
)

// patience is how long a copy that has gone on for so long may stand still. The more there is to lose, the longer.
func patience(lasted time.Duration) time.Duration { return abandonAfter + lasted/4 }

// Request asks for the rows from From on.
type Request struct {
	Session uint64
	// Opens is set in the request for a session's first page.
	Opens bool
	// Stalled, in a request or a page, says only that its sender is waiting for its disk.
	Stalled bool
	From    []byte
	// Skip is how many bytes of the page's rows have come in earlier pieces.
	Skip uint64
}

// Encode writes the request.
func (q Request) Encode(w *wire.Writer) {
	w.Fixed(q.Session)
	w.Bool(q.Opens)
	w.Bool(q.Stalled)
	w.Blob(q.From)
	w.Uint(q.Skip)
}

// DecodeRequest reads what Encode wrote.
func DecodeRequest(r *wire.Reader) Request {
	return Request{r.Fixed(), r.Bool(), r.Bool(), r.Blob(), r.Uint()}
}

// Page answers a Request.
type Page struct {
	Request
	Header []byte // describes the whole copy
	Rows   []byte // for EachRow
	Next   []byte // where the next page starts; empty after the last
	// Rest is how many bytes of its rows are left for later pieces.
	Rest uint64
}

// Encode writes the page.
func (p Page) Encode(w *wire.Writer) {
	p.Request.Encode(w)
	w.Blob(p.Header)
	w.Blob(p.Rows)
	w.Blob(p.Next)
	w.Uint(p.Rest)
}

// DecodePage reads what Encode wrote.
func DecodePage(r *wire.Reader) Page {
	return Page{DecodeRequest(r), r.Blob(), r.Blob(), r.Blob(), r.Uint()}
}

// EachRow visits a page's rows, named without the source's prefix.
func EachRow(rows []byte, visit func(name, value []byte)) {
	for r := wire.NewReader(rows); r.More(); {
		if name, value := r.Blob(), r.Blob(); r.Err() == nil {
			visit(name, value)
		}
	}
}

// Cut returns the two pages that a source would have sent if it stopped after mostRows. It reports false if there are no more than that.
func (p Page) Cut(mostRows int) (first, rest Page, cut bool) {
	r := wire.NewReader(p.Rows)
	for count := 0; count < mostRows && r.More(); count++ {
		_, _ = r.Blob(), r.Blob()
	}
	at := len(p.Rows) - r.Remaining()
	next := r.Blob()
	if r.Err() != nil || len(next) == 0 {
		return first, p, false
	}
	first, rest = p, p
	first.Rows, first.Next = p.Rows[:at], next
	rest.Rows, rest.From = p.Rows[at:], next
	return first, rest, true
}

// Frozen is something to be copied.
type Frozen struct {
	View   disk.View
	Prefix []byte
	Header []byte
	// Scan, unless nil, takes the place of the rows under Prefix. It visits rows in the order of their names, outside the core.
	Scan func(from []byte, visit func(name, value []byte) bool)
}

func (f *Frozen) scan(from []byte, visit func(name, value []byte) bool) {
	if f.Scan != nil {
		f.Scan(from, visit)
		return
	}
	span := disk.Span{Start: slices.Concat(f.Prefix, from), End: disk.Prefixed(f.Prefix).End}
	f.View.Scan(span, disk.Ascending, func(key, value []byte) bool { return visit(key[len(f.Prefix):], value) })
}

// Source serves pages.
type Source struct {
	Clock     *hlc.Clock
	Store     disk.Store
	PageBytes int
	// Freeze calls back, now or later, with a view that the source will close.
	Freeze func(func(Frozen))
	Send   func(topology.NodeID, Page)

	sessions []*session
}

type session struct {
	Frozen
	id       uint64
	receiver topology.NodeID
	usedAt   time.Duration
	openedAt time.Duration // or when the last page was sent, after which there is nothing to lose
	closed   bool

	asked   *Request // and not yet answered
	ready   *Page
	reading bool
}

// Serve answers a request.
func (s *Source) Serve(from topology.NodeID, request Request) {
	request.From = bytes.Clone(request.From)
	if index := slices.IndexFunc(s.sessions, func(open *session) bool { return open.id == request.Session }); index >= 0 {
		open := s.sessions[index]
		if open.usedAt = s.Clock.Elapsed(); request.Stalled {
			return
		}
		if repeated := open.asked != nil && bytes.Equal(open.asked.From, request.From); repeated {
			s.Send(open.receiver, Page{Request: Request{Session: open.id, Stalled: true, From: request.From}})
		}
		open.asked = &request
		s.answer(open)
		return
	}
	if !request.Opens || request.Skip > 0 {
		return
	}
	if s.close(func(open *session) bool { return open.receiver == from }); len(s.sessions) == mostSessions {
		return
	}
	opened := &session{id: request.Session, receiver: from, usedAt: s.Clock.Elapsed(), openedAt: s.Clock.Elapsed(), asked: &request}
	s.sessions = append(s.sessions, opened)
	s.Freeze(func(frozen Frozen) {
		if opened.closed {
			frozen.View.Close()
			return
		}
		opened.Frozen = frozen
		s.answer(opened)
	})
}

func (s *Source) answer(to *session) {
	switch page := to.ready; {
	case to.View == nil || to.reading || to.asked == nil:
	case page == nil || !bytes.Equal(page.From, to.asked.From):
		s.readLater(to, *to.asked)
	default:
		piece := page.piece(to.asked.Skip, max(pagesInPiece*s.PageBytes, leastPieceBytes))
		if to.asked = nil; piece.Rest > 0 {
			s.Send(to.receiver, piece)
			return
		}
		to.ready = nil
		if s.Send(to.receiver, piece); len(page.Next) > 0 {
			s.readLater(to, Request{Session: to.id, From: page.Next})
		} else {
			to.openedAt = s.Clock.Elapsed()
		}
	}
}

func (p Page) piece(skip uint64, mostBytes int) Page {
	rest := p.Rows[min(skip, uint64(len(p.Rows))):]
	p.Skip, p.Rows = skip, rest[:min(len(rest), mostBytes)]
	p.Rest = uint64(len(rest) - len(p.Rows))
	return p
}

func (s *Source) readLater(from *session, request Request) {
	var page Page
	from.reading = true
	disk.ScanLater(s.Store, func() { page = from.read(request, s.PageBytes) }, func() {
		if from.ready, from.reading = &page, false; from.closed {
			from.View.Close()
		} else {
			s.answer(from)
		}
	})
}

func (f *Frozen) read(request Request, mostBytes int) Page {
	page := Page{Request: request, Header: f.Header}
	var rows wire.Writer
	if len(request.From) > 0 { // a page after the first is likely to be full
		rows.Bytes = make([]byte, 0, mostBytes+mostBytes/16)
	}
	f.scan(request.From, func(name, value []byte) bool {
		if len(rows.Bytes) >= mostBytes {
			page.Next = bytes.Clone(name)
			return false
		}
		rows.Blob(name)
		rows.Blob(value)
		return true
	})
	page.Rows = rows.Bytes
	return page
}

// Busy reports whether a copy is under way, or has only just ended.
func (s *Source) Busy() bool { return len(s.sessions) > 0 }

// Tick closes the sessions that have gone quiet.
func (s *Source) Tick() {
	s.close(func(open *session) bool {
		return s.Clock.Since(open.usedAt) > patience(max(0, open.usedAt-open.openedAt))
	})
}

// Close ends every transfer.
func (s *Source) Close() { s.close(func(*session) bool { return true }) }

func (s *Source) close(doomed func(*session) bool) {
	s.sessions = slices.DeleteFunc(s.sessions, func(open *session) bool {
		if open.closed = doomed(open); open.closed && open.View != nil && !open.reading {
			open.View.Close()
		}
		return open.closed
	})
}

// Pull is the receiving end of one copy.
type Pull struct {
	clock *hlc.Clock
	send  func(Request)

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

// Accept reports whether page is the one awaited. If so, deal with it and then,
// unless it is the last, call Continue. It gathers pieces itself, and makes the last of them the whole page.
func (p *Pull) Accept(page *Page) bool {
	if !p.awaiting || page.Session != p.request.Session || !bytes.Equal(page.From, p.request.From) {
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
	return true
}

// Continue asks for the next page.
func (p *Pull) Continue() {
	now := p.clock.Elapsed()
	p.awaiting, p.askedAt, p.since, p.heardAt = true, now, now, now
	p.send(p.request)
}

// ContinueAt is Continue for a receiver that wants the same checkpoint's rows from some other name on, even after the last page.
func (p *Pull) ContinueAt(from []byte) {
	p.request.From = from
	p.Continue()
}

// Tick repeats an unanswered request, or says why there is none, and reports whether the source is still worth waiting for.
func (p *Pull) Tick() bool {
	stalled := !p.awaiting && len(p.request.From) > 0 && p.clock.Since(p.since) < longestStall
	if (p.awaiting || stalled) && p.clock.Since(p.askedAt) > repeatAfter {
		request := p.request
		p.askedAt, request.Stalled = p.clock.Elapsed(), stalled
		p.send(request)
	}
	return !p.spoilt && (!p.awaiting || p.clock.Since(p.heardAt) < patience(p.since-p.startedAt))
}
