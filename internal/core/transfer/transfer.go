// Package transfer owns the copying of a frozen span of rows from one node to
// another. Snapshots and the repair of a region both use it.
//
// The receiver asks for each page in turn and repeats a request that gets no
// answer, so lost messages only cost time. A request may also allow the source to
// send some of the following pages unasked, which keeps a long link full (window.go).
// The source reads in the background, and holds at most the page that it expects
// to send next. An end that waits for its own disk says so, lest the other take it for dead.
// So does a source that is asked again for a page which is still on its way.
package transfer

import (
	"time"

	"github.com/quayside/tidemark/internal/model/wire"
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

// Patience is how long a copy that has gone on for so long may stand still. The more there is to lose, the longer.
func Patience(lasted time.Duration) time.Duration { return abandonAfter + lasted/4 }

// Request asks for the rows from From on.
type Request struct {
	Session uint64
	// Opens is set in the request for a session's first page.
	Opens bool
	// Stalled, in a request or a page, says only that its sender is waiting for its disk or for the link.
	Stalled bool
	From    []byte
	// Skip is how many bytes of the page's rows have come in earlier pieces.
	Skip uint64

	// The rest is sent only by a receiver that has a window, and is no part of a page.

	// Serial counts the session's requests from one, so that a late one does not send the source back.
	Serial uint64
	// Ahead is how many of the following pages the source may send unasked.
	Ahead uint64
	// Again means that the page must be sent even if it has been.
	Again bool
}

// Encode writes the request.
func (q Request) Encode(w *wire.Writer) {
	q.encodePlace(w)
	if q.Serial != 0 {
		w.Uint(q.Serial)
		w.Uint(q.Ahead)
		w.Bool(q.Again)
	}
}

func (q Request) encodePlace(w *wire.Writer) {
	w.Fixed(q.Session)
	w.Bool(q.Opens)
	w.Bool(q.Stalled)
	w.Blob(q.From)
	w.Uint(q.Skip)
}

// DecodeRequest reads what Encode wrote.
func DecodeRequest(r *wire.Reader) Request {
	q := decodePlace(r)
	if r.More() {
		q.Serial = r.Uint()
		q.Ahead = r.Uint()
		q.Again = r.Bool()
	}
	return q
}

func decodePlace(r *wire.Reader) Request {
	return Request{Session: r.Fixed(), Opens: r.Bool(), Stalled: r.Bool(), From: r.Blob(), Skip: r.Uint()}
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
	p.encodePlace(w)
	w.Blob(p.Header)
	w.Blob(p.Rows)
	w.Blob(p.Next)
	w.Uint(p.Rest)
}

// DecodePage reads what Encode wrote.
func DecodePage(r *wire.Reader) Page {
	return Page{decodePlace(r), r.Blob(), r.Blob(), r.Blob(), r.Uint()}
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
