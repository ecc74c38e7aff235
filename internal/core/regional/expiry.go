package regional

import (
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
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

// RetractRemnants encodes the command that retracts the remnants of some keys, given a time as in evaluate.Heard.
func RetractRemnants(heard hlc.Timestamp, keys ...[]byte) []byte {
	return encodeKeys(retractRemnantsCommand, heard, keys)
}

// WithHeard adds to a command from Write what its region has heard. The usual case takes no room, and DecodeHeard knows
// which that is: nothing before leases, and CaughtUp under them.
func WithHeard(write []byte, heard evaluate.Heard, active version.Number) []byte {
	w := wire.Writer{Bytes: write}
	if heard != usuallyHeard(active) {
		w.Stamp(max(heard.Through(), 1))
	}
	return w.Bytes
}

// DecodeHeard reads what WithHeard added, in a log of some version.
func DecodeHeard(r *wire.Reader, active version.Number) evaluate.Heard {
	if r.More() {
		return evaluate.Heard(r.Stamp())
	}
	return usuallyHeard(active)
}

func usuallyHeard(active version.Number) evaluate.Heard {
	if active >= version.Leases {
		return evaluate.CaughtUp
	}
	return 0
}

// Reclaim encodes the command that reclaims those of some keys that have lapsed, and have had no write after a time.
// For a key that has had one, it takes the next step of any disposal.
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

// expectKeys is for a mark or a reclaim, each of which goes through its key.
func (m *Machine) expectKeys(store disk.Store, r *wire.Reader) {
	for r.More() {
		if large := m.data.table.Expect(store, r.Blob()); large != nil {
			large.MissElements()
			large.ExpectMissed(store)
		}
	}
}

// applyToKeys may leave keys to a later command, as applyReclaim may. They stay in the index.
func (m *Machine) applyToKeys(r *wire.Reader, change func(*table.Record, []byte, hlc.Timestamp) bool) {
	through := r.Stamp()
	if !m.admit(0, hlc.Vector{}) {
		return
	}
	for r.More() && !m.data.effort.Spent() {
		key := r.Blob()
		record := m.Record(key)
		if change(record, key, through) {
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

func (m *Machine) retractRemnantsIfHeard(record *table.Record, key []byte, heard hlc.Timestamp) (swept bool) {
	return m.commitOwn(record, key, evaluate.RetractRemnants(record, heard))
}

// commitOwn commits a write that no client has asked for, unless it is empty.
func (m *Machine) commitOwn(record *table.Record, key []byte, parts []cell.Part) (changed bool) {
	if len(parts) > 0 {
		m.commit(record, cell.Delta{Key: key, Parts: parts}, receipt{}, m.streams.author(record.Vector()).Stamp, hlc.Vector{})
	}
	return len(parts) > 0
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
		if m.reclaimKey(record, key, through) {
			m.outcome.Keys++
		}
		m.data.effort.Add(record)
	}
}

func (m *Machine) reclaimKey(record *table.Record, key []byte, through hlc.Timestamp) (changed bool) {
	if record.Vector().Latest() <= through {
		parts := evaluate.Reclaim(record)
		if record.Leased() {
			parts = evaluate.FirstStep(parts, m.version)
		}
		return m.commitOwn(record, key, parts)
	}
	if !record.Leased() {
		return false
	}
	stamp := m.streams.author(record.Vector()).Stamp
	step := cell.Delta{Key: key, Parts: evaluate.FirstStep(evaluate.Dispose(record, through, stamp, m.version), m.version)}
	m.commit(record, step, receipt{}, stamp, hlc.Vector{})
	return len(step.Parts) > 0
}

// settleDeadline commits whatever must come before a client's write to a key, and returns the author of that write.
// It reports false if it has refused the write instead.
func (m *Machine) settleDeadline(record *table.Record, c *command.Command, heard evaluate.Heard) (author cell.Author, settled bool) {
	m.writer.Version, m.writer.Horizon = m.version, m.data.horizon
	for {
		author = m.streams.author(record.Vector())
		now := evaluate.Moment{Stamp: author.Stamp, Passed: m.reading.Earliest, Heard: heard}
		parts, unheard := m.writer.BeforeWrite(record, c, now)
		if unheard != 0 {
			m.outcome = Outcome{Refused: true, Unheard: unheard}
		}
		if len(parts) == 0 {
			return author, unheard == 0
		}
		m.commit(record, cell.Delta{Key: c.Key, Parts: parts}, receipt{}, author.Stamp, hlc.Vector{})
	}
}
