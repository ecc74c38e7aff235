package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/table"
)

// revealer is all that streams needs of data.
type revealer interface {
	// touch says that a key is about to be written, and touched that no more are for now.
	touch(key []byte)
	touched()
	// show merges a write into the table, files its receipt, and adds the cost to effort.
	// Merging says that a copy is adding rows to the same table.
	show(write *queuedWrite, merging bool, effort *table.Effort)
	// showEncoded is show for a write that is decoded only up to its delta. It may decline, and then does nothing.
	showEncoded(write *queuedWrite, rest wire.Reader, merging bool, effort *table.Effort) (shown bool)
	RevokeView()
}

// advance reveals what frontier admits, as far as the entry has room. Merging is as in revealer.
// It reports false if it could not even finish what earlier entries admitted, and so took nothing from frontier.
func (s *streams) advance(frontier hlc.Vector, merging bool) bool {
	// What has been admitted is finished first, or the frontier might never catch up with it.
	if s.Revealing() {
		s.reveal(merging)
		if s.Revealing() {
			return false
		}
	}
	s.admitted = s.admitting(frontier)
	s.reveal(merging)
	return true
}

// admitting returns what will have been admitted once an entry has brought frontier.
func (s *streams) admitting(frontier hlc.Vector) hlc.Vector {
	return s.admitted.Join(frontier.Meet(s.Closed()).Without(s.region))
}

// mostRevealedInEntry is how many writes of one stream an entry may reveal, from version.Fifth. By their effort alone it
// could take 80,000 small ones. Their keys cannot all be fetched first, and to read them in the core takes minutes.
const mostRevealedInEntry = 1024

// weightOf returns what a record counts for towards that, given it from its delta on. From version.Sixth a bundle counts each of its keys.
func (s *streams) weightOf(rest wire.Reader) (weight int) {
	if *s.logVersion < version.Sixth {
		return 1
	}
	eachDelta(rest, func(wire.Reader) bool {
		weight++
		return true
	})
	return weight
}

// hasRevealedItsShare reports whether the present entry must leave an origin's next write to a later one.
func (s *streams) hasRevealedItsShare(origin hlc.Region) bool {
	return s.revealEffort.Spent() || s.revealedInEntry[origin] >= mostRevealedInEntry && *s.logVersion >= version.Fifth
}

// forecast is how far the keys have been sent for, of the writes that the next entry will reveal.
type forecast struct {
	admitted, through hlc.Vector
	writes            [hlc.Regions]int
}

// beginForecast is for the entry that is next to be applied. It also finishes what earlier ones admitted.
func (s *streams) beginForecast() {
	s.forecast = forecast{through: revealed(s.positions)}
	if !s.Revealing() {
		s.forecast.admitted = s.admitted
	}
}

// eachAdmitted visits the deltas of the hidden writes that the entry will reveal once its preamble, or one of its
// commands, has brought this frontier. It leaves out those that it has visited since beginForecast.
// Leap is the past to which the entry will have switched by then, or zero.
func (s *streams) eachAdmitted(frontier, leap hlc.Vector, visit func(delta wire.Reader) (more bool)) {
	f := &s.forecast
	admitted := s.admitting(frontier).Join(leap).Join(f.admitted)
	if admitted == f.admitted {
		return
	}
	f.admitted = admitted
	for _, origin := range s.region.Others() {
		if s.positions[origin].Closed < leap[origin] { // its spans will stand for all that it hides
			continue
		}
		s.queues[origin].Read(f.through[origin], func(stamp hlc.Timestamp, record []byte) bool {
			r := wire.NewReader(record)
			if f.writes[origin] >= mostRevealedInEntry || !decodeStreamed(r).vector.Without(s.region).Within(admitted) {
				return false
			}
			f.through[origin] = stamp
			f.writes[origin] += s.weightOf(*r)
			return eachDelta(*r, visit)
		})
	}
}

// maxReady is how many of a stream's keys are readied at a time, to be revealed while the processor's
// cache still has them.
const maxReady = 128

// readyWrite is a hidden write that the frontier admits.
type readyWrite struct {
	stamp  hlc.Timestamp
	record []byte // as in the origin's stream
}

