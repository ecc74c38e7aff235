package replica

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/core/scan"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/storage/changelog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file serves CHANGES from the record that regional.Feed keeps. No node keeps anything for a reader.
//
// A listing notes the feed's position, and then walks stored tables that have every change up to it. They may be
// of different checkpoints and replicas: a key that changes meanwhile is given when the reader follows from there.

const (
	// longestSearch is how long a call looks for a first key. It is well short of when a forwarded one seems lost.
	longestSearch = 400 * time.Millisecond
	// spareExamined is how many changes a call's first step takes beyond its COUNT, since some may not match.
	spareExamined = 64
)

var errFeedOff = command.Errorf(command.Invalid, "the change feed is off; run `tidemark feed add PREFIX`")

// serveChanges leaves every call to the leader. A follower that lagged would take a new history for a foreign one.
func (r *Replica) serveChanges(c *Call) bool {
	cursor, err := command.ParseFeedCursor(c.Arguments[0])
	switch {
	case err != nil:
		c.Fail(err)
	case !r.regionalLog.Leads():
		return false
	default:
		read := &feedRead{Replica: r, call: c, cursor: cursor}
		r.whenConfirmed(c, read.awaitFeed)
	}
	return true
}

// feedRead is one call of CHANGES. It takes steps until it has found a key, or there is no more to examine.
type feedRead struct {
	*Replica
	call      *Call
	cursor    command.FeedCursor
	restarted bool

	steps int
	step  *scan.Step // the latest
	// through is how far that step has examined the changes.
	through changelog.Position
}

func (f *feedRead) position() changelog.Position { return changelog.Position(f.cursor.Position) }

func (f *feedRead) awaitFeed() {
	if f.call.NeedsPast() {
		f.Clock.Observe(f.call.Past.Vector[f.region])
		f.toCover = f.toCover.Join(f.call.Past.Vector)
	}
	f.when(f.call, f.takeStep, f.obstacle)
}

// obstacle waits for a feed that has the map's prefixes, the cursor's position, and every write in a causal token.
func (f *feedRead) obstacle() *command.Error {
	feed := f.regional.Feed()
	if !feed.Records(f.Cluster.Feed) || (feed.History() == f.cursor.History && !feed.Reached(f.position())) {
		return errNoRegionalQuorum
	}
	past := f.call.Past.Vector
	if !f.call.NeedsPast() || f.showsAll(past) {
		return nil
	}
	if !f.Received(past) {
		return errNotReceived
	}
	f.cover()
	return errNoRegionalQuorum
}

// takeStep must be called in the very event that found no obstacle.
func (f *feedRead) takeStep() {
	feed := f.regional.Feed()
	if feed.History() == 0 {
		f.call.Fail(errFeedOff)
		return
	}
	if !f.continues() {
		f.restarted = f.restarted || f.cursor != command.FeedCursor{}
		f.cursor = command.FeedCursor{
			Phase: command.FeedListing, Shard: f.shard, History: feed.History(), Position: uint64(feed.End()),
		}
		f.Counters["feed listings begun"]++
	}
	f.steps++
	f.through = 0
	f.step = scan.NewFeedStep(&f.call.Command, feed.Prefixes())
	listing := f.cursor.Phase == command.FeedListing
	switch {
	case !listing && f.followedInCore():
		f.endStep()
	case !f.scans.hasRoomFor(f.call.User):
		f.call.Fail(errTooManyScans)
	case listing && !feed.Stored(f.position()):
		f.awaitCheckpoint()
	default:
		f.enter(f.call, timeline.Disk)
		f.ScanReaders.await(&f.call.Call, f.readLater)
	}
}

func (f *feedRead) continues() bool {
	return f.regional.Feed().Continues(f.cursor.History, f.position(), prefixes.OfPattern(f.call.Pattern()))
}

