package consensus

import (
	"encoding/binary"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// An operator may declare that a machine's disk is local, and is never put back to an earlier state. Its log then holds all that it
// has acknowledged, after a reboot too, and the rest of a memento can be kept in a row beside the log. The row must never prove
// more than the memento in memory would:
//
//   - It is written in order with the log, so whatever waits for the log's writes waits for the row. Joins and prepares wait too.
//   - A member with such a row gives no promise from memory, as one whose disk has hung otherwise may.
//   - It names the host and the folder, so a disk that is moved or copied proves nothing.
//   - A process without the declaration deletes it. Nor is it written before version 5, while an earlier release could still run.
//   - A member takes a new life when it finds itself on an empty or older disk, or on a copy. If the first disk returns with its row, the
//     others then refute that as they do an earlier host's proof.

// DiskID names a folder on a host's local disk. It is zero for a disk that has not been declared.
type DiskID uint64

// keptMemento is that row.
type keptMemento struct {
	proof *proof
	// exists and latest describe the row as of the writes that have been begun, of which saving are not yet durable.
	exists bool
	latest keptRow
	saving int
	// retreated means that the log has gone back on what the member last acknowledged, as it may for another history's.
	retreated bool
}

// keptRow leaves out what changes with every entry. Its stored is zero, forfeited, or Genesis for wherever the log ends.
type keptRow struct {
	disk DiskID
	memento
}

// key comes after the row of damage.go, and before all of the log's.
func (k *keptMemento) key() []byte { return append(Prefix(k.proof.config.Address), 0) }

// open reads the row, and returns the memento that it stands for, if it is of this very disk.
func (k *keptMemento) open() (kept memento, valid bool) {
	p := k.proof
	row, exists := p.Log.Get(k.key())
	if k.exists = exists; len(row) != 8+mementoBodyBytes {
		return memento{}, false
	}
	k.latest.disk = DiskID(binary.LittleEndian.Uint64(row))
	k.latest.decode(row[8:])
	kept = k.latest.memento
	if kept.stored == raftlog.Genesis {
		kept.stored = p.log.Last()
	}
	return kept, k.latest.disk == p.LocalDisk
}

// onAnotherDisk reports, as the member opens, whether its life may have left a row on a disk that is not this one.
func (k *keptMemento) onAnotherDisk() bool {
	p := k.proof
	return p.LocalDisk != 0 && (p.disk == recovery.Behind || k.exists && k.latest.disk != p.LocalDisk)
}

func (k *keptMemento) wanted() (row keptRow, exists bool) {
	p := k.proof
	if p.LocalDisk == 0 || p.memento.life == 0 || !k.exists && p.Peers.Version() < version.Fifth {
		return keptRow{}, false
	}
	row = keptRow{p.LocalDisk, p.memento}
	row.written = 0
	switch {
	case row.stored == raftlog.Point{}:
	case p.disk == recovery.Proven && !k.retreated:
		row.stored = raftlog.Genesis
	default:
		row.stored = forfeited
	}
	return row, true
}

// start comes once the member has a life. A memento that came from the row goes to memory too, where no restore reaches it.
func (k *keptMemento) start() {
	if p := k.proof; p.LocalDisk != 0 && len(p.config.Roster) > 0 {
		p.save()
	}
	k.save()
}

// save begins a write, if the row is out of date. A leftover is only read.
func (k *keptMemento) save() {
	p := k.proof
	if p.LocalDisk == 0 && !k.exists || len(p.config.Roster) == 0 {
		return
	}
	row, exists := k.wanted()
	if exists == k.exists && row == k.latest {
		return
	}
	batch := new(disk.Batch)
	if exists {
		encoded := make([]byte, 8+mementoBodyBytes)
		binary.LittleEndian.PutUint64(encoded, uint64(row.disk))
		row.encode(encoded[8:])
		batch.Put(k.key(), encoded)
	} else {
		batch.Delete(k.key())
	}
	k.exists, k.latest = exists, row
	k.saving++
	p.Log.Write(batch, p.writes.start(p.Clock.Elapsed()))
	p.writes.after(func() { k.saving-- })
}

// saved reports whether the disk has the row as it should be.
func (k *keptMemento) saved() bool { return k.saving == 0 }

// mayOutlastReboot reports whether the disk may have a row.
func (k *keptMemento) mayOutlastReboot() bool { return k.exists || !k.saved() }
