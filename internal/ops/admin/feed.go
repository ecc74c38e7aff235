package admin

import (
	"context"
	"fmt"
	"slices"
)

// AddFeed turns the change feed on for a prefix, and returns once every member that answers knows.
func (m *Mover) AddFeed(ctx context.Context, prefix string) error {
	if _, err := m.change(ctx, "FEED", "ADD", prefix); err != nil {
		return err
	}
	if err := m.spread(ctx, func() bool { return slices.Contains(m.layout.Feed, prefix) }); err != nil {
		return err
	}
	fmt.Fprintf(m.Progress, "The change feed is on for %q.\n", m.layout.Feed)
	return nil
}

// RemoveFeed is the reverse of AddFeed.
func (m *Mover) RemoveFeed(ctx context.Context, prefix string) error {
	listed, err := m.Feed(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(listed, prefix) {
		return fmt.Errorf("%q is not one of the change feed's prefixes, which are %q", prefix, listed)
	}
	if _, err := m.change(ctx, "FEED", "REMOVE", prefix); err != nil {
		return err
	}
	if err := m.spread(ctx, func() bool { return !slices.Contains(m.layout.Feed, prefix) }); err != nil {
		return err
	}
	if len(m.layout.Feed) == 0 {
		fmt.Fprintln(m.Progress, "The change feed is off.")
	} else {
		fmt.Fprintf(m.Progress, "The change feed is still on for %q.\n", m.layout.Feed)
	}
	return nil
}

// Feed returns the change feed's prefixes.
func (m *Mover) Feed(ctx context.Context) ([]string, error) {
	if err := m.refresh(ctx); err != nil {
		return nil, err
	}
	return m.layout.Feed, nil
}
