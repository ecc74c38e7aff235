package regional

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

var largestValue = strings.Repeat("v", command.MaxValueBytes)

// saveNow makes a checkpoint durable, and returns its header.
func (m *Machine) saveNow() []byte {
	var header wire.Writer
	batch, store := new(disk.Batch), m.data.space.Reader.(*memory.Store)
	store.ShowOnlyDurable()
	store.Write(batch, m.Checkpoint(batch, &header))
	store.Sync(store.Unsynced())
	return header.Bytes
}

// restarted returns another machine in the same state, with nothing cached. Only one of the two may save again.
func (m *Machine) restarted(t testing.TB) *Machine {
	other := New(m.region, table.NewCache(16<<20, table.Secrets{}, nil), time.Minute)
	if err := other.Restore(m.data.space, m.saveNow()); err != nil {
		t.Fatal(err)
	}
	return other
}

// each gives every one of some keys a command, in an entry of its own.
func (m *Machine) each(t testing.TB, keys int, words func(key string) []string) {
	for key := range keys {
		m.beginEntry()
		m.do(t, words(fmt.Sprint(key))...)
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// No ration stands before a committed entry, and a node that restarts applies it with nothing cached.
func TestAnEntryOfExtremeCommandsAtColdKeysTakesBoundedMemory(t *testing.T) {
	const keys, mostBytes = 100, 4 * table.EntryEffort
	long := func(key string) string { return key + strings.Repeat("k", command.MaxKeyBytes-len(key)) }
	wideHash := func(key string) []string {
		words := []string{"HSET", long(key)}
		for field := range 1500 {
			words = append(words, fmt.Sprint(field), "")
		}
		return words
	}
	longNames := func(key string) []string {
		words := []string{"HSET", key}
		for field := range 500 {
			words = append(words, long(fmt.Sprint(field)), "")
		}
		return words
	}
	largeValue := func(key string) []string { return []string{"SET", key, largestValue} }
	largeField := func(key string) []string { return []string{"HSET", key, "f", largestValue} }
	for name, c := range map[string]struct{ fill, use func(key string) []string }{
		"DEL of wide carts":        {wideHash, func(key string) []string { return []string{"DEL", long(key)} }},
		"SET over long names":      {longNames, func(key string) []string { return []string{"SET", key, "v"} }},
		"INCR of large values":     {largeValue, func(key string) []string { return []string{"INCR", key} }},
		"DEL of large values":      {largeValue, func(key string) []string { return []string{"DEL", key} }},
		"HINCRBY of large fields":  {largeField, func(key string) []string { return []string{"HINCRBY", key, "f", "1"} }},
		"wide HSET with long keys": {func(key string) []string { return []string{"DEL", key} }, wideHash},
	} {
		t.Run(name, func(t *testing.T) {
			warm := servingMachine(t, us)
			warm.each(t, keys, c.fill)
			cold := warm.restarted(t)
			applied := func(m *Machine) (count int) {
				m.beginEntry()
				for key := range keys {
					if !m.do(t, c.use(fmt.Sprint(key))...).Deferred {
						count++
					}
				}
				return count
			}
			before := liveHeap()
			count := applied(cold)
			if grown := liveHeap() - before; grown > mostBytes || count == 0 || count > keys/4 {
				t.Errorf("one entry applied %d of %d commands, and took %d MiB", count, keys, grown>>20)
			}
			if other := applied(warm); other != count {
				t.Errorf("a replica with the keys cached applied %d commands, and one without %d", other, count)
			}
			if cold.beginEntry(); cold.do(t, c.use(fmt.Sprint(count))...).Refused {
				t.Error("the next entry did not take the first command that was left")
			}
		})
	}
}

// An entry is one event, for which every other request in its lane waits.
func TestEmptyingTheWidestKeyTakesNoMoreThanAnEntrysEffort(t *testing.T) {
	known.Bug(t, "K28", "one entry changed")
	m := servingMachine(t, us)
	m.each(t, evaluate.MaxCollectionElements/1024, func(batch string) []string {
		words := []string{"ZADD", "top"}
		for member := range 1024 {
			words = append(words, "1", fmt.Sprintf("%s.%-150d", batch, member))
		}
		return words
	})
	m.saveNow()
	m.beginEntry()
	m.do(t, "DEL", "top")
	m.finishEntry(t)
}

// smallAgainstLarge returns two regions that have each written the same keys, the first with large values that win.
func smallAgainstLarge(t *testing.T, keys int) (large, small *Machine) {
	large, small = servingMachine(t, us), servingMachine(t, eu)
	small.each(t, keys, func(key string) []string { return []string{"SET", key, "small"} })
	large.Apply(Cover(small.clock, hlc.Vector{}))
	large.each(t, keys, func(key string) []string { return []string{"SET", key, largestValue} })
	return large.restarted(t), small
}

// finishEntry fails if the entry has left too much for a checkpoint, which it then takes.
func (m *Machine) finishEntry(t *testing.T) {
	if unsaved := m.Unsaved(); unsaved > table.EntryEffort+2*command.MaxValueBytes {
		t.Fatalf("one entry changed %d MiB", unsaved>>20)
	}
	m.saveNow()
}

// Each loses, but moves its key's vector, so the large value is saved again.
func TestSmallWritesThatMeetManyLargeValuesAreRevealedOverSeveralEntries(t *testing.T) {
	const keys = 50
	m, small := smallAgainstLarge(t, keys)
	past := hlc.Vector{eu: small.Closed()[eu]}
	m.Apply(Receive(small.batchFor(m)))
	m.Apply(Cover(0, past))
	for entries := 1; ; entries++ {
		m.finishEntry(t)
		m = m.restarted(t)
		hidden := 0
		for number := range keys {
			key := fmt.Append(nil, number)
			shown := m.Record(key).Vector()[eu] != 0
			if !shown {
				hidden++
			}
			if m.Shows(key, past) != shown || shown && !m.Record(key).Vector().Within(m.Visible()) {
				t.Fatalf("after %d entries, key %d has the write: %v, but the machine says otherwise", entries, number, shown)
			}
		}
		if m.Passed(past) != (hidden == 0) || m.Awaits(hlc.Vector{}) != (hidden > 0) || !m.Serving() || entries > keys {
			t.Fatalf("after %d entries %d writes are hidden, which the machine does not know", entries, hidden)
		}
		if hidden == 0 {
			return
		}
		if m.beginEntry(); m.do(t, "SET", "local", "v").Refused {
			t.Fatal("a write that depends on nothing waited for the others")
		}
	}
}

// copyInto gives a machine another's table as one page, again and again until it has taken it all.
func copyInto(t *testing.T, into *Machine, header []byte, rows []byte) {
	copyWithRewinds(t, into, header, rows, Rewinds{})
}

func copyWithRewinds(t *testing.T, into *Machine, header []byte, rows []byte, rewinds Rewinds) {
	into.saveNow()
	into.beginEntry()
	into.Apply(BeginCopy(1, header, rewinds))
	into.copyOwnRows(t)
	if into.insist(t, CopyRows(1, transfer.Page{Rows: rows})); into.Outcome().Refused || into.Copying() {
		t.Fatal("the copy did not end")
	}
}

// insist applies a command in one entry after another, until it is not deferred.
func (m *Machine) insist(t *testing.T, command []byte) {
	for m.Apply(command); m.Outcome().Deferred; m.Apply(command) {
		m.finishEntry(t)
		m.beginEntry()
	}
}

// copyOwnRows gives the copy under way what it needs of the machine's own table, as one page.
func (m *Machine) copyOwnRows(t *testing.T) {
	if _, needed := m.OwnRowsFrom(); needed {
		_, rows := m.image()
		m.insist(t, CopyOwnRows(m.copy.id, transfer.Page{Rows: rows}))
	}
}

// image returns a checkpoint's header and all its table's rows.
func (m *Machine) image() (header, rows []byte) {
	checkpoint := m.frozenAt(m.saveNow())
	return checkpoint.Header, pageOf(checkpoint, nil, math.MaxInt).Rows
}

// eachMerge runs a test for a merge beside a table that serves, and for one straight into a table that does not.
func eachMerge(t *testing.T, test func(t *testing.T, prepare func(*Machine))) {
	cannotStartAfresh := func(m *Machine) { m.queues[us].Trim(m.clock) }
	t.Run("staged", func(t *testing.T) { test(t, cannotStartAfresh) })
	t.Run("into the table", func(t *testing.T) {
		test(t, func(m *Machine) {
			cannotStartAfresh(m)
			m.Recovered(1, recovery.Doubt{Needed: 1})
		})
	})
}

func TestAPageOfSmallRowsThatMeetLargeValuesIsCopiedOverSeveralEntries(t *testing.T) {
	eachMerge(t, func(t *testing.T, prepare func(*Machine)) {
		const keys = 50
		m, small := smallAgainstLarge(t, keys)
		prepare(m)
		header, rows := small.image()
		copyInto(t, m, header, rows)
		m.finishEntry(t)
		for key := range keys {
			if record := m.table.Record(fmt.Append(nil, key)); record.Vector()[eu] == 0 || record.Size() != len(largestValue) {
				t.Errorf("key %d lacks one of its writes", key)
			}
		}
	})
}

// The rows of a copy afresh stand further back than the streams. Those are replayed before it ends, or afterwards if it rewinds one.
func TestATableDoesNotServeUntilTheStreamsHaveBeenReplayedOverItsCopy(t *testing.T) {
	t.Run("before", func(t *testing.T) { replayOverACopy(t, Rewinds{}) })
	t.Run("afterwards", func(t *testing.T) { replayOverACopy(t, Rewinds{ap: true}) })
}

func replayOverACopy(t *testing.T, rewinds Rewinds) {
	const keys = 50
	m, source := servingMachine(t, us), servingMachine(t, eu)
	header, rows := source.image()
	source.each(t, keys, func(key string) []string { return []string{"SET", key, largestValue} })
	m.Apply(Receive(source.batchFor(m)))
	for m.Apply(Cover(0, source.Closed())); m.Revealing(); {
		m.beginEntry()
	}
	if rewinds.Any() {
		m.Recovered(1, recovery.Doubt{Needed: 1})
	}
	copyWithRewinds(t, m, header, rows, rewinds)
	m.Apply(Resume(m.term, 0))
	for entries := 1; !m.Serving(); entries++ {
		if m.finishEntry(t); !m.Awaits(hlc.Vector{}) || entries > keys {
			t.Fatal("the replay does not go on")
		}
		m = m.restarted(t)
		m.beginEntry()
	}
	m.finishEntry(t)
	for key := range keys {
		if m.Record(fmt.Append(nil, key)).Size() == 0 {
			t.Fatalf("the table serves without key %d, which it had shown", key)
		}
	}
}

// Each row takes the place of a large value, which has to be read first.
func TestAPageOfSmallRowsThatReplaceLargeValuesIsCopiedOverSeveralEntries(t *testing.T) {
	eachMerge(t, func(t *testing.T, prepare func(*Machine)) {
		const keys = 50
		m, source := servingMachine(t, us), servingMachine(t, eu)
		m.each(t, keys, func(key string) []string { return []string{"SET", key, largestValue} })
		source.Apply(Cover(m.clock, hlc.Vector{}))
		source.each(t, keys, func(key string) []string { return []string{"SET", key, "small"} })
		m.saveNow()
		prepare(m)
		header, rows := source.image()
		m.beginEntry()
		m.Apply(BeginCopy(1, header, Rewinds{}))
		m.copyOwnRows(t)
		m = m.restarted(t)
		m.beginEntry()
		m.Apply(CopyRows(1, transfer.Page{Rows: rows}))
		if loaded := m.cache.Loaded(); loaded == 0 || loaded > table.EntryEffort+command.MaxValueBytes {
			t.Errorf("one entry read %d MiB", loaded>>20)
		}
	})
}

// The copy's past is far ahead, so its stand-in may have to answer for as long as a cut lasts.
func TestAStandInAnswersTheTokensThatItsTableGaveOut(t *testing.T) {
	const keys = 50
	m, writer, source := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	writer.each(t, keys, func(key string) []string { return []string{"SET", key, largestValue} })
	source.Apply(Receive(writer.batchFor(source)))
	for source.Apply(Cover(0, writer.Closed())); source.Revealing(); {
		source.beginEntry()
	}
	source.increment(t, "ahead", hlc.Vector{})
	header, rows := source.image()

	m.Apply(BeginCopy(1, header, Rewinds{}))
	for m.Apply(CopyRows(1, transfer.Page{Rows: rows, Next: []byte{0xff}})); m.Outcome().Deferred; {
		m.beginEntry()
		m.Apply(CopyRows(1, transfer.Page{Rows: rows, Next: []byte{0xff}}))
	}
	m.beginEntry()
	m.Apply(Receive(writer.batchFor(m)))
	m.Apply(Cover(0, writer.Closed()))
	token := m.Record([]byte("0")).Vector()
	if token[eu] == 0 || !m.Revealing() {
		t.Fatal("the writes were not revealed in part")
	}
	for m.Apply(CopyRows(1, transfer.Page{})); m.Outcome().Deferred; m.Apply(CopyRows(1, transfer.Page{})) {
		m.beginEntry()
	}
	for m.Revealing() {
		m.beginEntry()
	}
	if !m.StandsIn() || !m.Serving() || !m.Shows([]byte("0"), token) {
		t.Errorf("StandsIn is %v, Serving %v, and the token is answered: %v", m.StandsIn(), m.Serving(), m.Shows([]byte("0"), token))
	}
}

// Only the tail of a wide hash is cached, and all of a command's fields are looked for in one event.
func TestAWideDeletionOfMissingFieldsWaitsForTheDiskOnlyAFewTimes(t *testing.T) {
	const fields = 20_000
	missing := func(first int) []string {
		words := []string{"HDEL", "cart"}
		for field := range fields {
			words = append(words, fmt.Sprintf("%08d", first-field))
		}
		return words
	}
	m := servingMachine(t, us)
	m.do(t, missing(2*fields)...)
	m = m.restarted(t)
	m.beginEntry()
	before := m.Waits()
	if m.do(t, missing(fields)...); m.Waits()-before > fields/10 {
		t.Errorf("an HDEL of %d fields waited %d times for the disk", fields, m.Waits()-before)
	}
}

// The names come in no order, so a deletion would have them from all over the hash if the write did not sort them.
func TestEveryWideUseOfAColdHashWaitsForTheDiskOnlyAFewTimes(t *testing.T) {
	const fields = 10_000
	wide := func(verb string) []string {
		words := []string{verb, "cart"}
		for field := range fields {
			if words = append(words, fmt.Sprintf("%08d", field*7919%fields)); verb == "HSET" {
				words = append(words, "v")
			}
		}
		return words
	}
	cold := func(what string, m *Machine, use func(m *Machine)) *Machine {
		m = m.restarted(t)
		m.beginEntry()
		if use(m); m.Waits() > fields/100 {
			t.Errorf("%s of %d fields waited %d times for the disk", what, fields, m.Waits())
		}
		return m
	}
	here, there := servingMachine(t, us), servingMachine(t, eu)
	reveal := func(m *Machine) {
		m.Apply(Receive(here.batchFor(m)))
		m.Apply(Cover(0, hlc.Vector{us: here.Closed()[us]}))
	}
	here.do(t, wide("HSET")...)
	reveal(there)

	here = cold("an HSET", here, func(m *Machine) { m.do(t, wide("HSET")...) })
	there = cold("revealing an HSET", there, reveal)
	here = cold("an HMGET", here, func(m *Machine) {
		read := command.Command{Operation: command.HashGetMany}
		for _, field := range wide("HMGET")[2:] {
			read.Arguments = append(read.Arguments, []byte(field))
		}
		if reply := evaluate.Read(nil, m.Record([]byte("cart")), &read); strings.Count(string(reply), "v") != fields {
			t.Error("the HMGET missed some fields")
		}
	})
	here = cold("a publication", here, func(m *Machine) {
		outcome := cell.Delta{Key: []byte("cart")}
		for field := range fields {
			written := cell.Cell{}.Set(cell.Author{Origin: cell.Strong, Stamp: m.clock + 1}, []byte("w"))
			outcome.Parts = append(outcome.Parts, cell.Part{Name: fmt.Sprintf("%s%08d", table.Fields, field), Cell: written})
		}
		if m.Apply(Publication{Delta: outcome, Basis: Basis{StrongClock: m.clock + 1}}.Encode()); m.Outcome().Refused {
			t.Error("the publication was refused")
		}
	})
	here = cold("an HDEL", here, func(m *Machine) { m.do(t, wide("HDEL")...) })
	there = cold("revealing an HDEL", there, reveal)
	cold("collecting the tombstones", there, func(m *Machine) {
		if m.Apply(Collect(m.deletions.Last(), 0, 0)); m.Record([]byte("cart")).Elements() != 0 {
			t.Error("some tombstones were not collected")
		}
	})
}
