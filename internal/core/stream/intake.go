package stream

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// intake is one stream on its way into this region's log.
//
// The window is sized for the distance between regions. Put in the log all at
// once, it would stand ahead of every local write, so it goes in a chunk at a
// time, as fast as the slowest replica applies them and the Pace allows. The frontier follows, and so does revealing.
//
// Nor does a backlog go in more than a stint ahead of what has been revealed. The frontier is the least over all shards,
// so it then keeps near to what the slowest one shows. Otherwise a token from a quick shard would have a slow one reveal
// a whole window before it could take that client's write, and a leap would have to replay as much.
type intake struct {
	accepted hlc.Timestamp // how far the commands that wait or are submitted reach
	// waiting holds two senders' windows at most. Further batches are dropped, and sent again.
	waiting                      []arrival
	waitingBytes, submittedBytes int
	submitted                    arrival // the latest batch, without its command
	// Since heldAt, the stream has had over a stint to reveal, and has stayed revealed up to heldFrom.
	heldAt   time.Duration
	heldFrom hlc.Timestamp
	// Those commands bring the span with spanID up to so many blocks.
	spanID        uint64
	spanBlocks    int
	lead          lead
	appliedBytes  int    // since the last command in lead
	appliedNumber uint64 // the stream's, after that command
	// pausedUntil is when the Pace allows the next command.
	pausedUntil time.Duration
}

// arrival is a batch that is ready for the log.
type arrival struct {
	command []byte
	// took is how long its origin took to write it, if it is part of a backlog or of a span.
	// Otherwise it is zero.
	took time.Duration
	// These are the batch's. They are zero for a part of a merged span.
	closed hlc.Timestamp
	number uint64
}

// takesIn reports whether more of a stream is on its way into the log. Batches that are held back do not count while a span
// may have to pass them, or a lost part of that would never be sent again.
func (e *Exchange) takesIn(origin hlc.Region) bool {
	in := &e.intakes[origin]
	if in.submittedBytes > 0 || len(in.waiting) == 0 {
		return in.submittedBytes > 0
	}
	goal := e.spanGoal(origin)
	return goal == 0 || e.Machine.SpannedTo(origin, goal) == goal || !e.holdsBack(origin)
}

// dropBatches keeps a span from waiting behind the batches that it stands for. If it fails they are sent again.
func (in *intake) dropBatches() {
	in.waiting = slices.DeleteFunc(in.waiting, func(next arrival) bool { return next.closed != 0 })
	in.accepted = 0
	in.waitingBytes = 0
	for _, next := range in.waiting {
		in.waitingBytes += len(next.command)
	}
}

// lead is the last few large commands that this replica has applied, oldest first.
type lead [leadChunks]applied

func (l *lead) note(index uint64, now time.Duration) {
	copy(l[:], l[1:])
	l[leadChunks-1] = applied{index, now}
}

func (l *lead) oldest() applied { return l[0] }
func (l *lead) latest() applied { return l[leadChunks-1] }

type applied struct {
	index uint64
	at    time.Duration
}

const (
	// leadChunks is how far a drain may run ahead of a follower. A majority alone would leave
	// the third replica ever further behind, and its own clients' writes wait until it has applied them.
	leadChunks = 4
	// followerPatience keeps a follower that crawls, or has much else to catch up on, from stopping a drain.
	followerPatience = 200 * time.Millisecond
	// majorityPatience is for one without which the log cannot commit. It takes no more entries while it has much to apply,
	// so to outrun it would stop the clients' writes too.
	majorityPatience = 3 * time.Second
	// backlogStintTime lets a busy stream gain on its origin, though each step may wait for word from the third region.
	backlogStintTime = 400 * time.Millisecond
	// holdPatience ends the hold on a stream that reveals nothing. Its writes then cost only room, and are safer in two regions.
	holdPatience = 2 * time.Second
)

// outruns reports whether to wait for a follower that has yet to apply an earlier command.
func (e *Exchange) outruns(earlier applied) bool {
	if e.Clock.Since(earlier.at) < followerPatience && e.Group.AppliedByAll() < earlier.index {
		return true
	}
	return e.Clock.Since(earlier.at) < majorityPatience && e.Group.AppliedByMajority() < earlier.index
}

