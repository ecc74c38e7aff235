package shop

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

const (
	thinkingTime  = 3 * time.Second
	pagesPerVisit = 10
	// maxOpenPages bounds a worker's memory. Pages beyond it are shed, and count as failed.
	maxOpenPages = 50_000
	recordEvery  = 5 * time.Millisecond
)

var errShed = &command.Error{Class: "SHED", Message: "too many pages were open, or every user was in one"}

// worker runs one region's share of the load on one loop.
type worker struct {
	shop   *Shop
	region hlc.Region
	loop   *driver.Loop
	random *rand.Rand

	arrivals         []*arrivals
	rushing, surging bool
	// The worker's users are in a page, thinking between pages, or away.
	thinking, away queue
	// It edits the items firstItem, firstItem+itemStride, and so on.
	firstItem, itemStride int
	hotSpot               int

	open  int // pages and probes
	spare []*page
	// identity and serial make names that no other worker, generator or run uses.
	identity string
	serial   int
	version  uint64
	samples  []report.Sample
	starts   []report.Start
	holds    []*placedHold

	// Scratch space for one request or answer.
	value, field, once, token []byte
	lines                     []uint64
}

// arrivals is a Poisson process.
type arrivals struct {
	perSecond float64
	next      time.Time
	start     func(due time.Time)
}

func newWorker(shop *Shop, region hlc.Region, random *rand.Rand) *worker {
	return &worker{
		shop: shop, region: region, loop: driver.NewLoop(shop.cluster), random: random,
		identity: strconv.FormatUint(rand.Uint64(), 36) + ":",
	}
}

func (w *worker) schedule(perSecond float64, start func(due time.Time)) {
	if perSecond > 0 {
		w.arrivals = append(w.arrivals, &arrivals{perSecond: perSecond, start: start})
	}
}

func (w *worker) run(ctx context.Context, end time.Time, recorder *report.Recorder) error {
	for _, each := range w.arrivals {
		each.next = time.Now().Add(w.gap(each))
	}
	var recordAt time.Time
	began := time.Now()
	return w.loop.Run(ctx, func() bool {
		now := w.loop.Now()
		w.moveHotSpot(now)
		w.rushing = w.shop.options.Rush.includes(now.Sub(began))
		w.surging = w.shop.options.Surge.includes(now.Sub(began))
		for _, each := range w.arrivals {
			for ; !each.next.After(now) && each.next.Before(end); each.next = each.next.Add(w.gap(each)) {
				w.starts = append(w.starts, report.Start{Due: each.next, Late: now.Sub(each.next)})
				each.start(each.next)
			}
		}
		busy := now.Before(end) || w.open > 0
		if now.After(recordAt) || !busy {
			recorder.Add(w.samples)
			recorder.AddStarts(w.starts)
			w.samples, w.starts = w.samples[:0], w.starts[:0]
			recordAt = now.Add(recordEvery)
		}
		return busy
	})
}

func (w *worker) gap(process *arrivals) time.Duration {
	perSecond := process.perSecond
	if w.rushing {
		perSecond *= w.shop.options.Rush.Speed
	}
	if w.surging {
		perSecond *= w.shop.options.Surge.Speed
	}
	return time.Duration(w.random.ExpFloat64() / perSecond * float64(time.Second))
}

// moveHotSpot follows the wall clock, so all generators favour the same items.
func (w *worker) moveHotSpot(now time.Time) {
	if period := w.shop.options.HotSpotPeriod; period > 0 {
		w.hotSpot = int(w.shop.scatter(int(now.UnixNano()/int64(period))) % uint64(w.shop.options.Items))
	}
}

func (w *worker) drawItem() int {
	return (w.shop.zipf.draw(w.random) + w.hotSpot) % w.shop.options.Items
}

func (w *worker) startPage(due time.Time) {
	if w.open >= maxOpenPages || w.thinking.empty() && w.away.empty() {
		w.shed(report.CausalRead, requestsPerPage, due)
		return
	}
	p := w.openPage(due)
	p.shopper, p.errandsLeft = w.nextShopper(due), w.shop.plan.pageLength(w.random)
	p.nextErrand()
}

func (w *worker) startHotView(due time.Time) {
	w.startAlone(due, report.EventualWrite, (*page).countHotView)
}

func (w *worker) startFlashPurchase(due time.Time) {
	w.startAlone(due, report.FlashSale, (*page).buyInFlashSale)
}

// startAlone runs one errand for a visitor who has no history.
func (w *worker) startAlone(due time.Time, class report.Class, errand func(*page)) {
	if w.open >= maxOpenPages {
		w.shed(class, 1, due)
		return
	}
	p := w.openPage(due)
	p.shopper, p.errandsLeft = nil, 0
	p.actAsGuest(w.shop.opening[w.region], w.region)
	errand(p)
}

func (w *worker) shed(class report.Class, requests int, due time.Time) {
	for range requests {
		w.samples = append(w.samples, report.Sample{Class: class, Region: w.region, Due: due, Error: errShed})
	}
}

// nextShopper prefers one who has thought long enough, then a new visit. With
// too few users for the rate, thinking is cut short.
func (w *worker) nextShopper(now time.Time) *shopper {
	shoppers := w.shop.shoppers
	if w.away.empty() || !w.thinking.empty() && now.After(shoppers[w.thinking.first()].readyAt) {
		return shoppers[w.thinking.pop()]
	}
	user := w.away.pop()
	if shoppers[user] == nil {
		shoppers[user] = &shopper{user: user, session: session{token: slices.Clone(w.shop.opening[w.region]), region: w.region}}
		shoppers[user].cart = w.shop.openingCart(user)
	}
	return shoppers[user]
}

func (w *worker) openPage(due time.Time) (p *page) {
	if last := len(w.spare) - 1; last >= 0 {
		p, w.spare = w.spare[last], w.spare[:last]
	} else {
		p = &page{worker: w}
		p.call.Done = p.answered
	}
	w.open++
	p.due = due
	return p
}

func (w *worker) closePage(p *page) {
	w.open--
	w.spare = append(w.spare, p)
	switch {
	case p.shopper == nil:
	case w.random.Float64()*w.shop.options.VisitPages < 1:
		w.away.push(p.shopper.user)
	default:
		p.shopper.readyAt = w.loop.Now().Add(thinkingTime)
		w.thinking.push(p.shopper.user)
	}
}

// uniqueName builds, in buffer, a key or ONCE id that has never been used.
func (w *worker) uniqueName(buffer []byte, prefix string) []byte {
	w.serial++
	return strconv.AppendInt(append(append(buffer[:0], prefix...), w.identity...), int64(w.serial), 36)
}

// nextVersion follows the wall clock, so it is also above those of earlier runs.
func (w *worker) nextVersion() uint64 {
	w.version = max(w.version+1, uint64(w.loop.Now().UnixMicro()))
	return w.version
}

// queue holds user numbers, first in, first out.
type queue []int32

func (q *queue) empty() bool   { return len(*q) == 0 }
func (q *queue) first() int    { return int((*q)[0]) }
func (q *queue) push(user int) { *q = append(*q, int32(user)) }

func (q *queue) pop() int {
	user := q.first()
	*q = (*q)[1:]
	return user
}
