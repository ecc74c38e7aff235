package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/call"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/scan"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// mostScans bounds the steps of one user's scans that wait for one replica's disk. More are OVERLOADED.
const mostScans = 64

const (
	// maxScanReaders is how many steps read a node's disk at once. A store runs 16 reads at a time.
	maxScanReaders = 2
	// maxQueuedSteps bounds those of one user that wait for their turn. More are OVERLOADED. A full queue of
	// costly steps drains in about the second after which a node that forwarded one would send it again.
	maxQueuedSteps = 128
)

var (
	errStrongScan    = command.Errorf(command.WrongLevel, "SCAN cannot be STRONG, since no level spans keys; send it as CAUSAL")
	errForeignCursor = command.Errorf(command.Invalid, "this cursor is from another region; go on there, or start again from 0")
	errTooManyScans  = command.Errorf(command.Overloaded, "too many scans are waiting for this node's disk; retry later")
	errCallerGone    = command.Errorf(command.Overloaded, "the scan was dropped, because its connection has closed")
)

// ScanReaders is the share of a node's background reads that all its scans have between them.
// The rest are left for requests, whose keys may not be cached.
type ScanReaders struct {
	// Lanes is how many divide that share among them. Each gets at least one reader.
	Lanes int

	busy   int
	queues []*scanQueue // that of the user who last got a reader is last
}

type scanQueue struct {
	user  string
	steps call.Waitlist
}

// hasRoom lets one user take most places. The next may have half as many, and all together twice.
func hasRoom(own, total, most int) bool { return own+total < 2*most }

// await runs next once a reader is free, unless the call runs out of time first.
// Users take turns, and each one's steps go in order of arrival.
func (s *ScanReaders) await(c *call.Call, next func()) {
	own, total := s.queueOf(c.User), 0
	for _, queue := range s.queues {
		total += queue.steps.Len()
	}
	if !hasRoom(own.steps.Len(), total, maxQueuedSteps) {
		c.Fail(errTooManyScans)
		return
	}
	own.steps.Await(c, func() *command.Error {
		if s.busy >= max(1, maxScanReaders/s.Lanes) {
			return errTooManyScans
		}
		return nil
	}, func() {
		s.queues = append(slices.DeleteFunc(s.queues, func(other *scanQueue) bool { return other == own }), own)
		next()
	})
}

func (s *ScanReaders) queueOf(user string) *scanQueue {
	for _, queue := range s.queues {
		if queue.user == user {
			return queue
		}
	}
	opened := &scanQueue{user: user}
	s.queues = append(s.queues, opened)
	return opened
}

// Poll starts the steps that have a reader, and fails those that are out of time.
func (s *ScanReaders) Poll(now time.Duration) {
	for _, queue := range slices.Clone(s.queues) {
		queue.steps.Poll(now)
	}
	s.queues = slices.DeleteFunc(s.queues, func(queue *scanQueue) bool { return queue.steps.Empty() })
}

type scans struct {
	bookmarks scan.Bookmarks
	waiting   []string // the user of each step that waits for the disk
}

func (s *scans) hasRoomFor(user string) bool {
	own := 0
	for _, other := range s.waiting {
		if other == user {
			own++
		}
	}
	return hasRoom(own, len(s.waiting), mostScans)
}

// serveScan takes one step of a SCAN. The leader serves them all, so that each finds the last one's bookmark.
//
// Steps read only the disk. So a scan that comes to the shard first has a
// checkpoint put there all that the region has acknowledged. One whose bookmark
// is lost starts the shard again, which repeats keys and misses none.
func (r *Replica) serveScan(c *Call) bool {
	number := c.Cursor.Bookmark()
	switch {
	case c.Abandoned():
		c.Fail(errCallerGone)
	case c.Level == command.Strong:
		c.Fail(errStrongScan)
	case number != 0 && scan.RegionOf(number) != r.region:
		c.Fail(errForeignCursor)
	case !r.regionalLog.Leads():
		return false
	case !r.scans.hasRoomFor(c.User):
		c.Fail(errTooManyScans)
	default:
		if bookmark, found := r.scans.bookmarks.Find(number); found && bytes.Equal(bookmark.Table, r.regional.StoredAt()) {
			r.scanFrom(c, bookmark)
		} else {
			r.startScan(c)
		}
	}
	return true
}

func (r *Replica) startScan(c *Call) {
	var past hlc.Vector
	if c.Level == command.Causal {
		past = c.Past.Vector
		r.Clock.Observe(past[r.region])
	}
	if c.SeesRegion() {
		past = past.Join(r.regional.ShownBeforeLoss())
	}
	settling := r.ownCall(c.Deadline-r.Clock.Elapsed(), func(failed command.Response) { c.Reroute(c, failed.Error) })
	r.settle(settling, past, func() {
		if keys, known := r.regional.Table().Keys(); known && c.Number == command.CountOnly {
			c.Done(r.answer(c.Request, scan.CountReply(r.cursorAfterShard(), keys), r.regional.Visible()))
			return
		}
		if !r.scans.hasRoomFor(c.User) { // any number may have been settling together
			c.Fail(errTooManyScans)
			return
		}
		var start scan.Bookmark
		saved := r.awaitDisk(c, func() { r.scanFrom(c, start) })
		r.Freeze(func(image *regional.Image) {
			start.Table, start.Folding = image.Prefix, image.Folds()
			image.Close()
			saved()
		})
	})
}

