package consensus

import (
	"bytes"

	"github.com/quayside/tidemark/internal/wire"
)

// A command of many chunks goes through the log in pieces. As one entry it would keep the
// leader busy, and its links full, for so long that the followers would replace it.
//
// It is applied with its last piece, and dies with its term if that never comes. No
// checkpoint falls between pieces, so they need to be nowhere but in the log.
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
	rest, w := l.inbox[0][l.proposedBytes:], wire.Writer{Bytes: g.entry[:0]}
	if len(rest) > g.ChunkBytes {
		w.Byte(pieceEntry)
		w.Raw(rest[:g.ChunkBytes])
		l.proposedBytes += g.ChunkBytes
	} else {
		g.beginEntry(&w, lastPieceEntry)
		w.Raw(rest)
		l.take(1)
		l.proposedBytes = 0
		g.Counters["commands sent in pieces"]++
	}
	g.propose(w.Bytes)
}

// applyLastPiece leaves room for a checkpoint, which a run of large commands would otherwise never do.
func (g *Group) applyLastPiece(r *wire.Reader) {
	g.beginApplying(r)
	commands := bytes.Join(append(g.pieces, r.Rest()), nil)
	g.pieces = nil
	g.applyCommands(wire.NewReader(commands))
	g.maybeCheckpoint()
}
