package replica

import (
	"math/bits"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/model/command"
)

// duties is a replica's background work. Each duty is a type with its own state. It can reach the shard's logs, and
// of the rest of the replica only what connect gives it here.
type duties struct {
	// These watch the other regions.
	streams    streamWatches
	listener   listener
	spans      spanWatch
	prober     prober
	secondCopy secondCopy
	// These publish strong outcomes.
	sweeper   sweeper
	resweeper resweeper
	untier    untier
	// These end what has expired or been deleted.
	marker    marker
	corrector corrector
	reclaimer reclaimer
	collector collector
	lapser    lapser
	// These follow a recovery.
	aftermath aftermath
	orphans   orphanSearch
	writeOffs writeOffs
	standing  standing
	holes     holeWatch
	redoer    redoer

	feed feedKeeper
}

// server is the request path, for a duty that must know whether the replica serves or that makes requests of its own.
type server interface {
	Serving() bool
	Serve(*Call) bool
}

// publisher is the last step of a strong request.
type publisher interface {
	publishAll(keys [][]byte, level command.Level, finished func(ok bool))
}

// connect gives each duty what it may use.
func (d *duties) connect(r *Replica) {
	logs := &r.shardLogs
	d.streams = streamWatches{shardLogs: logs}
	d.listener = listener{shardLogs: logs, openedAt: r.Clock.Elapsed()}
	d.spans = spanWatch{shardLogs: logs}
	d.prober = prober{shardLogs: logs, server: r, onProof: func() { r.fetches++ }}
	d.secondCopy = secondCopy{shardLogs: logs}

	d.sweeper = sweeper{shardLogs: logs, publisher: r}
	d.resweeper = resweeper{shardLogs: logs, server: r, publisher: r}
	d.untier = untier{shardLogs: logs, publisher: r, ties: r.ties, amendments: r.amendments}

	d.marker = marker{shardLogs: logs, listener: &d.listener, mayMark: r.mayMark}
	d.corrector = corrector{shardLogs: logs, mayMark: r.mayMark}
	d.reclaimer = reclaimer{
		shardLogs: logs, collector: &d.collector, orphans: &d.orphans, mayMark: r.mayMark, mergeCopies: r.mergeCopies,
	}
	d.collector = collector{shardLogs: logs, sweeper: &d.sweeper, reclaimer: &d.reclaimer}
	d.lapser = lapser{shardLogs: logs, server: r}

	d.aftermath = aftermath{shardLogs: logs, server: r}
	d.orphans = orphanSearch{shardLogs: logs}
	d.writeOffs = writeOffs{shardLogs: logs, server: r}
	d.standing = standing{shardLogs: logs, server: r}
	d.holes = holeWatch{shardLogs: logs, server: r, cover: r.cover, onNews: func() { r.fetches++ }}
	d.redoer = redoer{shardLogs: logs, mayWrite: r.mayMark}

	d.feed = feedKeeper{shardLogs: logs, server: r}
}

// task is background work that has at most one command on its way to a log.
type task struct{ running bool }

// start submits a task's command, and runs next, unless that is nil, if the command is applied. Otherwise a later tick
// must try again.
func (l *shardLogs) start(t *task, work string, log *consensus.Group, step []byte, next func()) {
	t.running = true
	l.submitInBackground(work, log, step, func(applied bool) {
		t.running = false
		if applied && next != nil {
			next()
		}
	})
}

// The kinds of background work that have steps in several files.
const (
	collectionWork = "rounds of collection"
	sweepWork      = "rounds of sweeps"
	erasureWork    = "steps of erasures"
	recoveryWork   = "steps of recoveries"
)

// noteFailure reports background work that has failed, since no client is told. It logs at each power of two,
// which keeps a lasting fault from filling the disk.
func (l *shardLogs) noteFailure(work string, reason *command.Error) {
	counter := work + " that failed"
	if l.Counters[counter]++; bits.OnesCount64(l.Counters[counter]) == 1 {
		l.Logger.Warn("background work has failed, and will be tried again",
			"work", work, "shard", l.shard, "failures", l.Counters[counter], "error", reason)
	}
}

// submitInBackground submits a step of some work that a later tick tries again, and reports its failure.
func (l *shardLogs) submitInBackground(work string, log *consensus.Group, step []byte, done func(applied bool)) {
	log.Submit(step, l.housekeepingDeadline()+consensus.TimeToCarry(len(step)), func(result consensus.ProposalResult) {
		switch {
		case result == consensus.Applied:
		case log == l.strongLog:
			l.noteFailure(work, errNoStrongQuorum)
		default:
			l.noteFailure(work, errNoRegionalQuorum)
		}
		done(result == consensus.Applied)
	})
}
