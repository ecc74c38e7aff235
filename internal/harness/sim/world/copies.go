package world

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Write is a causal or eventual write that has taken effect in its region.
type Write struct {
	Region  hlc.Region
	Shard   topology.ShardID
	Command string // as regional.Write encodes it
	Stamp   hlc.Timestamp
	At      time.Duration // when the first replica applied it
	// DestroyedAt, unless zero, is when its last copy was destroyed or struck. It goes back to zero if there
	// proves to have been one more in a frame, in an entry that had not been applied, or on a struck
	// machine that returned in time. That is settled before its region takes another write to the shard.
	DestroyedAt time.Duration
	// CopiesDestroyedAt is, for each other region, when it last lost its disks while it held the write, or zero.
	CopiesDestroyedAt [hlc.Regions]time.Duration

	point raftlog.Point
}

// copies knows where each write is, from what the machines hold and never from what they tell clients.
type copies struct {
	writes       []*Write
	known        map[writeID]bool
	streams      [][hlc.Regions]stream // by shard and origin
	destructions []time.Duration
	writtenOff   []bool // by shard: whether its strong log has ever gone on without a region
}

// writeID is the same at every replica that applies a write.
type writeID struct {
	shard topology.ShardID
	by    cell.Author
}

// A stream is one region's writes to one shard.
type stream struct {
	// held is, for each other region, the time up to which its log has committed all of them.
	held   hlc.Vector
	epochs []hlc.Timestamp // that the origin has had
	losses []loss
	// strayed says whether any region has ever claimed strays of it.
	strayed bool
}

// A loss is some of a stream's writes that were destroyed together.
type loss struct {
	writes []*Write
	// epochs are those of the history that they belong to. A position in a later one says nothing of them.
	epochs []hlc.Timestamp
}

func newCopies(shards int) copies {
	return copies{known: map[writeID]bool{}, streams: make([][hlc.Regions]stream, shards), writtenOff: make([]bool, shards)}
}

// Writes returns all the causal and eventual writes so far, in the order in which they took effect.
func (w *World) Writes() []*Write { return w.copies.writes }

// Destructions returns the time of each NoteDestruction.
func (w *World) Destructions() []time.Duration { return w.copies.destructions }

// watchWrites has the replicas report their writes. A replica applies none before its first Flush.
func (b *boot) watchWrites() {
	m, c := b.machine, &b.machine.world.copies
	for shard := range topology.ShardID(len(c.streams)) {
		held := b.node.Replica(shard)
		if held == nil || held.Regional().OnWrite != nil {
			continue
		}
		held.Regional().OnWrite = func(command []byte, by cell.Author) {
			if c.known[writeID{shard, by}] {
				return
			}
			c.known[writeID{shard, by}] = true
			c.writes = append(c.writes, &Write{
				Region: m.Region, Shard: shard, Command: string(command), Stamp: by.Stamp, At: m.world.now,
				point: held.Logs()[peers.RegionalLog].Applied(),
			})
		}
	}
}

// noteCopies notes how much of each stream the lane's replicas have.
func (l *lane) noteCopies() {
	b := l.boot
	here, c := b.machine.Region, &b.machine.world.copies
	for shard := range topology.ShardID(len(c.streams)) {
		held := b.node.Replica(shard)
		if held == nil || !l.node.Owns(shard) {
			continue
		}
		for _, other := range here.Others() {
			c.writtenOff[shard] = c.writtenOff[shard] || held.Agreed().AwaitsVetting(other)
		}
		// Until it has caught up, a replica may be replaying a history that its group has abandoned.
		if !held.Logs()[peers.RegionalLog].CaughtUp() {
			continue
		}
		for origin := range hlc.Region(hlc.Regions) {
			s, position := &c.streams[shard][origin], held.Regional().Position(origin)
			if origin != here {
				s.held[here] = max(s.held[here], position.Closed)
			}
			if !slices.Contains(s.epochs, position.Epoch) {
				s.epochs = append(s.epochs, position.Epoch)
			}
			s.strayed = s.strayed || position.Strays != 0
			s.noteSurvivors(position)
		}
	}
}

// noteSurvivors takes back the loss of the writes that a replica turns out to have.
func (s *stream) noteSurvivors(position regional.Position) {
	for _, lost := range s.losses {
		if !slices.Contains(lost.epochs, position.Epoch) {
			continue
		}
		for _, write := range lost.writes {
			if write.Stamp <= position.Closed {
				write.DestroyedAt = 0
			}
		}
	}
}

