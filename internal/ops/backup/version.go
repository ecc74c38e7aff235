package backup

import (
	"fmt"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// format is one that every release to which the cluster can still go back will read.
func (c *Cluster) format() int {
	if c.layout.Gate.Active < version.Third {
		return archive.FirstFormat
	}
	return archive.SecondFormat
}

// requireVersion fails unless the cluster's active version has all that a backup holds.
func (c *Cluster) requireVersion(folder string, manifest archive.Manifest) error {
	if c.layout.Gate.Active >= version.Third {
		return nil
	}
	tooOld := fmt.Errorf("the backup has deadlines, sets or reservations, which need version %d; run `tidemark upgrade` first",
		version.Third)
	if len(manifest.Reservations) > 0 {
		return tooOld
	}
	for _, part := range manifest.Parts {
		err := part.Read(folder, func(items []archive.Item) error {
			if service.FitFirstFormat(items) {
				return nil
			}
			return tooOld
		})
		if err != nil {
			return err
		}
	}
	return nil
}
