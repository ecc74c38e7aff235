package consensus

import (
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/core/transfer"
)

// Disk is what all the groups of a node keep count of together, since they share its disk. Any lane may use it.
type Disk struct {
	savingBytes atomic.Int64 // the sum of the groups' checkpoints.held
	unsavedMiB  atomic.Int64 // the sum of their checkpoints.countedMiB
	// downloader is the group that has been allowed a download while the disk is exhausted.
	downloader atomic.Pointer[Group]
	findings   findings
	// These are for downloadTurn, downloadPace and archive.
	downloadTurns atomic.Int32
	downloadRate  downloadRate
	archivedBytes atomic.Int64
	// Allowance is for all the node's sources of pages.
	Allowance transfer.Allowance

	// These count the copies of the stores that this process has asked for, and those that have been made.
	mutex       sync.Mutex
	asidesBegun atomic.Int64 // changed only under the mutex
	asidesDone  int
}

// SavingBytes returns the memory of the checkpoints that wait for the disk, and of what is due behind them.
func (d *Disk) SavingBytes() int64 { return d.savingBytes.Load() }

// Asides returns how many copies of the stores this process has begun.
func (h *Host) Asides() int { return int(h.Disk.asidesBegun.Load()) }

// SetAsideAfter reports whether this process has made a copy of the stores later than its first count, and if not has
// that done. One copy serves every log that has not changed since.
func (h *Host) SetAsideAfter(count int) bool {
	d := h.Disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.asidesDone <= count && h.Asides() == d.asidesDone {
		d.asidesBegun.Add(1)
		h.CopyStores(h.noteSetAside)
	}
	return d.asidesDone > count
}

func (h *Host) noteSetAside() {
	h.Disk.mutex.Lock()
	defer h.Disk.mutex.Unlock()
	h.Disk.asidesDone++
	h.Counters["struck copies set aside"]++
}
