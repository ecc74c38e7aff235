package consensus

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A command of many chunks goes through the log in pieces. As one entry it would keep the
// leader busy, and its links full, for so long that the followers would replace it.
//
// It is applied with its last piece, and dies with its term if that never comes. An empty piece gives it up.
const (
	mostWholeChunks  = 8
	chunksInProgress = 16 // proposed and not yet applied
)

func (g *Group) needsPieces(commands []byte) bool {
	return len(commands) > mostWholeChunks*g.ChunkBytes
}

// proposePiece proposes more of what heads the inbox, unless enough of it is on its way.
func (g *Group) proposePiece() {
	l := &g.member.leading
	if l.unappliedBytes >= chunksInProgress*g.ChunkBytes {
		return
	}
	rest, w := l.inbox[0].packed[l.proposedBytes:], wire.Writer{Bytes: g.entry[:0]}
	switch {
	case g.Clock.Since(l.inbox[0].since) > peers.LongestStep: // as in dropLate
		w.Byte(pieceEntry)
		l.take(1)
		l.proposedBytes = 0
	case len(rest) > g.ChunkBytes:
		w.Byte(pieceEntry)
		w.Raw(rest[:g.ChunkBytes])
		if l.proposedBytes == 0 {
			g.firstPieceAt = g.Clock.Elapsed()
		}
		// Only a wait between two pieces counts, or the largest commands could never get through a slow log.
		l.proposedBytes, l.inbox[0].since = l.proposedBytes+g.ChunkBytes, g.Clock.Elapsed()
	default:
		g.beginEntry(&w, lastPieceEntry)
		w.Raw(rest)
		l.take(1)
		l.proposedBytes = 0
		g.Counters["commands sent in pieces"]++
	}
	g.propose(w.Bytes)
}

// EntryTime returns, to Config.Preamble, the monotonic time up to which the entry lets time pass. For a command in
// pieces that is when the first went, so that its ONCE id is not forgotten on the way, however slow the log.
func (g *Group) EntryTime() time.Duration {
	if g.member.leading.proposedBytes > 0 {
		return g.firstPieceAt
	}
	return g.Clock.Elapsed()
}

func (g *Group) applyPiece(piece []byte) {
	if g.pieces = append(g.pieces, piece); len(piece) == 0 {
		g.dropPieces()
	}
}

func (g *Group) applyLastPiece(r *wire.Reader) {
	g.beginApplying(r)
	commands := bytes.Join(append(g.pieces, r.Rest()), nil)
	g.dropPieces()
	g.applyCommands(wire.NewReader(commands))
}

func (g *Group) dropPieces() { g.pieces, g.checkpoints.savedPieces = nil, 0 }

// savePieces makes those applied so far part of a checkpoint. It cannot wait for
// the rest, which may need the very member that is waiting for a snapshot.
func (g *Group) savePieces(batch *disk.Batch, space disk.Space) {
	c := &g.checkpoints
	if c.hasPieces && c.savedPieces == 0 { // they are an earlier command's
		batch.DeleteSpan(space.Span())
	}
	for index := c.savedPieces; index < len(g.pieces); index++ {
		batch.Put(space.Key(binary.BigEndian.AppendUint32(nil, uint32(index))), g.pieces[index])
	}
	c.hasPieces, c.savedPieces = len(g.pieces) > 0, len(g.pieces)
}

func (g *Group) restorePieces(space disk.Space) {
	g.pieces = readPieces(space)
	g.checkpoints.hasPieces, g.checkpoints.savedPieces = len(g.pieces) > 0, len(g.pieces)
}

func readPieces(space disk.Space) (pieces [][]byte) {
	space.Scan(space.Span(), disk.Ascending, func(_, piece []byte) bool {
		pieces = append(pieces, bytes.Clone(piece))
		return true
	})
	return pieces
}
