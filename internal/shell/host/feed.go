package host

import (
	"context"
	"errors"
	"strings"

	"github.com/quayside/tidemark/internal/model/topology"
)

// changeFeed answers TIDEMARK FEED ADD and REMOVE.
func (h *host) changeFeed(ctx context.Context, verb, prefix string) (string, error) {
	adding := strings.EqualFold(verb, "ADD")
	if !adding && !strings.EqualFold(verb, "REMOVE") {
		return "", errors.New("write TIDEMARK FEED ADD <prefix> or TIDEMARK FEED REMOVE <prefix>")
	}
	err := h.applyChange(ctx, func(layout *topology.Map) error {
		if adding {
			return layout.AddFeed(prefix)
		}
		layout.RemoveFeed(prefix)
		return nil
	})
	h.Logger.Info("an operator asked to change the feed's prefixes", "adding", adding,
		"prefix", prefix[:min(len(prefix), topology.MaxFeedPrefixBytes)], "error", err)
	return "OK", err
}
