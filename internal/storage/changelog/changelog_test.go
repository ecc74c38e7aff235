package changelog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

// rig is a log, and a model of it that has each key's last change.
type rig struct {
	*Log
	store     *memory.Store
	compactor Compactor
	now       time.Duration

	present, unwanted Position
	latest            map[string]Position
	saving            bool
}

func newRig() *rig {
	r := &rig{store: memory.New(), latest: map[string]Position{}}
	r.reopen()
	return r
}

func (r *rig) reopen() {
	r.Log = Open(disk.Space{Reader: r.store, Prefix: []byte("f")}, r.present, keyed.Key{})
}

func (r *rig) change(key string) {
	r.present++
	r.latest[key] = r.present
	r.Add(r.present, []byte(key))
}

func (r *rig) beginCheckpoint() {
	if r.saving {
		return
	}
	batch := new(disk.Batch)
	saved := r.Checkpoint(batch, r.present, r.unwanted)
	r.saving = true
	r.store.Write(batch, func() {
		saved()
		r.saving = false
	})
}

func (r *rig) sync() { r.store.Sync(r.store.Unsynced()) }

func (r *rig) save() {
	r.sync()
	r.beginCheckpoint()
	r.sync()
}

// page adds at most some changes to those that a reader has had, and returns its next position.
func (r *rig) page(t *testing.T, after Position, most int, had map[string]Position) Position {
	changes := r.FromDisk(after, r.store.Freeze())
	if r.InMemory(after) {
		changes = r.FromMemory(after, most)
	}
	finished := changes.Read(func(at Position, key []byte) bool {
		if at <= after || at > changes.Through {
			t.Fatalf("a change at %d came after %d, in an excerpt through %d", at, after, changes.Through)
		}
		after = at
		had[string(key)] = at
		most--
		return most > 0
	})
	if finished {
		return max(after, changes.Through)
	}
	return after
}

func (r *rig) readToEnd(t *testing.T, after Position, had map[string]Position) {
	for next := r.page(t, after, 50, had); next != after; next = r.page(t, after, 50, had) {
		after = next
	}
}

func TestASlowReaderGetsEachKeysLastChangeThroughCheckpointsCompactionsAndRestarts(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig()
		if seed%2 == 0 {
			r.store.ShowOnlyDurable()
		}
		var reader Position
		had := map[string]Position{}
		for range 2000 {
			switch choice := random.IntN(100); {
			case choice < 40:
				for range random.IntN(30) {
					r.change(fmt.Sprintf("%0*d", 1+seed%3*200, random.IntN(1<<random.IntN(16))))
				}
			case choice < 50:
				r.beginCheckpoint()
			case choice < 70:
				r.store.Sync(random.IntN(r.store.Unsynced() + 1))
			case choice < 90:
				r.compactor.Tend(r.Log, r.store, 1<<random.IntN(17), r.now)
			case choice < 97:
				reader = r.page(t, reader, 1+random.IntN(40), had)
			case choice == 97:
				r.unwanted = reader
			case choice == 98:
				r.now += 2 * abandonAfter
			default:
				r.save()
				r.reopen()
			}
		}
		r.readToEnd(t, reader, had)
		if !maps.Equal(had, r.latest) {
			t.Fatalf("seed %d: the reader has %d keys of %d, or not their last changes", seed, len(had), len(r.latest))
		}
	}
}

func TestABusyKeyTakesNoMoreRoomThanAQuietOne(t *testing.T) {
	r := newRig()
	for range 100_000 {
		r.change("busy")
	}
	if held := cap(r.unsaved.changes); held > 4*spareChanges {
		t.Errorf("memory has room for %d changes of one key", held)
	}
	r.save()
	if size := r.store.Size(); size > 32 {
		t.Errorf("one key takes %d bytes", size)
	}
}

func TestTheDiskHoldsAFewEntriesForEachKeyAndThenNone(t *testing.T) {
	r := newRig()
	var once int
	for round := range 100 {
		for key := range 3000 {
			r.change(fmt.Sprint("key", key))
		}
		r.save()
		if round == 0 {
			once = r.store.Size()
		}
		if size := r.store.Size(); size > 5*once {
			t.Fatalf("after %d rounds the log has %d bytes, and after one it had %d", round+1, size, once)
		}
		for range 20 {
			r.compactor.Tend(r.Log, r.store, rowBytes, 0)
			r.sync()
		}
	}
	r.unwanted = r.present
	r.save()
	if size := r.store.Size(); size != 0 {
		t.Errorf("%d bytes are left", size)
	}
}

// busyRound changes some of so many keys, and then the busy one. It ends with a checkpoint, and any compaction.
func (r *rig) busyRound(random *rand.Rand, keys int) {
	for range keys {
		r.change(fmt.Sprint("key", random.IntN(keys)))
	}
	r.change("busy")
	r.present += Position(10 * time.Second)
	r.save()
	for range 20 {
		r.compactor.Tend(r.Log, r.store, 4*keys, 0)
		r.sync()
	}
}

