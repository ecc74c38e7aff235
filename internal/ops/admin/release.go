package admin

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/model/status"
)

// ReleaseShard has the other regions go on without a shard that has stopped in one. It refuses a shard that has a leader there.
func (m *Mover) ReleaseShard(ctx context.Context, shard int, region string) error {
	overview := Summarize(Survey(ctx, m.Members))
	index := slices.IndexFunc(overview.Shards, func(s Shard) bool { return s.Shard == shard })
	if index >= 0 && overview.Shards[index].RegionalLeaders[region] != "" {
		return fmt.Errorf("shard %d has not stopped in %s, where %s leads it", shard, region, overview.Shards[index].RegionalLeaders[region])
	}
	if _, err := m.change(ctx, "RELEASE", strconv.Itoa(shard), region); err != nil {
		return err
	}
	fmt.Fprintf(m.Progress, "No region waits for shard %d of %s now. Its keys refuse fresh tokens everywhere until it serves there again.\n", shard, region)
	return nil
}

// findShardReleases notes which of the shards that are blocked have been released.
func (o *Overview) findShardReleases() {
	for index := range o.Blocked {
		b := &o.Blocked[index]
		for _, shard := range o.Shards {
			if slices.Contains(b.Shards, shard.Shard) && o.released(shard, b.Region) {
				b.Released = append(b.Released, shard.Shard)
			}
		}
	}
}

// released goes by the shard's leaders in the other regions. The map keeps a release that has ended, and only they know that it has.
func (o *Overview) released(shard Shard, region string) (released bool) {
	for _, answer := range o.Nodes {
		if !answer.takesPart() || answer.Name != shard.RegionalLeaders[answer.Region] {
			continue
		}
		released = slices.ContainsFunc(answer.Report.Replicas, func(replica status.Replica) bool {
			return replica.Shard == shard.Shard && slices.Contains(replica.Released, region)
		})
		if !released {
			break
		}
	}
	return released
}
