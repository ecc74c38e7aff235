package frontier

import (
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// Board is where the trackers of one node's lanes leave news for each other.
//
// One of them is the speaker. It alone hears of every shard, moves the frontier, and talks to other nodes.
// The rest tell it of their shards and take its word, as they would an aggregator's.
type Board struct {
	changes atomic.Uint64 // changed only under the mutex

	mutex   sync.Mutex
	news    news
	shards  []hlc.Vector
	flowing []Origins
	ends    []Ends
}

// NewBoard returns one for a cluster with this many shards.
func NewBoard(shards int) *Board {
	return &Board{shards: make([]hlc.Vector, shards), flowing: make([]Origins, shards), ends: make([]Ends, shards)}
}

// seat is a tracker's place at a board. A node with one lane has neither.
type seat struct {
	board   *Board
	listens bool // it is not the speaker
	owns    func(topology.ShardID) bool
	seen    uint64 // of the board's changes
}

// Join makes the tracker one of several on a node. Owns says which shards are its lane's.
func (t *Tracker) Join(board *Board, speaks bool, owns func(topology.ShardID) bool) {
	t.seat = seat{board: board, listens: !speaks, owns: owns}
}

// Posted says what an Exchange has added to the board.
type Posted struct {
	// Any means something, which the other lanes should have by their next tick.
	Any bool
	// ForSpeaker means something that may move the frontier, and Awaited something for which calls wait.
	ForSpeaker, Awaited bool
}

// Unread reports whether another lane has posted since this one's last Exchange.
func (t *Tracker) Unread() bool { return t.seat.board.changes.Load() != t.seat.seen }

// Exchange takes what the other lanes have posted, and posts what this one knows.
func (t *Tracker) Exchange() (posted Posted) {
	b := t.seat.board
	b.mutex.Lock()
	defer b.mutex.Unlock()
	t.join(b.news) // first, since a leap must be known before the shards' times can move the frontier
	for _, shard := range t.held {
		switch {
		case !t.seat.listens && !t.seat.owns(shard):
			t.Note(shard, b.shards[shard], 0)
			t.NoteFlowing(shard, b.flowing[shard])
			t.NoteEnds(shard, b.ends[shard])
		case t.seat.listens && t.seat.owns(shard):
			posted.ForSpeaker = posted.ForSpeaker || b.shards[shard] != t.shards[shard]
			b.shards[shard] = t.shards[shard]
			b.flowing[shard] = t.flowing[shard]
			b.ends[shard] = t.ends[shard]
		}
	}
	t.Frontier()
	posted.ForSpeaker = posted.ForSpeaker || t.needed != b.news.needed
	posted.Awaited = t.frontier != b.news.frontier || t.abroad != b.news.abroad
	posted.Any = posted.ForSpeaker || t.news != b.news
	if posted.Any {
		b.news = t.news
		b.changes.Add(1)
	}
	t.seat.seen = b.changes.Load()
	return posted
}
