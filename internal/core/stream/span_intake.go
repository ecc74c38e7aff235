package stream

import (
	"time"

	"github.com/quayside/tidemark/internal/core/frontier"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// This file is the receiver's side of spans. regional/spans.go has the rules.

// spanHolding is what a report says of one stream's spans.
type spanHolding struct {
	// goal is the time up to which the region would take spans, or zero. Its whole ones go as far as reached.
	goal, reached hlc.Timestamp
	// arriving names the span of which it has only so many blocks.
	arriving uint64
	blocks   int
	// It can relay spans that stand for (relaysAfter, relaysTo].
	relaysAfter, relaysTo hlc.Timestamp
}

func (h *spanHolding) encode(w *wire.Writer) {
	w.Uint(uint64(h.goal))
	w.Uint(uint64(h.reached))
	w.Uint(h.arriving)
	w.Count(h.blocks)
	w.Uint(uint64(h.relaysAfter))
	w.Uint(uint64(h.relaysTo))
}

func decodeSpanHolding(r *wire.Reader) spanHolding {
	return spanHolding{r.ShortStamp(), r.ShortStamp(), r.Uint(), int(uint32(r.Uint())), r.ShortStamp(), r.ShortStamp()}
}

// spanReport is what a report says of spans.
type spanReport struct {
	// aiming means that the region has yet to reach the target.
	aiming, folding bool
	streams         [hlc.Regions]spanHolding
}

func (s *spanReport) encode(w *wire.Writer) {
	w.Bool(s.aiming)
	w.Bool(s.folding)
	for origin := range s.streams {
		s.streams[origin].encode(w)
	}
}

func decodeSpanReport(r *wire.Reader) (s spanReport) {
	s.aiming = r.Bool()
	s.folding = r.Bool()
	for origin := range s.streams {
		s.streams[origin] = decodeSpanHolding(r)
	}
	return s
}

func (e *Exchange) ownSpanReport() spanReport {
	own := spanReport{aiming: e.Frontier.Aiming(), folding: e.Machine.Folding()}
	for _, origin := range e.region.Others() {
		held := &own.streams[origin]
		held.relaysAfter, held.relaysTo = e.Machine.Relayable(origin)
		held.goal = e.spanGoal(origin)
		if held.goal != 0 {
			held.reached = e.Machine.SpannedTo(origin, held.goal)
			held.arriving, held.blocks = e.Machine.Arriving(origin)
		}
	}
	return own
}

// spanGoal returns the time up to which this region would take spans of an origin's stream, or zero.
func (e *Exchange) spanGoal(origin hlc.Region) hlc.Timestamp {
	if e.wantsRelay(origin) {
		return e.relayGoal(origin)
	}
	target := e.Frontier.Target()
	if target <= e.Machine.Position(origin).Closed || target == e.overflowed[origin] || !e.takesSpans(origin) {
		return 0
	}
	return target
}

func (e *Exchange) takesSpans(origin hlc.Region) bool {
	return e.Machine.FoldsSafely() && e.Machine.TakesSpans(origin) && e.Room() == peers.Ample
}

// relayGoal returns the end of the third region's spans of an origin's stream, if they must stand in for batches.
func (e *Exchange) relayGoal(origin hlc.Region) hlc.Timestamp {
	if origin == e.region {
		return 0
	}
	third := e.region.Third(origin)
	r := &e.remotes[third]
	ours, theirs, offered := e.Machine.Position(origin), &r.streams[origin], &r.spans.streams[origin]
	needed := ours.Closed < min(offered.relaysTo, theirs.retainedAfter) && offered.relaysTo != e.relays[origin].forgone
	if !needed || !e.heard(third) || !r.vouches || theirs.Epoch != ours.Epoch || !e.takesSpans(origin) {
		return 0
	}
	if e.Machine.SpannedTo(origin, offered.relaysTo) < offered.relaysAfter {
		return 0
	}
	return offered.relaysTo
}

// relayPatience ends the wait for a leap by relayed spans, once the region gets no nearer to it. A copy then takes over.
const relayPatience = 3 * time.Second

// relay is the wait for the third region's spans of one stream.
type relay struct {
	goal    hlc.Timestamp
	since   time.Duration
	forgone hlc.Timestamp // a goal that is no longer waited for
}

func (e *Exchange) tickRelay(origin hlc.Region) {
	var goal hlc.Timestamp
	if e.wantsRelay(origin) {
		goal = e.relayGoal(origin)
	}
	wait := &e.relays[origin]
	if goal != wait.goal {
		wait.goal = goal
		wait.since = e.Clock.Elapsed()
	}
	if goal == 0 {
		return
	}
	e.Frontier.NeedRelayed(goal)
	if e.Clock.Since(wait.since) > relayPatience && !e.Frontier.Striding() {
		wait.forgone = goal
	}
}

// coldLeapAfter is how old a backlog of cold keys must be, for far fewer writes to be worth a leap. A replay must read
// each key before the next write can show, and a leap none. It is longer than such a leap usually takes.
const coldLeapAfter = 5 * time.Second

// isFarBehind compares a copy of a stream with its origin's, whose last write is given.
// The count alone would not do, since a busy stream has many writes on their way at any moment. Into a slow log they
// are so for seconds, and to rest the batches for a span would only put it further behind.
func (e *Exchange) isFarBehind(copied, source regional.Position, last hlc.Timestamp) bool {
	enough, behind := e.SpanWrites, last.Sub(copied.Closed)-e.Group.Slowness()
	switch {
	case e.Machine.Cold() && behind > coldLeapAfter:
		enough = max(enough/regional.ColdCost, 1)
	case e.Machine.Folding(): // a replay would also have to fold each write's key
		enough -= enough / 2
	}
	many := source.Number > copied.Number+uint64(enough)
	return many && source.Epoch == copied.Epoch && behind > paceMemory && !e.leap.gainedLittle
}

// aim raises the target if this shard is far behind. It waits until every region has reached the last one,
// since a target that kept moving would never be reached.
//
// A long leap also waits for the last one's fold, which has the memory. A short one does not. It takes what was
// written while a long one was on its way.
func (e *Exchange) aim() {
	e.noteTarget()
	if !e.mayAim() {
		return
	}
	e.leap.judge(e.lag())
	farBehind, folding := false, e.Machine.Folding()
	var latest hlc.Timestamp
	for _, origin := range e.region.Others() {
		r := &e.remotes[origin]
		folding = folding || r.spans.folding
		ours, theirs := e.Machine.Position(origin), &r.streams[origin]
		farBehind = farBehind || (e.isFarBehind(ours, theirs.Position, theirs.last) && e.takesSpans(origin))
		latest = max(latest, theirs.last)
	}
	if farBehind && (!folding || e.fitsShortLeap()) {
		e.Counters["span targets"]++
		e.Frontier.AimAt(min(max(latest, e.Machine.LastWrite(e.region)), e.furthestTarget(e.LeapWrites)))
	}
}

// mayAim reports whether every region is there, and has reached the target.
func (e *Exchange) mayAim() bool {
	for _, origin := range e.region.Others() {
		if r := &e.remotes[origin]; !e.heard(origin) || r.reconciling() || r.spans.aiming {
			return false
		}
	}
	return !e.Frontier.Aiming()
}

// fitsShortLeap reports whether all that any region lacks of this shard could come during a fold.
func (e *Exchange) fitsShortLeap() bool {
	return e.furthestTarget(e.LeapWrites/regional.ShortLeapShare) == hlc.Never
}

// leap is the latest target, and how far this region's frontier was from it.
type leap struct {
	target hlc.Timestamp
	length time.Duration
	// reached means that every region has been seen there.
	reached, gainedLittle bool
}

func (e *Exchange) noteTarget() {
	if target := e.Frontier.Target(); target != e.leap.target {
		e.leap = leap{target: target, length: e.Frontier.LeapFor(hlc.Vector{target, target, target})}
	}
}

// judge notes whether a leap has left a region about as far behind as it was. A leap then takes as long as it gains, as on a
// thin link, which rests meanwhile. One would follow another for ever. So batches get their chance, until the region has
// caught up or is twice as far behind.
func (l *leap) judge(behind time.Duration) {
	if !l.reached {
		l.reached, l.gainedLittle = true, behind > l.length/2
	}
	l.gainedLittle = l.gainedLittle && paceMemory < behind && behind < 2*l.length
}

// lag returns how far this shard is behind the further of the other regions' streams.
func (e *Exchange) lag() (behind time.Duration) {
	for _, origin := range e.region.Others() {
		behind = max(behind, e.remotes[origin].streams[origin].last.Sub(e.Machine.Position(origin).Closed))
	}
	return behind - e.Group.Slowness()
}

// aimPastCopies raises the target to the past of any table that the region is copying. The frontier must go there in one
// move (frontier/copied.go), and the copy then gives out tokens from there. A long backlog that had come in batches would
// have yet to be revealed, and would keep those tokens waiting. As a span it shows at once.
//
// An earlier target is not waited for, since the copied shard cannot stop there.
func (e *Exchange) aimPastCopies() {
	past := e.Frontier.Leap()
	if e.Machine.Copying() && e.Machine.Serving() {
		past = past.Join(e.Machine.CopyAwaits())
	}
	if past.Latest() > e.Frontier.Target() && !e.Frontier.Includes(past) {
		e.Counters["span targets"]++
		e.Frontier.AimAt(past.Latest())
	}
}

// furthestTarget returns the time at which some copy of a stream first lacks so many writes, or Never. It looks at all
// the copies of all the streams, since the latest target that anybody names is everybody's.
func (e *Exchange) furthestTarget(writes int) hlc.Timestamp {
	furthest := hlc.Never
	own, ownLast := e.Machine.Position(e.region), e.Machine.LastWrite(e.region)
	for _, other := range e.region.Others() {
		source := &e.remotes[other].streams[other]
		inThird := e.remotes[e.region.Third(other)].streams[other].Position
		furthest = min(furthest,
			timeOfWrite(writes, e.Machine.Position(other), source.Number, source.last),
			timeOfWrite(writes, inThird, source.Number, source.last),
			timeOfWrite(writes, e.remotes[other].streams[e.region].Position, own.Number, ownLast))
	}
	return furthest
}

// timeOfWrite estimates when a stream had count more writes than a copy of it shows, given the number and time of its
// last. It supposes an even rate, and returns Never if there are not so many.
func timeOfWrite(count int, copied regional.Position, lastNumber uint64, last hlc.Timestamp) hlc.Timestamp {
	if lastNumber <= copied.RevealedNumber+uint64(count) || copied.Revealed == 0 || last <= copied.Revealed {
		return hlc.Never
	}
	share := float64(count) / float64(lastNumber-copied.RevealedNumber)
	return copied.Revealed + hlc.Timestamp(share*float64(last-copied.Revealed))
}

// awaitsNextLeap reports whether more spans are likely to take an origin's backlog.
func (e *Exchange) awaitsNextLeap(origin hlc.Region) bool {
	source := &e.remotes[origin].streams[origin]
	return e.Machine.Folding() && e.mayAim() && e.isFarBehind(e.Machine.Position(origin), source.Position, source.last)
}

// Ends returns the times to which spans let this shard leap, if this replica leads.
func (e *Exchange) Ends() (ends frontier.Ends) {
	if !e.active() || e.repair.wanted || !e.Machine.FoldsSafely() {
		return ends
	}
	limit := hlc.Never
	for index := range ends {
		ends[index] = e.Machine.LeapWithin(hlc.Vector{limit, limit, limit})
		if ends[index] == 0 {
			break
		}
		limit = ends[index] - 1
	}
	return ends
}

func (e *Exchange) onSpanPart(from *remote, part *regional.SpanPart) {
	in := &e.intakes[part.Origin]
	accepted := 0
	if id, blocks := e.Machine.Arriving(part.Origin); id == part.ID {
		accepted = blocks
	}
	// With nothing on its way, the machine's word is the latest. It may have discarded what it had.
	if in.spanID == part.ID && e.takesIn(part.Origin) {
		accepted = max(accepted, in.spanBlocks)
	}
	end := part.First + len(part.Content)
	repeated := end <= accepted && part.Blocks > 0
	if part.First > accepted || repeated || in.waitingBytes > 2*windowChunks*e.ChunkBytes {
		return // the sender goes back when it sees no progress
	}
	part.WrittenOff = e.Machine.WrittenOff()[part.Origin]
	if !e.trusts(from) || !e.takesSpans(part.Origin) {
		return
	}
	if !e.Machine.AdmitsSpan(part) {
		if target := e.Frontier.Target(); e.Machine.Overflows(&part.Span, target) {
			e.Counters["spans that had no room"]++
			e.overflowed[part.Origin] = target
		}
		return
	}
	e.Clock.Observe(part.End)
	if e.relays[part.Origin].goal != 0 || !e.Frontier.Includes(e.Frontier.Leap()) {
		e.Frontier.Stride()
	}
	in.dropBatches()
	next := arrival{command: regional.ReceiveSpan(part)}
	next.took = part.Took()
	in.spanID = part.ID
	in.spanBlocks = end
	in.waiting = append(in.waiting, next)
	in.waitingBytes += len(next.command)
	e.feed(part.Origin)
}

// freeze is as in consensus.Group, but gives a checkpoint whose rows have all that the table shows.
// So it waits for any fold to end.
func (e *Exchange) freeze(ready func(transfer.Frozen)) {
	if e.Machine.Folding() {
		e.awaitingFold = append(e.awaitingFold, ready)
		return
	}
	e.Group.Freeze(func(frozen transfer.Frozen) {
		if regional.WasFolding(frozen.Header) {
			frozen.View.Close()
			e.awaitingFold = append(e.awaitingFold, ready)
			return
		}
		ready(frozen)
	})
}

func (e *Exchange) resumeFreezes() {
	if len(e.awaitingFold) == 0 || e.Machine.Folding() {
		return
	}
	waiting := e.awaitingFold
	e.awaitingFold = nil
	for _, ready := range waiting {
		e.freeze(ready)
	}
}

// heldShort reports whether holdsBack could keep a copy of a stream from reaching a goal by batches, until the frontier moves.
func heldShort(source, copied regional.Position, goal hlc.Timestamp) bool {
	copied.Closed, copied.Number = goal, source.Number
	return copied.Exceeds(regional.Stint{Writes: regional.ColdStintWrites, Time: backlogStintTime})
}
