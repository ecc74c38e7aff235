package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/span"
	"github.com/quayside/tidemark/internal/storage/table"
)

const lentKeys = 40

// loggedWrite is an entry of the log that the members of a lendingTrial share.
type loggedWrite struct {
	key    []byte
	parts  []cell.Part
	vector hlc.Vector
	drops  bool // it collects tombstones
}

// member applies that log at its own pace.
type member struct {
	store   *memory.Store
	cache   *table.Cache
	table   *table.Table
	effort  []table.Effort // of each entry that it has applied
	saved   int
	saving  bool
	dropped hlc.Vector // the table's Collected, as of saved
}

func (m *member) open(store *memory.Store) {
	if m.table != nil {
		m.table.Close()
	}
	newest, space := version.Newest, disk.Space{Reader: store}
	m.table = table.OpenListed(space.Sub('t'), space.Sub('h'), m.cache)
	m.table.IndexDeadlines(space.Sub('d'), 0)
	m.table.CountKeys(space.Sub('c'))
	m.table.IndexRedisStreams(&newest)
	m.table.Collected = m.dropped
	m.store, m.effort, m.saving = store, m.effort[:m.saved], false
}

func (m *member) apply(write loggedWrite) {
	record := m.table.Record(write.key)
	if write.drops {
		record.Drop(write.parts...)
	} else {
		record.Merge(write.parts, write.vector)
	}
	var effort table.Effort
	effort.Add(record)
	m.effort = append(m.effort, effort)
}

func (m *member) checkpoint() {
	if m.saving {
		return
	}
	batch, applied, dropped := new(disk.Batch), len(m.effort), m.table.Collected
	saved := m.table.Checkpoint(batch)
	m.saving = true
	m.store.Write(batch, func() {
		saved()
		m.saved, m.dropped, m.saving = applied, dropped, false
	})
}

// rows saves the member, and returns all that it has stored but its count of keys, which may be absent if it is zero.
func (m *member) rows() (rows []string) {
	for range 2 {
		m.checkpoint()
		for m.store.Unsynced() > 0 {
			m.store.Sync(1)
		}
	}
	m.store.Scan(disk.Span{Start: []byte("d"), End: []byte("z")}, disk.Ascending, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%q: %q", key, value))
		return true
	})
	return rows
}

type loanInFlight struct {
	since, through int
	rows           []byte
}

// lendingTrial has three members that lend to each other, and one that keeps everything in memory.
type lendingTrial struct {
	*testing.T
	random   *rand.Rand
	log      []loggedWrite
	plain    *member
	members  [3]*member
	inFlight []loanInFlight
	borrowed int
}

func (t *lendingTrial) write() {
	number, stamp := t.random.IntN(lentKeys), hlc.Timestamp(len(t.log)+1)*1000
	key, by := fmt.Append(nil, "k", number), cell.Author{Origin: cell.Origin(t.random.IntN(hlc.Regions)), Stamp: stamp}
	write := loggedWrite{key: key}
	write.vector[by.Origin] = stamp
	name := [...]string{"", table.Fields, table.Members, table.SortedMembers, table.Entries}[number%5]
	switch {
	case t.random.IntN(10) == 0:
		name = ""
	case name == table.Entries:
		name = table.NameAt(uint64(stamp)*table.Origins + uint64(by.Origin))
	case name != "":
		name += fmt.Sprint(t.random.IntN(4))
	}
	old := t.plain.table.Record(key).Cell(name).Clone()
	written := old.Set(by, bytes.Repeat([]byte{'v'}, 1+t.random.IntN(1<<t.random.IntN(15))))
	switch choice := t.random.IntN(10); {
	case old.Tombstone() && choice < 7:
		written, write.drops = old, true
	case choice < 3:
		written = old.Delete(by)
	case strings.HasPrefix(name, table.SortedMembers):
		written = old.SetScore(by, float64(t.random.IntN(9)))
	case choice < 6:
		written = old.Add(by, 1)
	case choice == 6 && name == "":
		written = old.Expiring(by, stamp+hlc.Timestamp(t.random.IntN(100_000)))
	}
	write.parts = []cell.Part{{Name: name, Cell: written}}
	t.log = append(t.log, write)
	t.plain.apply(write)
}

func (t *lendingTrial) lend(m *member) {
	m.table.Offer(t.random.IntN(2) == 0, func() {
		for range 3 {
			if key := fmt.Append(nil, "k", t.random.IntN(lentKeys)); t.random.IntN(2) == 0 {
				m.table.Foresee(m.store, key)
			} else {
				m.table.Expect(m.store, key)
			}
		}
	})
	m.table.ForgetPromises()
	m.store.Sync(t.random.IntN(2) * m.store.Unsynced())
	var w wire.Writer
	m.table.Lend(&w, 64<<t.random.IntN(12), 64<<t.random.IntN(12))
	t.inFlight = append(t.inFlight, loanInFlight{m.saved, len(m.effort), w.Bytes})
}

// borrow takes any of the latest loans, however often it has been delivered.
func (t *lendingTrial) borrow(m *member) {
	if len(t.inFlight) == 0 {
		return
	}
	lent := t.inFlight[len(t.inFlight)-1-t.random.IntN(min(len(t.inFlight), 1<<t.random.IntN(6)))]
	if lent.since > len(m.effort) || m.saved > lent.through {
		return
	}
	frame := bytes.Clone(lent.rows)
	borrowed, err := m.table.Borrow(m.store, frame)
	if err != nil {
		t.Fatal(err)
	}
	t.borrowed += borrowed
	clear(frame)
}

