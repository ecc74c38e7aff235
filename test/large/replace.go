package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/harness/bench/report"
)

// replacement times the return of a node that has lost its disk or been away, and moves of shards to it.
type replacement struct {
	rig
	rates []int
	move  bool
	// missedWrites, unless zero, is how many listings are rewritten while the node is away. It then keeps its disk.
	missedWrites int
	under        time.Duration
}

func replaceCommand() *cobra.Command {
	r := new(replacement)
	command := &cobra.Command{
		Use: "replace", Short: "Empty or stop one node, and time its repair from the others of its region",
		RunE: func(command *cobra.Command, _ []string) error {
			if r.move {
				return r.run(command.Context(), 4, r.tryAll)
			}
			return r.run(command.Context(), 3, r.tryAll)
		},
	}
	flags := command.Flags()
	r.addFlags(flags, 1_000_000, "1-8", "9-31")
	flags.IntSliceVar(&r.rates, "rates", []int{0, 30_000}, "the cluster's requests a second meanwhile")
	flags.BoolVar(&r.move, "move", false, "with four nodes in a region, drain one and add it again")
	flags.IntVar(&r.missedWrites, "miss", 0, "keep the node's disk, and rewrite this many listings while it is stopped")
	flags.DurationVar(&r.under, "duration", 10*time.Second, "how long requests are measured, from the repair's start")
	return command
}

