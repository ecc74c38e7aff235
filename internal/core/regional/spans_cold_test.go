package regional

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

const coldPairs, coldElements = 20, 10

// foldingColdCollections returns ap with nothing cached, just after its switch to a span. Both it and the span have
// elements of the same hashes and Redis streams, and the span's entries fall before its own.
func foldingColdCollections(t *testing.T) *Machine {
	sender, silent, receiver := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	sender.Apply(Cover(1.8e15, hlc.Vector{}))
	sender.do(t, "SET", "first", "old") // only a batch can tell of the stream's epoch
	receiver.hear(sender)
	receiver.Apply(Cover(1.9e15, hlc.Vector{}))
	for _, m := range []*Machine{sender, receiver} {
		for element := range coldElements {
			m.each(t, coldPairs, func(key string) []string { return []string{"HSET", "cart" + key, fmt.Sprint(m.region, element), "1"} })
			m.each(t, coldPairs, func(key string) []string { return []string{"XADD", "thread" + key, "*", "text", "1"} })
		}
	}
	target := receiver.clock + 1
	applyAll([]*Machine{sender, silent}, Cover(target, hlc.Vector{}))
	receiver.hear(silent)
	receiver = receiver.restarted(t)
	applyAll([]*Machine{receiver}, sender.spansOf(0, target, 1<<30)...)
	receiver.Apply(Cover(target, receiver.both(target)))
	if !receiver.Folding() {
		t.Fatal("nothing was switched on")
	}
	return receiver
}

func expectColdCollectionsWhole(t *testing.T, m *Machine) {
	for key := range coldPairs {
		for _, kind := range []string{"cart", "thread"} {
			if live := m.Record(fmt.Append(nil, kind, key)).LiveElements(); live != 2*coldElements {
				t.Errorf("%s %d has %d elements", kind, key, live)
			}
		}
	}
}

// No tick comes between the steps, as in a replica that lags.
func TestAStepOfAFoldAwaitsItsKeysAndReadsNoneInTheCore(t *testing.T) {
	m := foldingColdCollections(t)
	store, before := m.data.space.Reader.(*memory.Store), m.Waits()
	for step := Fold(2000); m.Folding(); m.Apply(step) {
		m.beginEntry()
		fetched := 0
		awaited := m.Await(func() { m.Expect(store, step) }, func() { fetched++ })
		for fetched < awaited {
			store.Sync(1)
		}
	}
	if waits := m.Waits() - before; waits > 0 {
		t.Errorf("the core waited for the disk %d times", waits)
	}
	expectColdCollectionsWhole(t, m)
}

func TestAColdCollectionIsFoldedWithoutASearchForEachElement(t *testing.T) {
	m := foldingColdCollections(t)
	before := m.Waits()
	expectColdCollectionsWhole(t, m)
	if waits := m.Waits() - before; waits > 2*2*coldPairs {
		t.Errorf("the core waited for the disk %d times, for %d keys", waits, 2*coldPairs)
	}
}

func TestARedisStreamIsFoldedWithoutReadingItsEntries(t *testing.T) {
	m := foldingColdCollections(t)
	before := m.Waits()
	for key := range coldPairs {
		m.Record(fmt.Append(nil, "thread", key))
	}
	if waits := m.Waits() - before; waits != coldPairs {
		t.Errorf("the core waited for the disk %d times, for %d heads", waits, coldPairs)
	}
	expectColdCollectionsWhole(t, m)
}
