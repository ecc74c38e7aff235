package regional

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/pprof"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
	"github.com/quayside/tidemark/internal/sys/tuning"
)

// market describes a shop's data and its writes.
type market struct {
	name                           string
	items, users                   int
	listingBytes, messageBytes     int
	hashFields, redisStreamEntries int
	ids                            bool
}

// BenchmarkShop plays the shop's weaker requests on one node of each region, in rounds of the size that a busy lane has.
// The data is far larger than a core's cache. It reports what one replica spends on each kind of work.
func BenchmarkShop(b *testing.B) {
	for _, shape := range []market{
		{"plain", 40_000, 40_000, 700, 120, 3, 2, false},
		{"long", 10_000, 500, 700, 120, 400, 20, false},
		{"ids", 40_000, 40_000, 700, 120, 3, 2, true},
		{"large", 10_000, 4_000, 4096, 300, 40, 50, false},
	} {
		b.Run(shape.name, func(b *testing.B) {
			r := newRig(b, shape)
			r.load()
			r.spent = [works]tally{}
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "timed")))
			for b.Loop() {
				r.round(r.drawWrite)
				r.read()
			}
			for work, name := range [works]string{"local", "remote", "read", "saved"} {
				b.ReportMetric(float64(r.spent[work].time)/float64(max(1, r.spent[work].count)), "ns/"+name)
			}
		})
	}
}

// The kinds of work that a rig times.
const (
	localWork = iota
	remoteWork
	readWork
	savingWork
	works
)

type tally struct {
	time  time.Duration
	count int
}

const rigShards, roundWrites, roundReads = 6, 48, 160

type rig struct {
	market
	b        *testing.B
	random   *rand.Rand
	filler   string
	machines [hlc.Regions][rigShards]*Machine
	clock    hlc.Timestamp
	rounds   int
	writes   int
	spent    [works]tally
	record   table.Record
	reply    []byte
}

func newRig(b *testing.B, shape market) *rig {
	r := &rig{market: shape, b: b, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), filler: strings.Repeat("x", 64<<10)}
	r.clock = hlc.At(time.Now())
	for region := range hlc.Region(hlc.Regions) {
		cache := table.NewCache(1<<30, table.Secrets{}, tuning.Reserve(1<<30))
		for shard := range rigShards {
			m := New(region, cache, time.Hour)
			if err := m.Restore(disk.Space{Reader: memory.New()}, nil); err != nil {
				b.Fatal(err)
			}
			m.Apply(Resume(0, 0))
			m.Apply(CloseGaps(m.gapsOpened, hlc.Vector{}))
			r.machines[region][shard] = m
		}
	}
	return r
}

func (r *rig) load() {
	var writes [][]string
	for item := range r.items {
		writes = append(writes, r.setListing(item), []string{"SET", keyOf("price", item), r.filler[:32]})
		writes = append(writes, []string{"INCR", keyOf("views", item)})
	}
	for user := range r.users {
		for line := range r.hashFields {
			writes = append(writes, r.setLine(user, line))
		}
		for range r.redisStreamEntries {
			writes = append(writes, r.addMessage(user))
		}
	}
	for next := 0; next < len(writes); {
		r.round(func() []string {
			next++
			return writes[next%len(writes)]
		})
	}
}

func keyOf(kind string, number int) string { return fmt.Sprintf("shop:7:%s:%d", kind, number) }

func (r *rig) text(medianBytes int) string {
	return r.filler[:min(int(float64(medianBytes)*math.Exp(0.7*r.random.NormFloat64())), 8*medianBytes)]
}

// item follows Zipf's law with exponent 0.9.
func (r *rig) item() int {
	return int(math.Pow(1+r.random.Float64()*(math.Pow(float64(r.items), 0.1)-1), 10)) - 1
}

func (r *rig) setListing(item int) []string {
	return []string{"SET", keyOf("listing", item), r.text(r.listingBytes)}
}

func (r *rig) setLine(user, line int) []string {
	return []string{"HSET", keyOf("cart", user), "line" + strconv.Itoa(line), r.filler[:32]}
}

func (r *rig) addMessage(user int) []string {
	return []string{"XADD", keyOf("thread", user), "*", "text", r.text(r.messageBytes)}
}

func (r *rig) drawWrite() []string {
	user, line := r.random.IntN(r.users), r.random.IntN(r.hashFields+2)
	switch draw := r.random.IntN(88); {
	case draw < 50:
		return []string{"INCR", keyOf("views", r.item())}
	case draw < 64:
		return r.setLine(user, line)
	case draw < 70:
		return []string{"HDEL", keyOf("cart", user), "line" + strconv.Itoa(line)}
	case draw < 75:
		return r.setListing(r.item())
	case draw < 80:
		return []string{"SET", keyOf("price", r.item()), r.filler[:32]}
	}
	return r.addMessage(user)
}

