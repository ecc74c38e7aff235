package stream

import (
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

type messageKind uint8

const (
	reportMessage messageKind = iota + 1
	batchMessage
	pageRequestMessage
	pageMessage
	spanMessage
	// These pass within a region.
	setAsideMessage
	keptAsideMessage
)

func (e *Exchange) send(to topology.NodeID, kind messageKind, encode func(*wire.Writer)) {
	e.Peers.Send(to, e.address, kind.before(encode))
}

func (e *Exchange) sendBulk(to topology.NodeID, kind messageKind, encode func(*wire.Writer)) peers.Shipment {
	return e.Peers.SendBulk(to, e.address, kind.before(encode))
}

func (kind messageKind) before(encode func(*wire.Writer)) func(*wire.Writer) {
	return func(w *wire.Writer) {
		w.Byte(byte(kind))
		encode(w)
	}
}

// report is a region's committed state, as its leader tells it.
type report struct {
	term             uint64
	settled, horizon hlc.Timestamp
	resumedIn        hlc.Timestamp // as in regional.Machine
	streams          [hlc.Regions]holding

	// question is not zero while the region is reconciling, and answers has, for each other region,
	// the latest question of that region's which this report answers.
	question uint64
	answers  [hlc.Regions]uint64
	// wantsCopy asks that the streams be kept, for this shard's copy or while it waits for another's.
	wantsCopy bool
	// vouches means that what it holds may be taken, as compare.go says.
	vouches bool
	// heldBack is as in frontier.Tracker. The region's table then has a past that no other can get.
	heldBack bool
	// These are as in regional.Machine.
	writtenOff    regional.WriteOffs
	vetted        uint64
	purging       bool
	rewrittenFrom hlc.Timestamp

	spans spanReport
	// committing says, from version.Sixth on, of which streams the leader has received more than this report shows.
	// That is on its way into the log, and must not be sent again however long it takes.
	committing [hlc.Regions]bool
}

func (r *report) reconciling() bool { return r.question != 0 }

// holding is a region's part of one stream.
type holding struct {
	regional.Position
	retainedAfter, last hlc.Timestamp
	// needed is how far the region must receive the stream though it can reveal none of it: before its frontier
	// can leap, or before it can rule out that the stream holds a write which the strong log has lost.
	needed hlc.Timestamp
	// wanted asks for the stream from a region that is not its origin.
	wanted bool
	// lineage is given only while some region reconciles.
	lineage *regional.Lineage
	// contradicts is how far the origin, which is reconciling, has said that its stream is closed, if that is no prefix of this one.
	contradicts hlc.Timestamp
}

// taken returns how far the stream no longer counts against the sender's window.
func (h holding) taken() hlc.Timestamp { return max(h.Revealed, min(h.Closed, h.needed)) }

// supplies reports whether the holder can continue a stream that is closed up to closed.
func (h holding) supplies(closed hlc.Timestamp) bool {
	return h.retainedAfter <= closed && closed < h.Closed
}

func (r *report) positions() [hlc.Regions]regional.Position {
	return [...]regional.Position{r.streams[0].Position, r.streams[1].Position, r.streams[2].Position}
}

func (e *Exchange) ownReport() report {
	m := e.Machine
	own := report{term: e.term, settled: m.SettledForGood(), horizon: m.Horizon(), resumedIn: m.ResumedIn()}
	own.vouches = e.vouches()
	own.spans = e.ownSpanReport()
	own.writtenOff, own.vetted = m.WrittenOff(), m.Vetted()
	own.purging = m.Purging()
	own.rewrittenFrom = m.RewrittenFrom()
	own.wantsCopy, own.heldBack = e.repair.wanted || m.Copying() || e.Frontier.Striding(), e.Frontier.HeldBack()
	if m.Reconciling() {
		own.question = e.question
	}
	others := e.region.Others()
	comparing := own.reconciling() || e.remotes[others[0]].reconciling() || e.remotes[others[1]].reconciling()
	needed := e.needed()
	for origin := range hlc.Region(hlc.Regions) {
		held := holding{Position: m.Position(origin), needed: needed[origin], wanted: own.reconciling()}
		held.retainedAfter, held.last, _ = m.Retained(origin)
		if comparing {
			held.lineage = m.Lineage(origin)
		}
		if source := &e.remotes[origin]; origin != e.region {
			held.wanted = e.wantsRelay(origin)
			if source.reconciling() {
				own.answers[origin] = source.answered
				if theirs := source.streams[origin]; m.Contradicts(origin, theirs.Position, theirs.last) {
					held.contradicts = theirs.Closed
				}
			}
		}
		own.streams[origin] = held
	}
	return own
}

// wantsRelay reports whether another region's stream must come from the third.
func (e *Exchange) wantsRelay(origin hlc.Region) bool {
	source := &e.remotes[origin]
	supplies := source.term != 0 && source.suppliedAt > 0 && e.Clock.Since(source.suppliedAt) < silentAfter
	return !e.heard(origin) && !supplies || source.reconciling() || e.takesDetour(origin) ||
		source.streams[origin].retainedAfter > e.Machine.Position(origin).Closed
}

// sendReport goes to all of a region's replicas while it is not known which leads.
func (e *Exchange) sendReport(region hlc.Region) {
	e.reports++
	own := e.reported
	if e.Peers.Version() >= version.Sixth {
		for origin := range hlc.Region(hlc.Regions) {
			own.committing[origin] = e.takesIn(origin) || e.Machine.Position(origin).Closed > own.streams[origin].Closed
		}
	}
	for _, node := range e.Cluster.HoldersIn(e.Shard, region) {
		if !e.heard(region) || node == e.remotes[region].node {
			e.send(node, reportMessage, func(w *wire.Writer) {
				w.Uint(e.reports)
				own.encode(w)
			})
		}
	}
}

func (e *Exchange) onReport(from topology.NodeID, sequence uint64, theirs report) {
	region := e.Cluster.Nodes[from].Region
	r, now := &e.remotes[region], e.Clock.Elapsed()
	if theirs.term < r.term && e.heard(region) || theirs.term == r.term && sequence <= r.sequence {
		return
	}
	if theirs.term != r.term {
		e.askAgain()
	}
	newLeader, returned := theirs.term != r.term, !e.heard(region)
	if returned {
		r.returnedAt = now
	}
	for origin := range r.flows {
		f := &r.flows[origin]
		f.doubted = f.doubted || returned
		e.acknowledge(f, r.streams[origin], theirs.streams[origin], newLeader || theirs.question != r.question)
		if theirs.committing[origin] {
			f.committingAt = now
		}
	}
	r.report, r.sequence, r.node, r.reportedAt, r.heardAt = theirs, sequence, from, now, now
	for origin := range hlc.Region(hlc.Regions) {
		e.rewindIfLost(r, origin)
	}
	if theirs.reconciling() {
		r.claim.settled, r.settled = 0, 0 // its disks may have gone back to before it had settled so far
	}
	if theirs.wantsCopy {
		r.keepUntil = now + keepForCopy
	}
	if (newLeader || returned) && e.reported.term == e.term {
		e.sendReport(region)
	}
}

func (r *report) encode(w *wire.Writer) {
	w.Fixed(r.term)
	w.Stamp(r.settled)
	w.Stamp(r.horizon)
	w.Uint(r.question)
	w.Bool(r.wantsCopy)
	w.Bool(r.vouches)
	w.Bool(r.heldBack)
	w.Stamp(r.resumedIn)
	r.writtenOff.Encode(w)
	w.Uint(r.vetted)
	w.Bool(r.purging)
	w.Uint(uint64(r.rewrittenFrom))
	for origin, held := range r.streams {
		w.Uint(r.answers[origin])
		held.Position.Encode(w)
		w.Stamp(held.retainedAfter)
		w.Stamp(held.last)
		w.Uint(uint64(held.needed))
		w.Bool(held.wanted)
		held.lineage.Encode(w)
		w.Uint(uint64(held.contradicts))
	}
	// A report ends early if all the rest is zero.
	committing := r.committing != [hlc.Regions]bool{}
	if committing || r.spans != (spanReport{}) {
		r.spans.encode(w)
	}
	if committing {
		for _, flag := range r.committing {
			w.Bool(flag)
		}
	}
}

func decodeReport(r *wire.Reader) report {
	decoded := report{term: r.Fixed(), settled: r.Stamp(), horizon: r.Stamp(), question: r.Uint(), wantsCopy: r.Bool(), vouches: r.Bool()}
	decoded.heldBack, decoded.resumedIn = r.Bool(), r.Stamp()
	decoded.writtenOff, decoded.vetted = regional.DecodeWriteOffs(r), r.Uint()
	decoded.purging = r.Bool()
	decoded.rewrittenFrom = r.ShortStamp()
	for origin := range decoded.streams {
		decoded.answers[origin] = r.Uint()
		decoded.streams[origin] = holding{
			regional.DecodePosition(r), r.Stamp(), r.Stamp(), r.ShortStamp(), r.Bool(), regional.DecodeLineage(r), r.ShortStamp(),
		}
	}
	if r.More() {
		decoded.spans = decodeSpanReport(r)
	}
	if r.More() {
		for origin := range decoded.committing {
			decoded.committing[origin] = r.Bool()
		}
	}
	return decoded
}
