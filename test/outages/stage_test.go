//go:build outages

// The tag outages, on every test of this package, measures on real processes how many requests an outage fails, and for
// how long; its own gain was not measured. It is off because the tests are long, and need a quiet machine. Turn it on
// after a change to failover or recovery. See journal/stopped-shards.md and journal/bootstrap.md.

package outages

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

var (
	binary   = flag.String("binary", "", "another tidemark program to test, with the same formats as this tree")
	rate     = flag.Float64("rate", 1500, "the shop's requests a second")
	together = flag.Int("together", 1, "how many clusters may run at once")
	wide     = flag.Int("wide", 5, "nodes in each region for the blast radius")
)

const (
	us hlc.Region = iota
	eu
	ap
)

const (
	// calmPeriod is how long traffic runs before the first fault.
	calmPeriod = 3 * time.Second
	// healTimeout is how long a cluster has to become healthy and converge once every fault has ended.
	healTimeout  = 2 * time.Minute
	usualItems   = 10_000
	pollInterval = 100 * time.Millisecond
)

var (
	places   chan struct{} // has room for each cluster that may run at once
	findings struct {
		sync.Mutex
		lines []string
	}
)

// TestMain prints every measurement at the end, where the logs of failed tests do not bury it.
func TestMain(m *testing.M) {
	flag.Parse()
	debug.SetGCPercent(400) // the load shares its machine with the nodes
	places = make(chan struct{}, *together)
	outcome := m.Run()
	slices.SortStableFunc(findings.lines, func(a, b string) int {
		return strings.Compare(a[:strings.IndexByte(a, '\t')], b[:strings.IndexByte(b, '\t')])
	})
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nTEST\tWHAT\tMEASURED\tTARGET")
	for _, line := range findings.lines {
		fmt.Fprintln(table, line)
	}
	table.Flush()
	os.Exit(outcome)
}

// stage is a cluster under the shop's traffic, with probes of every shard in every region.
type stage struct {
	*testing.T
	cluster *dev.Cluster
	program string
	members []admin.Member
	layout  *topology.Map
	shop    *shopTraffic
	probes  *probes
}

// setup is what a scenario needs of its cluster. What it leaves at zero is as usual.
type setup struct {
	nodesPerRegion, backlogKiB, items int
	roundTrips                        [3]time.Duration
}

// newStage starts a cluster, as yet with no traffic.
func newStage(t *testing.T, needs setup) *stage {
	s := &stage{T: t, program: *binary}
	if s.program == "" {
		s.program = devtest.Binary(t)
	}
	options := dev.Options{
		Binary: s.program, NodesPerRegion: needs.nodesPerRegion,
		BacklogKiB: needs.backlogKiB, RoundTrips: needs.roundTrips,
	}
	s.cluster = devtest.Start(t, options)
	members, err := s.cluster.Members()
	s.must(err)
	s.members = members
	reply, err := admin.Call(t.Context(), members[0].Address, "TIDEMARK", "MAP")
	s.must(err)
	s.must(json.Unmarshal(reply.Bytes, &s.layout))
	return s
}

// play runs a scenario, then ends every fault and checks that nothing was wrong or lost.
func play(t *testing.T, needs setup, scenario func(*stage)) {
	s := newStage(t, needs)
	defer s.expectNoPanic()
	s.shop = startShop(s, cmp.Or(needs.items, usualItems))
	defer s.shop.expectNoWrongAnswer()
	s.probes = startProbes(s)
	defer s.probes.stop()
	time.Sleep(calmPeriod)
	scenario(s)

	s.fault("heal")
	for _, member := range s.members {
		s.fault("start", member.Name)
	}
	s.awaitHealthy()
	time.Sleep(calmPeriod) // for the shoppers to read back what they wrote
	s.shop.audit()
	s.probes.audit()
}

// playAtEachSize plays a scenario with three nodes a region, and with five.
func playAtEachSize(t *testing.T, needs setup, scenario func(*stage)) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint("nodes=", nodes), func(t *testing.T) {
			t.Parallel()
			places <- struct{}{}
			t.Cleanup(func() { <-places })
			sized := needs
			sized.nodesPerRegion = nodes
			play(t, sized, scenario)
		})
	}
}

func (s *stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *stage) fault(words ...string) {
	s.Helper()
	s.must(s.cluster.Fault(s.Context(), words...))
}

// tidemark runs one of the operator's commands on the cluster.
func (s *stage) tidemark(verb string, arguments ...string) (string, error) {
	arguments = append([]string{verb, "--dir", s.cluster.Dir()}, arguments...)
	output, err := exec.CommandContext(s.Context(), s.program, arguments...).CombinedOutput()
	return string(output), err
}

func (s *stage) overview() *admin.Overview {
	return admin.Summarize(admin.Survey(s.Context(), s.members))
}

func (s *stage) awaitHealthy() {
	s.Helper()
	if !eventually(s.Context(), healTimeout, func() bool { return s.overview().Healthy }) {
		s.note("healthy once every fault has ended", fmt.Sprint("not after ", healTimeout), "yes")
		s.Fatalf("not healthy %v after every fault ended: %+v", healTimeout, s.overview().Problems)
	}
}

// expectNoPanic reads the logs, since a node that died of itself may have been started again unnoticed.
func (s *stage) expectNoPanic() {
	trace := regexp.MustCompile(`(?m)^((?:panic|fatal error): .*)(?:\n.*){0,40}`)
	for _, member := range s.members {
		log, err := os.ReadFile(filepath.Join(s.cluster.Dir(), member.Name+".log"))
		s.must(err)
		if found := trace.FindSubmatch(log); found != nil {
			s.note("PANIC in "+member.Name, fmt.Sprintf("%.50s", found[1]), "none")
			s.Errorf("%s died:\n%s", member.Name, found[0])
		}
	}
}

func (s *stage) note(what, measured, target string) {
	s.Helper()
	fmt.Fprintf(s.Output(), "%s: %s (target: %s)\n", what, measured, target)
	findings.Lock()
	defer findings.Unlock()
	name := strings.TrimPrefix(s.Name(), "Test")
	findings.lines = append(findings.lines, strings.Join([]string{name, what, measured, target}, "\t"))
}

// expectRecovery measures how long after a moment the chosen probes all work again, and fails
// the test if that is past the target. It waits well beyond the target, so as to say by how much.
func (s *stage) expectRecovery(what string, from time.Time, target time.Duration, chosen probeFilter) {
	s.Helper()
	bound := max(time.Minute, 2*target)
	took, stuck := s.probes.awaitRecovery(from, bound, chosen)
	if len(stuck) == 0 {
		s.note(what, seconds(took), seconds(target))
		if took > target {
			s.Errorf("%s: recovery took %s, and the target is %s", what, seconds(took), seconds(target))
		}
		return
	}
	s.note(what, fmt.Sprintf("not in %v (%d probes stuck)", bound, len(stuck)), seconds(target))
	status, _ := s.tidemark("status")
	s.Errorf("%s: no recovery in %v, for example %s\n%s", what, bound, stuck[0], status)
}

func seconds(duration time.Duration) string { return fmt.Sprintf("%.1f s", duration.Seconds()) }

func eventually(ctx context.Context, timeout time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return false
		}
	}
	return true
}
