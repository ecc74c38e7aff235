package host

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

// localDisk returns the identity of the log store on this computer, if the operator has declared its disk to be local.
// A store that is copied or restored file by file gets another, and so proves nothing. A snapshot of the whole volume would keep it.
func (h *host) localDisk() consensus.DiskID {
	if !h.addresses.LocalDisk {
		return 0
	}
	folder, err := hostid.OfFolder(h.inStores(logStore))
	if err != nil {
		h.Logger.Warn("cannot identify the data folder, so local_disk has no effect", "error", err)
		return 0
	}
	return consensus.DiskID(xxhash.Sum64String(fmt.Sprint(h.computer.ID, folder)) | 1)
}
