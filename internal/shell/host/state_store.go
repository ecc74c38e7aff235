package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
	"github.com/quayside/tidemark/internal/sys/durable"
)

// openState gives most of the descriptors to whichever of Pebble and the runs has the keys now.
// Until a folder has converted, Pebble also keeps all of the cache that it had.
func (h *host) openState() (*runs.Store, error) {
	path := h.inStores(stateStore)
	pebbleFiles, pebbleBytes := h.descriptors.stateFiles*3/4, h.caches.blockBytes
	if runs.Exists(path) || !pebblestore.Exists(path) {
		pebbleFiles, pebbleBytes = h.descriptors.stateFiles/4, h.caches.blockBytes/2
	}
	pebbleFiles = max(pebblestore.LeastOpenFiles, pebbleFiles)
	pebble, err := h.openPebble(stateStore, pebblestore.State, pebbleFiles, pebbleBytes)
	if err != nil {
		return nil, err
	}
	loss, err := h.notedLoss()
	if err != nil {
		return nil, err
	}
	h.eraser = h.newEraser()
	store, err := runs.Open(path, pebble, runs.Options{
		Layout: replica.Layout, Complete: h.complete, Logger: h.Logger.With("store", stateStore), FS: h.Surroundings.Files(),
		CacheBytes: h.caches.blockBytes / 2, OpenFiles: max(leastOpenRuns, h.descriptors.stateFiles-pebbleFiles), Loss: loss,
		Fail: func(err error) { h.fail(storeFailure{stateStore, err}) }, Garbage: h.eraser, LateCommits: h.log.LateCommits,
	})
	if err == nil && loss != nil {
		err = durable.Remove(h.damageNotePath())
	}
	return store, err
}

// leastOpenRuns may come out of the spare descriptors.
const leastOpenRuns = 32

// convertWhenAllowed waits until no earlier release, which could not read runs, can be put on this folder any more.
func (h *host) convertWhenAllowed() {
	if h.committedTo(version.Fifth) {
		h.state.Convert()
	}
}

// committedTo reports whether a version is active, and the folder refuses the releases before it.
func (h *host) committedTo(number version.Number) bool {
	return h.layout.Load().Gate.Active >= number && h.keeper.SavedFloor() >= number
}

// mostDamagedTables is how many of a day's folders damaged-N may each be for one table. Damage that goes on costs the whole store.
const mostDamagedTables = mostFoldersInADay / 2

// damageNote tells the next process which rows of the state store to give up, before its core starts.
type damageNote struct {
	Group  []byte // the prefix of its rows
	Folder string // damaged-N
}

// damageNotePath is inside the state store's folder, so that the note goes wherever that does.
func (h *host) damageNotePath() string { return filepath.Join(h.inStores(stateStore), "damaged-table") }

// noteDamagedTable has damage in one table cost only its group, which then refills as if the whole store had been lost.
func (h *host) noteDamagedTable(damage error, aside string) (noted bool, err error) {
	blamed, ofTable := errors.AsType[runs.TableError](damage)
	if !ofTable || aside == "" || h.recentFolders(damagedFolder) >= mostDamagedTables {
		return false, nil
	}
	// An earlier note that is still there has been carried out, since only then does the store read anything.
	group, address := consensus.GroupOf(blamed.Table)
	note, _ := json.Marshal(damageNote{group, filepath.Base(aside)})
	err = durable.MakePrivateFolder(aside)
	if err == nil {
		err = durable.WriteFile(h.damageNotePath(), note)
	}
	if err != nil {
		return false, fmt.Errorf("%w; it cannot be set aside: %w", damage, err)
	}
	h.Logger.Error("set a damaged table aside, and will refill it from peers; keep it, since it may hold the only copy of a write, and see `tidemark status`",
		"shard", address.Shard, "moved_to", aside, "error", damage)
	return true, nil
}

// notedLoss ignores a note that cannot be read, since the damage will then be found again.
func (h *host) notedLoss() (*runs.Loss, error) {
	text, err := os.ReadFile(h.damageNotePath())
	var note damageNote
	if err != nil || json.Unmarshal(text, &note) != nil || len(note.Group) == 0 {
		return nil, nil
	}
	aside := filepath.Join(h.Folder, filepath.Base(note.Folder))
	return &runs.Loss{Span: disk.Prefixed(note.Group), Folder: filepath.Join(aside, stateStore)}, durable.MakePrivateFolder(aside)
}
