package host

import (
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

// logStorage is a logstore.Store, or in a folder from before version.Third, a pebblestore.Store.
type logStorage interface {
	disk.Store
	Copy(folder string) error
	QueuedBytes() int64
	Bytes() int64
	OutOfSpace() bool
	Progress() (waiting bool, answers uint64)
	Reclaim()
	Close() error
}

// openLog keeps the logs in Pebble for as long as the folder's floor lets an earlier release come back to it.
func (h *host) openLog() (logStorage, error) {
	files := h.Surroundings.Files()
	folder := h.inStores(logStore)
	err := logstore.Recover(files, folder)
	if err != nil {
		return nil, err
	}
	inSegments := logstore.Exists(files, folder)
	inPebble := pebblestore.Exists(folder)
	// The log store is made first, so one that is missing beside a state store has been lost.
	if h.has(stateStore) && !inSegments && !inPebble {
		err = h.noteLogLost()
		if err != nil {
			return nil, err
		}
	}
	mayConvert := h.keeper.SavedFloor() >= version.Third
	if inSegments || (mayConvert && !inPebble) {
		return h.openSegments()
	}
	old, err := h.openPebble(logStore, pebblestore.Log, nil, h.descriptors.logFiles)
	if err != nil || !mayConvert {
		return old, err
	}
	return h.convertLog(old)
}

func (h *host) convertLog(old *pebblestore.Store) (logStorage, error) {
	files := h.Surroundings.Files()
	err := logstore.Draft(files, h.inStores(logStore), old)
	if err != nil {
		h.Logger.Warn("cannot convert the logs to segment files; the next start will try again", "error", err)
		return old, nil
	}
	err = old.Close()
	if err == nil {
		err = logstore.Replace(files, h.inStores(logStore))
	}
	if err != nil {
		return nil, err
	}
	h.Logger.Info("converted the logs to segment files")
	return h.openSegments()
}

func (h *host) openSegments() (logStorage, error) {
	return logstore.Open(h.inStores(logStore), logstore.Options{
		Complete: h.complete, Logger: h.Logger.With("store", logStore), FS: h.Surroundings.Files(),
		Fail: func(err error) { h.fail(storeFailure{logStore, err}) },
	})
}