func (t *lendingTrial) step() {
	m := t.members[t.random.IntN(len(t.members))]
	switch choice := t.random.IntN(100); {
	case choice < 10:
		t.write()
	case choice < 20 && len(m.effort) < len(t.log):
		for _, write := range t.log[len(m.effort):min(len(m.effort)+1+t.random.IntN(3), len(t.log))] {
			m.apply(write)
		}
	case choice < 35:
		t.lend(m)
	case choice < 55:
		t.borrow(m)
	case choice < 59:
		m.checkpoint()
	case choice < 85:
		m.store.Sync(min(m.store.Unsynced(), 1+t.random.IntN(6)))
	case choice < 99:
		m.cache.Trim()
	case t.random.IntN(3) == 0:
		m.open(m.store.Image(0))
	}
}

func TestMembersThatBorrowEndAsOneThatDoesNot(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			trial := &lendingTrial{T: t, random: rand.New(rand.NewPCG(seed, 0))}
			newMember := func(cacheBytes int) *member {
				m := &member{cache: table.NewCache(cacheBytes, table.Secrets{}, nil)}
				m.cache.OnBorrow = func(key []byte, same bool) {
					if !same {
						t.Fatalf("%q was borrowed, and differs from the stored rows", key)
					}
				}
				m.open(memory.New())
				return m
			}
			trial.plain = newMember(64 << 20)
			for index := range trial.members {
				trial.members[index] = newMember(512 << trial.random.IntN(8))
			}
			for range 20_000 {
				trial.step()
			}
			want := trial.plain.rows()
			wantKeys, _ := trial.plain.table.Keys()
			for index, m := range trial.members {
				for _, write := range trial.log[len(m.effort):] {
					m.apply(write)
				}
				if !slices.Equal(m.rows(), want) || m.table.Collected != trial.plain.table.Collected {
					t.Errorf("member %d has other rows", index)
				}
				if keys, known := m.table.Keys(); known && keys != wantKeys {
					t.Errorf("member %d counts %d keys, want %d", index, keys, wantKeys)
				}
				if fmt.Sprint(m.effort) != fmt.Sprint(trial.plain.effort) {
					t.Errorf("member %d has counted other work", index)
				}
			}
			if trial.borrowed < 50 {
				t.Errorf("only %d keys were borrowed", trial.borrowed)
			}
		})
	}
}

// coldMember has a cart on its disk, and nothing in its cache.
func coldMember() *member {
	m := &member{cache: table.NewCache(1<<20, table.Secrets{}, nil)}
	m.open(memory.New())
	line := cell.Cell{}.Set(cell.Author{Stamp: 1}, []byte("1"))
	m.apply(loggedWrite{key: []byte("cart"), parts: []cell.Part{{Name: table.Fields + "hat", Cell: line}}, vector: hlc.Vector{1}})
	m.rows()
	m.open(m.store)
	return m
}

// foreseeCart returns what a leader sends with an entry that brings a write to the cart, and what it sends after the fetch.
func (m *member) foreseeCart(keyBytes int) (promise, outcome []byte) {
	var first, second wire.Writer
	m.table.Offer(true, func() { m.table.Foresee(m.store, []byte("cart")) })
	m.table.Lend(&first, keyBytes, 1<<20)
	m.store.Sync(m.store.Unsynced())
	m.table.Lend(&second, keyBytes, 1<<20)
	return first.Bytes, second.Bytes
}

func TestAPromisedKeyIsFetchedOnlyIfItIsWithheld(t *testing.T) {
	for keyBytes, wantFetches := range map[int]int{1: 1, 1000: 0} {
		promise, outcome := coldMember().foreseeCart(keyBytes)
		follower := coldMember()
		for _, loans := range [][]byte{promise, outcome} {
			if _, err := follower.table.Borrow(follower.store, loans); err != nil {
				t.Fatal(err)
			}
			if bytes.Equal(loans, promise) {
				follower.table.Foresee(follower.store, []byte("cart"))
				follower.table.ForgetPromises()
			}
		}
		follower.store.Sync(follower.store.Unsynced())
		if fetches := follower.cache.Fetched(); fetches != wantFetches || !follower.table.Cached([]byte("cart")) {
			t.Errorf("with loans of up to %d bytes: %d fetches, want %d and the key cached", keyBytes, fetches, wantFetches)
		}
	}
}

func TestALoanThatIsCutShortIsRefused(t *testing.T) {
	_, loan := coldMember().foreseeCart(1000)
	for size := 1; size < len(loan); size++ {
		follower := coldMember()
		if _, err := follower.table.Borrow(follower.store, loan[:size]); err == nil || follower.table.Knows([]byte("cart")) {
			t.Fatalf("%d bytes of %d were taken", size, len(loan))
		}
	}
}

// Members fold a layer's keys at different times, and each counts a new key as it folds that.
func TestATableWithALayerNeitherLendsNorBorrows(t *testing.T) {
	_, loan := coldMember().foreseeCart(1000)
	folding := coldMember()
	folding.table.SetLayers([]*table.Layer{{Rows: new(span.Rows)}})
	if borrowed, _ := folding.table.Borrow(folding.store, loan); borrowed > 0 || folding.table.MayLend() {
		t.Errorf("it has borrowed %d keys, and MayLend is %v", borrowed, folding.table.MayLend())
	}
}
