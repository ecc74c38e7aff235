package regional

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/backlog"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// streams holds each origin's writes in their order, and decides when they show.
type streams struct {
	region     hlc.Region
	into       revealer
	logVersion *version.Number // the machine's

	streamsHeader
	space  disk.Space
	queues [hlc.Regions]*backlog.Queue // each origin's writes that some region still needs
	hidden [hlc.Regions]hiddenIndex
	// extensions is a second such index, for MayHideExtension.
	extensions [hlc.Regions]hiddenIndex
	weaker     [hlc.Regions]weakerIndex
	taps       taps

	promised promises

	// revealEffort is what the present entry has spent on revealing. That has a share of its own,
	// so that a drain and the region's clients cannot starve each other.
	revealEffort    table.Effort
	revealedInEntry [hlc.Regions]int
	forecast        forecast
	tooManyHidden   tooManyHidden

	// Reused from one call to the next.
	scratch    wire.Writer
	decoded    queuedWrite
	room       cell.Room
	nextHidden [hlc.Regions]nextWrite
	ready      [hlc.Regions][maxReady]readyWrite
}

// streamsHeader is streams' share of the header.
type streamsHeader struct {
	term       uint64        // of the latest entry
	entryClock hlc.Timestamp // of the latest entry
	clock      hlc.Timestamp // later writes are stamped above this
	lease      hlc.Timestamp // later terms' writes are stamped above this
	written    hlc.Vector    // of the latest local write
	// unmarkedThrough is the last local write of version.First, whose publications have no mark (see isPublication).
	unmarkedThrough hlc.Timestamp

	positions [hlc.Regions]Position
	lineages  [hlc.Regions]*Lineage
	// lastRevealed is the stamp of each stream's last write that has been revealed.
	lastRevealed hlc.Vector

	// frontier is the region's, as far as this shard has received. Every write
	// whose vector is within it, the local entry aside, has been revealed.
	frontier hlc.Vector
	// admitted is the frontier that entries have brought. It is ahead while there is more to reveal than one entry may.
	admitted hlc.Vector
	// replaying means that writes within the frontier are hidden, as after a copy that rewinds,
	// until later entries have revealed them.
	replaying bool
	// ownMoved says which of two places holds this region's own stream. Each purge moves it to the other.
	ownMoved bool

	gaps
}

// open starts from a header. If that is a checkpoint's, restore must follow.
func (s *streams) open(space disk.Space, h streamsHeader) {
	s.streamsHeader = h
	s.promised = promises{}
	s.space = space
	for origin := range hlc.Region(hlc.Regions) {
		s.queues[origin] = backlog.New(s.spaceOf(origin))
	}
}

func (s *streams) spaceOf(origin hlc.Region) disk.Space {
	if origin == s.region && s.ownMoved {
		return s.space.Sub(streamSpace, hlc.Regions)
	}
	return s.space.Sub(streamSpace, byte(origin))
}

// spareSpace returns the one of the two places for this region's own stream that is not in use.
func (s *streams) spareSpace() disk.Space {
	if s.ownMoved {
		return s.space.Sub(streamSpace, byte(s.region))
	}
	return s.space.Sub(streamSpace, hlc.Regions)
}

// replaceOwn takes a queue in the spare space for this region's own stream. The caller must delete the old one's rows.
func (s *streams) replaceOwn(queue *backlog.Queue) {
	s.queues[s.region] = queue
	s.ownMoved = !s.ownMoved
}

func (s *streams) restore(r *wire.Reader) {
	for _, queue := range s.queues {
		queue.Restore(r)
	}
}

func (s *streams) checkpoint(batch *disk.Batch, w *wire.Writer) {
	for _, queue := range s.queues {
		queue.Checkpoint(batch, w)
	}
}

func (s *streams) summarize(w *wire.Writer) {
	for _, queue := range s.queues {
		queue.Summarize(w)
	}
}

