package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// Shape is what a seed decides before the run begins.
type Shape struct {
	NodesPerRegion, Shards int
	Home                   hlc.Region
	RoundTrips             [hlc.Regions]time.Duration
	FlushDelay, SyncTime   time.Duration
	Limits                 node.Limits
	// Version is the one that the cluster is founded with.
	Version version.Number
	// Each node draws its number of lanes from these at every start.
	LeastLanes, MostLanes int
	// SpreadLeaders overrides that of Limits, which scripts often replace as a whole.
	SpreadLeaders bool
	// Windows keeps them in a script with small pages. Others shrink those so that a copy takes many round trips.
	Windows bool
	// LocalDisks is as in world.Config.
	LocalDisks float64

	Clients int
	Think   time.Duration // a client's mean rest between operations
	Timeout time.Duration // of each request

	// Each seed uses only some kinds of fault: with all of them at once the
	// cluster would seldom get far enough to meet any one in an interesting state.
	Faults    []string
	Overlap   int           // how many faults may be in force at once
	FaultTime time.Duration // for how long new faults begin

	// Feed is the change feed's prefixes at first, and ChangesFeed has them change all through the run.
	Feed        prefixes.Set
	ChangesFeed bool

	Lasting    bool // those faults are followed by others that stay
	DeletesAll bool // the run ends by deleting every key
}

// patient reports whether the run waits for deleted data to be collected.
// Few do, since that takes longer than all the rest.
func (s Shape) patient() bool { return s.Limits.OnceWindow == shortOnceWindow }

// shortOnceWindow lets a run see ONCE records collected. It outlasts a client's
// retries together with the longest that faults can hold one of them back.
const shortOnceWindow = 12 * time.Second

func drawShape(random *rand.Rand, options Options) Shape {
	const ms = time.Millisecond
	s := Shape{
		NodesPerRegion: drawSize(random),
		Home:           hlc.Region(random.IntN(hlc.Regions)),
		RoundTrips: pick(random,
			[hlc.Regions]time.Duration{40 * ms, 60 * ms, 80 * ms},
			[hlc.Regions]time.Duration{40 * ms, 60 * ms, 80 * ms},
			[hlc.Regions]time.Duration{80 * ms, 120 * ms, 160 * ms},
			[hlc.Regions]time.Duration{spread(random, 2*ms, 160*ms), spread(random, 2*ms, 160*ms), spread(random, 2*ms, 160*ms)}),
		FlushDelay: pick(random, 0, 0, ms/5, ms, 4*ms),
		SyncTime:   spread(random, ms/10, 5*ms),
		Limits:     drawLimits(random),
		Clients:    6 + random.IntN(10),
		Think:      spread(random, 5*ms, 100*ms),
		Timeout:    spread(random, 200*ms, 2000*ms).Round(ms),
		Faults:     drawFaults(random),
		Overlap:    1 + random.IntN(3),
		FaultTime:  spread(random, 2*time.Second, 7*time.Second),
		DeletesAll: random.IntN(3) == 0,
		Version:    version.Newest,
	}
	if options.Moves {
		s.NodesPerRegion, s.FaultTime = pick(random, 4, 4, 5, 6), s.FaultTime+3*time.Second
		s.Limits.DeadAfter = spread(random, 700*ms, 10*time.Second)
	}
	if options.Upgrades {
		s.FaultTime += 3 * time.Second
		s.Version = version.Newest - 1
		if s.FaultTime%3 == 0 { // a third of the seeds, chosen with no further draw
			s.Version = version.Oldest
		}
	}
	if options.NodesPerRegion > 0 {
		s.NodesPerRegion = options.NodesPerRegion
	}
	if options.Faults != nil {
		s.Faults = options.Faults
	}
	if options.Moves && slices.Contains(options.Faults, "lone-voter") {
		s.Limits.DeadAfter += 16 * time.Second // or the first machine would be replaced before it had lost its vote
	}
	s.Shards = pick(random, 1, 2, 2, 3, 4)
	if s.NodesPerRegion > 5 {
		s.Shards *= s.NodesPerRegion / topology.CopiesPerRegion
	}
	s.MostLanes = pick(random, 1, 1, 2, 4)
	if options.Lanes > 0 {
		s.fixLanes(options.Lanes)
	}
	if options.LocalDisks {
		s.LocalDisks = pick(random, 1, 1, 0.7)
	}
	s.SpreadLeaders = random.IntN(2) == 0
	return s
}

