package regional

import (
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// do applies an eventual write.
func (m *Machine) do(t testing.TB, words ...string) Outcome {
	var encoded [][]byte
	for _, word := range words {
		encoded = append(encoded, []byte(word))
	}
	parsed, err := command.Parse(encoded)
	if err != nil {
		t.Fatal(err)
	}
	m.Apply(Write(&command.Request{Command: parsed, Level: command.Eventual}, version.Newest))
	return m.Outcome()
}

// ship takes one machine's stream to another as a leader would, and fails if a log would drop any of it.
func ship(t *testing.T, from, to *Machine) {
	for closed := from.Closed()[from.region]; to.Closed()[from.region] < closed; {
		batch, _ := from.ReadBatch(from.region, Position{}, to.Closed()[from.region], closed, 256<<10)
		received := Receive(batch)
		if len(received) > command.MaxLoggedBytes {
			t.Fatalf("a batch takes %d bytes, and a log no more than %d", len(received), command.MaxLoggedBytes)
		}
		to.Apply(received)
	}
}

// The hash is a little larger than four logs can make it, and all of it is names, which a deletion repeats.
func TestDeletingAHashThatFourLogsFilledDoesNotStopTheStream(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	origin, other := servingMachine(t, us), servingMachine(t, eu)
	name := func(field int) string { return fmt.Sprintf("%s%01024d", table.Fields, field) }
	parts := make([]cell.Part, command.MaxDeltaBytes/table.SizeOf(cell.Part{Name: name(0)})+1)
	for field := range parts {
		parts[field] = cell.Part{Name: name(field), Cell: cell.Cell{}.Set(cell.Author{Origin: cell.Strong, Stamp: 1}, nil)}
	}
	origin.Record([]byte("cart")).Merge(parts, hlc.Vector{})

	if reply := origin.do(t, "DEL", "cart").Reply; reply[0] != '-' || origin.Record([]byte("cart")).Live(keytype.Hash) != len(parts) {
		t.Fatalf("one field past the bound, DEL got %q", reply)
	}
	origin.beginEntry()
	origin.do(t, "HDEL", "cart", name(0)[1:])
	origin.beginEntry()
	tap := origin.OpenTap(command.MaxLoggedBytes) // as a backup does
	if reply := origin.do(t, "DEL", "cart").Reply; string(reply) != ":1\r\n" {
		t.Fatalf("at the bound, DEL got %q", reply)
	}
	if origin.CloseTap(tap); tap.err != nil {
		t.Errorf("a backup that was under way would fail: %v", tap.err)
	}
	ship(t, origin.restarted(t), other) // from the disk
	origin.Deletions(func(deletion Deletion) bool {
		if size := table.SizeOf(deletion.Delta.Parts...); size > command.MaxCommandBytes {
			t.Fatalf("a burial would take %d bytes", size)
		}
		return true
	})
}

// A publication streams each cell merged with the region's, so its record can be far larger than it is.
func TestAPublicationTooLargeForOneRecordStopsNoStream(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	origin, other := servingMachine(t, us), servingMachine(t, eu)
	value, published := make([]byte, command.MaxValueBytes), cell.Delta{Key: []byte("cart")}
	for field := range command.MaxLoggedBytes/command.MaxValueBytes + 1 {
		name := fmt.Sprint(table.Fields, field)
		origin.Record(published.Key).Merge([]cell.Part{{Name: name, Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, value)}}, hlc.Vector{})
		published.Parts = append(published.Parts, cell.Part{Name: name, Cell: cell.Cell{}.Add(cell.Author{Origin: cell.Strong, Stamp: 1}, 1)})
	}
	origin.beginEntry()
	origin.Apply(Publication{Delta: published}.Encode())
	ship(t, origin, other)
	for other.Apply(Cover(0, origin.Closed())); other.Awaits(origin.Closed()); {
		if fields := other.Record(published.Key).Live(keytype.Hash); 0 < fields && fields < len(published.Parts) {
			t.Errorf("another region shows %d of the %d fields of one publication", fields, len(published.Parts))
		}
		other.beginEntry()
	}
	if fields := other.Record(published.Key).Live(keytype.Hash); fields != len(published.Parts) {
		t.Errorf("%d of %d fields arrived", fields, len(published.Parts))
	}
}

// beginEntry starts an entry whose preamble has no news.
func (m *Machine) beginEntry() {
	var w wire.Writer
	preamble{}.encode(&w)
	m.Begin(m.term, w.Bytes)
}
