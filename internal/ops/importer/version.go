package importer

import (
	"context"
	"strings"

	"github.com/quayside/tidemark/internal/ops/record"
)

// needsThirdVersion reports whether a cluster before version 3 would refuse some of a key's writes.
func needsThirdVersion(r *record.Record) bool {
	return r.Deadline != 0 || r.Type == record.Set || r.Type == record.SortedSet
}

// requireVersion has the cluster refuse a key before any of it is written or deleted.
// Only an admin may ask for the active version, so it tries a read that came with version 3.
func (w *writer) requireVersion(ctx context.Context, r *record.Record) error {
	if !needsThirdVersion(r) || w.target.hasThirdVersion.Load() {
		return nil
	}
	_, err := w.send(ctx, "", []string{"PTTL", r.Key})
	if err == nil {
		w.target.hasThirdVersion.Store(true)
	}
	return err
}

// lacksVersion reports whether a node has refused a command that its active version does not have.
func lacksVersion(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "ERR this command needs version")
}