// followedInCore takes the step at once if that is quick, as it is for a reader who keeps up.
func (f *feedRead) followedInCore() bool {
	feed := f.regional.Feed()
	if !feed.ChangedAfter(f.position()) {
		return true
	}
	if f.steps > 1 || !feed.Log().InMemory(f.position()) {
		return false
	}
	changes := feed.Log().FromMemory(f.position(), f.step.MostFound()+spareExamined)
	if f.step.MostCost(changes) >= quickCost {
		return false
	}
	f.through = f.step.Follow(changes)
	return true
}

func (f *feedRead) awaitCheckpoint() {
	saved := f.awaitDisk(f.call, f.awaitFeed)
	f.regionalLog.Freeze(func(frozen transfer.Frozen) {
		frozen.View.Close()
		saved()
	})
}

// readLater takes the step outside the core, now that it has a reader.
func (f *feedRead) readLater() {
	switch {
	case f.call.Abandoned():
		f.call.Fail(errCallerGone)
	case f.interrupted():
		f.call.Reroute(f.call, errRepairing)
	default:
		view := f.State.Freeze()
		f.Counters["feed steps in the background"]++
		f.readInTurn(view, f.work(view), f.awaitDisk(f.call, f.endStep))
	}
}

// interrupted reports whether the feed is no longer the one for which the step was begun.
func (f *feedRead) interrupted() bool { return f.closed || !f.Serving() || !f.continues() }

// work returns the part of the step that needs neither the core nor the call, which may end meanwhile.
func (f *feedRead) work(view disk.View) func() {
	if f.cursor.Phase == command.FeedListing {
		stored := table.Stored{Space: disk.Space{Reader: view, Prefix: f.regional.StoredAt()}}
		return func() { f.step.Take(stored, table.Place([]byte(f.cursor.NextKey), "")) }
	}
	log := f.regional.Feed().Log()
	changes := log.FromDisk(f.position(), view)
	if log.InMemory(f.position()) {
		changes = log.FromMemory(f.position(), math.MaxInt)
	}
	return func() { f.through = f.step.Follow(changes) }
}

func (f *feedRead) endStep() {
	if f.interrupted() {
		f.call.Reroute(f.call, errRepairing)
		return
	}
	f.moveCursor()
	if f.step.Found() > 0 || f.cursor.Phase == command.FeedFollowing || f.searchedLong() {
		f.reply()
		return
	}
	f.when(f.call, f.awaitFeed, f.nothingToExamine)
}

func (f *feedRead) reply() {
	// Every write that the feed or a checkpoint can name has been revealed, and so is in this past.
	response := f.answer(f.call.Request, f.step.FeedReply(f.cursor, f.restarted), f.regional.Visible())
	// BLOCK goes on from a drained reply's cursor, and the client would never see that it had restarted.
	response.Drained = response.Drained && f.cursor.Phase == command.FeedFollowing && !f.restarted
	f.call.Done(response)
}

func (f *feedRead) moveCursor() {
	feed := f.regional.Feed()
	if f.cursor.Phase != command.FeedListing {
		f.cursor.Position = max(f.cursor.Position, uint64(f.through))
	} else if f.step.Next != "" {
		f.cursor.NextKey = table.KeyAt(f.step.Next)
		return
	}
	f.cursor.NextKey = ""
	f.cursor.Phase = command.FeedBehind
	// A span's keys show at once, but are recorded only as the fold passes them.
	if !feed.ChangedAfter(f.position()) && !f.regional.Folding() {
		f.cursor.Phase = command.FeedFollowing
		f.cursor.Position = max(f.cursor.Position, uint64(feed.End()))
	}
}

func (f *feedRead) searchedLong() bool {
	return f.Clock.Since(f.call.BeganAt) >= min(longestSearch, f.call.Timeout/2)
}

// nothingToExamine holds a call that has caught up with a fold.
func (f *feedRead) nothingToExamine() *command.Error {
	hasMore := f.cursor.Phase == command.FeedListing || f.regional.Feed().ChangedAfter(f.position())
	if hasMore || !f.regional.Folding() || f.searchedLong() {
		return nil
	}
	return errRepairing
}