// reveal makes visible the writes within the frontier, in the order of their stamps across all streams.
//
// TryRead may copy a key between any two of them, so each must find all that it depends on already
// visible. That holds in this order. A write's vector includes the vectors of all that it depends on,
// so the frontier admits those too, and it is stamped above every one of them (see author), so they
// come first. Writes with equal stamps are concurrent. What it depends on in this region was in the log
// before it could be sent anywhere.
//
// For the same reason it may stop between any two, as it does when the entry has done enough. The frontier
// moves only once all that was admitted has been revealed.
func (s *streams) reveal(merging bool) {
	var ready [hlc.Regions][]readyWrite
	for origin := range hlc.Region(hlc.Regions) {
		ready[origin] = s.nextReady(origin)
	}
	for origin, found := earliest(&ready); found && !s.hasRevealedItsShare(origin); origin, found = earliest(&ready) {
		s.revealWrite(origin, ready[origin][0], merging)
		ready[origin][0] = readyWrite{} // or it would keep a chunk of the queue in memory
		ready[origin] = ready[origin][1:]
		if len(ready[origin]) == 0 {
			ready[origin] = s.nextReady(origin)
		}
	}
	if _, more := earliest(&ready); !more {
		s.frontier = s.admitted
	}
	s.replaying = false
	for _, writes := range ready {
		if len(writes) > 0 && decodeStreamed(wire.NewReader(writes[0].record)).vector.Without(s.region).Within(s.frontier) {
			s.replaying = true
			s.into.RevokeView()
		}
		clear(writes)
	}
	for origin, queue := range s.queues {
		if position := &s.positions[origin]; position.Revealed >= queue.Last() {
			position.Revealed, position.RevealedNumber = position.Closed, position.Number
		}
	}
}

// Revealing reports whether writes that have been admitted wait for a later entry.
func (s *streams) Revealing() bool { return s.admitted != s.frontier || s.replaying }

// nextReady returns the next few of an origin's writes that the frontier admits, and readies their keys.
// The list is valid until the next call for that origin.
func (s *streams) nextReady(origin hlc.Region) []readyWrite {
	queue, next := s.queues[origin], &s.nextHidden[origin]
	after := max(s.positions[origin].Revealed, queue.Trimmed())
	known := next.queue == queue && next.after == after && queue.InMemory(after) // a stored chunk is kept only while it is read
	if after >= queue.Last() || (known && !next.within(&s.admitted, s.region)) {
		return nil
	}
	writes, size := s.ready[origin][:0], 0
	queue.Read(after, func(stamp hlc.Timestamp, record []byte) bool {
		r := wire.NewReader(record)
		next.queue, next.after = queue, after
		next.decode(r)
		if !next.within(&s.admitted, s.region) {
			return false
		}
		after = stamp
		s.into.touch(cell.KeyOf(r))
		writes = append(writes, readyWrite{stamp, record})
		size += len(record)
		return len(writes) < maxReady && size < command.MaxCommandBytes
	})
	if len(writes) > 0 {
		s.into.touched()
	}
	return writes
}

// nextWrite is the start of the record that follows a time in a queue, which never changes one. Each local write
// asks whether there is more to reveal, and this spares it a search.
type nextWrite struct {
	queue *backlog.Queue
	after hlc.Timestamp
	streamed
}

// earliest returns the origin whose next write has the least stamp.
func earliest(ready *[hlc.Regions][]readyWrite) (first hlc.Region, found bool) {
	for origin, writes := range ready {
		if len(writes) > 0 && (!found || writes[0].stamp < ready[first][0].stamp) {
			first, found = hlc.Region(origin), true
		}
	}
	return first, found
}

func (s *streams) revealWrite(origin hlc.Region, next readyWrite, merging bool) {
	r := wire.NewReader(next.record)
	write := &s.decoded
	write.origin = origin
	write.streamed.decode(r)
	s.revealedInEntry[origin] += s.weightOf(*r)
	if !s.into.showEncoded(write, *r, merging, &s.revealEffort) {
		s.into.show(s.decodeRecord(origin, next.record), merging, &s.revealEffort)
	}
	s.taps.note(origin, next.record)
	s.noteRevealed(origin, next.stamp, write.number)
}

// noteRevealed says that an origin's stream shows up to the write with this stamp and number.
func (s *streams) noteRevealed(origin hlc.Region, stamp hlc.Timestamp, number uint64) {
	s.positions[origin].Revealed = stamp
	s.positions[origin].RevealedNumber = number
	s.lastRevealed[origin] = stamp
}
