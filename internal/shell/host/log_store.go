package host

import (
	"errors"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk/logstore"
	"github.com/quayside/tidemark/internal/storage/disk/patient"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

func (h *host) openLog() (*logstore.Store, error) {
	files := h.Surroundings.Files()
	folder := h.inStores(logStore)
	err := logstore.Recover(files, folder)
	if err != nil {
		return nil, err
	}
	switch {
	case logstore.Exists(files, folder):
	case pebblestore.Exists(folder):
		err = h.convertLog()
	case h.has(stateStore):
		// The log store is made first, so one that is missing beside a state store has been lost.
		err = h.noteLogLost()
	}
	if err != nil {
		return nil, err
	}
	return logstore.Open(folder, logstore.Options{
		Complete: h.complete, Logger: h.Logger.With("store", logStore), FS: files,
		Fail: func(err error) { h.fail(storeFailure{logStore, err}) },
	})
}

// compressWhenAllowed waits until no earlier release, which could not read such a log, can be put on this folder any more.
func (h *host) compressWhenAllowed() {
	if h.committedTo(version.Sixth) {
		h.log.Compress()
	}
}

// convertLog moves logs out of Pebble, where versions 1 and 2 kept them. On a full disk it waits for room for the second
// copy, as the stores would.
func (h *host) convertLog() error {
	files := h.Surroundings.Files()
	folder := h.inStores(logStore)
	old, err := h.openPebble(logStore, pebblestore.Log, h.descriptors.logFiles, h.caches.blockBytes)
	if err != nil {
		return err
	}
	err = patient.Retry(h.Logger, func() error { return logstore.Draft(files, folder, old) })
	if err := errors.Join(err, old.Close()); err != nil {
		return err
	}
	if err := logstore.Replace(files, folder); err != nil {
		return err
	}
	h.Logger.Info("converted the logs to segment files")
	return nil
}
