package regional

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

// outgrownKeys is more than a table once fetched blocks for, and their span is several times what stays in memory.
const outgrownKeys, outgrownBytes = 2000, 2000

// foldingFromTheDisk returns ap with nothing in memory, just after its switch to a span of us's.
// Both have a value for every key.
func foldingFromTheDisk(t *testing.T) *Machine {
	sender, silent, receiver := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	sender.Apply(Cover(1.9e15, hlc.Vector{}))
	sender.do(t, "SET", "first", "old") // only a batch can tell of the stream's epoch
	receiver.each(t, outgrownKeys, func(key string) []string { return []string{"SET", key, "old"} })
	receiver.hear(sender)
	sender.each(t, outgrownKeys, func(key string) []string {
		return []string{"SET", key, strings.Repeat("x", outgrownBytes)}
	})
	target := max(sender.clock, receiver.clock) + 1
	applyAll([]*Machine{sender, silent}, Cover(target, hlc.Vector{}))
	receiver.hear(silent)
	applyAll([]*Machine{receiver}, sender.spansOf(0, target, 1<<30)...)
	receiver.Apply(Cover(target, receiver.both(target)))
	receiver = receiver.restarted(t)
	if !receiver.Folding() {
		t.Fatal("nothing was switched on")
	}
	return receiver
}

// awaitAsALogDoes waits for what expect sends for, in two rounds.
func (m *Machine) awaitAsALogDoes(expect func(*memory.Store)) {
	store := m.data.space.Reader.(*memory.Store)
	for range 2 {
		fetched := 0
		awaited := m.Await(func() { expect(store) }, func() { fetched++ })
		for fetched < awaited {
			store.Sync(1)
		}
	}
}

func expectOutgrownValue(t *testing.T, m *Machine, key int) {
	if size := len(m.Record(fmt.Append(nil, key)).Cell("").Value()); size != outgrownBytes {
		t.Fatalf("key %d has %d bytes", key, size)
	}
}

func TestAnEntrysKeysAreFoldedFromTheDiskBeforeItIsApplied(t *testing.T) {
	m := foldingFromTheDisk(t)
	before := m.Waits()
	keys := rand.New(rand.NewPCG(1, 1)).Perm(outgrownKeys)
	m.awaitAsALogDoes(func(store *memory.Store) {
		for _, key := range keys {
			m.data.table.ExpectForeseen(store, fmt.Append(nil, key))
		}
	})
	for _, key := range keys {
		expectOutgrownValue(t, m, key)
	}
	if waits := m.Waits() - before; waits > 0 {
		t.Errorf("the core waited for the disk %d times", waits)
	}
}

// Here every key ends its block, so only the next block can show that it has no more cells.
func TestAFetchBringsAllTheBlocksThatItsKeyNeeds(t *testing.T) {
	m := foldingFromTheDisk(t)
	store, before := m.data.space.Reader.(*memory.Store), m.Waits()
	for key := 0; key < outgrownKeys; key += 10 {
		fetched := false
		m.data.table.Fetch(store, fmt.Append(nil, key), func() { fetched = true })
		for !fetched {
			store.Sync(1)
		}
		expectOutgrownValue(t, m, key)
	}
	if waits := m.Waits() - before; waits > 0 {
		t.Errorf("the core waited for the disk %d times", waits)
	}
}

// No tick comes between the steps, as in a replica that lags, so nothing has been read ahead.
func TestAStepOfAFoldAwaitsItsBlocks(t *testing.T) {
	m := foldingFromTheDisk(t)
	before := m.Waits()
	for step := Fold(256 << 10); m.Folding(); m.Apply(step) {
		m.beginEntry()
		m.awaitAsALogDoes(func(store *memory.Store) { m.Expect(store, step) })
	}
	for key := range outgrownKeys {
		expectOutgrownValue(t, m, key)
	}
	if waits := m.Waits() - before; waits > 0 {
		t.Errorf("the core waited for the disk %d times", waits)
	}
}

// eu's writes came in batches, and depend on us's span. So only the entry that switches admits them.
func TestAnEntryThatSwitchesAwaitsTheKeysOfWhatItRevealsAndFolds(t *testing.T) {
	const keys, both = 200, "in the span and in a batch "
	sender, follower, m := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	for _, name := range []string{"span", both} {
		m.each(t, keys, func(key string) []string { return []string{"SET", name + key, "1"} })
	}
	sender.Apply(Cover(1.9e15, hlc.Vector{}))
	sender.do(t, "SET", "first", "old") // only a batch can tell of the stream's epoch
	m.hear(sender)
	sender.each(t, keys, func(key string) []string { return []string{"SET", "span" + key, "new"} })
	// These lie beyond what the cursor reads ahead.
	sender.each(t, outgrownKeys, func(key string) []string {
		return []string{"SET", "in between " + key, strings.Repeat("x", outgrownBytes)}
	})
	sender.each(t, keys, func(key string) []string { return []string{"INCR", both + key} })
	for follower.Position(us).RevealedNumber < sender.Position(us).Number {
		follower.beginEntry()
		follower.hear(sender)
	}
	for key := range keys {
		follower.increment(t, fmt.Sprint(both, key), sender.Visible())
	}
	target := max(sender.clock, follower.clock) + 1
	applyAll([]*Machine{sender, follower}, Cover(target, hlc.Vector{}))
	m.hear(follower)
	applyAll([]*Machine{m}, sender.spansOf(0, target, 1<<30)...)
	m = m.restarted(t)

	before, step := m.Waits(), Fold(256<<10)
	var head wire.Writer
	preamble{frontier: m.both(target)}.encode(&head)
	m.awaitAsALogDoes(func(store *memory.Store) {
		m.ExpectEntry(store, head.Bytes)
		m.Expect(store, step)
	})
	if m.Position(eu).RevealedNumber > 0 {
		t.Fatal("eu's writes did not wait for the switch")
	}
	m.Begin(m.term, head.Bytes)
	m.Apply(step)
	if m.Position(eu).RevealedNumber != keys || m.LastFoldStep().Rows < keys {
		t.Fatalf("the entry revealed %d writes, and folded %d rows", m.Position(eu).RevealedNumber, m.LastFoldStep().Rows)
	}
	if waits := m.Waits() - before; waits > 0 {
		t.Errorf("the core waited for the disk %d times", waits)
	}
}
