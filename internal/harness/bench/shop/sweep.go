package shop

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	retryGap = 50 * time.Millisecond
	// sweepPatience is how long a sweep may go without one success.
	sweepPatience = 30 * time.Second
)

// sweep is bulk work in one region: numbered requests, as fast as they go, each
// repeated until it succeeds.
type sweep struct {
	region hlc.Region
	level  command.Level
	count  int
	// inFlight, if more than the usual, is how many requests are open at once.
	inFlight int
	// ask encodes a request. The guarantee's token includes some earlier replies.
	ask func(index int, call *driver.Call, guarantee driver.Guarantee)
	got func(index int, reply *driver.Reply)

	// Results: tokens that between them include every reply, and whether any attempt is in doubt.
	tokens  [][]byte
	inDoubt bool
}

func (s *sweep) run(ctx context.Context, cluster *driver.Cluster) error {
	lane, inFlight := driver.Writes, 384
	if s.level == command.Strong {
		lane, inFlight = driver.Slow, 2048
	}
	inFlight = max(inFlight, s.inFlight)
	loop := driver.NewLoop(cluster)
	s.tokens = make([][]byte, min(inFlight, s.count))
	started, finished, progressAt := 0, 0, time.Now()
	var lastError *command.Error

	startChain := func(token *[]byte) {
		call, index := &driver.Call{Region: s.region, Lane: lane}, 0
		send := func() { loop.Send(call) }
		next := func() {
			if started < s.count {
				index, started = started, started+1
				s.ask(index, call, driver.Guarantee{Level: s.level, Token: *token})
				send()
			}
		}
		call.Done = func(reply *driver.Reply) {
			if reply.Error != nil {
				lastError, s.inDoubt = reply.Error, s.inDoubt || reply.InDoubt()
				loop.After(retryGap, send)
				return
			}
			finished, progressAt, *token = finished+1, loop.Now(), append((*token)[:0], reply.Token...)
			s.got(index, reply)
			next()
		}
		next()
	}
	err := loop.Run(ctx, func() bool {
		for started < len(s.tokens) {
			startChain(&s.tokens[started])
		}
		return finished < s.count && loop.Now().Sub(progressAt) < sweepPatience
	})
	if err == nil && finished < s.count {
		return fmt.Errorf("%s answered nothing for %v; the last error was %v", cluster.Regions[s.region], sweepPatience, lastError)
	}
	return err
}

// sweepEverywhere makes the same eventual reads in every region. Each region's answers come on a goroutine of their own.
func sweepEverywhere(
	ctx context.Context, cluster *driver.Cluster, count int,
	ask func(index int, call *driver.Call, guarantee driver.Guarantee), got func(hlc.Region, int, resp.Value),
) error {
	const inFlight = 8192 // two of the regions may be far from this machine
	var sweeps []*sweep
	for region := range hlc.Region(hlc.Regions) {
		sweeps = append(sweeps, &sweep{
			region: region, level: command.Eventual, count: count, inFlight: inFlight, ask: ask,
			got: func(index int, reply *driver.Reply) { got(region, index, reply.Value) },
		})
	}
	return runSweeps(ctx, cluster, sweeps...)
}

// runSweeps runs sweeps side by side, until all end or one fails.
func runSweeps(ctx context.Context, cluster *driver.Cluster, sweeps ...*sweep) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, each := range sweeps {
		group.Go(func() error { return each.run(ctx, cluster) })
	}
	return group.Wait()
}
