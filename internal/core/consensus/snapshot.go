package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A download gathers at most mostStagedPages while the disk is busy, and then stops asking. Each write becomes
// a file of the store, so a long download waits for a share of all its pages so far, and leaves few files.
const mostStagedPages, stagedShare = 8, 8

// download is a snapshot on its way in. It is written to the next generation,
// beside the current one, and a single write to the log switches between them.
type download struct {
	from      topology.NodeID
	term      uint64 // the source's
	startedAt time.Duration
	pull      *transfer.Pull
	bytes     uint64 // so far
	// early means that it is for a move or to join a lone voter, and comes before this machine has a vote.
	early     bool
	pace      downloadPace
	restUntil time.Duration
	// ofLeftover means that it is early, and of a better log than any member's (census.go).
	ofLeftover bool
	// mending means that it is to go under a log that has lost its state.
	mending bool
	// trading means that it was begun while the member sat out, in order to free room.
	trading bool
	// long means that it has a turn, and resumed that an earlier process began it, which makes it early.
	long, resumed bool
	files         *fileCopy // nil if it is of rows
	sourceID      uint64    // zero if that is not known

	// Pages that come during one write go together in the next, since a busy
	// store takes much the same time over a small write as over a large one.
	staged      *disk.Batch
	stagedPages int
	pages       int    // so far
	next        []byte // where the next one starts
	writing     bool
	wrote       bool
	whole       *mark // once the last page has come
}

func (g *Group) freezeForSnapshot(ready func(transfer.Frozen)) {
	g.freeze(func(view disk.View, generation uint64, mark []byte) {
		ready(frozenGeneration(view, g.generation(generation), mark))
	})
}

// canCheckpoint reports whether a machine is sure to write the checkpoint with which a snapshot begins.
// One that is not may still have its vote.
func (g *Group) canCheckpoint(machine topology.NodeID) bool {
	return g.Peers.Room(machine) < peers.Exhausted && !g.Peers.Hung(machine)
}

func frozenGeneration(view disk.View, generation disk.Space, mark []byte) transfer.Frozen {
	return transfer.Frozen{View: view, Prefix: generation.Prefix, End: generation.Sub(archiveSpace).Prefix, Header: mark}
}

// onPageRequest lets a leader outlast a short copy by a voter that its slow quorum may need. That voter is silent while it copies,
// and to step down would cost a slow election, which is two round trips. The leader waits for one, and only once in a term:
// beside a long copy it must step down, so that a recovery can give a newcomer the vote.
func (g *Group) onPageRequest(from topology.NodeID, request transfer.Request) {
	l := &g.member.leading
	if g.member.leader == g.self && !l.awaitedCopy && g.voterOn(from) != 0 && g.slowQuorumTrip() > 0 {
		l.awaitedCopy = true
		l.answersDueAt = max(l.answersDueAt, g.Clock.Elapsed()+g.slowQuorumTrip())
	}
	g.snapshots.Ship, g.snapshots.Passed = g.shipPage, g.Peers.Passed
	g.snapshots.Serve(from, request)
}

func (g *Group) sendPage(to topology.NodeID, page transfer.Page) {
	g.send(to, pageMessage, page.Encode)
}

func (g *Group) shipPage(to topology.NodeID, page transfer.Page) peers.Shipment {
	return g.sendBulk(to, pageMessage, page.Encode)
}

// remindLaggards has Raft offer a snapshot again to each follower that needs one. The
// offer is only a notice, and the follower's reply is how the leader learns that it is done.
func (g *Group) remindLaggards() {
	var laggards []uint64
	g.member.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			laggards = append(laggards, id)
		}
	})
	for _, id := range laggards {
		g.member.raft.ReportSnapshot(id, raft.SnapshotFailure)
	}
}

