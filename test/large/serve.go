package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/ops/admin"
)

const (
	// writersMix has the shop's writes, and the reads that follow them. It takes requestsPerWrite for each write.
	writersMix       = "all=0,view=5,cart-change=2,cart-clear=0.3,cart=2.3,edit=1,message=0.8,thread=1.2,checkout=0.9"
	requestsPerWrite = 1.35
)

// serving has one node in each region. The subject has small caches, and is sent the shop's traffic. A real node
// applies nine writes for each one that it is sent, so eu, which has more cores and memory, is sent eight times as many.
type serving struct {
	rig
	rates, slowRates                 []int
	cacheMiB, otherCacheMiB, pageMiB int
	programs                         []string
	label                            string // of the program that is being measured
	running                          string // the label and the delay with which the subject last started
	slowDisk, warmUp, measure        time.Duration
	pages                            *pageCap
}

func serveCommand() *cobra.Command {
	s := new(serving)
	command := &cobra.Command{
		Use: "serve", Short: "Send the shop's traffic to a node that has twenty times as much data as cache",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if s.pageMiB > 0 {
				s.pages, err = newPageCap()
				if err != nil {
					return err
				}
				defer s.pages.remove()
			}
			return s.run(command.Context(), 1, s.tryAll)
		},
	}
	flags := command.Flags()
	s.addFlags(flags, 2_000_000, "1-3", "4-31")
	flags.StringArrayVar(&s.programs, "program", nil, "a `LABEL COMMAND` for the subject to run in place of the binary; several take turns")
	flags.StringVar(&s.othersIn, "others-in", "", "keep the other two nodes' data in this `folder`, such as /dev/shm; not with --keep")
	flags.IntVar(&s.otherCacheMiB, "other-cache-mib", 2048, "the other nodes' cache_mib")
	flags.IntSliceVar(&s.rates, "rates", []int{11000, 22000, 33000, 44000}, "requests a second; 0 only loads")
	flags.IntSliceVar(&s.slowRates, "slow-rates", []int{11000}, "requests a second on the slow disk")
	flags.DurationVar(&s.slowDisk, "slow-disk", 500*time.Microsecond, "what that adds to each read; 0 skips it")
	flags.IntVar(&s.cacheMiB, "cache-mib", 64, "the node's cache_mib; blocks get half as much, and 32 MiB more")
	flags.IntVar(&s.pageMiB, "page-mib", 48, "the node's page cache, which is capped with a cgroup; 0 sets no cap")
	flags.DurationVar(&s.warmUp, "warm-up", 30*time.Second, "the time before each measurement")
	flags.DurationVar(&s.measure, "duration", 10*time.Minute, "the length of each measurement")
	return command
}

func (s *serving) tryAll(ctx context.Context) error {
	err := s.prepare(ctx)
	for _, rate := range s.rates {
		if err == nil && rate > 0 {
			err = s.tryPrograms(ctx, rate, 0)
		}
	}
	for _, rate := range s.slowRates {
		if err == nil && s.slowDisk > 0 {
			err = s.tryPrograms(ctx, rate, s.slowDisk)
		}
	}
	// A kept cluster's other nodes start with what the file then says.
	return errors.Join(err, s.setCache(s.otherCacheMiB))
}