func (r *rig) drawRead() []string {
	switch draw := r.random.IntN(89); {
	case draw < 50:
		return []string{"GET", keyOf("listing", r.item())}
	case draw < 59:
		return []string{"GET", keyOf("price", r.item())}
	case draw < 71:
		return []string{"GET", keyOf("views", r.item())}
	case draw < 83:
		return []string{"HGETALL", keyOf("cart", r.random.IntN(r.users))}
	}
	return []string{"XREVRANGE", keyOf("thread", r.random.IntN(r.users)), "+", "-", "COUNT", "20"}
}

func (r *rig) parse(words []string) (parsed command.Command, shard int) {
	var encoded [][]byte
	for _, word := range words {
		encoded = append(encoded, []byte(word))
	}
	parsed, err := command.Parse(encoded)
	if err != nil {
		r.b.Fatal(err)
	}
	return parsed, int(topology.ShardOf(parsed.Key, rigShards))
}

func (r *rig) time(work, count int, do func()) {
	began := time.Now()
	do()
	// On a shared machine, a far longer time means that the thread was not running.
	if took := time.Since(began); work == savingWork || took < 2*time.Millisecond {
		r.spent[work].time += took
		r.spent[work].count += count
	}
}

// round has each region in turn take the others' writes, and then some of its own.
func (r *rig) round(draw func() []string) {
	r.rounds++
	for region := range r.machines {
		r.clock += 1000
		var writes [rigShards][][]byte
		for range roundWrites {
			parsed, shard := r.parse(draw())
			request := &command.Request{Command: parsed, Level: command.Causal}
			r.writes++
			if r.ids {
				request.Once = fmt.Appendf(nil, "%022d", r.writes)
			}
			writes[shard] = append(writes[shard], Write(request, version.Newest))
		}
		for shard, m := range r.machines[region] {
			r.reveal(m, shard)
			r.time(localWork, len(writes[shard]), func() { r.apply(m, writes[shard]) })
			r.checkpoint(m)
		}
		r.time(localWork, 0, r.machines[region][0].cache.Trim)
	}
}

func (r *rig) reveal(m *Machine, shard int) {
	p := preamble{clock: r.clock, trim: hlc.Vector{r.clock - 50_000, r.clock - 50_000, r.clock - 50_000}}
	var received [][]byte
	count := 0
	for _, origin := range m.region.Others() {
		batch := r.machines[origin][shard].batchFor(m)
		p.frontier[origin] = batch.Closed
		count += int(batch.Number - m.Position(origin).Number)
		received = append(received, Receive(batch))
	}
	var head wire.Writer
	p.encode(&head)
	r.time(remoteWork, count, func() {
		r.apply(m, received)
		m.Begin(1, head.Bytes)
	})
}

func (r *rig) apply(m *Machine, commands [][]byte) {
	for _, encoded := range commands {
		m.Expect(readsAtOnce{}, encoded)
		m.Touch(encoded)
	}
	m.Touched()
	for _, encoded := range commands {
		if err := m.Apply(encoded); err != nil || m.outcome.Refused {
			r.b.Fatal("a command was refused: ", err)
		}
	}
}

// checkpoint sorts the rows as a store would, and throws them away. The cache keeps all the keys.
func (r *rig) checkpoint(m *Machine) {
	r.spent[savingWork].count += roundWrites * hlc.Regions / rigShards
	if m.Unsaved() < 8<<20 {
		return
	}
	r.time(savingWork, 0, func() {
		var batch disk.Batch
		saved := m.table.Checkpoint(&batch)
		idsSaved := m.ledger.Checkpoint(&batch, new(wire.Writer))
		_, rows := batch.Settle(func() {})
		for range rows {
		}
		saved()
		idsSaved()
	})
}

func (r *rig) read() {
	var reads [roundReads]command.Command
	var shards [roundReads]int
	for index := range reads {
		reads[index], shards[index] = r.parse(r.drawRead())
	}
	machines := &r.machines[r.rounds%hlc.Regions]
	r.time(readWork, roundReads, func() {
		for index := range reads {
			machines[shards[index]].table.TryRead(reads[index].Key, &r.record)
			r.reply = evaluate.Read(r.reply[:0], &r.record, &reads[index])
		}
	})
}

// readsAtOnce is as much of a store as the rig needs.
type readsAtOnce struct{ disk.Store }

func (readsAtOnce) ReadLater(read, done func()) {
	read()
	done()
}
