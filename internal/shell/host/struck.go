package host

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/quayside/tidemark/internal/ops/aside"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	struckFolder = "struck-%d"
	draftSuffix  = ".new"
	copyRetry    = 10 * time.Second
)

// copyStores implements node.Config.CopyStores. It keeps trying, since the node must not go on without the copy.
func (h *host) copyStores(done func()) {
	go func() {
		for {
			folder, err := h.copyStoresOnce()
			if err == nil {
				h.Logger.Warn("this node must give up a log that the others may not have all of, so its data has been set aside; "+
					"that may hold the only copy of a write, and tidemark compare lists what the cluster lacks of it", "copied_to", folder)
				done()
				return
			}
			h.Logger.Error("this node must set its data aside before it gives any up, and cannot", "error", err)
			time.Sleep(copyRetry)
		}
	}()
}

// copyStoresOnce makes the copy under another name, so that a folder with the final name is whole.
func (h *host) copyStoresOnce() (folder string, err error) {
	if folder, err = h.unusedFolder(struckFolder); err != nil {
		return "", err
	}
	draft := folder + draftSuffix
	// A log that is truncated or replaced between the two stores' copies no longer continues its checkpoint.
	// One that is damaged never does, and must be kept all the same.
	const mostAttempts = 4
	for attempt := 1; ; attempt++ {
		err = h.draftCopy(draft)
		if err != nil {
			return "", err
		}
		if attempt == mostAttempts || h.checkCopy(draft) == nil {
			return folder, durable.Rename(draft, folder)
		}
	}
}

// removeStruckDrafts is for a node that is starting. It gave nothing up for a copy that it had not finished,
// and a draft's links would keep deleted values and their room for ever.
func (h *host) removeStruckDrafts() {
	for _, draft := range h.numberedFolders(struckFolder + draftSuffix) {
		if err := os.RemoveAll(draft); err != nil {
			h.Logger.Warn("cannot remove an unfinished copy of the stores, which may have deleted values", "error", err)
		}
	}
}

func (h *host) draftCopy(draft string) error {
	err := errors.Join(os.RemoveAll(draft), durable.MakePrivateFolder(draft))
	if err != nil {
		return err
	}
	// The state comes first, as it may be behind its log but not ahead of it.
	return errors.Join(h.state.Copy(filepath.Join(draft, aside.StateStore)), h.log.Copy(filepath.Join(draft, aside.LogStore)))
}

// checkCopy reads on a goroutine of its own, since a read that fails never returns.
func (h *host) checkCopy(draft string) error {
	ended := make(chan error, 3)
	go func() {
		copied, err := aside.Open(draft, func(err error) { ended <- err })
		if err == nil {
			err = errors.Join(copied.Check(len(h.layout.Load().Shards)), copied.Close())
		}
		ended <- err
	}()
	return <-ended
}

// watchStruckFolders notices copies that are made, and those that an operator moves away.
func (h *host) watchStruckFolders(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		h.struck.Store(new(h.struckFolders()))
		h.damaged.Store(new(h.numberedFolders(damagedFolder)))
	}
}

// struckFolders returns the paths of the copies that are in the data folder now.
func (h *host) struckFolders() []string { return h.numberedFolders(struckFolder) }
