package importer

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/slot"
)

// ownedSlots is what a node of a Redis Cluster says that it owns. A slot that moves away and back changes the epoch.
type ownedSlots struct {
	epoch string
	has   [slot.Count]bool
}

// ownLine finds a node's own line in CLUSTER NODES, and in that its epoch and its slots.
var ownLine = regexp.MustCompile(`(?m)^\S+ \S+ myself\S* \S+ \S+ \S+ (\S+) \S+(.*)$`)

func (s *server) readSlots(ctx context.Context) (*ownedSlots, error) {
	nodes, err := s.client.ClusterNodes(ctx).Result()
	if err != nil {
		return nil, err
	}
	return parseSlots(nodes)
}

func parseSlots(nodes string) (*ownedSlots, error) {
	own := ownLine.FindStringSubmatch(nodes)
	if own == nil {
		return nil, errMalformed
	}
	if strings.Contains(own[2], "[") {
		return nil, fmt.Errorf("its slots are being moved, which can hide keys from a scan, %w", errSourceChanged)
	}
	owned := &ownedSlots{epoch: own[1]}
	for span := range strings.FieldsSeq(own[2]) {
		var first, last uint
		if count, _ := fmt.Sscanf(span, "%d-%d", &first, &last); count == 0 || max(first, last) >= slot.Count {
			return nil, errMalformed
		}
		for number := first; number <= max(first, last); number++ {
			owned.has[number] = true
		}
	}
	return owned, nil
}

// owns is false for a key that a move has left behind, and that no client can see.
func (s *server) owns(key string) bool { return s.slots == nil || s.slots.has[slot.Of([]byte(key))] }

// findPrimaries connects to the owners of a cluster's slots. It fails unless, by their own word, each slot has just one.
func (r *Redis) findPrimaries(ctx context.Context, seed *server) error {
	//lint:ignore SA1019 Redis 6 has no CLUSTER SHARDS.
	spans, err := seed.client.ClusterSlots(ctx).Result()
	if err != nil {
		return err
	}
	var owners [slot.Count]int
	for _, address := range primaryAddresses(spans) {
		primary, err := connect(ctx, seed.beside(address, r.options))
		if err != nil {
			return fmt.Errorf("the owner of some of its slots cannot be read: %w", err)
		}
		r.servers = append(r.servers, primary)
		if primary.slots, err = primary.readSlots(ctx); err != nil {
			return err
		}
		for number, has := range primary.slots.has {
			if has {
				owners[number]++
			}
		}
	}
	if number := slices.IndexFunc(owners[:], func(count int) bool { return count != 1 }); number >= 0 {
		return fmt.Errorf("its cluster is not whole: slot %d has %d owners; see redis-cli --cluster check", number, owners[number])
	}
	return nil
}

func primaryAddresses(spans []redis.ClusterSlot) []string {
	addresses := map[string]bool{}
	for _, span := range spans {
		if len(span.Nodes) > 0 && !strings.HasSuffix(span.Nodes[0].Addr, ":0") { // which is no address
			addresses[span.Nodes[0].Addr] = true
		}
	}
	return slices.Sorted(maps.Keys(addresses))
}
