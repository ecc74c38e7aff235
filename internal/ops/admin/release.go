package admin

import (
	"context"
	"fmt"
	"slices"
	"strconv"
)

// Release has the other regions go on without a shard that has stopped in one. It refuses a shard that has a leader there.
func (m *Mover) Release(ctx context.Context, shard int, region string) error {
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
