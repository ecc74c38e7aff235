package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	struckFolder = "struck-%d"
	// maxStruckFolders bounds the room that such copies hold. Any of them may have
	// the only copy of a write, so at the bound the node waits for one to be moved.
	maxStruckFolders = 8
	copyRetry        = 10 * time.Second
)

// copyStores implements node.Config.CopyStores. It keeps trying, since the node must not go on without the copy.
func (h *host) copyStores(done func()) {
	go func() {
		for {
			folder, err := h.copyStoresOnce()
			if err == nil {
				h.Logger.Warn("this node was struck, or a shard that has left it was founded again without it, so its data has been set aside; "+
					"that may hold the only copy of a write", "copied_to", folder)
				h.complete([]func(){done})
				return
			}
			h.Logger.Error("this node must set its data aside before it gives any up, and cannot", "error", err)
			time.Sleep(copyRetry)
		}
	}()
}

// copyStoresOnce makes the copy under another name, so that a folder with the final name is whole.
func (h *host) copyStoresOnce() (folder string, err error) {
	for number := maxStruckFolders; number > 0; number-- {
		path := filepath.Join(h.Folder, fmt.Sprintf(struckFolder, number))
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			folder = path
		}
	}
	if folder == "" {
		return "", fmt.Errorf("%s already has %d struck-N folders; move one elsewhere", h.Folder, maxStruckFolders)
	}
	draft := folder + ".new"
	if err := errors.Join(os.RemoveAll(draft), durable.MakePrivateFolder(draft)); err != nil {
		return "", err
	}
	// The state comes first, as it may be behind its log but not ahead of it.
	if err := errors.Join(h.state.Copy(filepath.Join(draft, stateStore)), h.log.Copy(filepath.Join(draft, logStore))); err != nil {
		return "", err
	}
	return folder, durable.Rename(draft, folder)
}
