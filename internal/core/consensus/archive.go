package consensus

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// mostArchiveWrites bounds the rows of one archive that wait for the disk.
const mostArchiveWrites = 8

// archive is the entries that a log has dropped although a member lacks them. With it a machine that has been away for
// an hour needs no snapshot. The log itself could not be so long: each entry costs it 100 bytes of memory, and a start reads it all.
//
// The entries are packed into large rows of the state store, beside the generation that they led to. They are consecutive and
// applied, and end at a point that the log holds, so a member whose log has one of their points can take the rest.
// It only ever saves a copy. No promise rests on it, and a restart discards it.
type archive struct {
	store disk.Store
	space disk.Space
	// nodeBytes is the size of all the node's archives.
	nodeBytes *atomic.Int64

	base raftlog.Point
	// terms has the last point of each term, from the base's on.
	terms []raftlog.Point
	rows  []archivedRow
	bytes int
	// The last few rows may be unwritten, and one more may be on its way from the log.
	unwritten int
	packing   bool
	closed    bool
}

type archivedRow struct {
	last  uint64
	bytes int
}

func newArchive(store disk.Store, space disk.Space, nodeBytes *atomic.Int64, base raftlog.Point) *archive {
	return &archive{store: store, space: space, nodeBytes: nodeBytes, base: base, terms: []raftlog.Point{base}}
}

func (a *archive) end() raftlog.Point { return a.terms[len(a.terms)-1] }

func (a *archive) key(last uint64) []byte {
	return a.space.Key(binary.BigEndian.AppendUint64(nil, last))
}

// extend takes about a row's worth of entries from the log, up to an index at most, unless it is busy.
func (a *archive) extend(log *raftlog.Log, last uint64, rowBytes int) {
	from := a.end().Index + 1
	if a.packing || a.unwritten == mostArchiveWrites || from > last {
		return
	}
	if !log.Evicted(from) {
		entries, _ := log.Entries(from, last+1, uint64(rowBytes)) // the log holds the archive's end
		a.add(entries)
		return
	}
	a.packing = true
	log.EntriesLater(from, last+1, rowBytes, func(entries []*raftpb.Entry) {
		a.packing = false
		a.add(entries)
	})
}

func (a *archive) add(entries []*raftpb.Entry) {
	if a.closed || len(entries) == 0 {
		return
	}
	var row wire.Writer
	row.Uint(a.end().Index)
	encodeEntries(&row, entries)
	for _, entry := range entries {
		if entry.GetTerm() == a.end().Term {
			a.terms = a.terms[:len(a.terms)-1]
		}
		a.terms = append(a.terms, pointOf(entry))
	}
	a.rows = append(a.rows, archivedRow{a.end().Index, len(row.Bytes)})
	a.count(len(row.Bytes))
	batch := new(disk.Batch)
	batch.Put(a.key(a.end().Index), row.Bytes)
	a.unwritten++
	a.store.Write(batch, func() { a.unwritten-- })
}

func (a *archive) count(bytes int) {
	a.bytes += bytes
	a.nodeBytes.Add(int64(bytes))
}

// trim drops the rows that end by an index, and more while there are over mostBytes.
func (a *archive) trim(unwanted uint64, mostBytes int) {
	count := 0
	for count < len(a.rows) && (a.rows[count].last <= unwanted || a.bytes > mostBytes) {
		a.count(-a.rows[count].bytes)
		count++
	}
	if count == 0 {
		return
	}
	last := a.rows[count-1].last
	a.rows = slices.Delete(a.rows, 0, count)
	a.terms = a.terms[a.termOf(last):]
	a.base = raftlog.Point{Term: a.terms[0].Term, Index: last}
	batch := new(disk.Batch)
	batch.DeleteSpan(disk.Span{Start: a.space.Prefix, End: a.key(last + 1)})
	a.store.Write(batch, nil)
}

func (a *archive) close() {
	a.trim(a.end().Index, 0)
	a.closed = true
}

// termOf returns the place in terms for an index from the base to the end.
func (a *archive) termOf(index uint64) int {
	place, _ := slices.BinarySearchFunc(a.terms, index, func(last raftlog.Point, index uint64) int { return cmp.Compare(last.Index, index) })
	return place
}

// continues reports whether the archive passes through a point, and has entries after it.
func (a *archive) continues(point raftlog.Point) bool {
	return a.base.Index <= point.Index && point.Index < a.end().Index && a.terms[a.termOf(point.Index)].Term == point.Term
}

// readLater gives done the entries that follow a point which the archive continues, to the end of their row.
// It gives none if that has yet to be written, or is dropped meanwhile.
func (a *archive) readLater(after raftlog.Point, done func([]*raftpb.Entry)) {
	place, _ := slices.BinarySearchFunc(a.rows, after.Index+1, func(row archivedRow, index uint64) int { return cmp.Compare(row.last, index) })
	key := a.key(a.rows[place].last)
	var entries []*raftpb.Entry
	disk.ScanLater(a.store, func() {
		row, found := a.store.Get(key)
		if !found {
			return
		}
		r := wire.NewReader(row)
		base := r.Uint()
		// A later archive may have used the key again.
		if base <= after.Index {
			entries = decodeEntries(r, base)[after.Index-base:]
		}
	}, func() {
		if a.closed {
			entries = nil
		}
		done(entries)
	})
}
