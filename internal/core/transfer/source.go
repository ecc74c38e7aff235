package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Frozen is something to be copied.
type Frozen struct {
	View   disk.View
	Prefix []byte
	Header []byte
	// End, unless nil, is the key before which the rows under Prefix are cut off.
	End []byte
	// Scan, unless nil, takes the place of the rows under Prefix. It visits rows in the order of their names, outside the core.
	Scan func(from []byte, visit func(name, value []byte) bool)
}

func (f *Frozen) scan(from []byte, visit func(name, value []byte) bool) {
	if f.Scan != nil {
		f.Scan(from, visit)
		return
	}
	span := disk.Span{Start: slices.Concat(f.Prefix, from), End: f.End}
	if f.End == nil {
		span.End = disk.Prefixed(f.Prefix).End
	}
	if len(from) > 0 && from[0] >= disk.FileForm {
		span.Start = f.Prefix
		if files, can := disk.InFiles(f.View); can {
			files.ScanFiles(f.Prefix, span, from, visit)
		}
		return
	}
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
	// Ship, unless nil, takes the place of Send for a page that has rows. That page is not sent again until it has Passed.
	Ship   func(topology.NodeID, Page) peers.Shipment
	Passed func(peers.Shipment) bool
	// Allowance is shared by all the node's sources. If it is nil, no page is sent unasked.
	Allowance *Allowance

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
	serial  uint64 // of the latest request
	ahead   sentAhead
	latest  Request        // answered or not
	shipped peers.Shipment // the last page
}

// Serve answers a request.
func (s *Source) Serve(from topology.NodeID, request Request) {
	request.From = bytes.Clone(request.From)
	index := slices.IndexFunc(s.sessions, func(open *session) bool { return open.id == request.Session })
	if index >= 0 {
		s.serveWithin(s.sessions[index], request)
	} else if request.Opens && request.Skip == 0 {
		s.open(from, request)
	}
}

func (s *Source) open(from topology.NodeID, request Request) {
	s.close(func(open *session) bool { return open.receiver == from })
	if len(s.sessions) == mostSessions {
		return
	}
	opened := &session{
		id: request.Session, receiver: from, usedAt: s.Clock.Elapsed(), openedAt: s.Clock.Elapsed(),
		asked: &request, latest: request, serial: request.Serial, ahead: sentAhead{allowance: s.Allowance},
	}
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

func (s *Source) serveWithin(open *session, request Request) {
	open.usedAt = s.Clock.Elapsed()
	if request.Stalled || (request.Serial != 0 && request.Serial <= open.serial) {
		return
	}
	open.serial = request.Serial
	repeated := bytes.Equal(open.latest.From, request.From)
	onlySlow := repeated && open.asked == nil && open.latest.Skip == request.Skip && s.Ship != nil && !s.Passed(open.shipped)
	if onlySlow || repeated && open.asked != nil {
		s.Send(open.receiver, Page{Request: Request{Session: open.id, Stalled: true, From: request.From}})
	}
	if onlySlow {
		return
	}
	open.asked, open.latest = &request, request
	onItsWay := open.ahead.note(request)
	if onItsWay {
		open.asked = nil
	}
	s.answer(open)
}

func (s *Source) answer(to *session) {
	mostBytes := max(pagesInPiece*s.PageBytes, leastPieceBytes)
	switch page := to.ready; {
	case to.View == nil || to.reading:
	case to.asked == nil:
		if page != nil && len(page.Rows) <= mostBytes && to.ahead.admit(page) {
			s.sendAndReadOn(to, page.piece(0, mostBytes))
		}
	case page == nil || !bytes.Equal(page.From, to.asked.From):
		s.readLater(to, *to.asked)
	default:
		piece := page.piece(to.asked.Skip, mostBytes)
		to.asked = nil
		if piece.Rest > 0 {
			s.ship(to, piece)
		} else {
			s.sendAndReadOn(to, piece)
		}
	}
}

func (s *Source) ship(to *session, page Page) {
	if s.Ship == nil {
		s.Send(to.receiver, page)
	} else {
		to.shipped = s.Ship(to.receiver, page)
	}
}

// sendAndReadOn sends the page that was ready, or its last piece.
func (s *Source) sendAndReadOn(to *session, page Page) {
	to.ready = nil
	s.ship(to, page)
	if len(page.Next) > 0 {
		s.readLater(to, Request{Session: to.id, From: page.Next})
	} else {
		to.openedAt = s.Clock.Elapsed()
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
		return s.Clock.Since(open.usedAt) > Patience(max(0, open.usedAt-open.openedAt))
	})
}

// Close ends every transfer.
func (s *Source) Close() { s.close(func(*session) bool { return true }) }

func (s *Source) close(doomed func(*session) bool) {
	s.sessions = slices.DeleteFunc(s.sessions, func(open *session) bool {
		open.closed = doomed(open)
		if !open.closed {
			return false
		}
		open.ahead.forget(len(open.ahead.pages))
		if open.View != nil && !open.reading {
			open.View.Close()
		}
		return true
	})
}
