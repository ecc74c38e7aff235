package regional

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

const (
	us hlc.Region = iota
	eu
	ap
)

func servingMachine(t testing.TB, region hlc.Region) *Machine {
	m := New(region, table.NewCache(64<<20, table.Secrets{}, nil), time.Minute)
	if err := m.Restore(disk.Space{Reader: memory.New()}, nil); err != nil {
		t.Fatal(err)
	}
	m.Apply(Resume(0, 0))
	m.Apply(CloseGaps(m.gapsOpened, hlc.Vector{}))
	return m
}

// increment makes a causal write that depends on past, and returns its vector.
func (m *Machine) increment(t testing.TB, key string, past hlc.Vector) hlc.Vector {
	parsed, err := command.Parse([][]byte{[]byte("INCR"), []byte(key)})
	if err != nil {
		t.Fatal(err)
	}
	m.Apply(Write(&command.Request{Command: parsed, Level: command.Causal, Past: command.Past{Vector: past}}, version.Newest))
	if m.Outcome().Refused {
		t.Fatalf("a write that depends on %v was refused", past)
	}
	return m.Outcome().Vector
}

// batchFor returns all of the machine's own writes that another lacks.
func (m *Machine) batchFor(other *Machine) Batch {
	batch, _ := m.ReadBatch(m.region, other.Position(m.region), other.Closed()[m.region], m.Closed()[m.region], 1<<30)
	return batch
}

// conversation has us and eu take turns on some keys, and returns ap with all their writes still hidden.
func conversation(t testing.TB, turns, keys int) (listener *Machine, last hlc.Vector) {
	speakers := []*Machine{servingMachine(t, us), servingMachine(t, eu)}
	for turn := range turns {
		speaker, other := speakers[turn%2], speakers[1-turn%2]
		speaker.Apply(Receive(other.batchFor(speaker)))
		last = speaker.increment(t, fmt.Sprint("key", turn%keys), last)
	}
	listener = servingMachine(t, ap)
	for _, speaker := range speakers {
		listener.Apply(Receive(speaker.batchFor(listener)))
	}
	return listener, last
}

// The turns are more than are readied at a time.
func TestEachWriteIsRevealedAfterAllThatItDependsOn(t *testing.T) {
	const turns, keys = 1000, 7
	listener, last := conversation(t, turns, keys)
	revealed := 0
	listener.cache.OnChange = func(key []byte) {
		if want := fmt.Sprint("key", revealed%keys); string(key) != want {
			t.Fatalf("turn %d is to %s, but %s changed", revealed, want, key)
		}
		revealed++
	}
	listener.Apply(Cover(0, last))
	if revealed != turns {
		t.Errorf("%d of %d turns were revealed", revealed, turns)
	}
}

// Later commands of the same entry may reveal writes that depend on those that are lacking.
func TestGlanceFailsAsSoonAsAStreamLacksWrites(t *testing.T) {
	origin, m := servingMachine(t, us), servingMachine(t, ap)
	m.increment(t, "key", hlc.Vector{})
	m.PublishView(m.Closed()[ap], time.Second)
	if _, ok := m.TryRead(0, []byte("key"), hlc.Vector{}, 0, new(table.Record)); !ok {
		t.Fatal("a serving machine was not read")
	}

	origin.increment(t, "key", hlc.Vector{})
	batch := origin.batchFor(m)
	batch.Records = nil
	m.Apply(Receive(batch))
	if _, ok := m.TryRead(0, []byte("key"), hlc.Vector{}, 0, new(table.Record)); ok || m.Serving() {
		t.Errorf("with a write lacking, Glance gives %v and Serving %v", ok, m.Serving())
	}
}

func BenchmarkReveal(b *testing.B) {
	const turns, keys = 2000, 499
	for range b.N {
		b.StopTimer()
		listener, last := conversation(b, turns, keys)
		b.StartTimer()
		listener.Apply(Cover(0, last))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*turns), "ns/write")
}

// If its vector were smaller, another region could take a token for covered while the write waited behind the other.
func TestAWriteDependsOnAllThatThoseTakenBackDid(t *testing.T) {
	lost, witness, recovering := servingMachine(t, us), servingMachine(t, ap), servingMachine(t, us)
	cause := witness.increment(t, "cause", hlc.Vector{})
	lost.Apply(Receive(witness.batchFor(lost)))
	effect := lost.increment(t, "effect", cause)

	recovering.Recovered(1, recovery.Doubt{Needed: 1})
	recovering.Apply(Receive(witness.batchFor(recovering)))
	recovering.Apply(Receive(lost.batchFor(recovering)))
	recovering.Apply(Cover(0, cause))
	recovering.Apply(Resume(1, 0))
	if later := recovering.increment(t, "unrelated", hlc.Vector{}); !effect.Within(later) {
		t.Errorf("a write with the vector %v follows one with %v", later, effect)
	}
}

