package regional

import (
	"fmt"
	"math"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

func fillHash(key string) []string {
	words := []string{"HSET", key}
	for field := range 200 {
		words = append(words, fmt.Sprint(field), "a value of some length")
	}
	return words
}

func TestAMemberThatLagsLooksAtEachDeletionOnce(t *testing.T) {
	const keys = 100
	m := servingMachine(t, us)
	m.each(t, keys, fillHash)
	m.each(t, keys, func(key string) []string { return []string{"DEL", key} })
	m = m.restarted(t)
	store := m.data.space.Reader.(*memory.Store)
	var first int
	for place := range hlc.Timestamp(keys) {
		spent := m.Allow(math.MaxInt, func() { m.Expect(store, Collect(place+1, 0, 0)) })
		if place == 0 {
			first = spent
		}
		if spent == 0 || spent > 2*first {
			t.Fatalf("expecting collection %d cost %d, and the first %d", place+1, spent, first)
		}
	}
	if fetches := m.Await(func() { m.Expect(store, Collect(1, 0, 0)) }, func() {}); fetches != 1 {
		t.Errorf("in its turn the first collection waits for %d keys", fetches)
	}
}

func TestExpectingStopsAtItsAllowance(t *testing.T) {
	const writes, allowance = 500, 50_000
	origin, m := servingMachine(t, us), servingMachine(t, eu)
	m.do(t, "SET", "stays on disk", "1")
	m = m.restarted(t)
	m.do(t, fillHash("hash")...)
	var keys [][]byte
	for range writes {
		origin.do(t, "HINCRBY", "hash", "count", "1")
		m.do(t, "HSET", "hash", "brief", "1")
		m.do(t, "HDEL", "hash", "brief")
		keys = append(keys, []byte("hash"))
	}
	store := m.data.space.Reader.(*memory.Store)
	for name, encoded := range map[string][]byte{
		"batch": Receive(origin.batchFor(m)), "collection": Collect(hlc.Max, 0, 0), "lapse": Lapse(0, keys...),
	} {
		if spent := m.Allow(allowance, func() { m.Expect(store, encoded) }); spent < allowance || spent > 2*allowance {
			t.Errorf("a %s cost %d, of an allowance of %d", name, spent, allowance)
		}
	}
}

func TestKeysBehindABacklogAreNotFetchedBeforeTheirTurn(t *testing.T) {
	const writes = 2000
	origin, m := servingMachine(t, us), servingMachine(t, eu)
	m.do(t, "SET", "0", "stays on disk")
	m = m.restarted(t)
	store := m.data.space.Reader.(*memory.Store)
	for _, name := range []string{"early", "late"} {
		origin.each(t, writes, func(key string) []string { return []string{"SET", name + key, "1"} })
		receive := Receive(origin.batchFor(m))
		m.Expect(store, receive)
		if fetching := m.data.table.Fetching([]byte(name + "0")); fetching != (name == "early") {
			t.Errorf("%s writes: fetching is %v", name, fetching)
		}
		m.Apply(receive)
	}
}
