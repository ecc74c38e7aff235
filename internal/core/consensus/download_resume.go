package consensus

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A long download outlives its receiver's process. A bookmark follows each write of its rows, and the next process asks the
// source for the rest, which it still has if the break was short beside the copy. The snapshot does not list the new ID,
// so it is taken before joining, as a move's is: the machine then looks as if it had installed it just before it stopped.

// bookmark says how far a download's rows reach.
type bookmark struct {
	from  topology.NodeID
	bytes uint64
	// last is where the receiver's log ended. If that has changed, so may have the reasons for replacing it.
	last  raftlog.Point
	place transfer.Place
	// ofFiles means that only the source matters (download_files.go).
	ofFiles bool
}

func (b bookmark) encode(w *wire.Writer) {
	w.Uint(uint64(b.from))
	w.Uint(b.bytes)
	b.last.Encode(w)
	b.place.Encode(w)
	w.Bool(b.ofFiles)
}

func decodeBookmark(r *wire.Reader) bookmark {
	return bookmark{topology.NodeID(r.Uint()), r.Uint(), raftlog.DecodePoint(r), transfer.DecodePlace(r), r.Bool()}
}

func (g *Group) bookmarkKey() []byte {
	return g.generation(g.log.Generation() + 1).Sub(bookmarkRow).Prefix
}

// moveBookmark follows each write of rows but the last, and comes before that. It is a write of its own: with it, every
// file of rows would overlap the last, and the store would have to merge them all.
func (g *Group) moveBookmark(d *download) {
	if !d.long || d.mending || d.ofLeftover || d.trading {
		return
	}
	batch := new(disk.Batch)
	if d.whole != nil {
		batch.Delete(g.bookmarkKey())
	} else {
		var row wire.Writer
		bookmark{d.from, d.bytes, g.log.Last(), d.pull.Place(), d.files != nil}.encode(&row)
		batch.Put(g.bookmarkKey(), row.Bytes)
	}
	g.State.Write(batch, nil)
}

// findBookmark returns that of a download which the last process left, if it may be resumed.
func (g *Group) findBookmark() (b bookmark, found bool) {
	if g.damaged() {
		return b, false
	}
	row, found := g.State.Get(g.bookmarkKey())
	r := wire.NewReader(row)
	b = decodeBookmark(r)
	return b, found && r.Err() == nil && b.last == g.log.Last() && slices.Contains(g.config.Roster, b.from)
}

func (g *Group) resumeDownload(b bookmark) {
	if b.ofFiles {
		g.keepFiles(b.from, transfer.Patience(time.Minute))
		return
	}
	g.logger.Info("going on with a snapshot", "from", g.Peers.Name(b.from), "mib", b.bytes>>20)
	g.Counters["snapshots resumed"]++
	g.download = &download{from: b.from, startedAt: g.Clock.Elapsed(), bytes: b.bytes, early: true, resumed: true, long: true, wrote: true}
	g.download.pace = g.newPace()
	g.download.pull = transfer.Resume(b.place, g.Clock, g.askerOf(b.from), g.tripTo(b.from))
	g.downloadTurn.take(true, g.Clock.Elapsed())
}