func (r *replacement) tryAll(ctx context.Context) error {
	err := r.loadUnlessKept(ctx)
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

// calm is for how long requests are measured before the repair.
const calm = 3 * time.Second

func (r *replacement) try(ctx context.Context, rate int) error {
	err := r.harm(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if rate > 0 {
		const warmUp = 2 * time.Second
		start := time.Now().Add(3 * time.Second).Truncate(time.Second)
		flags := fmt.Sprintf("--generator 0 --start-at %d --warm-up %v --duration %v", start.Unix(), warmUp, calm+r.under)
		for _, region := range []string{"us", "eu", "ap"} { // the generator never retries, so it must avoid a node that is stopped
			flags += fmt.Sprintf(" --addresses %s=%s,%s", region, r.node(region+"-2").Addr, r.node(region+"-3").Addr)
		}
		group.Go(func() error { return r.shop(ctx, "at the others", rate*8/9, flags, calm) })
		sleep(ctx, time.Until(start.Add(warmUp+calm)))
	}
	began := time.Now()
	err = r.start(ctx)
	if err == nil && rate > 0 {
		start := time.Now().Add(2 * time.Second)
		flags := fmt.Sprintf("--generator 1 --start-at %d --warm-up 0s --duration %v", start.Unix(), r.under)
		flags += " --regions us --addresses us=" + r.node(subject).Addr
		for _, region := range []string{"eu", "ap"} {
			flags += fmt.Sprintf(" --addresses %s=%s", region, r.node(region+"-1").Addr)
		}
		group.Go(func() error { return r.shop(ctx, "at "+subject, rate/9, flags, 0) })
	}
	if err == nil {
		group.Go(func() error { return r.fill(ctx, began) })
	}
	return errors.Join(err, group.Wait())
}

// shop offers requests, and prints how they fared in each second. The repair begins some way into the run.
func (r *replacement) shop(ctx context.Context, where string, rate int, flags string, repairAt time.Duration) error {
	outcome, err := r.offer(ctx, fmt.Sprintf("--generators 2 --rate %d %s", rate, flags))
	if err != nil && strings.Contains(err.Error(), "too late for --start-at") {
		fmt.Printf("no requests were sent %s, since the generator's first reads took too long\n", where)
		return nil
	} else if err != nil {
		return err
	}
	var seconds strings.Builder
	for _, point := range outcome.Timeline {
		if point.Second == repairAt.Seconds() {
			seconds.WriteString(" |")
		}
		if point.Second >= 0 && point.Second < outcome.Seconds {
			fmt.Fprintf(&seconds, " %.0f", worstWeakP99(point))
		}
	}
	fmt.Printf("%d ops/s %s: %s; worst weak p99 by second:%s\n", rate, where, weakLatencies(outcome), &seconds)
	return nil
}

func worstWeakP99(point report.Point) (worst float64) {
	for name, latency := range point.Latency {
		if strings.HasPrefix(name, "causal") || strings.HasPrefix(name, "eventual") {
			worst = max(worst, latency.P99)
		}
	}
	return worst
}

// harm leaves the subject stopped.
func (r *replacement) harm(ctx context.Context) error {
	err := r.moveShards(ctx, "drain")
	if err == nil {
		err = r.cluster.Fault(ctx, "stop", subject)
	}
	if err != nil {
		return err
	}
	if r.missedWrites == 0 {
		return os.RemoveAll(r.node(subject).Data)
	}
	rate := min(r.missedWrites/20, 20_000) // so that it loses its vote
	flags := fmt.Sprintf("--rate %d --warm-up 0s --duration %ds --zipf 0 --mix all=0,edit=100", rate, r.missedWrites/rate)
	for _, region := range []string{"us", "eu", "ap"} {
		flags += fmt.Sprintf(" --addresses %s=%s,%s", region, r.node(region+"-2").Addr, r.node(region+"-3").Addr)
	}
	outcome, err := r.offer(ctx, flags)
	if err == nil {
		fmt.Printf("%d writes/s while it was away: %s\n", rate, weakLatencies(outcome))
	}
	return err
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

// start returns once the subject takes connections.
func (r *replacement) start(ctx context.Context) error {
	err := r.cluster.Fault(ctx, "start", subject)
	for err == nil && ctx.Err() == nil {
		connection, refusal := net.Dial("tcp", r.node(subject).Addr)
		if refusal == nil {
			return connection.Close()
		}
		sleep(ctx, 20*time.Millisecond)
	}
	return cmp.Or(err, ctx.Err())
}

func (r *replacement) fill(ctx context.Context, began time.Time) error {
	time.AfterFunc(time.Second, func() { r.profile("replace", 2*time.Second) })
	for ctx.Err() == nil && r.get(subject, "/readyz", io.Discard) != nil {
		sleep(ctx, 50*time.Millisecond)
	}
	err := cmp.Or(ctx.Err(), r.moveShards(ctx, "add"))
	if err != nil {
		return err
	}
	seconds := time.Since(began).Seconds()
	counts := r.repairCounts()
	size := counts["snapshot_bytes"] / mebibyte
	delete(counts, "snapshot_bytes")
	fmt.Printf("ready in %.1f s, having copied %.0f MiB: %.0f MiB/s; %.0f MiB stored; %v\n", seconds, size, size/seconds, r.storedMiB(subject), counts)
	if copying := r.copyingTime(began).Seconds(); copying > 0 {
		fmt.Printf("the copying itself took %.1f s: %.0f MiB/s\n", copying, size/copying)
	}
	return nil
}

var snapshotStep = regexp.MustCompile(`time=(\S+) .*msg="(?:fetching|installed) a snapshot"`)

// copyingTime is from the start of the subject's first snapshot to the end of its last. The rest of a repair does not grow with the data.
func (r *replacement) copyingTime(began time.Time) time.Duration {
	log, _ := os.ReadFile(r.path("data/" + subject + ".log")) // there is then no time to print
	var moments []time.Time
	for _, match := range snapshotStep.FindAllSubmatch(log, -1) {
		moment, err := time.Parse(time.RFC3339, string(match[1]))
		if err == nil && moment.After(began) {
			moments = append(moments, moment)
		}
	}
	if len(moments) == 0 {
		return 0
	}
	return moments[len(moments)-1].Sub(moments[0])
}

var repairCount = regexp.MustCompile(`(?m)^tidemark_\w*?(?:\{event=")?(snapshots?_\w+|long_replays)\S* (\S+)$`)

// repairCounts says how the subject was repaired.
func (r *replacement) repairCounts() map[string]float64 {
	counts := map[string]float64{}
	var metrics bytes.Buffer
	_ = r.get(subject, "/metrics", &metrics) // there are then no counts to print
	for _, match := range repairCount.FindAllStringSubmatch(metrics.String(), -1) {
		counts[match[1]], _ = strconv.ParseFloat(match[2], 64) // the node wrote a number
	}
	return counts
}
