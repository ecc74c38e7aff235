package dev

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

const (
	readyPollInterval = 100 * time.Millisecond
	progressInterval  = 5 * time.Second
)

func (c *Cluster) awaitReady(ctx context.Context) error {
	members, err := c.Members()
	if err != nil {
		return err
	}
	for reported := time.Now(); ; {
		for id := range topology.NodeID(len(members)) {
			if c.process(id) == nil {
				return c.explainExit(id)
			}
		}
		obstacle := checkReady(ctx, members)
		if obstacle == nil {
			return nil
		}
		if time.Since(reported) > progressInterval {
			c.logf("waiting: %v", obstacle)
			reported = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("gave up waiting for the cluster (%v): %w", obstacle, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
}

// checkReady only reads, so that it leaves no key behind.
func checkReady(ctx context.Context, members []admin.Member) error {
	var probed []admin.Member // one of each region
	for _, answer := range admin.Survey(ctx, members) {
		switch {
		case answer.Report == nil:
			return fmt.Errorf("%s does not answer: %s", answer.Name, answer.Error)
		case answer.Report.Removed: // it runs, so that it can be added again, but refuses every request
		case !answer.Report.Ready:
			return fmt.Errorf("%s is still joining its groups", answer.Name)
		case !slices.ContainsFunc(probed, func(member admin.Member) bool { return member.Region == answer.Region }):
			probed = append(probed, answer.Member)
		}
	}
	for _, member := range probed {
		for _, level := range []command.Level{command.Eventual, command.Causal, command.Strong} {
			if _, err := admin.Call(ctx, member.Address, level.String(), "-", "EXISTS", "tidemark:ready"); err != nil {
				return fmt.Errorf("%s cannot yet answer at level %v: %w", member.Name, level, err)
			}
		}
	}
	return nil
}
