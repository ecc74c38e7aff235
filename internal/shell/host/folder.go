package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/shell/identity"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
	"github.com/quayside/tidemark/internal/sys/durable"
)

// A data folder holds the identity file and these.
const (
	storesFolder  = "stores"
	damagedFolder = "damaged-%d"
)

// The stores' folder holds a second copy of the identity file, and these.
const (
	logStore   = "log"
	stateStore = "state"
	// logLostFile is there from before the log store is set aside until its successor has that on record.
	logLostFile = "log-lost"
)

const (
	// shortestLife spaces out restarts while their cause lasts.
	shortestLife = time.Second
)

var errLongPause = errors.New("this node has been away")

// storeFailure says which store failed, so that the other is kept.
type storeFailure struct {
	store string
	error
}

func (f storeFailure) Unwrap() error { return f.error }

// inStores returns a path in the stores' folder.
func (h *host) inStores(name string) string { return filepath.Join(h.Folder, storesFolder, name) }

func (h *host) has(name string) bool {
	_, err := os.Stat(h.inStores(name))
	return !errors.Is(err, os.ErrNotExist)
}

func (h *host) hasStores() bool { return h.has(logStore) || h.has(stateStore) }

func (h *host) openStores() (err error) {
	if err := h.keeper.SaveFloor(h.Logger); err != nil {
		return err
	}
	h.budgetCaches()
	// Pebble makes its files readable by all, so the folder must keep others out.
	stores := h.inStores("")
	_ = durable.MakePrivateFolder(stores) // on a full disk Open waits for room, so only the second try must succeed
	h.log, err = h.openLog()
	if err != nil {
		return storeFailure{logStore, err}
	}
	h.state, err = h.openState()
	if err != nil {
		return storeFailure{stateStore, err}
	}
	if err := h.keeper.Mirror(stores); err != nil {
		h.Logger.Warn("cannot keep two sound copies of the identity file", "error", err)
	}
	return durable.MakePrivateFolder(stores)
}

func (h *host) openPebble(name string, use pebblestore.Use, files, cacheBytes int) (*pebblestore.Store, error) {
	options := pebblestore.Options{
		Use: use, Complete: h.complete, Logger: h.Logger.With("store", name), FS: h.Surroundings.Files(),
		CacheBytes: cacheBytes,
		OpenFiles:  files,
		Fail:       func(err error) { h.fail(storeFailure{name, err}) },
	}
	if use == pebblestore.State {
		options.Family, options.Queue = replica.Family, replica.Queue
	}
	if h.log != nil {
		options.LateCommits = h.log.LateCommits
	}
	return pebblestore.Open(h.inStores(name), options)
}

func (h *host) noteLogLost() error {
	if h.has(logLostFile) {
		return nil
	}
	return durable.WriteFile(h.inStores(logLostFile), nil)
}

// forgetLogLost must follow the core's first writes, in which each group notes the loss for itself.
func (h *host) forgetLogLost() {
	h.log.Write(new(disk.Batch), func() {
		go func() {
			if err := durable.Remove(h.inStores(logLostFile)); err != nil {
				h.Logger.Warn("the next start will count as damaged too", "error", err)
			}
		}()
	})
}

func (h *host) fail(failure error) {
	h.haltLanes()
	select {
	case h.failed <- failure:
	default:
	}
}

// restart replaces the process, which is the one sure way to be rid of a failed
// store's goroutines and locks. To its peers it is a crash like any other.
func (h *host) restart(ctx context.Context, failure error) error {
	h.haltLanes()
	if errors.Is(failure, errLongPause) {
		h.Logger.Warn("restarting as after a reboot, so as not to run the requests that were waiting", "because", failure)
	} else if !errors.Is(failure, pebblestore.ErrDamaged) {
		h.Logger.Error("the disk failed; restarting on what it holds", "error", failure)
		time.Sleep(shortestLife - time.Since(h.loop.origin))
	} else if err := h.setAside(failure); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return failure
	}
	h.LogQueue.Flush()
	program, err := os.Executable()
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("cannot restart (%w) after: %w", err, failure)
}

// setAside moves what is damaged out of the way, and deletes nothing. Damage that is not of one store is of all.
func (h *host) setAside(damage error) error {
	paths := []string{h.inStores(logStore), h.inStores(stateStore), h.inStores(identity.FileName)}
	if failure, ofOneStore := errors.AsType[storeFailure](damage); ofOneStore {
		paths = []string{h.inStores(failure.store)}
	}
	aside, err := h.unusedFolder(damagedFolder)
	if noted, err := h.noteDamagedTable(damage, aside); noted || err != nil {
		return err
	}
	if err == nil && slices.Contains(paths, h.inStores(logStore)) {
		err = h.noteLogLost()
	}
	if err == nil {
		err = durable.MakePrivateFolder(aside)
	}
	for _, path := range paths {
		if err == nil && h.has(filepath.Base(path)) {
			err = durable.Rename(path, filepath.Join(aside, filepath.Base(path)))
		}
	}
	if err != nil {
		return fmt.Errorf("%w; it cannot be set aside: %w", damage, err)
	}
	h.Logger.Error("set damaged data aside, and will refill from peers; keep it, since it may hold the only copy of a write, and see `tidemark status`",
		"moved_to", aside, "error", damage)
	return nil
}