// onSnapshotOffer takes a leader's word that its log starts after a point, which is committed.
func (g *Group) onSnapshotOffer(from topology.NodeID, offer *raftpb.Message) {
	base := raftlog.Point{Term: offer.GetLogTerm(), Index: offer.GetIndex()}
	if g.member.progress.commit < base.Index && !g.log.Holds(base) {
		g.startDownload(from, offer.GetTerm())
		base = raftlog.Point{}
	}
	// Raft replies to an empty append with how far it has come.
	g.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: offer.From, To: offer.To, Term: offer.Term,
		LogTerm: &base.Term, Index: &base.Index, Commit: &base.Index,
	})
}

func (g *Group) startDownload(from topology.NodeID, term uint64) (started bool) {
	if g.copying() || !g.mayStartDownload() {
		return false
	}
	from, now := g.sourceFor(from)
	takesFiles, settled := g.takesFiles()
	if !now || !settled {
		return false
	}
	g.logger.Info("fetching a snapshot", "from", g.Peers.Name(from))
	d := &download{from: from, term: term, startedAt: g.Clock.Elapsed(), trading: g.sitsOut(), pace: g.newPace()}
	d.sourceID = g.member.rejoin.answers[from].ID
	session, first := g.Random.Uint64(), []byte(nil)
	if takesFiles {
		d.files = &fileCopy{id: session}
		first = []byte{disk.FileForm}
	}
	g.inheritKeptFiles(d)
	d.pull = transfer.StartAt(first, session, g.Clock, g.askerOf(from))
	g.Widen(d.pull, from)
	g.download = d
	return true
}

func (g *Group) newPace() downloadPace { return downloadPace{rate: &g.Disk.downloadRate} }

func (g *Group) askerOf(source topology.NodeID) func(transfer.Request) {
	return func(request transfer.Request) { g.send(source, pageRequestMessage, request.Encode) }
}

func (h *Host) tripTo(source topology.NodeID) func() time.Duration {
	return func() time.Duration { return h.Peers.RoundTrip(source) }
}

// repairsInLarge reports whether every member knows of windows, archives and copies of files.
func (h *Host) repairsInLarge() bool { return h.Peers.Version() >= version.Fifth }

// Widen gives a copy a window, if its source can be trusted to know of those.
func (h *Host) Widen(pull *transfer.Pull, source topology.NodeID) {
	if h.repairsInLarge() {
		pull.Widen(h.tripTo(source))
	}
}

func (g *Group) tickDownload() {
	g.tickTurn()
	g.tickKeptFiles()
	if d := g.download; d != nil && (!d.pull.Tick() || g.sourceGone(d)) {
		g.breakOffDownload()
	} else if d != nil {
		g.endRest(d)
	}
}

// endRest asks for the next page if it is time, and there is room for it.
func (g *Group) endRest(d *download) {
	if d.restUntil != 0 && d.restUntil <= g.Clock.Elapsed() && d.stagedPages < mostStagedPages {
		d.restUntil = 0
		d.pull.ContinueAt(d.next)
		g.takeEarlyPages(d)
	}
}

func (g *Group) takeEarlyPages(d *download) {
	for g.download == d {
		page, found := d.pull.Early()
		if !found {
			return
		}
		g.takePage(d, page)
	}
}

// sourceGone is slower to say so the more there is to lose by starting again.
func (g *Group) sourceGone(d *download) bool {
	if d.resumed && d.pages == 0 { // this process may have yet to hear from it
		return false
	}
	if id := g.member.rejoin.answers[d.from].ID; d.files != nil && d.sourceID != 0 && id != 0 && id != d.sourceID {
		return true // it has probably restarted, and little is lost by starting again
	}
	return g.Peers.Silence(d.from) > 8*g.config.Heartbeat+g.Clock.Since(d.startedAt)/4
}

func (g *Group) abandonDownload() {
	d := g.download
	if d == nil {
		return
	}
	g.download = nil
	g.downloadTurn.giveUp()
	if d.wrote {
		g.discard(g.generation(g.log.Generation() + 1))
	}
}

