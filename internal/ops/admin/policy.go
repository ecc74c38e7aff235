package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/status"
)

const policyPollInterval = 200 * time.Millisecond

// AwaitStrongOnly returns the cluster's strong-only prefixes once they are in
// force: no weaker write to their keys can take effect anywhere again. If ctx
// ends first, it says what is in the way. It needs every member to answer.
//
// A node that has the prefixes submits no more such writes, and its fence waits
// out those that it did submit. So the first round of fences that all agree has
// seen every one of them, and it remains for each replica to show that much.
func AwaitStrongOnly(ctx context.Context, members []Member) ([]string, error) {
	var first []status.Fence
	var obstacle error
	for {
		fences, err := fenceAll(ctx, members)
		if TurnedAway(err) {
			return nil, err
		}
		if err != nil || first != nil && !slices.Equal(first[0].StrongOnly, fences[0].StrongOnly) {
			first = nil // a node may have been taking such writes meanwhile
		}
		if err == nil && first == nil {
			if err = checkOneMap(members, fences); err == nil {
				first = fences
			}
		}
		if err == nil {
			err = checkOneHistory(members, fences)
		}
		if err == nil {
			if err = checkShown(members, first, fences); err == nil {
				return fences[0].StrongOnly, nil
			}
		}
		if obstacle == nil || !ended(ctx) { // a round that was cut short explains nothing
			obstacle = err
		}
		select {
		case <-ctx.Done():
			return nil, obstacle
		case <-time.After(policyPollInterval):
		}
	}
}

// ended does not wait for the context's timer, since a dial does not.
func ended(ctx context.Context) bool {
	deadline, set := ctx.Deadline()
	return ctx.Err() != nil || set && !time.Now().Before(deadline)
}

// checkOneMap fails unless the fences began under one map. A node whose replica has
// moved away fences nothing, and relies on the remaining holders' doing so afterwards.
func checkOneMap(members []Member, fences []status.Fence) error {
	for index, fence := range fences {
		if fence.MapVersion != fences[0].MapVersion {
			return fmt.Errorf("%s has shard map %d but %s has shard map %d; try again when fewer shards are moving",
				members[0].Name, fences[0].MapVersion, members[index].Name, fence.MapVersion)
		}
	}
	return nil
}

// fenceAll fails unless every member answers, with the same prefixes, and knows of no other member.
func fenceAll(ctx context.Context, members []Member) ([]status.Fence, error) {
	fences := make([]status.Fence, len(members))
	if err := withEach(members, func(index int) error {
		err := ask(ctx, members[index].Address, "FENCE", &fences[index])
		slices.Sort(fences[index].StrongOnly)
		return err
	}); err != nil {
		return nil, err
	}
	asked := map[string]bool{}
	for _, member := range members {
		asked[member.Name] = true
	}
	for index, fence := range fences {
		if missed := slices.IndexFunc(fence.Members, func(name string) bool { return !asked[name] }); missed >= 0 {
			return nil, fmt.Errorf("%s is a member too; add it to this configuration, or give --addr", fence.Members[missed])
		}
		if !slices.Equal(fence.StrongOnly, fences[0].StrongOnly) {
			return nil, fmt.Errorf("%s has the prefixes %q but %s has %q; give all the same configuration, and run `tidemark reload`",
				members[0].Name, fences[0].StrongOnly, members[index].Name, fence.StrongOnly)
		}
	}
	return fences, nil
}

// checkOneHistory fails while a replica may yet get writes by a repair, and not by a stream.
func checkOneHistory(members []Member, fences []status.Fence) error {
	lineages := map[int][hlc.Regions]status.Lineage{}
	for index, fence := range fences {
		for _, replica := range fence.Replicas {
			if others, seen := lineages[replica.Shard]; seen && others != replica.Lineages {
				return fmt.Errorf("every node has the prefixes, but the regions are still comparing or repairing shard %d after a restart, as %s shows; try again later",
					replica.Shard, members[index].Name)
			}
			lineages[replica.Shard] = replica.Lineages
		}
	}
	return nil
}

// checkShown fails unless every replica now shows all that any of its shard's held at first.
func checkShown(members []Member, first, now []status.Fence) error {
	held := map[int]hlc.Vector{}
	for _, fence := range first {
		for _, replica := range fence.Replicas {
			held[replica.Shard] = held[replica.Shard].Join(replica.Held)
		}
	}
	for index, fence := range now {
		for _, replica := range fence.Replicas {
			if !held[replica.Shard].Within(replica.Shown) {
				return fmt.Errorf("every node has the prefixes, but earlier writes are still on their way to %s", members[index].Name)
			}
		}
	}
	return nil
}

// withEach acts on all members at once, and names those with which it failed.
func withEach(members []Member, act func(index int) error) error {
	failures := make([]error, len(members))
	var acting sync.WaitGroup
	for index, member := range members {
		acting.Go(func() {
			if err := act(index); err != nil {
				failures[index] = fmt.Errorf("%s: %w", member.Name, err)
			}
		})
	}
	acting.Wait()
	return errors.Join(failures...)
}
