package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// askToInclude has one of the nodes take a step that first waits until a shard shows a past.
//
// After a release, a region's other shards go on past the time at which this one's stream stopped. If that region
// is left out, it is enough to have as much of the stream as either other region shows.
func (a *attempt) askToInclude(ctx context.Context, nodes []topology.NodeID, verb service.Verb, shard topology.ShardID,
	past hlc.Vector) (reply service.Message, err error) {
	request := service.Message{Shard: shard, Session: a.session, Vector: past}
	for _, absent := range allRegions() {
		if slices.Contains(a.asked, absent) || a.layout.ShardReleasedAt(shard, absent) == 0 {
			continue
		}
		for _, region := range a.asked {
			shown, _, err := a.ask(ctx, a.holders(shard, region), service.Settle, service.Message{Shard: shard})
			if err != nil {
				return reply, err
			}
			request.Enough[absent] = max(request.Enough[absent], shown.Vector[absent], 1)
		}
	}
	reply, a.frozen[shard], err = a.ask(ctx, nodes, verb, request)
	if err == nil {
		a.keepAlive(shard)
	}
	return reply, err
}

// cut fixes what a frozen shard's pages hold. That falls short of the cut only after a release.
func (a *attempt) cut(ctx context.Context, shard topology.ShardID, at hlc.Vector) (fallsShort bool, _ error) {
	reply, err := a.askToInclude(ctx, []topology.NodeID{a.frozen[shard]}, service.Cut, shard, at)
	if err == nil && reply.Vector != at && reply.Vector != (hlc.Vector{}) { // earlier releases give none
		a.Progress("shard %d was released in the region that is left out, and lacks any writes that only its "+
			"stopped machines have", shard)
		return true, nil
	}
	return false, err
}

// noteReleased names the shards that fall short in a manifest. It then takes a format that no release reads which
// would restore it unasked.
func noteReleased(manifest *archive.Manifest, fallShort []bool) {
	for shard, short := range fallShort {
		if short {
			manifest.Released = append(manifest.Released, shard)
			manifest.Format = max(manifest.Format, archive.ThirdFormat)
		}
	}
}

// Inconsistency says why a backup may hold a write without its cause. It is nil for one that cannot.
func Inconsistency(manifest archive.Manifest) error {
	if len(manifest.Released) == 0 {
		return nil
	}
	return fmt.Errorf("this backup may hold writes without their causes, since shards %v had stopped in %q and were released; "+
		"use one from before that or after their return, or give restore --accept-loss", manifest.Released, manifest.Absent)
}
