package backup

import (
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
)

// Checker decides whether a backup may be restored.
type Checker struct {
	// AllowFuture accepts timestamps that are far ahead of this machine's clock.
	AllowFuture bool
	// AcceptLoss accepts a backup that may not be causally consistent.
	AcceptLoss bool
}

// Check reads all of a backup, and returns its manifest if it is whole and consistent, and its cut is credible.
// A restore moves the cluster's timestamps past the cut, and nothing can move them back.
func (c Checker) Check(folder string) (archive.Manifest, error) {
	manifest, err := archive.Verify(folder)
	if err != nil {
		return manifest, err
	}
	latest, now := manifest.Cut.Latest(), hlc.At(time.Now())
	if latest > hlc.Horizon {
		return manifest, fmt.Errorf("the backup has the timestamp %d, which no cluster can have issued; use another",
			latest)
	}
	if latest > hlc.LatestCredible(now, now) && !c.AllowFuture {
		return manifest, fmt.Errorf("the backup has timestamps of %s, far ahead of this machine's clock, "+
			"and would leave the cluster's there; if a clock is or was wrong, "+
			"and the backup is genuine, give --allow-future",
			time.UnixMicro(int64(latest)).UTC().Format(time.DateOnly))
	}
	if c.AcceptLoss {
		return manifest, nil
	}
	return manifest, Inconsistency(manifest)
}
