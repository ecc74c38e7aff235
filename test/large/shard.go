package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
	"github.com/quayside/tidemark/internal/storage/table"
	"github.com/quayside/tidemark/internal/sys/tuning"
)

const (
	// writesPerItem makes one item and one user of the shop: four values, a cart and two messages.
	writesPerItem = 7
	// As in package consensus, a checkpoint starts early at this size, and writes wait for the disk at twice as much.
	checkpointBytes = 16 << 20
)

// shard is one of a node's tables, without its logs. One goroutine writes to it. The table is opened as if it were
// empty, so a write never searches the store. Searches are made apart from the writes, at a rate of their own.
type shard struct {
	store  *runs.Store
	cache  *table.Cache
	keys   *table.Table
	stored table.Stored
	items  uint64
	key    []byte
	stamp  hlc.Timestamp

	saving bool
	saved  chan func()
	dueAt  time.Time
}

var filler = sync.OnceValue(func() []byte {
	text := make([]byte, mebibyte)
	rand.NewChaCha8([32]byte{}).Read(text)
	return text
})

func openShard(store *runs.Store, number int) (*shard, error) {
	// This is where the first generation of a regional log keeps its keys.
	prefix := consensus.Prefix(peers.Address{Shard: topology.ShardID(number), Channel: peers.RegionalLog})
	prefix = append(prefix, "\x00\x00\x00\x00bt\x00k"...)
	element := append(bytes.Clone(prefix), table.Place([]byte("key"), table.Fields)...)
	if replica.Family(element) == len(element) {
		return nil, fmt.Errorf("a node no longer keeps its keys under %q", prefix)
	}
	cache := table.NewCache(4*checkpointBytes, table.Secrets{}, tuning.Reserve(4*checkpointBytes))
	return &shard{
		store: store, cache: cache, stamp: hlc.Max / 2, saved: make(chan func(), 1), dueAt: nextCheckpoint(),
		keys:   table.Open(disk.Space{Reader: memory.New(), Prefix: prefix}, cache),
		stored: table.Stored{Space: disk.Space{Reader: store, Prefix: prefix}},
	}, nil
}

func nextCheckpoint() time.Time {
	interval := node.DefaultLimits().CheckpointInterval
	return time.Now().Add(interval/2 + rand.N(interval))
}

// endTurn starts a checkpoint if one is due, and waits if too much is unsaved.
func (s *shard) endTurn() {
	s.cache.Trim()
	if len(s.saved) > 0 || s.keys.Unsaved() > 2*checkpointBytes {
		s.await()
	}
	if !s.saving && (s.keys.Unsaved() > checkpointBytes || time.Now().After(s.dueAt)) {
		s.save()
	}
}

func (s *shard) save() {
	s.await()
	batch := new(disk.Batch)
	saved := s.keys.Checkpoint(batch)
	s.saving = true
	s.dueAt = nextCheckpoint()
	s.store.Write(batch, func() { s.saved <- saved })
}

func (s *shard) await() {
	if s.saving {
		(<-s.saved)()
		s.saving = false
	}
}

// item draws what belongs to one item and its user. Ids are scattered, so that every checkpoint
// overlaps all of its shard's files, which is the most work for compactions.
type item struct {
	*shard
	random *rand.Rand
	id     uint64
}

func (s *shard) item(number uint64) item {
	const odd, idBits = 0x9e3779b97f4a7c15, 36
	return item{s, rand.New(rand.NewPCG(number, number*odd)), number * odd % (1 << idBits)}
}

func (i item) name(buffer []byte, kind string) []byte {
	return strconv.AppendUint(append(buffer, kind...), i.id, 10)
}

// text has a log-normal size, and does not compress.
func (i item) text(median, largest float64) []byte {
	size := int(min(largest, median*math.Pow(largest/median, i.random.NormFloat64()/3)))
	return filler()[i.random.IntN(len(filler())-size):][:size]
}

func (i item) listing() []byte { return i.text(700, 8<<10) }

func (i item) write() {
	i.merge("listing:", i.part("", i.listing()))
	i.merge("price:", i.part("", i.text(32, 32)))
	i.merge("views:", i.part("", i.text(2, 2)))
	i.merge("stock:", i.part("", i.text(4, 4)))
	i.merge("cart:", i.line("0"), i.line("1"), i.line("2"))
	for number := range uint64(2) {
		name := binary.BigEndian.AppendUint64([]byte(table.Entries), number)
		i.merge("thread:", i.part(string(append(name, 0)), i.text(120, 1<<10)))
	}
}

func (i item) line(field string) cell.Part { return i.part(table.Fields+field, i.text(32, 32)) }

func (i item) part(name string, value []byte) cell.Part {
	i.stamp++
	return cell.Part{Name: name, Cell: cell.Cell{}.Set(cell.Author{Stamp: i.stamp}, value)}
}

func (i item) merge(kind string, parts ...cell.Part) {
	i.key = i.name(i.key[:0], kind)
	i.keys.Record(i.key).Merge(parts, hlc.Vector{i.stamp, i.stamp - 1<<24, i.stamp - 1<<25})
}

// check may be called on any goroutine, once the item has been saved.
func (i item) check() error {
	key := i.name(nil, "listing:")
	if !bytes.Equal(i.stored.Cell(key, "").Value(), i.listing()) {
		return fmt.Errorf("wrong answer: %s is not as it was written", key)
	}
	return nil
}