func (g *Group) discard(generation disk.Space) {
	batch := new(disk.Batch)
	batch.DeleteSpan(generation.Span())
	g.State.Write(batch, nil)
}

func (g *Group) onPage(_ topology.NodeID, page transfer.Page) {
	if d := g.download; d != nil {
		g.takePage(d, page)
		g.takeEarlyPages(d)
	}
}

func (g *Group) takePage(d *download, page transfer.Page) {
	if !d.pull.Accept(&page) {
		return
	}
	snapshot, err := decodeMark(page.Header, g.Peers.Newest())
	if err != nil {
		g.refuseSnapshot(err)
		return
	}
	if !g.needs(snapshot) {
		g.breakOffDownload()
		return
	}
	if d.bytes += uint64(len(page.Rows)); !g.checkRoomForDownload() {
		return
	}
	turnsLong := !d.long && d.bytes > uint64(chunksWithoutTurn*g.ChunkBytes) && len(page.Next) > 0
	if turnsLong && !g.takeTurn(d) {
		return
	}
	if d.stagedPages++; d.staged == nil {
		d.staged = new(disk.Batch)
	}
	staging := g.generation(g.log.Generation() + 1)
	d.pages++
	g.Counters["snapshot bytes"] += uint64(len(page.Rows))
	if d.files != nil {
		d.next = g.stageFileRows(d, page)
	} else {
		transfer.EachRow(page.Rows, func(name, value []byte) { d.stageRow(staging, name, value) })
		d.next = bytes.Clone(page.Next)
	}
	now := g.Clock.Elapsed()
	writes := clientWrites{max(g.Peers.DurableTrip(g.self), g.Peers.DurableTrip(d.from)), g.member.rejoin.answers[d.from].Last.Index}
	nextAt := d.pace.after(len(page.Rows), !d.early || d.resumed || g.replacesAbsent(), writes, now)
	switch {
	case len(page.Next) == 0 && d.files != nil && !d.files.ended: // the source has only rows
		d.files = nil
		if d.wrote {
			g.discard(staging)
		}
		d.pull.ContinueAt(nil)
	case len(page.Next) == 0:
		d.whole = &snapshot
		d.staged.Put(staging.Sub(markRow).Prefix, page.Header) // last, so that only a whole generation has one
	case nextAt > now || d.stagedPages == mostStagedPages:
		d.restUntil = max(nextAt, now)
	default:
		d.pull.ContinueAt(d.next)
	}
	// One that may yet have to wait for a turn writes nothing. To delete that would cost a merge of all that came later.
	mayWait := !d.long && d.whole == nil && d.stagedPages < mostStagedPages
	if !d.writing && d.worthWriting() && !mayWait {
		g.writeStaged(d)
	}
}

func (d *download) stageRow(staging disk.Space, name, value []byte) {
	if len(name) == 0 || name[0] != markRow {
		d.staged.PutUnder(staging.Prefix, name, value)
	}
}

// takeTurn gives up the download if it must wait for one.
func (g *Group) takeTurn(d *download) bool {
	d.long = g.downloadTurn.take(!g.spared(), g.Clock.Elapsed())
	if !d.long {
		g.logger.Info("waiting for other snapshots to end")
		g.Counters["snapshots that waited for a turn"]++
		g.abandonDownload()
		g.downloadTurn.awaited = true
	}
	return d.long
}

func (d *download) worthWriting() bool {
	return d.staged != nil && (d.whole != nil || d.stagedPages >= min(d.pages/stagedShare, mostStagedPages))
}

