package console

import (
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/meter"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/top"
)

// topRows is the length of the lists of hot keys, hot shards and slow requests.
const topRows = 8

// view is all that the page shows.
type view struct {
	At        int64           `json:"at"` // Unix milliseconds
	Shards    int             `json:"shards"`
	Regions   []regionView    `json:"regions"`
	Nodes     []nodeView      `json:"nodes"`
	Traffic   []traffic       `json:"traffic"`
	Problems  []admin.Problem `json:"problems"`
	Warnings  []admin.Problem `json:"warnings,omitempty"`
	DeadLinks [][2]string     `json:"dead_links,omitempty"`
	Sandbox   bool            `json:"sandbox"`
	Keyless   bool            `json:"keyless"`
	Cuts      [][2]string     `json:"cuts,omitempty"`
	Top       top.View        `json:"top"`
	Tasks     []task          `json:"tasks"`

	// There may be thousands of these, so the page asks for them apart, once for each survey.
	shards []shardView
}

type regionView struct {
	Name               string           `json:"name"`
	BehindMilliseconds map[string]int64 `json:"behind_ms"`
	Traffic            []traffic        `json:"traffic"`
}

type nodeView struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// State is "ready", "local" (ready for all but strong requests), "unready" or "down".
	State         string  `json:"state"`
	Why           string  `json:"why"`
	Rate          float64 `json:"rate"`
	Cores         float64 `json:"cores"`
	ResidentBytes uint64  `json:"resident_bytes"`
	FreeBytes     int64   `json:"free_bytes"`
	StoredBytes   int64   `json:"stored_bytes"`
	// LedKeys is those of the shards that the node leads in its region, so that the sum is the region's.
	LedKeys       int64  `json:"led_keys"`
	BacklogBytes  uint64 `json:"backlog_bytes"`
	RegionalLeads int    `json:"regional_leads"`
	StrongLeads   int    `json:"strong_leads"`
}

// traffic is one level's reads, or its writes, over the window.
type traffic struct {
	Level      string  `json:"level"`
	Kind       string  `json:"kind"`
	Rate       float64 `json:"rate"`
	FailedRate float64 `json:"failed_rate"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
}

// describe shows the cluster as of one survey, with its traffic since an earlier one.
func describe(earlier, now survey) view {
	overview := admin.Summarize(now.answers)
	load := top.Merge(now.samples)
	seen := view{At: now.at.UnixMilli(), Shards: len(overview.Shards), Problems: overview.Problems}
	seen.Warnings = overview.Warnings
	seen.DeadLinks = overview.DeadLinks
	seen.Top = load.Cut(topRows)
	seen.shards = describeShards(overview, now.layout, load)
	seen.Tasks = findTasks(overview, now.sizes)
	seconds := max(now.at.Sub(earlier.at), time.Millisecond).Seconds()
	everywhere, byRegion := newTotals(), map[string]totals{}
	for _, region := range overview.Regions {
		byRegion[region] = newTotals()
	}
	for _, answer := range now.answers {
		node := describeNode(answer)
		if before, after := earlier.reportOf(answer.Name), answer.Report; sameRun(before, after) {
			node.Cores = (after.CPUSeconds - before.CPUSeconds) / seconds
			for index, reading := range after.Requests {
				lately := reading.Since(before.Requests[index])
				node.Rate += float64(lately.Requests()) / seconds
				everywhere.add(index, lately)
				byRegion[answer.Region].add(index, lately)
			}
		}
		seen.Nodes = append(seen.Nodes, node)
	}
	seen.Traffic = everywhere.traffic(seconds)
	for _, region := range overview.Regions {
		seen.Regions = append(seen.Regions, regionView{region, overview.BehindMilliseconds[region], byRegion[region].traffic(seconds)})
	}
	return seen
}

func (s survey) reportOf(name string) *admin.Report {
	if index := slices.IndexFunc(s.answers, func(answer admin.Answer) bool { return answer.Name == name }); index >= 0 {
		return s.answers[index].Report
	}
	return nil
}

// sameRun reports whether two reports' counts can be compared, as they cannot across a restart.
func sameRun(before, after *admin.Report) bool {
	return before != nil && after != nil && before.CPUSeconds <= after.CPUSeconds && len(before.Requests) == len(after.Requests)
}

func describeNode(answer admin.Answer) nodeView {
	node, report := nodeView{Name: answer.Name, Region: answer.Region, State: "down", Why: answer.Error}, answer.Report
	if report == nil {
		return node
	}
	if node.Why = report.Obstacle(command.Causal); node.Why != "" {
		node.State = "unready"
	} else if node.Why = report.Obstacle(command.Strong); node.Why != "" {
		node.State = "local"
	} else {
		node.State = "ready"
	}
	node.ResidentBytes, node.FreeBytes = report.ResidentBytes, report.Disk.FreeBytes
	node.StoredBytes = report.Disk.StoredBytes
	for _, replica := range report.Replicas {
		node.BacklogBytes += replica.BacklogBytes
		if replica.Regional.Role == "leader" {
			node.RegionalLeads++
			node.LedKeys += *cmp.Or(replica.Keys, new(int64))
		}
		if replica.Strong.Role == "leader" {
			node.StrongLeads++
		}
	}
	return node
}

// totals adds up nodes' readings, in the order in which a meter gives them.
type totals []meter.Reading

func newTotals() totals { return new(meter.Meter).Read() }

func (t totals) add(index int, reading meter.Reading) { t[index] = t[index].Plus(reading) }

func (t totals) traffic(seconds float64) (rows []traffic) {
	for _, total := range t {
		rows = append(rows, traffic{
			Level: total.Level, Kind: total.Kind, Rate: float64(total.Requests()) / seconds, FailedRate: float64(total.Failed()) / seconds,
			P50: milliseconds(total.Quantile(0.5)), P99: milliseconds(total.Quantile(0.99)),
		})
	}
	return rows
}

func milliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1e3 }
