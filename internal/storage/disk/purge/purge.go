// Package purge is what the stores share in order to rid their files of dead values.
package purge

import (
	"context"
	"time"
)

// Store is a store whose files can be rid of the values that it no longer has.
type Store interface {
	// Purge returns nil once no file of the store holds a value that a durable write had replaced or deleted before the
	// call. So it waits for the views that are open then. It spreads its work over about so long, or hurries if that is zero.
	Purge(ctx context.Context, within time.Duration) error
}

// Poll asks until it is told that something is done, or has failed.
func Poll(ctx context.Context, ask func() (done bool, err error)) error {
	const longestRest = 500 * time.Millisecond
	for rest := 5 * time.Millisecond; ; rest = min(2*rest, longestRest) {
		done, err := ask()
		if done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(rest):
		}
	}
}