// holdsBack reports whether the next arrival is part of a backlog, and must wait until more has been revealed.
//
// That cannot deadlock, for the reason that the sender's window cannot, and it has the same exceptions.
func (e *Exchange) holdsBack(origin hlc.Region) bool {
	in, position := &e.intakes[origin], e.Machine.Position(origin)
	if next := in.waiting[0].closed; next == 0 || !e.isOld(next) || !e.Machine.TakesSpans(origin) {
		return false
	}
	if in.submittedBytes > 0 && in.submitted.closed > position.Closed {
		position.Closed, position.Number = in.submitted.closed, in.submitted.number
	}
	stint := regional.Stint{Writes: e.Machine.StintWrites(), Time: backlogStintTime + e.Group.Slowness()}
	if !position.Exceeds(stint) || position.Closed < e.needed()[origin] {
		return false
	}
	if in.heldFrom != position.Revealed || in.heldAt == 0 {
		in.heldFrom, in.heldAt = position.Revealed, e.Clock.Elapsed()
	}
	return e.Clock.Since(in.heldAt) < holdPatience || e.spanGoal(origin) != 0
}

// isOld reports whether a write of this time belongs to a backlog.
func (e *Exchange) isOld(stamp hlc.Timestamp) bool { return e.Clock.Now().Sub(stamp) > paceMemory }

// hasRoomFor keeps an exhausted disk's last room. With none at all it could not even log that a backlog may be trimmed, and would stay full for good.
//
// Regions that are short of room together go on in step: each takes more of a stream only while it keeps less than a window of it, and so only
// as fast as the origin can free it. That cannot deadlock, for a region that lacks the earliest write which is not yet everywhere keeps nothing of its stream.
// They begin as soon as they are full, so as not to use up their reserves on what they keep for a third. Two that are exhausted would
// each wait for the other for ever, so they go on too, for as long as that leaves room for a step, or for a compaction.
func (e *Exchange) hasRoomFor(origin hlc.Region) bool {
	in, others := &e.intakes[origin], e.region.Others()
	switch room := e.Room(); {
	case room == peers.Ample:
		return true
	case room == peers.Full:
		// An origin that has room goes on taking writes, and its strong requests wait until some other region has those.
		// And nothing can be trimmed of this region's own stream until all of it is back, nor of any before a leap.
		if !e.isShort(origin, peers.Full) || origin == e.region || in.accepted < e.Frontier.Leap()[origin] {
			return true
		}
	case !e.isShort(others[0], peers.Exhausted) && !e.isShort(others[1], peers.Exhausted), e.DiskCramped(), e.Group.AnyMemberIsSpent():
		return false
	}
	_, _, kept := e.Machine.Retained(origin)
	return int(kept)+in.waitingBytes+in.submittedBytes < windowChunks*e.ChunkBytes
}

// isShort reports whether most of a region's copies of the shard are on machines with no more room than this.
func (e *Exchange) isShort(region hlc.Region, room peers.Room) bool {
	roster, short := e.Cluster.Shards[e.Shard].Rosters[region], 0
	for _, id := range roster {
		if e.Peers.Room(id) >= room {
			short++
		}
	}
	return short > len(roster)/2
}

func (e *Exchange) onBatch(from *remote, batch regional.Batch) {
	in := &e.intakes[batch.Origin]
	accepted := max(in.accepted, e.Machine.Position(batch.Origin).Closed)
	if batch.After > accepted || batch.Closed <= accepted || in.waitingBytes > 2*windowChunks*e.ChunkBytes {
		return // the sender goes back when it sees no progress
	}
	if len(batch.Records) > 0 && !e.hasRoomFor(batch.Origin) {
		return
	}
	if !e.trusts(from) || !e.Machine.Admits(batch) {
		return
	}
	if batch.Epoch != e.Machine.Position(batch.Origin).Epoch && !e.mayBeginEpoch(from, batch) {
		return
	}
	e.Clock.Observe(batch.Closed)
	if accepted < e.Frontier.Leap()[batch.Origin] && len(batch.Records) > 0 {
		e.Frontier.Stride()
	}
	batch.WrittenOff = e.Machine.WrittenOff()[batch.Origin]
	old := len(batch.Records) >= e.ChunkBytes && e.isOld(batch.Closed)
	crowded := e.Pace.crowded(e.Clock.Elapsed())
	// What arrives during a drain is part of it, or all of that would go in at once behind the last chunk.
	old = old || (crowded && len(in.waiting) > 0 && in.waiting[len(in.waiting)-1].took > 0)
	in.accepted = accepted
	// The frontier moves by a batch of every shard at once, and any request can then have all of that revealed in one turn.
	pieceBytes := len(batch.Records)
	if old && crowded {
		pieceBytes = e.ChunkBytes / piecesInChunk
	}
	inPieces := (old || e.isOld(batch.After)) && batch.Epoch == e.Machine.Position(batch.Origin).Epoch
	for inPieces {
		piece, rest, cut := batch.Cut(pieceBytes, e.Machine.StintWrites()/2)
		if !cut {
			break
		}
		in.queue(piece, old)
		batch = rest
	}
	in.queue(batch, old)
	e.feed(batch.Origin)
}

