package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// replacement times the return of a node that has lost its disk, and moves of shards to it.
type replacement struct {
	rig
	rates []int
	move  bool
	under time.Duration
}

func replaceCommand() *cobra.Command {
	r := new(replacement)
	command := &cobra.Command{
		Use: "replace", Short: "Empty one node, and time its refill from the others of its region",
		RunE: func(command *cobra.Command, _ []string) error {
			if r.move {
				return r.run(command.Context(), 4, r.tryAll)
			}
			return r.run(command.Context(), 3, r.tryAll)
		},
	}
	flags := command.Flags()
	r.addFlags(flags, 1_000_000, "1-8", "9-31")
	flags.IntSliceVar(&r.rates, "rates", []int{0, 100_000}, "the cluster's requests a second meanwhile")
	flags.BoolVar(&r.move, "move", false, "with four nodes in a region, drain one and add it again")
	flags.DurationVar(&r.under, "duration", 10*time.Second, "how long requests are measured, from the refill's start")
	return command
}

func (r *replacement) tryAll(ctx context.Context) error {
	err := r.load(ctx)
	if err == nil {
		err = r.clearCores()
	}
	for _, rate := range r.rates {
		if err == nil {
			err = r.try(ctx, rate)
		}
	}
	return err
}

func (r *replacement) try(ctx context.Context, rate int) error {
	const warmUp = 3 * time.Second
	err := r.empty(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if rate > 0 {
		start := time.Now().Add(3 * time.Second).Truncate(time.Second)
		flags := fmt.Sprintf("--rate %d --start-at %d --warm-up %v --duration %v", rate, start.Unix(), warmUp, r.under)
		for _, region := range []string{"us", "eu", "ap"} { // the generator never retries, so it must avoid the subject
			flags += fmt.Sprintf(" --addresses %s=%s,%s", region, r.node(region+"-2").Addr, r.node(region+"-3").Addr)
		}
		group.Go(func() error {
			outcome, err := r.offer(ctx, flags)
			if err == nil {
				fmt.Printf("%d ops/s meanwhile: %s\n", rate, weakLatencies(outcome))
			}
			return err
		})
		sleep(ctx, time.Until(start.Add(warmUp)))
	}
	group.Go(func() error { return r.fill(ctx) })
	return group.Wait()
}

func (r *replacement) empty(ctx context.Context) error {
	err := r.moveShards(ctx, "drain")
	if err == nil {
		err = r.cluster.Fault(ctx, "stop", subject)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(r.node(subject).Data)
}

func (r *replacement) moveShards(ctx context.Context, verb string) error {
	if !r.move {
		return nil
	}
	output, err := exec.CommandContext(ctx, r.binary, verb, "--dir", r.cluster.Dir(), subject).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", verb, err, output)
	}
	return nil
}

func (r *replacement) fill(ctx context.Context) error {
	began := time.Now()
	time.AfterFunc(time.Second, func() { r.profile("replace", 2*time.Second) })
	err := r.restart(ctx, subject)
	if err == nil {
		err = r.moveShards(ctx, "add")
	}
	if err != nil {
		return err
	}
	seconds := time.Since(began).Seconds()
	size := r.storedMiB(subject)
	fmt.Printf("filled %.0f MiB, %d tables, in %.1f s: %.0f MiB/s\n", size, len(r.tables(subject)), seconds, size/seconds)
	return nil
}
