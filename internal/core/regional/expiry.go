package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// This file commits the writes that expiry makes by itself. The rules are in evaluate/expiry.go.

// Lapse encodes the command that marks those of some keys whose deadlines are no later than a time that has come.
// The log's clock must have reached them too, but is not enough, since it may be ahead.
func Lapse(passed hlc.Timestamp, keys ...[]byte) []byte {
	return encodeKeys(lapseCommand, passed, keys)
}

// Reclaim encodes the command that reclaims those of some keys that have lapsed, and have had no write after a time.
// The horizon and the strong log's floor had passed that time when the keys were compared with the agreed state.
func Reclaim(through hlc.Timestamp, keys ...[]byte) []byte {
	return encodeKeys(reclaimCommand, through, keys)
}

func encodeKeys(command byte, through hlc.Timestamp, keys [][]byte) []byte {
	w := wire.Writer{Bytes: []byte{command}}
	w.Stamp(through)
	for _, key := range keys {
		w.Blob(key)
	}
	return w.Bytes
}

func (m *Machine) expectKeys(store disk.Store, r *wire.Reader) {
	for r.More() {
		m.data.table.Expect(store, r.Blob())
	}
}

// applyLapse may leave keys to a later command, as applyReclaim may. They stay in the index.
func (m *Machine) applyLapse(r *wire.Reader) {
	passed := r.Stamp()
	if !m.admit(0, hlc.Vector{}) {
		return
	}
	for r.More() && !m.data.effort.Spent() {
		key := r.Blob()
		record := m.Record(key)
		if m.markIfDue(record, key, passed) {
			m.outcome.Keys++
		}
		m.data.effort.Add(record)
	}
}

func (m *Machine) markIfDue(record *table.Record, key []byte, passed hlc.Timestamp) (marked bool) {
	stamp := m.streams.author(record.Vector()).Stamp
	mark := cell.Delta{Key: key, Parts: evaluate.Mark(record, min(stamp, passed))}
	m.commit(record, mark, receipt{}, stamp, hlc.Vector{})
	return len(mark.Parts) > 0
}

func (m *Machine) applyReclaim(r *wire.Reader) {
	through := r.Stamp()
	// As in applyCollect. Whatever is revealed after a time that has settled is later than that.
	_, fenced := m.streams.Gaps()
	if fenced || m.Settled() < through {
		m.outcome = refused
		return
	}
	if !m.admit(0, hlc.Vector{}) {
		return
	}
	for r.More() && !m.data.effort.Spent() {
		key := r.Blob()
		record := m.Record(key)
		if record.Deadline().Phase == cell.Lapsed && record.Vector().Latest() <= through {
			ending := cell.Delta{Key: key, Parts: evaluate.Reclaim(record)}
			m.commit(record, ending, receipt{}, m.streams.author(record.Vector()).Stamp, hlc.Vector{})
			m.outcome.Keys++
		}
		m.data.effort.Add(record)
	}
}

// settleDeadline commits whatever must come before a client's write to a key, and returns the author of that write.
func (m *Machine) settleDeadline(record *table.Record, key []byte) cell.Author {
	for {
		author := m.streams.author(record.Vector())
		parts := evaluate.BeforeWrite(record, author.Stamp)
		if len(parts) == 0 {
			return author
		}
		m.commit(record, cell.Delta{Key: key, Parts: parts}, receipt{}, author.Stamp, hlc.Vector{})
	}
}

// NoteOverdue says up to what time readers should have running deadlines marked. That is no part of the state.
func (d *data) NoteOverdue(through hlc.Timestamp) { d.overdue.Store(uint64(through)) }

// Overdue reports whether a read should have its key marked first. Any goroutine may call it.
func (d *data) Overdue(record *table.Record) bool {
	deadline := record.Deadline()
	return deadline.Phase == cell.Running && uint64(deadline.At) <= d.overdue.Load()
}