// scanFrom takes a step when its turn at the disk comes, unless its caller or its table has gone by then.
func (r *Replica) scanFrom(c *Call, bookmark scan.Bookmark) {
	r.enter(c, timeline.Disk)
	r.ScanReaders.await(&c.Call, func() {
		switch {
		case c.Abandoned():
			c.Fail(errCallerGone)
		case r.closed || !r.Serving() || !bytes.Equal(bookmark.Table, r.regional.StoredAt()):
			c.Reroute(c, errRepairing)
		default:
			r.takeStep(c, bookmark)
		}
	})
}

func (r *Replica) takeStep(c *Call, bookmark scan.Bookmark) {
	view, step := r.State.Freeze(), scan.NewStep(&c.Command)
	step.Overdue = r.overdueAt(c.BeganAt)
	read := r.awaitDisk(c, func() { r.settleStep(c, step, func() { r.endStep(c, step, bookmark) }) })
	stored, from := r.scannedIn(view, bookmark), bookmark.Place
	r.Counters["scan steps"]++
	r.readInTurn(view, func() { step.Take(stored(), from) }, read)
}

// scannedIn returns a function that opens a scan's table, outside the core. One that began during a fold owes the spans' keys too.
func (r *Replica) scannedIn(view disk.View, bookmark scan.Bookmark) func() table.Stored {
	if !bookmark.Folding {
		return func() table.Stored { return table.Stored{Space: disk.Space{Reader: view, Prefix: bookmark.Table}} }
	}
	checkpoint := r.regionalLog.CheckpointIn(view)
	return func() table.Stored { return r.regional.ImageOf(checkpoint()).Stored }
}

// settleStep decides on the keys that may have been given a deadline, extended or marked since they were stored.
func (r *Replica) settleStep(c *Call, step *scan.Step, next func()) {
	if !r.Serving() {
		c.Reroute(c, errRepairing)
		return
	}
	step.Revise(func(key []byte) *table.Record {
		// A key stays in the cache until its changes are stored.
		if keys := r.regional.Table(); keys.Knows(key) {
			if record := keys.Peek(key); !record.Missed() {
				return record
			}
		}
		return nil
	})
	if len(step.Unsettled) == 0 {
		next()
		return
	}
	fetched := r.awaitDisk(c, func() {
		r.whenSettled(c, step.Unsettled, func() {
			for _, key := range step.Unsettled {
				step.Add(key, r.regional.Record(key))
			}
			next()
		})
	})
	awaited := len(step.Unsettled)
	for _, key := range step.Unsettled {
		r.regional.Table().FetchForWrite(r.State, c.User, key, func() {
			if awaited--; awaited == 0 {
				fetched()
			}
		})
	}
}

func (r *Replica) cursorAfterShard() command.Cursor {
	_, last := r.Cluster.Slots(r.shard)
	return command.NewCursor((last+1)%slot.Count, 0)
}

func (r *Replica) endStep(c *Call, step *scan.Step, bookmark scan.Bookmark) {
	next := r.cursorAfterShard()
	if bookmark.Place, bookmark.User = step.Next, c.User; bookmark.Place != "" {
		next = command.NewCursor(c.Cursor.Slot(), r.scans.bookmarks.Advance(bookmark, r.region, r.Random))
	}
	c.Done(r.answer(c.Request, step.Reply(next), r.regional.Visible()))
}

// readInTurn runs work on one of the ScanReaders, which must be free. It then closes the view, and calls done.
func (r *Replica) readInTurn(view disk.View, work, done func()) {
	r.ScanReaders.busy++
	r.State.ReadLater(work, func() {
		view.Close()
		done()
		r.ScanReaders.busy--
		r.ScanReaders.Poll(r.Clock.Elapsed())
	})
}

// awaitDisk runs next once finished has been called, unless the call runs out of time first.
func (r *Replica) awaitDisk(c *Call, next func()) (finished func()) {
	r.enter(c, timeline.Disk)
	obstacle, user := ErrSlowDisk, c.User
	r.scans.waiting = append(r.scans.waiting, user)
	r.waitlist.Park(&c.Call, func() *command.Error { return obstacle }, next)
	return func() {
		obstacle = nil
		index := slices.Index(r.scans.waiting, user)
		r.scans.waiting = slices.Delete(r.scans.waiting, index, index+1)
		r.fetches++
	}
}