// HasRevealed reports whether every origin's writes up to a time are in the table, even if that does not serve.
func (s *streams) HasRevealed(through hlc.Timestamp) bool {
	return through <= revealed(s.positions).Earliest()
}

// Position returns how much of an origin's stream is here.
func (s *streams) Position(origin hlc.Region) Position { return s.positions[origin] }

// Retained returns the time after which all of an origin's writes are still
// queued, the time of the latest of them, and their size.
func (s *streams) Retained(origin hlc.Region) (after, last hlc.Timestamp, size uint64) {
	queue := s.queues[origin]
	return queue.Trimmed(), queue.Last(), queue.Size()
}

// LastWrite returns the time of the last of an origin's writes here. Unlike a
// closed time, it is one that every region reaches, even if nothing more is written.
func (s *streams) LastWrite(origin hlc.Region) hlc.Timestamp { return s.queues[origin].Last() }

// Fetching is as in backlog.Queue, for an origin's stream.
func (s *streams) Fetching(origin hlc.Region, after hlc.Timestamp, size int) bool {
	return s.queues[origin].Fetching(after, size)
}

// InMemory is as in backlog.Queue, for an origin's stream.
func (s *streams) InMemory(origin hlc.Region, after hlc.Timestamp) bool {
	return s.queues[origin].InMemory(after)
}

// TrimPoint returns how far an origin's queue must be trimmed to fit in limit bytes, but looks no further than latest.
// It reads only the first of a large excess, which may be most of a disk, and takes the rest to be spread evenly in time.
// If that trims too little, the next call goes on.
func (s *streams) TrimPoint(origin hlc.Region, limit uint64, latest hlc.Timestamp) (through hlc.Timestamp) {
	const mostRead = 256 << 10
	queue := s.queues[origin]
	size := queue.Size()
	queue.Read(0, func(stamp hlc.Timestamp, record []byte) bool {
		if size <= limit || stamp > latest {
			return false
		}
		if queue.Size()-size >= mostRead {
			excess := float64(size-limit) / float64(size)
			through = min(latest, stamp+hlc.Timestamp(excess*float64(queue.Last()-stamp)))
			return false
		}
		through, size = stamp, size-uint64(len(record))
		return true
	})
	return through
}

// Closed returns the time up to which this replica has each origin's writes.
func (s *streams) Closed() hlc.Vector {
	return hlc.Vector{s.positions[0].Closed, s.positions[1].Closed, s.positions[2].Closed}
}

// wouldTrim reports whether trimming the streams this far would remove a record.
func (s *streams) wouldTrim(through hlc.Vector) (would bool) {
	for origin, queue := range s.queues {
		queue.Read(0, func(stamp hlc.Timestamp, _ []byte) bool {
			would = would || stamp <= through[origin]
			return false
		})
	}
	return would
}

// lacking reports whether a stream has been closed over writes that only a copy can bring.
func (s *streams) lacking() bool {
	return s.positions[0].Strays < 0 || s.positions[1].Strays < 0 || s.positions[2].Strays < 0
}

// trim drops the revealed writes up to a time in each stream.
func (s *streams) trim(through hlc.Vector) {
	for origin, queue := range s.queues {
		s.indexBeforeTrim(hlc.Region(origin), min(through[origin], queue.Last()))
		queue.Trim(min(through[origin], s.positions[origin].Revealed))
	}
}

// forget starts an origin's stream again from nothing, but for its fence. The caller must delete the queue's rows.
func (s *streams) forget(origin hlc.Region) {
	s.queues[origin] = backlog.New(s.spaceOf(origin))
	s.positions[origin] = Position{Fenced: s.positions[origin].Fenced}
	s.lineages[origin] = nil
	s.frontier[origin] = 0
	s.admitted[origin] = 0
	s.lastRevealed[origin] = 0
	s.promised.closed[origin] = 0
	s.promised.frontier[origin] = 0
}