func (s *Shape) fixLanes(count int) {
	s.LeastLanes = count
	s.MostLanes = count
}

func drawSize(random *rand.Rand) int {
	switch rarity := random.IntN(5000); {
	case rarity == 0:
		return 60
	case rarity < 20:
		return 6 + random.IntN(15)
	case rarity < 1250:
		return pick(random, 1, 2, 4, 5)
	default:
		return 3
	}
}

// drawLimits shrinks each limit more often than not, so that eviction,
// snapshots, whole-state repair and collection all happen within seconds.
func drawLimits(random *rand.Rand) node.Limits {
	limits := node.DefaultLimits()
	shrink(random, 0.6, &limits.CacheBytes, 512, 16<<10)
	shrink(random, 0.7, &limits.LogBytes, 512, 16<<10)
	shrink(random, 0.4, &limits.BacklogBytes, 1<<10, 16<<10)
	shrink(random, 0.6, &limits.ChunkBytes, 200, 4<<10)
	shrink(random, 0.05, &limits.Requests, 2, 16)
	shrink(random, 0.8, &limits.CheckpointInterval, 20*time.Millisecond, 300*time.Millisecond)
	if random.IntN(4) > 0 {
		limits.TombstoneGrace = 0
		if random.IntN(6) == 0 {
			limits.OnceWindow, limits.TraceLife = shortOnceWindow, shortOnceWindow
		}
	}
	return limits
}

// drawSpans has most seeds send backlogs of a few writes as spans, and some of those in long chains.
func (s *Shape) drawSpans(random *rand.Rand, always bool) {
	if random.IntN(4) > 0 || always {
		s.Limits.SpanWrites = spread(random, 1, 8)
		shrink(random, 0.5, &s.Limits.SpanBytes, 512, 8<<10)
	}
	if always {
		s.FaultTime += 4 * time.Second
		s.Limits.BacklogBytes = max(s.Limits.BacklogBytes, pick(random, 0, 1<<30, 1<<30))
	}
}

// drawLargeRepairs has snapshots take many pages, and logs outgrow their bound long before they outweigh their state.
func (s *Shape) drawLargeRepairs(random *rand.Rand) {
	s.Limits.DownloadsAtOnce = pick(random, 1, 1, 2, 4)
	shrink(random, 0.8, &s.Limits.ChunkBytes, 100, 400)
	shrink(random, 0.8, &s.Limits.LogBytes, 256, 2<<10)
	shrink(random, 0.8, &s.Limits.CheckpointInterval, 20*time.Millisecond, 300*time.Millisecond)
	shrink(random, 0.2, &s.Limits.ArchiveBytes, 1<<10, 32<<10)
}

func shrink[N ~int | ~int64](random *rand.Rand, chance float64, limit *N, least, most N) {
	if random.Float64() < chance {
		*limit = spread(random, least, most)
	}
}

func drawFaults(random *rand.Rand) []string {
	names := FaultNames()
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:spread(random, 1, len(names))]
	slices.Sort(names)
	return names
}

func (s Shape) layout() *topology.Map {
	regions := [hlc.Regions]string{"us", "eu", "ap"}
	var nodes []topology.Node
	for region, name := range regions {
		for number := range s.NodesPerRegion {
			name := fmt.Sprintf("%s-%d", name, number+1)
			nodes = append(nodes, topology.Node{Name: name, Region: hlc.Region(region), ClientAddress: name, PeerAddress: name})
		}
	}
	layout := topology.New(regions, s.Home, nodes, s.Shards)
	layout.Gate = topology.Gate{Floor: s.Version, Active: s.Version}
	layout.Feed = s.Feed
	return layout
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// spread draws from least up to most, with every order of magnitude as likely as the next.
func spread[N ~int | ~int64](random *rand.Rand, least, most N) N {
	return N(math.Round(float64(least) * math.Pow(float64(most)/float64(least), random.Float64())))
}
