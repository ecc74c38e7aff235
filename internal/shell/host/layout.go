package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

// followMap is called inside the core, with each map before the core acts on it.
func (h *host) followMap(agreed *topology.Map) {
	current := h.Config.Readdress(agreed)
	h.endpoint.Follow(current)
	h.noteOwnState(current)
	h.tokens.SignWith(current.TokenKeys, tokenAlgorithm(current))
	h.layout.Store(current)
	go func() {
		if err := h.keeper.Follow(agreed); err != nil {
			h.Logger.Warn("cannot save the shard map beside the identity; the stores have it", "error", err)
		}
	}()
}

// changeMap answers TIDEMARK ADD, DRAIN and REMOVE.
func (h *host) changeMap(ctx context.Context, verb, argument string) (string, error) {
	change := placement.Drain(argument)
	switch strings.ToUpper(verb) {
	case "DISMISS":
		change = placement.Dismiss(argument)
	case "REMOVE":
		change = placement.Remove(argument)
	case "ADD":
		var added topology.Node
		if err := json.Unmarshal([]byte(argument), &added); err != nil {
			return "", fmt.Errorf("the node's description: %w", err)
		}
		if h.Identity != nil && h.Identity.Map.Find(added.Name) == topology.Nobody {
			return "", errors.New("a local cluster has only the nodes that it was started with")
		}
		change = placement.Add(added)
	}
	err := h.applyChange(ctx, change)
	h.Logger.Info("an operator asked to change the shard map", "verb", verb, "node", argument, "error", err)
	return "OK", err
}

// applyChange has a change of the map agreed. It returns only after the core has called change, or never will.
func (h *host) applyChange(ctx context.Context, change placement.Change) error {
	return h.awaitCore(ctx, func(core *node.Node, done func(error)) { core.ChangeMap(change, done) })
}

// release answers TIDEMARK RELEASE.
func (h *host) release(ctx context.Context, shardText, regionName string) (string, error) {
	layout := h.layout.Load()
	shard, err := strconv.Atoi(shardText)
	if err != nil || shard < 0 || shard >= len(layout.Shards) {
		return "", fmt.Errorf("the shards are numbered 0 to %d, so there is no %.64q", len(layout.Shards)-1, shardText)
	}
	region := slices.Index(layout.Regions[:], regionName)
	if region < 0 {
		return "", fmt.Errorf("there is no region called %.64q", regionName)
	}
	err = h.awaitCore(ctx, func(core *node.Node, done func(error)) {
		core.ReleaseShard(topology.ShardID(shard), hlc.Region(region), done)
	})
	h.Logger.Warn("an operator asked to release a stopped shard", "shard", shard, "region", regionName, "error", err)
	return "OK", err
}

// awaitCore starts some work in the lane that runs the directory, and waits for its outcome.
func (h *host) awaitCore(ctx context.Context, start func(core *node.Node, done func(error))) error {
	l := h.laneOf(directory.Shard)
	outcome := make(chan error, 1)
	if !l.loop.try(func() { start(l.core, func(err error) { outcome <- err }) }) {
		return errStalled
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
