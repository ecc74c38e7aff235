//go:build outages

package outages

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
)

// share counts requests, and those of them that failed.
type share struct {
	total, failed int
	example       string
}

func (s *share) add(err error) {
	s.total++
	if err != nil {
		s.failed++
		s.example = err.Error()
	}
}

func (s *share) addSample(sample report.Sample) {
	if sample.Error != nil {
		s.add(sample.Error)
	} else {
		s.add(nil)
	}
}

func (s *stage) expectShare(what string, requests share, minPercent float64) {
	s.Helper()
	percent := 100 * float64(requests.total-requests.failed) / float64(max(requests.total, 1))
	s.note(what, fmt.Sprintf("%.2f%% of %d succeed", percent, requests.total), fmt.Sprint(minPercent, "%"))
	if percent < minPercent {
		s.Errorf("%s: %d of %d failed, for example with: %s", what, requests.failed, requests.total, requests.example)
	}
}

// Holders are neighbours on a ring, and a node leads two shards. So the least that can be stopped is two
// shards, by killing the first and last of their holders. Killing all three stops four more.
func TestBlastRadius(t *testing.T) { stopShards(t, false) }

// This demands the same of the requests that need us's new writes to show in another region.
func TestBlastRadiusOfWhatIsHeldBack(t *testing.T) {
	known.Bug(t, "A1a", heldBack, "shop: healthy shards, all requests")
	stopShards(t, true)
}

// heldBack starts the names of the rows for those requests.
const heldBack = "held back: "

func stopShards(t *testing.T, demandHeldBack bool) {
	for _, killed := range [][]string{{"us-1", "us-3"}, {"us-1", "us-2", "us-3"}} {
		t.Run(fmt.Sprintf("nodes=%d/killed=%d", *wide, len(killed)), func(t *testing.T) {
			needs := setup{nodesPerRegion: *wide}
			play(t, needs, func(s *stage) { s.measureBlastRadius(killed, demandHeldBack) })
		})
	}
}

// copiesOn counts a shard's copies on the named machines.
func (s *stage) copiesOn(names []string, shard topology.ShardID) (count int) {
	for _, name := range names {
		if s.layout.Holds(s.layout.Find(name), shard) {
			count++
		}
	}
	return count
}

func (s *stage) measureBlastRadius(killed []string, demandHeldBack bool) {
	const measuredFor, minPercent = 20 * time.Second, 99
	s.probes.avoid(killed...)
	s.probes.add(true)
	time.Sleep(calmPeriod)
	for _, name := range killed {
		s.fault("kill", name)
	}
	time.Sleep(calmPeriod) // the shards that lost only a leader elect another
	from := time.Now()
	to := from.Add(measuredFor)
	time.Sleep(measuredFor + replyTimeout)

	stopped := func(shard topology.ShardID) bool { return s.copiesOn(killed, shard) > 1 }
	shares := map[string]*share{}
	row := func(name string) *share {
		if shares[name] == nil {
			shares[name] = new(share)
		}
		return shares[name]
	}
	var inUS share
	s.probes.each(from, to, func(p *probe, made attempt) {
		switch {
		case !stopped(p.shard) && made.region != p.region && p.region == us && p.level != command.Eventual:
			row(fmt.Sprintf(heldBack+"healthy shards, %v, token from us", p.level)).add(made.err)
		case !stopped(p.shard) && !p.travels && p.region == us && p.level == command.Strong:
			row(heldBack + "healthy shards, STRONG, in us").add(made.err)
		case !stopped(p.shard) && made.region != p.region:
			row(fmt.Sprintf("healthy shards, %v, token from another region", p.level)).add(made.err)
		case !stopped(p.shard) && !p.travels:
			row(fmt.Sprintf("healthy shards, %v", p.level)).add(made.err)
		case stopped(p.shard) && !p.travels && p.region != us:
			row(fmt.Sprintf("stopped shards, %v, staying in eu or ap", p.level)).add(made.err)
		case stopped(p.shard) && made.write && p.region == us:
			inUS.add(made.err)
		}
	})
	for _, sample := range s.shop.between(from, to) {
		shard := topology.ShardID(sample.Slot * len(s.layout.Shards) / slot.Count)
		switch {
		case !stopped(shard) && (sample.Class == report.Crossed || sample.Region == us && sample.Class >= report.StrongRead):
			row("shop: healthy shards, all requests").addSample(sample)
			row(heldBack + "shop: healthy shards, " + sample.Class.String()).addSample(sample)
		case !stopped(shard):
			row("shop: healthy shards, all requests").addSample(sample)
			row("shop: healthy shards, " + sample.Class.String()).addSample(sample)
		case sample.Region != us && sample.Class != report.Crossed:
			row("shop: stopped shards, staying in eu or ap").addSample(sample)
		}
	}
	if inUS.total == 0 || inUS.failed < inUS.total {
		s.Errorf("the shards did not stop in us: %+v", inUS)
	}
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		if strings.HasPrefix(name, heldBack) && !demandHeldBack {
			s.expectShare(name, *shares[name], 0) // measured all the same
		} else {
			s.expectShare(name, *shares[name], minPercent)
		}
	}
}

// The machine that dies leads shards in us and holds others. Only shards with no copy on it are measured.
func TestAFailoverDelaysOtherShards(t *testing.T) {
	t.Run(fmt.Sprint("nodes=", *wide), func(t *testing.T) {
		play(t, setup{nodesPerRegion: *wide}, func(s *stage) {
			for _, victim := range []string{"us-1", "us-2", "us-3"} {
				s.probes.avoid(victim)
			}
			s.probes.add(true)
			for _, victim := range []string{"us-1", "us-2", "us-3"} {
				s.measureFailover(victim)
				s.fault("start", victim)
				s.awaitHealthy()
				time.Sleep(steadyPeriod) // for it to take back what it led
			}
		})
	})
}

func (s *stage) measureFailover(victim string) {
	time.Sleep(2 * calmPeriod)
	s.fault("kill", victim)
	killed := time.Now()
	time.Sleep(calmPeriod + replyTimeout)

	var requests share
	// slowest gives the longest wait among weak requests at home, strong ones at home, and those abroad.
	slowest := func(from time.Time) string {
		var weak, strong, abroad time.Duration
		s.probes.each(from, from.Add(calmPeriod), func(p *probe, made attempt) {
			if s.copiesOn([]string{victim}, p.shard) > 0 {
				return
			}
			requests.add(made.err)
			took := made.ended.Sub(made.began)
			switch {
			case made.region != p.region:
				abroad = max(abroad, took)
			case p.travels:
			case p.level == command.Strong:
				strong = max(strong, took)
			default:
				weak = max(weak, took)
			}
		})
		return fmt.Sprintf("%d, %d, %d ms", weak.Milliseconds(), strong.Milliseconds(), abroad.Milliseconds())
	}
	const inFlight = 500 * time.Millisecond
	before, during := slowest(killed.Add(-inFlight-calmPeriod)), slowest(killed.Add(-inFlight))
	s.note(victim+" dies: slowest weak, strong, crossing", during, "as before: "+before)
	s.expectShare(victim+" dies: other shards", requests, 99)
}