const slowReadersKeys = 200

// This holds even at a replica that knows of no reader, as after each failover.
func TestAReaderWhoNeverCatchesUpStillGetsABusyKey(t *testing.T) {
	followSlowly(t, 8*slowReadersKeys, func(r *rig) { r.periodsRead = nil })
}

// followSlowly fails if a reader who is slower than the writers gets too many changes between two of a busy key.
func followSlowly(t *testing.T, mostBetween int, afterPage func(*rig)) {
	const keys = slowReadersKeys
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newRig()
		r.present = Position(random.Int64N(int64(1000 * time.Hour)))
		var reader Position
		perRound, between := 5+random.IntN(30), 0
		for range 1000 {
			r.busyRound(random, keys)
			had := map[string]Position{}
			reader = r.page(t, reader, perRound, had)
			afterPage(r)
			if between += perRound; had["busy"] != 0 {
				between = 0
			}
			if between > mostBetween {
				t.Fatalf("seed %d: the reader has had %d changes of %d keys since the busy one", seed, between, keys)
			}
		}
	}
}

// A feed that gave the keys in turn would bring the busy one after each of the others had come once.
func TestASlowReaderGetsABusyKeyBeforeItGetsAllOthersTwice(t *testing.T) {
	followSlowly(t, 2*slowReadersKeys, func(*rig) {})
}

// The reader may be anywhere, so the whole log is checked at each checkpoint, as it is compacted again and again.
func TestABusyKeyComesAllAlongALogOfManyOthers(t *testing.T) {
	const keys = 5000
	for seed := range uint64(2) {
		random, r := rand.New(rand.NewPCG(seed, 3)), newRig()
		for round := range 40 {
			for index := range 3 * keys {
				if r.change(fmt.Sprint("key", random.IntN(keys))); index%50 == 0 {
					r.change("busy")
					r.compactor.Tend(r.Log, r.store, (3+random.IntN(3))*rowBytes, 0)
					r.sync()
				}
			}
			r.save()
			entries, gap := r.longestGap("busy")
			if gap > 2*mostPutOff || entries > 16*keys {
				t.Fatalf("seed %d, round %d: %d of %d entries lie between two of the busy key's", seed, round, gap, entries)
			}
			r.present += Position(10 * time.Second)
		}
	}
}

func (r *rig) longestGap(key string) (entries, longest int) {
	gap := 0
	count := func(_ Position, name []byte) bool {
		entries++
		if gap++; string(name) == key {
			gap = 0
		}
		longest = max(longest, gap)
		return true
	}
	for changes := r.FromDisk(0, r.store.Freeze()); ; changes = r.FromMemory(changes.Through, rowBytes) {
		if changes.Read(count); changes.Through == r.present {
			return entries, longest
		}
	}
}

func TestSparingBusyKeysDropsNoNeededChangeAndAddsAtMostAQuarter(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 4))
		zipf := rand.NewZipf(random, 1.01+random.Float64(), float64(1+random.IntN(100)), 1<<random.IntN(14))
		var u unsaved
		for at := range Position(random.IntN(10_000)) {
			u.add(at+1, fmt.Append(nil, zipf.Uint64()))
		}
		u.thin()
		all := len(u.changes)
		if needed := len(slices.DeleteFunc(u.changes, u.hasLater)); needed != len(u.keys) || all > needed+needed/4 {
			t.Fatalf("seed %d: %d keys have %d entries, of which %d are their last", seed, len(u.keys), all, needed)
		}
	}
}

func TestADayOfChangesTakesAFewDozenEntriesForEachKey(t *testing.T) {
	const keys, mostEach = 20, 40
	random, r := rand.New(rand.NewPCG(1, 2)), newRig()
	for r.present < Position(25*time.Hour) {
		r.busyRound(random, keys)
	}
	entries := 0
	r.FromDisk(0, r.store.Freeze()).Read(func(Position, []byte) bool {
		entries++
		return true
	})
	t.Logf("%d entries", entries)
	if entries > keys*mostEach {
		t.Errorf("%d keys have %d entries", keys, entries)
	}
}

func BenchmarkAdd(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.01, 1, 1_000_000)
	keys := make([][]byte, 200_000)
	for index := range keys {
		keys[index] = fmt.Append(nil, "listing:", zipf.Uint64())
	}
	l := Open(disk.Space{}, 0, keyed.NewKey(random))
	for at := Position(1); b.Loop(); at++ {
		index := int(at) % len(keys)
		l.Add(at, keys[index])
		if index == 0 {
			l.Checkpoint(new(disk.Batch), at, 0)
		}
	}
}
