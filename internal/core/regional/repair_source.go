package regional

import (
	"bytes"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// leg says that the rows from a name on have every write that a checkpoint had revealed.
type leg struct {
	from     []byte
	revealed hlc.Vector
}

// maxLegs bounds a copy's legs. It forgets the oldest, and then counts that one's rows as the first checkpoint's.
const maxLegs = 16

// revealedIn returns how far each origin's writes are sure to be in the rows that have come for a key.
func (c *copying) revealedIn(key []byte) hlc.Vector {
	through, firstRow := revealed(c.source.streams), append([]byte{keyRows}, table.Place(key, "")...)
	for _, later := range c.legs {
		if bytes.Compare(later.from, firstRow) <= 0 {
			through = through.Join(later.revealed)
		}
	}
	return through
}

// mayExceed reports whether some of a key's rows may have more than revealedIn says: if their leg
// has been forgotten, or if another began among them.
func (c *copying) mayExceed(key []byte) bool {
	firstRow := append([]byte{keyRows}, table.Place(key, "")...)
	forgotten := len(c.legs) >= maxLegs && bytes.Compare(firstRow, c.legs[0].from) < 0
	return forgotten || slices.ContainsFunc(c.legs, func(later leg) bool {
		return len(later.from) > len(firstRow) && bytes.HasPrefix(later.from, firstRow)
	})
}

// source is what a copy needs to know of the checkpoints that its rows come from.
type source struct {
	// streams is as of the first checkpoint, so every row has at least what they had revealed.
	streams [hlc.Regions]Position
	// So are these two.
	lineages     [hlc.Regions]*Lineage
	lastRevealed hlc.Vector
	// The rest is as in header, and covers all of the checkpoints.
	visible, collected, ahead hlc.Vector
	reach                     [hlc.Regions]reach
	horizon, gcClock          hlc.Timestamp
	// unstreamed is, for each origin, the last write that a checkpoint's rows may have had beyond what it had revealed, or zero.
	unstreamed hlc.Vector
	// aged is as of the latest checkpoint.
	aged time.Duration
}

func (c *copying) encode(w *wire.Writer) {
	w.Uint(c.id)
	if c.id == 0 {
		return
	}
	w.Bool(c.afresh)
	c.staging.encode(w)
	c.foresight.encode(w)
	w.Count(len(c.legs))
	for _, later := range c.legs {
		w.Blob(later.from)
		w.Vector(later.revealed)
	}
	c.rewinds.encode(w)
	w.Blob(c.next)
	for _, position := range c.source.streams {
		position.Encode(w)
	}
	for _, lineage := range c.source.lineages {
		lineage.Encode(w)
	}
	w.Vector(c.source.lastRevealed)
	w.Vector(c.source.ahead)
	for _, rows := range c.source.reach {
		rows.encode(w)
	}
	w.Vector(c.source.visible)
	w.Vector(c.source.collected)
	w.Stamp(c.source.horizon)
	w.Stamp(c.source.gcClock)
	w.Int(int64(c.source.aged))
	w.Vector(c.source.unstreamed)
}

func decodeCopying(r *wire.Reader) copying {
	id := r.Uint()
	if id == 0 {
		return copying{}
	}
	return copying{id: id, afresh: r.Bool(), staging: decodeStaging(r), foresight: decodeForesight(r), legs: decodeLegs(r), rewinds: decodeRewinds(r), next: bytes.Clone(r.Blob()), source: source{
		streams:  [...]Position{DecodePosition(r), DecodePosition(r), DecodePosition(r)},
		lineages: [...]*Lineage{DecodeLineage(r), DecodeLineage(r), DecodeLineage(r)}, lastRevealed: r.Vector(), ahead: r.Vector(),
		reach:   [...]reach{decodeReach(r), decodeReach(r), decodeReach(r)},
		visible: r.Vector(), collected: r.Vector(), horizon: r.Stamp(), gcClock: r.Stamp(), aged: time.Duration(r.Int()),
		unstreamed: r.Vector(),
	}}
}

func decodeLegs(r *wire.Reader) (legs []leg) {
	for range r.Count() {
		legs = append(legs, leg{bytes.Clone(r.Blob()), r.Vector()})
	}
	return legs
}

func decodeSource(saved []byte) (source, error) {
	h, err := decodeHeader(saved)
	var unstreamed hlc.Vector
	for origin, last := range h.ahead {
		if last > h.positions[origin].Revealed {
			unstreamed[origin] = last
		}
	}
	return source{
		streams: h.positions, lineages: h.lineages, lastRevealed: h.lastRevealed, ahead: h.ahead.Join(h.lastRevealed),
		reach:   [...]reach{h.reachOf(0, h.reach[0]), h.reachOf(1, h.reach[1]), h.reachOf(2, h.reach[2])},
		visible: h.visible, collected: h.collected, horizon: h.horizon, gcClock: h.gcClock, aged: h.aged,
		unstreamed: unstreamed,
	}, err
}