// ForgetCopiesIn stops counting a region's copies of the others' writes. When two regions are destroyed
// together it must be called for both first, or each would pass for a copy of the other.
func (w *World) ForgetCopiesIn(region hlc.Region) {
	for _, write := range w.copies.writes {
		if write.DestroyedAt == 0 && write.Stamp <= w.copies.streams[write.Shard][write.Region].held[region] {
			write.CopiesDestroyedAt[region] = w.now
		}
	}
	for shard := range w.copies.streams {
		for origin := range hlc.Region(hlc.Regions) {
			w.copies.streams[shard][origin].held[region] = 0
		}
	}
}

// NoteDestruction works out which of a region's writes have no copy left. All of its machines must be off, with
// the disks that they will start on. Those of the struck machines do not count.
//
// The strong logs are not searched, since they take in a weaker write only once a second region has it.
// That overlooks a copy if both of those regions are destroyed (journal/bugs/R203-strong-log-keeps-a-destroyed-write.md).
func (w *World) NoteDestruction(region hlc.Region, struck ...*Machine) {
	w.copies.destructions = append(w.copies.destructions, w.now)
	w.ForgetCopiesIn(region)
	for shard := range topology.ShardID(len(w.copies.streams)) {
		s, logs := &w.copies.streams[shard][region], w.logsLeft(region, shard, struck)
		lost := loss{epochs: slices.Clone(s.epochs)}
		for _, write := range w.copies.writes {
			if write.Region != region || write.Shard != shard || write.DestroyedAt > 0 {
				continue
			}
			if slices.ContainsFunc(logs, func(log savedLog) bool { return log.holds(write) }) {
				continue
			}
			if write.Stamp > s.held.Latest() {
				write.DestroyedAt = w.now
				lost.writes = append(lost.writes, write)
			}
		}
		s.losses = append(s.losses, lost)
		w.Counters["simulator: writes with no certain copy"] += uint64(len(lost.writes))
	}
}

// A savedLog is a regional log on a disk that is not in use.
type savedLog struct {
	*raftlog.Log
	takenAt time.Duration
}

// holds reports whether the log has a write's entry, or a checkpoint after it, and that was committed by then.
func (l savedLog) holds(write *Write) bool {
	return write.At <= l.takenAt && (l.Holds(write.point) || write.point.Index < l.Base().Index)
}

// HoldsDestroyedWrite reports whether a disk of a region may have a write that has since been destroyed: applied, or in its log.
func (w *World) HoldsDestroyedWrite(image Image, region hlc.Region) bool {
	return slices.ContainsFunc(w.copies.writes, func(write *Write) bool {
		if write.DestroyedAt == 0 || write.DestroyedAt < image.takenAt {
			return false
		}
		if write.At <= image.takenAt {
			return true
		}
		log, err := raftlog.Open(image.log, consensus.Prefix(peers.Address{Channel: peers.RegionalLog, Shard: write.Shard}))
		return write.Region == region && (err != nil || log.Holds(write.point))
	})
}

func (w *World) logsLeft(region hlc.Region, shard topology.ShardID, struck []*Machine) (logs []savedLog) {
	for _, m := range w.Machines {
		if m.Region != region || slices.Contains(struck, m) {
			continue
		}
		log, err := raftlog.Open(m.image.log, consensus.Prefix(peers.Address{Channel: peers.RegionalLog, Shard: shard}))
		if err != nil {
			w.Failf("a log cannot be read", "%v, shard %d: %v", m, shard, err)
			continue
		}
		logs = append(logs, savedLog{log, m.image.takenAt})
	}
	return logs
}

// AnyRegionWrittenOff reports whether a shard's strong log has recovered without a struck region. That ends no epoch
// until the region returns, and none at all if it then proves to have lost nothing.
func (w *World) AnyRegionWrittenOff(shard topology.ShardID) bool { return w.copies.writtenOff[shard] }

// AnyStraysClaimed reports whether a region has ever had writes of a shard that its streams do not count.
func (w *World) AnyStraysClaimed(shard topology.ShardID) bool {
	return slices.ContainsFunc(w.copies.streams[shard][:], func(s stream) bool { return s.strayed })
}

// AnyEpochEnded reports whether any region has had to recover its stream of a shard.
func (w *World) AnyEpochEnded(shard topology.ShardID) bool {
	for _, s := range w.copies.streams[shard] {
		if len(slices.DeleteFunc(slices.Clone(s.epochs), func(epoch hlc.Timestamp) bool { return epoch == 0 })) > 1 {
			return true
		}
	}
	return false
}