func (g *Group) writeStaged(d *download) {
	if d.whole != nil {
		g.moveBookmark(d)
	}
	batch := d.staged
	d.wrote = true
	d.staged, d.stagedPages, d.writing = nil, 0, true
	g.State.Write(batch, func() {
		switch d.writing = false; {
		case g.download != d:
		case d.worthWriting():
			g.writeStaged(d)
		case d.whole == nil:
		case g.needs(*d.whole):
			g.checkAndInstall(d)
		default:
			g.abandonDownload()
		}
	})
	if d.whole == nil {
		g.moveBookmark(d)
	}
}

// checkAndInstall reads the snapshot while the member can still go on without it.
func (g *Group) checkAndInstall(d *download) {
	staging := g.generation(g.log.Generation() + 1)
	if _, whole := g.savedAt(g.log.Generation() + 1); !whole {
		g.refuseSnapshot(errors.New("the store could not make tables of its files"))
		return
	}
	if err := g.config.Machine.Check(staging.Sub(machineSpace), d.whole.machine); err != nil {
		g.refuseSnapshot(err)
		return
	}
	g.download = nil
	g.downloadTurn.giveUp()
	g.install(*d.whole, d)
}

func (g *Group) refuseSnapshot(cause error) {
	const pause = time.Second
	g.logger.Error("refused a snapshot that this release cannot read", "from", g.Peers.Name(g.download.from), "cause", cause)
	g.Counters["snapshots refused"]++
	g.downloadAt = max(g.downloadAt, g.Clock.Elapsed()+pause)
	g.abandonDownload()
}

// needs reports whether a snapshot may and must replace this member's log.
// It may only if it is from the history that this ID belongs to, and must not
// if the log goes through it, for later entries there may have been acknowledged.
func (g *Group) needs(snapshot mark) bool {
	m := g.member
	if g.download.mending {
		return g.mendedBy(snapshot.applied)
	}
	if g.download.early { // any history will do, as an old disk would
		wasWanted := g.download.resumed || g.hasLoneVoter(snapshot.voters)
		continues := wasWanted && g.precedes(snapshot.history, snapshot.applied)
		replaces := g.download.ofLeftover || continues || g.log.Last() == raftlog.Genesis
		return m.raft == nil && !m.rejoin.starting && replaces
	}
	listed := votersOf(snapshot.voters).Lists(m.id)
	if !listed || m.rejoin.starting || g.reaches(snapshot.applied) {
		return false
	}
	return m.raft == nil || snapshot.applied.Index > g.applied.Index
}

// install is, to Raft, a restart of this ID with its term and vote intact.
func (g *Group) install(snapshot mark, from *download) {
	if from.mending {
		g.mend(snapshot)
		return
	}
	m, old := g.member, g.generation(g.log.Generation())
	if m.raft != nil {
		current := m.raft.BasicStatus()
		m.term, m.election.vote = current.GetTerm(), current.GetVote()
	}
	term := max(m.term, from.term, snapshot.applied.Term)
	if term != m.term {
		m.election.vote = raft.None
	}
	m.appends++
	g.asidesAtChange = g.Asides()
	g.proof.noteWritten(snapshot.applied)
	g.log.Reset(snapshot.applied, g.log.Generation()+1, g.writes.start(g.Clock.Elapsed()))
	g.noteWhenDurable()
	g.writes.after(func() { g.discard(old) })
	g.changes, g.damage.lostState = nil, false
	if err := g.restore(); err != nil {
		panic(fmt.Sprintf("consensus: a snapshot that was just written is unreadable: %v", err))
	}
	g.logger.Info("installed a snapshot", "index", snapshot.applied.Index, "mib", from.bytes>>20, "took", g.Clock.Since(from.startedAt).Round(time.Millisecond))
	g.Counters["snapshots installed"]++
	if from.early {
		m.rejoin.copied = true
		return
	}
	// The leader's log may no longer reach back so far. A fetch can use an archive, or the log that the source has kept.
	if from.long && m.raft == nil {
		return
	}
	m.rejoin.since = snapshot.applied
	g.startRaft(term, snapshot.applied.Index)
	g.submissions.doubtAll()
}
