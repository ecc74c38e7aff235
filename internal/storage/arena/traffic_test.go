package arena_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/storage/arena"
)

var pooled = flag.Bool("pooled", true, "whether the lanes of BenchmarkMisses share their budgets")

// A node of 30 shards in three lanes, whose data is about 25 times its cache, and which has 28,000 requests a second.
const (
	trafficShards, trafficLanes = 30, 3
	trafficBudget               = 75 << 20
	trafficItems                = 1_300_000
	trafficCheckpoint           = 10 // seconds
	stubBytes                   = 70
)

// kind is some keys, and how often in a second the node reads and writes them.
type kind struct {
	bytes         int
	reads, writes float64
	// ofUsers means that a key is used during a visit, and otherwise it is used by its popularity.
	ofUsers, collection bool
	// appended means that a write needs only the stub, and fresh that each write is to a new key.
	appended, fresh bool
}

type traffic struct {
	name  string
	kinds []kind
	skew  float64
	// moves is how often, in seconds, other keys become the popular ones.
	moves int
}

var shopKinds = []kind{
	{bytes: 1000, reads: 14000, writes: 1250}, {bytes: 70, reads: 2500, writes: 1250}, {bytes: 60, reads: 3400, writes: 12500},
	{bytes: 50, reads: 250, writes: 1500}, {bytes: 260, writes: 1500, fresh: true},
	{bytes: 250, reads: 3400, writes: 5800, ofUsers: true, collection: true},
	{bytes: 480, reads: 1600, writes: 2000, ofUsers: true, collection: true, appended: true},
}

var traffics = []traffic{
	{name: "shop", kinds: shopKinds, skew: 0.9},
	{name: "flat", kinds: shopKinds, skew: 0.6},
	{name: "steep", kinds: shopKinds, skew: 1.1},
	{name: "moving", kinds: shopKinds, skew: 0.9, moves: 60},
	{name: "values", kinds: []kind{{bytes: 1500, reads: 25000, writes: 5000}}, skew: 0.99},
	{name: "sessions", kinds: []kind{{bytes: 400, reads: 20000, writes: 15000, ofUsers: true}}},
	{name: "profiles", kinds: []kind{{bytes: 1200, reads: 10000, writes: 2000, ofUsers: true}}},
}

// trafficNode is the keeper of all its lanes' arenas. An entry begins with when it was last written, and whether it is a collection.
type trafficNode struct {
	lanes  []*arena.Arena
	second float64
	buffer []byte
}

func (*trafficNode) Gone(arena.Owner) bool { return false }

func (n *trafficNode) Evict(owner arena.Owner, _, content []byte) int {
	phase := float64(owner) * trafficCheckpoint / trafficShards
	savedAt := math.Floor((n.second-phase)/trafficCheckpoint)*trafficCheckpoint + phase
	switch writtenAt := math.Float32frombits(binary.LittleEndian.Uint32(content)); {
	case float64(writtenAt) >= savedAt:
		return len(content)
	case content[4] == 1 && len(content) > stubBytes:
		return stubBytes
	}
	return 0
}

// use does to an arena what a table would.
func (n *trafficNode) use(shard int, key []byte, k kind, size int, writes bool) (missed bool) {
	lane, owner := n.lanes[shard%trafficLanes], arena.Owner(shard)
	var found bool
	if writes {
		n.buffer, found = lane.Get(owner, key, n.buffer[:0])
	} else {
		n.buffer, found = lane.Read(owner, key, n.buffer[:0])
	}
	wanted := size
	if writes && k.appended {
		wanted = stubBytes
	}
	missed = len(n.buffer) < wanted
	content := append(n.buffer, make([]byte, max(0, wanted-len(n.buffer)))...)
	if !found {
		binary.LittleEndian.PutUint32(content, math.Float32bits(-100))
	}
	if k.collection {
		content[4] = 1
	}
	if writes {
		binary.LittleEndian.PutUint32(content, math.Float32bits(float32(n.second)))
	}
	if writes || missed {
		lane.Put(owner, key, content)
	}
	if writes && !k.appended {
		lane.Use(owner, key)
	}
	return missed && !k.fresh
}

// play returns the misses of reads and of writes in a second, once the cache has settled. Only the shards that isRead names get reads.
func (t traffic) play(isRead func(shard int) bool) (misses [2]float64) {
	const settling, seconds, steps, visit, regions = 120, 240, 200, 30, 3
	n, random := new(trafficNode), rand.New(rand.NewPCG(1, 2))
	var pool arena.Pool
	for range trafficLanes {
		n.lanes = append(n.lanes, arena.New(trafficBudget/trafficLanes, n, supply))
		if *pooled {
			pool.Join(n.lanes[len(n.lanes)-1])
		}
	}
	scatter := func(numbers ...int) (mixed uint64) {
		for _, number := range numbers {
			mixed = rand.NewPCG(mixed, uint64(number)).Uint64()
		}
		return mixed
	}
	draw := func(k kind, writes bool) int {
		switch {
		case k.fresh:
			return random.Int()
		case k.ofUsers: // 2,500 begin their visits each second, of whom only those of one region read here
			region := 0
			if writes {
				region = random.IntN(regions)
			}
			return int(scatter(region, int(2500*(n.second-random.ExpFloat64()*visit/2))) % trafficItems)
		}
		area := func(x float64) float64 { return math.Pow(x, 1-t.skew) }
		rank := int(math.Pow(area(2)+random.Float64()*(area(trafficItems)-area(2)), 1/(1-t.skew)))
		if t.moves > 0 {
			rank += int(n.second) / t.moves * trafficItems / 7
		}
		return rank % trafficItems
	}
	key := make([]byte, 18)
	for step := range seconds * steps {
		n.second = float64(step) / steps
		for place, k := range t.kinds {
			for writes, rate := range [2]float64{k.reads, k.writes} {
				for count := int(rate/steps + random.Float64()); count > 0; {
					name := scatter(place, draw(k, writes == 1))
					shard := int(name % trafficShards)
					if writes == 0 && !isRead(shard) {
						continue
					}
					count--
					binary.LittleEndian.PutUint64(key, name)
					size := k.bytes
					if size > 100 {
						size = size/2 + int(name>>32)%size
					}
					if n.use(shard, key, k, size, writes == 1) && n.second >= settling {
						misses[writes] += 1.0 / (seconds - settling)
					}
				}
			}
		}
		for _, lane := range n.lanes {
			lane.Trim()
			lane.Trim()
		}
	}
	return misses
}

// BenchmarkMisses counts the fetches that several kinds of traffic would cost. Clients that go to leaders read only one lane's shards.
func BenchmarkMisses(b *testing.B) {
	for _, each := range traffics {
		for lanesRead, isRead := range map[int]func(int) bool{
			1: func(shard int) bool { return shard%trafficLanes == 0 },
			3: func(shard int) bool { return shard < trafficShards/3 },
		} {
			b.Run(fmt.Sprint(each.name, "/lanes-read=", lanesRead), func(b *testing.B) {
				var misses [2]float64
				for b.Loop() {
					misses = each.play(isRead)
				}
				b.ReportMetric(misses[0], "read-misses/s")
				b.ReportMetric(misses[1], "write-misses/s")
			})
		}
	}
}
