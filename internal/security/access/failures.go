package access

import (
	"log/slog"
	"sync/atomic"
)

// Failures logs the failed logins at one way in. It is safe for concurrent use.
type Failures struct{ count atomic.Uint64 }

// Note logs not even the name, since passwords get typed there. Powers of two keep a flood out of the log.
func (f *Failures) Note(logger *slog.Logger, client string) {
	if failed := f.count.Add(1); failed&(failed-1) == 0 {
		logger.Warn("a client failed to log in", "client", client, "so_far", failed)
	}
}
