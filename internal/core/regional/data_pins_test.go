package regional

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

var pinnedName = []byte("k")

func valueIn(record *table.Record) string {
	return string(evaluate.Read(nil, record, &command.Command{Operation: command.Get}))
}

// Two regions write one key, now and then hearing each other. A third pins it several times, and goes on to show all.
func TestAPinReadsAsARegionThatRevealedOnlyItsPast(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		writers := []*Machine{servingMachine(t, us), servingMachine(t, eu)}
		reader, twin := servingMachine(t, ap), servingMachine(t, ap)
		lines := []string{"SET k %d", "INCRBY k %d", "INCRBY k %d", "PEXPIRE k -%d", "PSETEX k 9000 %d"}
		changesType := seed%4 == 0
		if changesType {
			lines = append(lines, "HSET k f %d")
		}
		var held PinnedBytes
		var vectors []hlc.Vector
		const pinCount = 4
		for turn := range 30 {
			index := random.IntN(len(writers))
			if random.IntN(5) == 0 {
				writers[index].hear(writers[1-index])
			}
			line := fmt.Sprintf(lines[random.IntN(len(lines))], 1+turn)
			vectors = append(vectors, writers[index].do(t, strings.Fields(line)...).Vector)
			reader.hear(writers[index])
			if turn < pinCount && reader.Record(pinnedName).LiveElements() == 0 {
				reader.Pin(pinnedName, uint64(turn), 0, time.Second, &held)
			}
		}
		past := vectors[0].Join(vectors[1]).Join(vectors[2]).Join(vectors[3])
		applyAll([]*Machine{twin}, Receive(writers[0].batchFor(twin)), Receive(writers[1].batchFor(twin)))
		for _, number := range random.Perm(pinCount) {
			past = past.Join(vectors[random.IntN(len(vectors))])
			twin.Apply(Cover(0, past))
			want := valueIn(twin.Record(pinnedName))
			got := reader.Unpin(uint64(number), past, 0, reader.Record(pinnedName))
			if got == nil && !changesType {
				t.Fatalf("seed %d: pin %d was lost", seed, number)
			}
			if got != nil && valueIn(got) != want {
				t.Fatalf("seed %d: pin %d reads %q, want %q", seed, number, valueIn(got), want)
			}
		}
		if held.Load() != 0 {
			t.Fatalf("seed %d: %d bytes are still held", seed, held.Load())
		}
	}
}

func TestPinsAreBoundedAndEndWithTheView(t *testing.T) {
	m := servingMachine(t, us)
	var held PinnedBytes
	m.Pin(pinnedName, 1, 0, time.Second, &held)
	for range 2 * mostPinnedBytesPerKey / command.MaxValueBytes {
		m.beginEntry()
		m.do(t, "SET", "k", strings.Repeat("v", command.MaxValueBytes))
		if held.Load() > mostPinnedBytesPerKey {
			t.Fatalf("one key's pin holds %d bytes", held.Load())
		}
	}
	m.Pin(pinnedName, 2, 0, time.Second, &held)
	if m.Unpin(1, m.Closed(), 0, m.Record(pinnedName)) != nil {
		t.Error("a pin that missed writes was read")
	}
	m.RevokeView()
	if m.Unpin(2, m.Closed(), 0, m.Record(pinnedName)) != nil || held.Load() != 0 {
		t.Errorf("a pin outlived the view, or %d bytes did", held.Load())
	}
}

// The pinned key comes to have a deadline from us, which is overdue, and a count from eu that knows nothing of it.
func TestAPinFindsAKeyGoneOnlyIfItsTokenBearsThatOut(t *testing.T) {
	const late, gone, lost = hlc.Timestamp(3600e6), "$-1\r\n", "lost"
	for name, script := range map[string]struct {
		inPast, after func(us, eu *Machine)
		markTime      hlc.Timestamp
		want          string
	}{
		"an extension beats a mark": {markTime: late, want: gone, after: func(us, _ *Machine) { us.do(t, "PERSIST", "k") }},
		"a removal does not":        {markTime: late, want: lost, after: func(us, _ *Machine) { us.do(t, "DEL", "k") }},
		"it is too early to mark":   {want: lost, after: func(us, _ *Machine) { us.do(t, "PERSIST", "k") }},
		"a removed write has cancelled the deadline": {markTime: late, want: "$1\r\n1\r\n", inPast: func(_, eu *Machine) {
			eu.Apply(Cover(late, hlc.Vector{}))
			eu.do(t, "INCR", "k")
			eu.do(t, "DEL", "k")
		}},
	} {
		first, second, reader := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
		play := func(writes func(us, eu *Machine)) hlc.Vector {
			if writes != nil {
				writes(first, second)
			}
			reader.hear(first)
			reader.hear(second)
			return reader.Record(pinnedName).Vector()
		}
		for _, m := range []*Machine{first, second, reader} {
			m.UseVersion(version.Fourth)
		}
		reader.Pin(pinnedName, 1, late, time.Second, new(PinnedBytes))
		first.do(t, "INCR", "k")
		first.do(t, "EXPIRE", "k", "9")
		second.do(t, "INCRBY", "k", "5")
		past := play(script.inPast)
		play(script.after)
		got := lost
		if pinned := reader.Unpin(1, past, script.markTime, reader.Record(pinnedName)); pinned != nil {
			got = valueIn(pinned)
		}
		if got != script.want {
			t.Errorf("%s: the pin reads %q, want %q", name, got, script.want)
		}
	}
}

// As above, but a removal cannot cancel a deadline, and a count may be hidden in part.
func TestAPinFindsALeasedValueGoneOnlyIfItsTokenBearsThatOut(t *testing.T) {
	const late, gone, lost = hlc.Timestamp(3600e6), "$-1\r\n", "lost"
	persist := func(us, _ *Machine) { us.do(t, "PERSIST", "k") }
	for name, script := range map[string]struct {
		inPast, after func(us, eu *Machine)
		markTime      hlc.Timestamp
		want          string
	}{
		"an extension beats a mark":        {markTime: late, want: gone, after: persist},
		"it is too early to mark":          {want: lost, after: persist},
		"the key itself is not yet marked": {markTime: late, want: lost, after: func(us, _ *Machine) { us.do(t, "INCR", "k") }},
		"an increment came after the deadline": {markTime: late, want: "$1\r\n5\r\n", after: persist, inPast: func(_, eu *Machine) {
			eu.Apply(Cover(late, hlc.Vector{}))
			eu.do(t, "INCRBY", "k", "5")
		}},
	} {
		first, second, reader := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
		play := func(writes func(us, eu *Machine)) hlc.Vector {
			if writes != nil {
				writes(first, second)
			}
			reader.hear(first)
			reader.hear(second)
			return reader.Record(pinnedName).Vector()
		}
		for _, m := range []*Machine{first, second, reader} {
			m.UseVersion(version.Leases)
		}
		reader.Pin(pinnedName, 1, late, time.Second, new(PinnedBytes))
		first.do(t, "INCR", "k")
		first.do(t, "EXPIRE", "k", "9")
		past := play(script.inPast)
		play(script.after)
		got := lost
		if pinned := reader.Unpin(1, past, script.markTime, reader.Record(pinnedName)); pinned != nil {
			got = valueIn(pinned)
		}
		if got != script.want {
			t.Errorf("%s: the pin reads %q, want %q", name, got, script.want)
		}
	}
}
