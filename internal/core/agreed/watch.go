package agreed

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A watch is kept by its client, and leaves nothing in the log. It is a strong read of a command.WatchState, which its
// transaction compares with the key once the region's weaker writes have been merged. The key has changed if:
//
//  1. Its live cells or its deadline differ. Every write has a stamp of its own, so the same value written again differs.
//  2. Any cell, even a tombstone, has a write from after the watch. That write was made and then removed.
//  3. Such a tombstone may have been collected. That takes the log's floor to have passed the watch. But every region
//     has then had the write, so the key is unchanged all the same if the region's copy has no new past.
//  4. The log may have lost entries since.
//
// Older tombstones come and go as they are collected, and play no part. Nor does a removal that found nothing.

// RegionView is what a region knew of a key when it made an offer.
type RegionView struct {
	// Settled is the time up to which it had every write, and Shown the vector of its copy of the key.
	Settled hlc.Timestamp
	Shown   hlc.Vector
	// OthersShown has the same by key, for a transaction's keys after its first.
	OthersShown map[string]hlc.Vector
}

// shownKeys has the vectors of a region's copies of a transaction's keys.
type shownKeys struct {
	first  hlc.Vector
	others map[string]hlc.Vector
	// closed is as in Offer.
	closed hlc.Timestamp
}

func (s shownKeys) of(key []byte) hlc.Vector {
	if shown, found := s.others[string(key)]; found {
		return shown
	}
	return s.first
}

// watchState must follow the merge of the offer that came with the view.
func (m *Machine) watchState(record *table.Record, view RegionView) command.WatchState {
	content, written := summarize(record, 0)
	state := command.WatchState{History: m.doubtedIn, Settled: view.Settled, Shown: view.Shown, Content: content}
	for region := range hlc.Regions {
		state.Shown[region] = max(state.Shown[region], view.Settled)
		state.Written[region] = max(written[region], view.Settled)
	}
	state.Written[cell.Strong] = max(written[cell.Strong], m.clock)
	if m.version >= version.Sixth { // a later write may be stamped below the clock (backdating.go)
		state.Written[cell.Strong] = max(written[cell.Strong], m.floor)
	}
	return state
}

// summary is what summarize gives for a key.
type summary struct {
	content [16]byte
	written cell.Latest
}

// unchanged reports whether a transaction's watches all hold. A deadline up to overdue has come, marked or not.
// It fills summaries, by key, since a request may watch one large key many times.
func (m *Machine) unchanged(recordOf evaluate.Records, c *command.Command, shown shownKeys, overdue hlc.Timestamp, summaries map[string]summary) bool {
	for _, watch := range c.Watches() {
		state, valid := command.ParseWatchState(watch.State)
		if !valid || state.History != m.doubtedIn {
			return false
		}
		if m.floor > state.Settled && !shown.of(watch.Key).Within(state.Shown) {
			return false
		}
		found, known := summaries[string(watch.Key)]
		if !known || m.version < version.Sixth { // where each pass counts towards the end of the entry
			found.content, found.written = summarize(recordOf(watch.Key), overdue)
			summaries[string(watch.Key)] = found
		}
		content, written := found.content, found.written
		if content != state.Content {
			return false
		}
		for origin, stamp := range written {
			if stamp > state.Written[origin] {
				return false
			}
		}
	}
	return true
}

// summarize goes through all of a key's cells. The hash is shown to clients, so it uses none of the cluster's secrets.
// A deadline up to overdue counts as marked.
func summarize(record *table.Record, overdue hlc.Timestamp) (content [16]byte, written cell.Latest) {
	plain := record.Cell("")
	expired := record.Gone() || (!plain.Leased() && evaluate.Overdue(record, overdue))
	if plain.Leased() && evaluate.Overdue(record, overdue) {
		plain = plain.MergeLifetime(evaluate.MarkOf(plain, overdue))
	}
	cover := plain.Cover()
	hash := sha256.New()
	var public keyed.Key
	var buffer [16]byte
	live := false
	visit := func(part cell.Part) bool {
		written.AddAll(part.Cell)
		// Marks and disposals change a key's leases, and are no change to the key.
		part.Cell = part.Cell.Shown(&cover.From).WithLeasesOf(cell.Cell{})
		if part.Cell.Live() && !expired {
			live = true
			fingerprint := part.Cell.Fingerprint(&public, part.Name)
			binary.LittleEndian.PutUint64(buffer[:8], fingerprint[0])
			binary.LittleEndian.PutUint64(buffer[8:], fingerprint[1])
			hash.Write(buffer[:])
		}
		return true
	}
	visit(cell.Part{Cell: record.Cell("")})
	if record.Elements() > 0 {
		record.Scan(table.Entries, table.Notes, disk.Ascending, visit)
	}
	if _, chosen := plain.LastChoice(); live && plain.Leased() {
		hash.Write(binary.LittleEndian.AppendUint64(buffer[:0], uint64(chosen)))
	} else if deadline := record.Deadline(); live && deadline.Phase == cell.Running {
		hash.Write(binary.LittleEndian.AppendUint64(buffer[:0], uint64(deadline.At)))
	}
	copy(content[:], hash.Sum(nil))
	return content, written
}
