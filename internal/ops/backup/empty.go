package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/security/login"
)

// reclaimPatience is several times what a healthy cluster takes to reclaim a key that has expired.
const reclaimPatience = 2 * time.Minute

var (
	errReserved    = errors.New("the cluster is not empty: it has reservations, open or confirmed; restore into a new one")
	errUnreclaimed = errors.New("the cluster is not empty: it has yet to reclaim keys that have expired; try later, or restore into a new one")
)

// requireEmpty fails if any region has a reservation, or a key but for this restore's own claim.
// It returns a vector that includes any deletions, and each shard's lineages.
//
// Reclaiming an expired key is a deletion too, whose collection would stop the restore. So that is waited for.
func (c *Cluster) requireEmpty(ctx context.Context, claimed bool) (hlc.Vector, []lineages, error) {
	for began, told := time.Now(), false; ; told = true {
		err := c.lookForContent(ctx, claimed)
		if err == nil {
			return c.markAndSpread(ctx)
		}
		if !errors.Is(err, errUnreclaimed) || time.Since(began) > reclaimPatience {
			return hlc.Vector{}, nil, err
		}
		if !told {
			c.Progress("waiting for the cluster to reclaim keys that have expired")
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

func (c *Cluster) markAndSpread(ctx context.Context) (hlc.Vector, []lineages, error) {
	acknowledged, byShard, err := c.mark(ctx, allRegions())
	if err == nil {
		err = c.spread(ctx, service.Settle, acknowledged)
	}
	return acknowledged, byShard, err
}

func (c *Cluster) lookForContent(ctx context.Context, claimed bool) error {
	if _, _, err := c.markAndSpread(ctx); err != nil {
		return err
	}
	if err := c.lookForKeys(ctx, claimed); err != nil {
		return err
	}
	_, err := c.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
		var looking errgroup.Group
		for _, region := range allRegions() {
			looking.Go(func() error { return c.lookForLeftovers(ctx, shard, region) })
		}
		return hlc.Vector{}, looking.Wait()
	})
	return err
}

// lookForKeys scans with bare causal commands, since only those are sure to see all that the region has.
func (c *Cluster) lookForKeys(ctx context.Context, claimed bool) error {
	ctx = login.With(ctx, login.From(ctx).Causal())
	for cursor := "0"; ; {
		var reply resp.Value
		_, err := c.persist(ctx, c.layout.NodesIn(c.layout.Home), func(address string) (err error) {
			if reply, err = c.Call(ctx, address, "SCAN", cursor, "COUNT", "1000"); err == nil && len(reply.Elements) != 2 {
				err = errors.New("the reply to SCAN is malformed")
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, key := range reply.Elements[1].Elements {
			if string(key.Bytes) != service.ClaimKey {
				return fmt.Errorf("the cluster is not empty: it has the key %.64q; restore into a new one", key.Bytes)
			} else if !claimed {
				return errClaimed
			}
		}
		if cursor = reply.Elements[0].String(); cursor == "0" {
			return nil
		}
	}
}

func (c *Cluster) lookForLeftovers(ctx context.Context, shard topology.ShardID, region hlc.Region) error {
	var found service.Leftovers
	reply, _, err := c.ask(ctx, c.holders(shard, region), service.Leftover, service.Message{Shard: shard})
	if err == nil {
		err = json.Unmarshal(reply.Data, &found)
	}
	switch {
	case found.Reservations > 0:
		return errReserved
	case found.FirstDueIn > reclaimPatience && found.FirstKey != nil:
		return fmt.Errorf("the cluster is not empty: the key %q has no elements left, but still has its deadline; "+
			"delete it, or restore into a new cluster", found.FirstKey)
	case found.Deadlines:
		return errUnreclaimed
	}
	return err
}
