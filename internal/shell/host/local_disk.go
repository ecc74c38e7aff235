package host

import (
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

// sealEvery is how old a copy of a running node's files must be, at most, for its seal to differ from the present one.
const sealEvery = 5 * time.Second

// localDisk returns the identity of the log store on this computer, if the operator has declared its disk to be local.
// A store that is copied or restored file by file gets another, and so proves nothing. A snapshot of the whole volume would keep it.
func (h *host) localDisk() consensus.DiskID {
	if !h.addresses.LocalDisk {
		return 0
	}
	seal, err := hostid.OpenSeal(h.inStores(logStore))
	if err != nil {
		h.Logger.Warn("cannot identify the data folder, so local_disk has no effect", "error", err)
		return 0
	}
	h.seal = seal
	return consensus.DiskID(xxhash.Sum64String(fmt.Sprint(h.computer.ID, seal.ID())) | 1)
}

func (h *host) renewSeal(ctx context.Context) {
	for failing := false; h.seal != nil && ctx.Err() == nil; time.Sleep(sealEvery) {
		err := h.seal.Renew()
		if err != nil && !failing {
			h.Logger.Warn("cannot renew the data folder's seal, so a recent copy that is put back would go unnoticed", "error", err)
		}
		failing = err != nil
	}
}