func TestHiddenWritesAreFoundByKeyOnceTheyAreIndexed(t *testing.T) {
	origin, m := servingMachine(t, us), servingMachine(t, ap)
	var through hlc.Vector
	for index := range 3 * mostExamined {
		through = origin.increment(t, fmt.Sprint("key", index), hlc.Vector{})
	}
	origin.increment(t, "later", hlc.Vector{})
	m.Apply(Receive(origin.batchFor(m)))
	every := func(cell.Delta) bool { return true }
	hides := func(key string) bool { return m.MayHide(us, through[us], []byte(key), every) }
	for _, unread := range []int{3, 2, 1, 0} { // in units of mostExamined
		if tooMany := unread > 1; hides("other") != tooMany || hides("later") != tooMany || m.MayHideAnyKey(us, through[us]) != tooMany {
			t.Errorf("with %d writes unread, whether every key counts as hidden should be %v", unread*mostExamined, tooMany)
		}
		if !hides("key0") || !hides(fmt.Sprint("key", 3*mostExamined-1)) {
			t.Errorf("with %d writes unread, a hidden one is missed", unread*mostExamined)
		}
		m.IndexHidden(through, every)
	}
	if m.Apply(Cover(0, through)); hides("key0") {
		t.Error("a write that has been revealed counts as hidden")
	}
}

func TestAnyNumberOfHiddenWritesHoldUpOnlyTheKeysOfThoseThatMatter(t *testing.T) {
	const count = mostListed + 2*mostExamined
	origin, m := servingMachine(t, us), servingMachine(t, ap)
	var through hlc.Vector
	for index := range count {
		through = origin.increment(t, fmt.Sprint("key", index), hlc.Vector{})
	}
	m.Apply(Receive(origin.batchFor(m)))
	last := fmt.Sprint("key", count-1)
	every := func(cell.Delta) bool { return true }
	for name, matters := range map[string]func(cell.Delta) bool{
		"none":     func(cell.Delta) bool { return false },
		"the last": func(written cell.Delta) bool { return string(written.Key) == last },
		"all":      every,
	} {
		m.IndexHidden(hlc.Vector{}, nil)
		for range 2 * count / mostSifted {
			m.IndexHidden(through, every)
			m.SiftHidden(through, matters)
		}
		for _, key := range []string{"key0", fmt.Sprint("key", mostListed), last} {
			if want := matters(cell.Delta{Key: []byte(key)}); m.MayHide(us, through[us], []byte(key), matters) != want {
				t.Errorf("when %s matter, whether %s counts as hidden should be %v", name, key, want)
			}
		}
		if m.MayHide(us, through[us], []byte("other"), matters) || m.HidesWhatMatters(us) != (name != "none") {
			t.Errorf("when %s matter, another key waits, or status is wrong", name)
		}
	}
}

func TestABatchIsCutWhereItsSenderWouldHaveStopped(t *testing.T) {
	sender, receiver := servingMachine(t, us), servingMachine(t, ap)
	for number := range 200 {
		sender.increment(t, strings.Repeat("k", 1+number*7%90), hlc.Vector{})
	}
	sender.Apply(Cover(sender.clock+1000, hlc.Vector{}))
	whole := sender.batchFor(receiver)
	whole.Records = bytes.Clone(whole.Records)
	for _, mostBytes := range []int{1, 100, 777, len(whole.Records) - 1, len(whole.Records)} {
		for rest, cut := whole, true; cut; {
			sent, _ := sender.ReadBatch(us, receiver.Position(us), rest.After, whole.Closed, mostBytes)
			var first Batch
			if first, rest, cut = rest.Cut(mostBytes, len(rest.Records)); !bytes.Equal(Receive(first), Receive(sent)) {
				t.Fatalf("cut at %d bytes, a piece is %+v, and not %+v", mostBytes, first, sent)
			}
		}
	}
}

func TestAShortPastIsStillExaminedAfterALongOne(t *testing.T) {
	const writes = 300
	origin, m := servingMachine(t, us), servingMachine(t, eu)
	origin.do(t, "SET", "first", "1")
	m.hear(origin)
	var pasts []hlc.Vector
	for key := range writes {
		origin.do(t, "SET", fmt.Sprint(key), "1")
		pasts = append(pasts, origin.Visible())
	}
	m.Apply(Receive(origin.batchFor(m)))
	for _, hidden := range []int{writes, 200, 280, writes, 1} {
		if shows := m.Shows([]byte("other"), pasts[hidden-1]); shows != (hidden <= 200) {
			t.Fatalf("with %d writes hidden, another key shows: %v", hidden, shows)
		}
	}
	m.Apply(Cover(0, pasts[100]))
	if !m.Shows([]byte("other"), pasts[writes-1]) {
		t.Error("what was too many is not examined again once some of it shows")
	}
}
