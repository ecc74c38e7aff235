package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
)

// growth fills one node's state store, and then writes on at a steady rate.
type growth struct {
	gigabytes, writeRate, searchRate float64
	shardCount                       int
	steadyFor, interval              time.Duration

	folder           string
	store            *runs.Store
	writes, searches atomic.Uint64
}

type growthSample struct {
	pebblestore.Shape
	at               time.Time
	writes, searches uint64
	cpu              time.Duration
}

func growCommand() *cobra.Command {
	g := new(growth)
	command := &cobra.Command{
		Use: "grow", Short: "Grow one node's state store, and see whether its compactions keep up",
		RunE: func(command *cobra.Command, _ []string) error { return g.run(command.Context()) },
	}
	flags := command.Flags()
	flags.Float64Var(&g.gigabytes, "gigabytes", 50, "the size to grow to, as fast as the store allows")
	flags.IntVar(&g.shardCount, "shards", 6, "the shards that the node holds")
	flags.DurationVar(&g.steadyFor, "steady", 10*time.Minute, "how long then to write over keys that are drawn evenly")
	flags.Float64Var(&g.writeRate, "writes", 50_000, "writes a second in that time")
	flags.Float64Var(&g.searchRate, "searches", 5_000, "checked reads a second in that time")
	flags.DurationVar(&g.interval, "interval", time.Minute, "the time between two lines of figures")
	return command
}

func (g *growth) run(ctx context.Context) (err error) {
	g.folder, err = os.MkdirTemp("", "tidemark-grow-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(g.folder)
	logger, fail := slog.New(slog.DiscardHandler), func(err error) { log.Fatal(err) }
	pebble, err := pebblestore.Open(g.folder, pebblestore.Options{
		Use: pebblestore.State, Family: replica.Family, Logger: logger, Complete: callAll, Fail: fail,
	})
	if err != nil {
		return err
	}
	g.store, err = runs.Open(g.folder, pebble, runs.Options{
		Layout: replica.Layout, CacheBytes: int(g.gigabytes * 1e9 / 200), OpenFiles: 15_000, Logger: logger, Complete: callAll, Fail: fail,
	})
	if err != nil {
		return err
	}
	defer g.store.Close()
	for g.store.Convert(); !g.store.Converted(); {
		time.Sleep(time.Millisecond)
	}
	shards := make([]*shard, g.shardCount)
	for number := range shards {
		shards[number], err = openShard(g.store, number)
		if err != nil {
			return err
		}
	}
	fmt.Println("phase | GB | tables | writes/s | searches/s | MB/s added | bytes written for each |",
		"sublevels | debt GB | cores")
	err = g.phase(ctx, "growing", shards, g.fill)
	if err != nil {
		return err
	}
	return g.phase(ctx, "steady", shards, g.writeSteadily, g.search)
}

func callAll(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}

// phase runs each job on each shard, all at once, and prints figures until they end.
func (g *growth) phase(ctx context.Context, name string, shards []*shard, jobs ...shardJob) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, each := range shards {
		for _, job := range jobs {
			group.Go(func() error { return job(ctx, each) })
		}
	}
	go group.Wait() // which ends ctx
	for last := g.sample(); ctx.Err() == nil; {
		sleep(ctx, g.interval)
		last = g.report(name, last)
	}
	return group.Wait()
}

type shardJob func(context.Context, *shard) error

// itemsAtOnce is about as many as one turn of a busy core writes.
const itemsAtOnce = 64

func (g *growth) fill(ctx context.Context, s *shard) error {
	const mostSublevels = 32 // so that the store grows no faster than it is compacted
	const steadyBytes = 2e9  // the room that the next phase needs
	for float64(g.store.Shape().TableBytes) < g.gigabytes*1e9 && checkRoom(g.folder, reserveBytes+steadyBytes) == nil {
		for g.store.Shape().Sublevels > mostSublevels && ctx.Err() == nil {
			sleep(ctx, time.Second)
			g.store.Write(new(disk.Batch), nil) // which renews the shape
		}
		for range itemsAtOnce {
			s.item(s.items).write()
			s.items++
		}
		err := g.endTurn(ctx, s)
		if err != nil {
			return err
		}
	}
	if s.items == 0 {
		return errors.New("the disk has no room to grow a store")
	}
	s.save()
	s.await()
	return nil
}

func (g *growth) writeSteadily(ctx context.Context, s *shard) error {
	turns := pacer{perSecond: g.writeRate / float64(g.shardCount*itemsAtOnce*writesPerItem)}
	for range int(turns.perSecond * g.steadyFor.Seconds()) {
		turns.wait()
		for range itemsAtOnce {
			s.item(rand.N(s.items)).write()
		}
		err := g.endTurn(ctx, s)
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *growth) search(ctx context.Context, s *shard) error {
	searches := pacer{perSecond: g.searchRate / float64(g.shardCount)}
	for range int(searches.perSecond * g.steadyFor.Seconds()) {
		searches.wait()
		g.searches.Add(1)
		err := errors.Join(ctx.Err(), s.item(rand.N(s.items)).check())
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *growth) endTurn(ctx context.Context, s *shard) error {
	g.writes.Add(itemsAtOnce * writesPerItem)
	s.endTurn()
	return errors.Join(ctx.Err(), checkRoom(g.folder, reserveBytes))
}

func (g *growth) sample() growthSample {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return growthSample{g.store.Shape(), time.Now(), g.writes.Load(), g.searches.Load(), cpu}
}

func (g *growth) report(phase string, last growthSample) growthSample {
	now := g.sample()
	seconds := now.at.Sub(last.at).Seconds()
	added := float64(now.AddedBytes - last.AddedBytes)
	fmt.Printf("%s | %.1f | %d | %.0f | %.0f | %.1f | %.1f | %d | %.1f | %.2f\n",
		phase, float64(now.TableBytes)/1e9, now.Tables,
		float64(now.writes-last.writes)/seconds, float64(now.searches-last.searches)/seconds,
		added/seconds/1e6, 1+float64(now.RewrittenBytes-last.RewrittenBytes)/max(1, added),
		now.Sublevels, float64(now.DebtBytes)/1e9, (now.cpu-last.cpu).Seconds()/seconds)
	return now
}

// pacer keeps a rate. It makes up for a second's delay at most, so that a longer one shows in the figures.
type pacer struct {
	perSecond float64
	next      time.Time
}

func (p *pacer) wait() {
	if time.Since(p.next) > time.Second {
		p.next = time.Now()
	}
	p.next = p.next.Add(time.Duration(float64(time.Second) / p.perSecond))
	time.Sleep(time.Until(p.next))
}
