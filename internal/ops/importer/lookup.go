package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// lookUp visits what the cluster has of each key.
func (t *Target) lookUp(ctx context.Context, keys []string, visit func(index int, present *fetched)) error {
	err := t.lookups.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer t.lookups.Release(1)
	index := 0
	for some := range slices.Chunk(keys, batchKeys) {
		if err := t.catchUp(ctx, some); err != nil {
			return fmt.Errorf("learning whether another region has written these keys, which takes all three regions: %w", err)
		}
		fetch := t.reads.fetch
		if t.hasNone(ctx, some) {
			fetch = fetchMissing
		}
		err = fetch(ctx, some, func(found []fetched) error {
			for at := range found {
				visit(index, &found[at])
				index++
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("looking for keys in the cluster: %w", err)
		}
	}
	return nil
}

// hasNone reports whether the region is sure to have none of the keys. Bare commands wait for the disk one after
// another, whereas one EXISTS loads all its keys at once. So this is quick, and makes a fetch after it quick too.
func (t *Target) hasNone(ctx context.Context, keys []string) bool {
	var hasSome atomic.Bool
	err := t.withEachNode(ctx, keys, func(node *redis.Client, own []any) error {
		count, err := node.Do(ctx, append([]any{"exists"}, own...)...).Int64()
		if count > 0 {
			hasSome.Store(true)
		}
		return err
	})
	return err == nil && !hasSome.Load()
}

// catchUp returns once the region shows every write to these keys that any region acknowledged before the import began.
// A region that is cut off, or that lags, would otherwise call such a key missing, and the import would overwrite it.
func (t *Target) catchUp(ctx context.Context, keys []string) error {
	exists := func(keys ...any) []any {
		return append([]any{"CAUSAL", "-", "FRESH", time.Since(t.began).Milliseconds(), "EXISTS"}, keys...)
	}
	err := t.withEachNode(ctx, keys, func(node *redis.Client, own []any) error { return node.Do(ctx, exists(own...)...).Err() })
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	// One key that the user may not read has the others refused with it. Its own fetch will name it.
	commands := make([]redis.Cmder, len(keys))
	for index, key := range keys {
		words := exists(key)
		commands[index] = redis.NewCmd(ctx, words...)
		commands[index].SetFirstKeyPos(int8(len(words) - 1))
	}
	return t.reads.send(ctx, commands...)
}

// withEachNode asks all the nodes that lead some of the keys at once, or else their stand-in.
func (t *Target) withEachNode(ctx context.Context, keys []string, ask func(node *redis.Client, own []any) error) error {
	byNode, via := map[*redis.Client][]any{}, t.reads.standIn.current()
	for _, key := range keys {
		node, err := t.nodes.MasterForKey(ctx, key)
		if err != nil {
			return err
		}
		node = cmp.Or(via, node)
		byNode[node] = append(byNode[node], key)
	}
	var asking errgroup.Group
	for node, own := range byNode {
		asking.Go(func() error { return ask(node, own) })
	}
	return asking.Wait()
}

func fetchMissing(_ context.Context, keys []string, visit func([]fetched) error) error {
	return visit(make([]fetched, len(keys)))
}
