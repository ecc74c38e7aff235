package transfer

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// mostAhead bounds the pages of one copy that have been sent unasked, and so what its receiver holds.
	mostAhead = 16
	// tolerableQueue is how much longer than at its best a round trip may take, or an eighth of it if that is more.
	tolerableQueue = 2 * time.Millisecond
)

// Allowance counts the bytes that a node has sent unasked, and has yet to be asked for. Any lane may use it.
type Allowance struct {
	// MostBytes bounds them. It must not change once the allowance is in use.
	MostBytes int64
	usedBytes atomic.Int64
}

// sentAhead is the source's side of a window.
type sentAhead struct {
	allowance *Allowance
	pages     []sentPage // in order
	most      int
}

type sentPage struct {
	from  []byte
	bytes int
}

// note takes a request, and reports whether its page is already on its way.
func (a *sentAhead) note(request Request) (onItsWay bool) {
	a.most = int(min(request.Ahead, mostAhead))
	index := slices.IndexFunc(a.pages, func(page sentPage) bool { return bytes.Equal(page.from, request.From) })
	if index < 0 || request.Again {
		a.forget(len(a.pages))
		return false
	}
	a.forget(index + 1)
	return true
}

// admit reports whether a page may be sent unasked, and if so counts it as sent.
func (a *sentAhead) admit(page *Page) bool {
	if a.allowance == nil || len(a.pages) >= a.most || a.allowance.usedBytes.Load() >= a.allowance.MostBytes {
		return false
	}
	a.allowance.usedBytes.Add(int64(len(page.Rows)))
	a.pages = append(a.pages, sentPage{page.From, len(page.Rows)})
	return true
}

func (a *sentAhead) forget(count int) {
	for _, page := range a.pages[:count] {
		a.allowance.usedBytes.Add(-int64(page.bytes))
	}
	a.pages = slices.Delete(a.pages, 0, count)
}

// window is the receiver's side. It grows by a page with each that comes, and halves when the round trip shows a queue,
// since everything else that the two nodes have to say waits in that queue too. A repeat closes it.
type window struct {
	trip     func() time.Duration
	bestTrip time.Duration
	pages    int
	serial   uint64
	early    []Page // in the order of their rows
}

func newWindow(trip func() time.Duration) *window {
	return &window{trip: trip, bestTrip: math.MaxInt64}
}

func (w *window) adjust() {
	trip := w.trip()
	w.bestTrip = min(w.bestTrip, trip)
	if trip > w.bestTrip+max(tolerableQueue, w.bestTrip/8) {
		w.pages /= 2
	} else {
		w.pages = min(w.pages+1, mostAhead)
	}
}

func (w *window) describe(request *Request, again bool) {
	if again {
		w.pages = 0
	}
	w.serial++
	request.Serial = w.serial
	request.Ahead = uint64(w.pages)
	request.Again = again
}

// keep holds a whole page until it is awaited. If there are too many, the one that would be needed last goes.
func (w *window) keep(page Page) {
	if page.Stalled || page.Skip > 0 || page.Rest > 0 {
		return
	}
	index, held := w.search(page.From)
	if !held {
		w.early = slices.Insert(w.early, index, page)
	}
	if len(w.early) > mostAhead {
		w.early = slices.Delete(w.early, mostAhead, len(w.early))
	}
}

// take also drops the pages that have been passed.
func (w *window) take(from []byte) (page Page, found bool) {
	passed, found := w.search(from)
	if found {
		page = w.early[passed]
		passed++
	}
	w.early = slices.Delete(w.early, 0, passed)
	return page, found
}

func (w *window) search(from []byte) (index int, found bool) {
	return slices.BinarySearchFunc(w.early, from, func(page Page, from []byte) int { return bytes.Compare(page.From, from) })
}