func (s *serving) tryPrograms(ctx context.Context, rate int, readDelay time.Duration) error {
	programs := s.programs
	if len(programs) == 0 {
		programs = []string{"node " + s.binary}
	}
	defer os.Remove(s.path(subject + ".program"))
	for _, program := range programs {
		var command string
		s.label, command, _ = strings.Cut(program, " ")
		err := os.WriteFile(s.path(subject+".program"), []byte(command), 0o600)
		if err == nil {
			err = s.try(ctx, rate, readDelay)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *serving) prepare(ctx context.Context) error {
	_, err := os.Stat(s.path("loaded"))
	if err != nil {
		err = s.loadOnce(ctx)
	}
	if err == nil {
		err = s.clearCores()
	}
	if err == nil {
		err = s.setCache(s.cacheMiB)
	}
	return err
}

func (s *serving) loadOnce(ctx context.Context) error {
	err := s.setCache(s.otherCacheMiB)
	for _, name := range []string{subject, "eu-1", "ap-1"} {
		if err == nil {
			err = s.restart(ctx, name)
		}
	}
	if err == nil && s.othersIn != "" {
		err = s.loadAtSubject(ctx)
	} else if err == nil {
		err = s.load(ctx)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(s.path("loaded"), nil, 0o600)
}

// chill restarts the subject with nothing of its tables in memory.
func (s *serving) chill(ctx context.Context, readDelay time.Duration) error {
	const uncache = `for path; do dd if="$path" iflag=nocache count=0 & done; wait` // fails for a file that has just been removed
	exec.Command("sh", append([]string{"-c", uncache, "sh"}, s.tables(subject)...)...).Run()
	err := s.cluster.Fault(ctx, "slow", subject, readDelay.String())
	if err != nil {
		return err
	}
	return s.restart(ctx, subject)
}

func (s *serving) try(ctx context.Context, rate int, readDelay time.Duration) error {
	if wanted := fmt.Sprint(s.label, readDelay); wanted != s.running {
		if err := s.chill(ctx, readDelay); err != nil {
			return err
		}
		s.running = wanted
	}
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now().Add(4 * time.Second).Truncate(time.Second)
	timed, cancel := context.WithDeadline(ctx, start.Add(s.warmUp+s.measure))
	defer cancel()
	if s.pages != nil {
		group.Go(func() error { return s.pages.hold(timed, s.node(subject).PID, s.pageMiB*mebibyte) })
	}
	shared := fmt.Sprintf("--generators 2 --interval 10s --start-at %d --warm-up %v --duration %v",
		start.Unix(), s.warmUp, s.measure)
	var outcome *report.Report
	group.Go(func() (err error) {
		// A real node sees a third of a shopper's requests.
		outcome, err = s.offer(ctx, fmt.Sprintf("%s --generator 0 --regions us --rate %d --visit-pages 3.3", shared, rate))
		return err
	})
	group.Go(func() error {
		_, err := s.offer(ctx, fmt.Sprintf("%s --generator 1 --regions eu --rate %f --visit-pages %f --mix %s --tick 1ms",
			shared, float64(rate)/10*8*requestsPerWrite, requestsPerWrite, writersMix))
		return err
	})
	sleep(ctx, time.Until(start.Add(s.warmUp)))
	before := sampleNode(ctx, s.node(subject))
	s.profile(fmt.Sprint(s.label, "-", rate, "-", readDelay), min(10*time.Second, s.measure/2))
	<-timed.Done()
	after := sampleNode(ctx, s.node(subject))
	err := group.Wait()
	if err != nil {
		return err
	}
	fmt.Printf("%s: %d ops/s, %.0f MiB, reads +%v: %s; %s\n",
		s.label, rate, s.storedMiB(subject), readDelay, weakLatencies(outcome), after.since(before))
	return s.saveCounters(fmt.Sprint(s.label, "-", rate, "-", readDelay), before, after, outcome)
}

// saveCounters puts beside a profile how much each of the node's counters grew, and the generator's report.
func (s *serving) saveCounters(label string, before, after nodeSample, outcome *report.Report) error {
	if s.profiles == "" || before.Report == nil || after.Report == nil {
		return nil
	}
	grown := map[string]uint64{}
	for name, count := range after.Counters {
		if count > before.Counters[name] {
			grown[name] = count - before.Counters[name]
		}
	}
	text, err := json.MarshalIndent(map[string]any{"counters": grown, "report": outcome}, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.profiles, label+".json"), text, 0o644)
}

type nodeSample struct {
	*admin.Report
	at                      time.Time
	readBytes, writtenBytes uint64
}

func sampleNode(ctx context.Context, node dev.Node) nodeSample {
	answers := admin.Survey(ctx, []admin.Member{{Name: node.Name, Region: node.Region, Address: node.Addr}})
	sample := nodeSample{Report: answers[0].Report, at: time.Now()}
	counts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
	_, count, _ := strings.Cut(string(counts), "read_bytes:")
	fmt.Sscan(count, &sample.readBytes)
	_, count, _ = strings.Cut(string(counts), "\nwrite_bytes:")
	fmt.Sscan(count, &sample.writtenBytes)
	return sample
}

func (s nodeSample) since(before nodeSample) string {
	if s.Report == nil || before.Report == nil {
		return "the node gave no status"
	}
	seconds := s.at.Sub(before.at).Seconds()
	rate := func(counter string) float64 { return float64(s.Counters[counter]-before.Counters[counter]) / seconds }
	return fmt.Sprintf("%.2f cores, sublevels %d to %d; each second %.0f fetches, %.1f reads by the core, %.0f MiB read, %.1f written",
		(s.CPUSeconds-before.CPUSeconds)/seconds, before.Disk.Sublevels, s.Disk.Sublevels,
		rate("keys fetched"), rate("keys read by the core"), float64(s.readBytes-before.readBytes)/seconds/mebibyte,
		float64(s.writtenBytes-before.writtenBytes)/seconds/mebibyte)
}
