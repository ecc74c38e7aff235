package backup

import (
	"context"
	"fmt"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

var errClaimed = fmt.Errorf("the cluster has the key %q, so another restore is writing to it, or was interrupted; "+
	"wait for that one, or found the cluster anew", service.ClaimKey)

// claim makes this restore the only one that writes to an empty cluster, and returns what requireEmpty does.
//
// The first look spares a cluster that has keys even the claim. The second finds what another restore wrote before its claim ended.
func (c *Cluster) claim(ctx context.Context, session uint64) (earlier hlc.Vector, before []lineages, err error) {
	if _, _, err = c.requireEmpty(ctx, false); err != nil {
		return earlier, before, err
	}
	home := c.layout.NodesIn(c.layout.Home)
	request, err := c.limited(ctx, home, service.Message{Session: session})
	if err != nil {
		return earlier, before, err
	}
	reply, _, err := c.ask(ctx, home, service.Claim, request)
	inDoubt := err != nil
	if err == nil && reply.Session != session {
		return earlier, before, errClaimed
	} else if err == nil {
		earlier, before, err = c.requireEmpty(ctx, true)
	}
	if err != nil {
		// If this fails too, the next restore says what to do.
		tidying, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		if inDoubt { // this uses up its id, so that it cannot arrive after its end
			_, _, _ = c.ask(tidying, home, service.Claim, request)
		}
		_, _ = c.unclaimEverywhere(tidying, session, hlc.Vector{})
	}
	return earlier, before, err
}

// unclaimEverywhere waits for as long as it takes until no region shows the claim, and adds its end to what was written.
func (c *Cluster) unclaimEverywhere(ctx context.Context, session uint64, written hlc.Vector) (hlc.Vector, error) {
	for {
		ended, _, err := c.ask(ctx, c.layout.NodesIn(c.layout.Home), service.Unclaim, service.Message{Session: session})
		if err == nil {
			written = written.Join(ended.Vector)
			return written, c.spread(ctx, service.Settle, written)
		} else if ctx.Err() != nil || otherCluster(err) {
			return written, err
		}
		c.Progress("still waiting to delete the key %q: %v", service.ClaimKey, err)
	}
}

// limited returns a step with the time after which it can take no effect. Every repeat of it must have the same.
func (c *Cluster) limited(ctx context.Context, nodes []topology.NodeID, step service.Message) (service.Message, error) {
	reply, _, err := c.ask(ctx, nodes, service.Limit, service.Message{Vector: step.Vector})
	step.Until = reply.Until
	return step, err
}
