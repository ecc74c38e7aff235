package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	// mostRowsAtOnce is as many of a copy's rows as one command brings. A page is sized for the distance between
	// regions. Its small rows can number tens of thousands, each of which may read the disk, and all of a node's
	// shards may be copying at once.
	mostRowsAtOnce = 1024
	// leapNotice is how long the region is given to hear that its frontier must leap, before a copy ends.
	leapNotice = 200 * time.Millisecond
)

// copyPhase is how far a copier has come. It goes through the phases in order, and skips those that it does not need.
type copyPhase uint8

const (
	// opening commits the header of the source's checkpoint, which begins a copy or continues one.
	opening copyPhase = iota
	// takingIDs is for a merge straight into the table, which takes no row before it has the source's ids.
	takingIDs
	// takingRows commits the source's rows, but holds back the last command, which ends the copy.
	takingRows
	// takingOwnRows is for a merge into a second table, which needs this region's rows too.
	takingOwnRows
	// awaitingLeap is for a table that serves, and will stand in for the copy.
	awaitingLeap
	// finishing commits the command that was held back.
	finishing
)

// copier passes one checkpoint of another region's table through the log. At any time it waits for one thing:
// a page, a command's result, or the end of the leap's notice. If anything fails it is dropped, and the
// next one continues from what the log has.
type copier struct {
	exchange *Exchange
	id       uint64
	rewinds  regional.Rewinds
	phase    copyPhase

	pull *transfer.Pull
	own  *transfer.Pull // of this region's table, from takingOwnRows on

	// page is the one whose rows are being committed. If unfinished, it holds only those that are still to be.
	// The first page waits here until takingRows.
	page       transfer.Page
	unfinished bool

	lastCommand []byte
	finishAt    time.Duration
}

// newCopier asks a node for its table, from a row on.
func newCopier(e *Exchange, source topology.NodeID, from []byte, rewinds regional.Rewinds) *copier {
	c := &copier{exchange: e, id: e.Random.Uint64() | 1, rewinds: rewinds}
	c.pull = transfer.StartAt(from, c.id, e.Clock, func(request transfer.Request) {
		e.send(source, pageRequestMessage, request.Encode)
	})
	e.Widen(c.pull, source)
	return c
}

func (c *copier) stop() { c.exchange.repair.copier = nil }

func (c *copier) tick() {
	if c.phase == awaitingLeap && c.exchange.Clock.Elapsed() >= c.finishAt {
		c.finish()
		return
	}
	hopeful := c.pull.Tick() && (c.own == nil || c.own.Tick())
	if !hopeful {
		c.stop()
	}
}

// onPage takes a page from the source.
func (c *copier) onPage(page transfer.Page) {
	if !c.pull.Accept(&page) {
		return
	}
	c.exchange.Frontier.Stride()
	switch c.phase {
	case opening:
		c.open(page)
	case takingIDs:
		c.commit(regional.ForeseeIDs(c.id, page))
	case takingRows:
		c.takeRows(page)
	}
}

// continueAt asks for the source's next page, which may have come already.
func (c *copier) continueAt(from []byte) {
	c.pull.ContinueAt(from)
	page, found := c.pull.Early()
	if found {
		c.onPage(page)
	}
}

// onOwnPage takes a page from this node's own checkpoint.
func (c *copier) onOwnPage(page transfer.Page) {
	if c.own == nil || !c.own.Accept(&page) {
		return
	}
	c.exchange.Frontier.Stride()
	c.takeOwnRows(page)
}

// commit submits a command until an entry has room for it, and then goes on.
func (c *copier) commit(command []byte) {
	e := c.exchange
	e.Group.Submit(command, e.commitDeadline(), func(result consensus.ProposalResult) {
		switch {
		case e.repair.copier != c:
		case result == consensus.Applied && e.Machine.Outcome().Deferred:
			c.commit(command)
		case result != consensus.Applied || e.Machine.Outcome().Refused:
			c.stop()
		default:
			c.onCommitted()
		}
	})
}

func (c *copier) onCommitted() {
	switch c.phase {
	case opening, takingIDs:
		c.seekIDs()
	case takingRows:
		if c.unfinished {
			c.takeRows(c.page)
		} else {
			c.continueAt(c.page.Next)
		}
	case takingOwnRows:
		switch {
		case c.unfinished:
			c.takeOwnRows(c.page)
		case len(c.page.Next) > 0:
			c.own.Continue()
		default:
			c.announceLeap()
		}
	case finishing:
		c.stop()
	}
}

func (c *copier) open(first transfer.Page) {
	for origin, theirs := range regional.HistoriesIn(first.Header) {
		if c.exchange.fencesMissedPurge(hlc.Region(origin), theirs) {
			c.stop()
			return
		}
	}
	c.page = first
	switch {
	case len(first.From) == 0:
		c.commit(regional.BeginCopy(c.id, first.Header, c.rewinds))
	case c.exchange.Machine.MayContinueCopy(first.Header):
		c.commit(regional.ContinueCopy(c.id, first.Header, first.From))
	default:
		c.stop()
	}
}

// seekIDs asks for a page of the ids that must come before any row. If none must, it goes on to the first page.
func (c *copier) seekIDs() {
	if from, needed := c.exchange.Machine.ForeseeFrom(); needed {
		c.phase = takingIDs
		c.continueAt(from)
		return
	}
	c.phase = takingRows
	c.takeRows(c.page)
}

// nextPart returns as much of a page as one command should bring, and keeps the rest.
func (c *copier) nextPart(page transfer.Page) transfer.Page {
	first, rest, cut := page.Cut(mostRowsAtOnce)
	c.page = rest
	c.unfinished = cut
	if !cut {
		return page
	}
	return first
}

func (c *copier) takeRows(page transfer.Page) {
	part := c.nextPart(page)
	command := regional.CopyRows(c.id, part)
	if len(part.Next) > 0 {
		c.commit(command)
		return
	}
	c.lastCommand = command
	c.seekOwnRows()
}

// seekOwnRows asks for what the copy needs of this region's own table, if anything. Only a checkpoint can be
// read row by row, and each replica's is of another time, so the leader's rows go through the log.
func (c *copier) seekOwnRows() {
	e := c.exchange
	from, needed := e.Machine.OwnRowsFrom()
	if !needed {
		c.announceLeap()
		return
	}
	e.Counters["merges beside a table that serves"]++
	c.phase = takingOwnRows
	c.own = transfer.StartAt(from, e.Random.Uint64(), e.Clock, func(request transfer.Request) {
		e.source.Serve(e.Peers.Self(), request)
	})
}

func (c *copier) takeOwnRows(page transfer.Page) {
	c.commit(regional.CopyOwnRows(c.id, c.nextPart(page)))
}

// announceLeap stops the frontier, all over the region, before the copy ends.
// The old table will then stand in only for tokens up to the frontier that it has.
func (c *copier) announceLeap() {
	e := c.exchange
	awaits := e.Machine.CopyAwaits()
	if !e.Machine.Serving() || e.Frontier.Includes(awaits) {
		c.finish()
		return
	}
	e.Frontier.LeapTo(awaits)
	c.phase = awaitingLeap
	c.finishAt = e.Clock.Elapsed() + leapNotice
}

func (c *copier) finish() {
	c.phase = finishing
	c.commit(c.lastCommand)
}
