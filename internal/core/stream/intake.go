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
type intake struct {
	accepted hlc.Timestamp // how far the commands that wait or are submitted reach
	// waiting holds two senders' windows at most. Further batches are dropped, and sent again.
	waiting                      []arrival
	waitingBytes, submittedBytes int
	// Those commands bring the span with spanID up to so many blocks.
	spanID       uint64
	spanBlocks   int
	lead         lead
	appliedBytes int // since the last command in lead
	// pausedUntil is when the Pace allows the next command.
	pausedUntil time.Duration
}

// arrival is a batch that is ready for the log.
type arrival struct {
	command []byte
	// took is how long its origin took to write it, if it is part of a backlog or of a span.
	// Otherwise it is zero.
	took time.Duration
	// closed is the batch's. It is zero for a part of a merged span.
	closed hlc.Timestamp
}

// busy reports whether any command waits or is submitted.
func (in *intake) busy() bool { return in.waitingBytes+in.submittedBytes > 0 }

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
)

// outruns reports whether another chunk would be too far ahead of a follower.
func (e *Exchange) outruns(lately *lead) bool {
	oldest := lately[0]
	return e.Clock.Since(oldest.at) < followerPatience && e.Group.AppliedByAll() < oldest.index
}

// hasRoomFor keeps an exhausted disk's last room. With none at all it could not even log that a backlog may be trimmed, and would stay full for good.
//
// Regions that are short of room together go on in step: each takes more of a stream only while it keeps less than a window of it, and so only
// as fast as the origin can free it. That cannot deadlock, for a region that lacks the earliest write which is not yet everywhere keeps nothing of its stream.
// They begin as soon as they are full, so as not to use up their reserves on what they keep for a third. Two that are exhausted would
// each wait for the other for ever, so they go on too, for as long as that leaves room for the compaction that frees what has been trimmed.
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
	old := len(batch.Records) >= e.ChunkBytes && e.Clock.Now().Sub(batch.Closed) > paceMemory
	crowded := e.Pace.crowded(e.Clock.Elapsed())
	// What arrives during a drain is part of it, or all of that would go in at once behind the last chunk.
	old = old || (crowded && len(in.waiting) > 0 && in.waiting[len(in.waiting)-1].took > 0)
	in.accepted = accepted
	// The frontier moves by a batch of every shard at once, and any request can then have all of that revealed in one turn.
	inPieces := old && crowded && batch.Epoch == e.Machine.Position(batch.Origin).Epoch
	for inPieces {
		piece, rest, cut := batch.Cut(e.ChunkBytes / piecesInChunk)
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
	next := arrival{command: regional.Receive(batch), closed: batch.Closed}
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
	for len(in.waiting) > 0 && in.submittedBytes < e.ChunkBytes && now >= in.pausedUntil && !e.outruns(&in.lead) {
		command, term := in.waiting[0].command, e.term
		took := in.waiting[0].took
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
				e.noteApplied(in, len(command))
			}
		})
	}
}

// noteApplied adds to the lead for each chunk, in however many pieces.
func (e *Exchange) noteApplied(in *intake, size int) {
	if in.appliedBytes += size; in.appliedBytes >= e.ChunkBytes {
		in.appliedBytes = 0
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