// piecesInChunk is how finely a busy lane takes in a backlog.
const piecesInChunk = 8

// queue leaves out a batch that brings nothing new. Old means that it is part of a backlog.
func (in *intake) queue(batch regional.Batch, old bool) {
	if batch.Closed <= in.accepted {
		return
	}
	next := arrival{command: regional.Receive(batch), closed: batch.Closed, number: batch.Number}
	if old {
		next.took = batch.Closed.Sub(in.accepted)
	}
	in.accepted = batch.Closed
	in.waiting = append(in.waiting, next)
	in.waitingBytes += len(next.command)
}

func (e *Exchange) feed(origin hlc.Region) {
	in := &e.intakes[origin]
	// A switch passes the batches that were waiting beneath its spans.
	for len(in.waiting) > 0 && in.waiting[0].closed != 0 && in.waiting[0].closed <= e.Machine.Position(origin).Closed {
		in.waitingBytes -= len(in.waiting[0].command)
		in.waiting = slices.Delete(in.waiting, 0, 1)
	}
	now := e.Clock.Elapsed()
	for len(in.waiting) > 0 && in.submittedBytes < e.ChunkBytes && now >= in.pausedUntil && !e.outruns(in.lead.oldest()) && !e.holdsBack(origin) {
		command, term := in.waiting[0].command, e.term
		took := in.waiting[0].took
		if next := in.waiting[0]; next.closed != 0 {
			in.submitted = arrival{closed: next.closed, number: next.number}
		}
		if in.waiting[0].closed == 0 {
			pause := e.Pace.afterSpanPart(len(command), took, e.Peers.DurableTrip(e.Peers.Self()), now)
			in.pausedUntil = now + max(pause, e.Pace.turn(toStore(len(command)), took, now))
		} else if took > 0 {
			e.pauseAfterBatch(origin, len(command), took)
		}
		in.waiting = slices.Delete(in.waiting, 0, 1)
		in.waitingBytes, in.submittedBytes = in.waitingBytes-len(command), in.submittedBytes+len(command)
		submit := e.Group.SubmitUnhurried
		if in.submittedBytes >= e.ChunkBytes { // no more goes in until this is applied
			submit = e.Group.Submit
		}
		// A leader's own command is not lost before it has waited for LongestStep, and to give it up sooner would gain nothing.
		deadline := e.commitDeadline() + consensus.TimeToCarry(len(command)) + peers.LongestStep
		submit(command, deadline, func(result consensus.ProposalResult) {
			if e.term != term {
				return
			}
			in.submittedBytes -= len(command)
			switch {
			case result == consensus.InDoubt && len(in.waiting) > 0:
				// It is most likely in the log. If not, the next one is refused.
			case result != consensus.Applied || e.Machine.Outcome().Refused:
				*in = intake{submittedBytes: in.submittedBytes}
			case took > 0 || len(command) >= e.ChunkBytes:
				e.noteApplied(origin, len(command))
			}
		})
	}
}

// noteApplied adds to the lead for each chunk or stint, in however many pieces.
func (e *Exchange) noteApplied(origin hlc.Region, size int) {
	in, number := &e.intakes[origin], e.Machine.Position(origin).Number
	if in.appliedBytes += size; in.appliedBytes >= e.ChunkBytes || number >= in.appliedNumber+uint64(e.Machine.StintWrites()) {
		in.appliedBytes, in.appliedNumber = 0, number
		in.lead.note(e.Group.Applied().Index, e.Clock.Elapsed())
	}
}

func (e *Exchange) pauseAfterBatch(origin hlc.Region, size int, took time.Duration) {
	in, now := &e.intakes[origin], e.Clock.Elapsed()
	pause := max(e.Pace.after(size, e.ChunkBytes, took, now), e.Pace.turn(toReplay(size, e.Machine.Folding()), took, now))
	if e.awaitsNextLeap(origin) { // the core's time is better spent on the fold
		pause = max(pause, min(took, longestPause))
	}
	// A pause ends only at a tick. Small batches must make up for that, or a stream would not keep its least speed.
	const mostMadeUp = 25 * time.Millisecond
	from := now
	if size < e.ChunkBytes {
		from = max(in.pausedUntil, now-mostMadeUp)
	}
	in.pausedUntil = from + pause
}

// needed is as in holding, for each stream.
func (e *Exchange) needed() hlc.Vector {
	return e.Frontier.Leap().Join(e.Accounted()).Join(e.Frontier.Relayed())
}
