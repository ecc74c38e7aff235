package agreed

import (
	"runtime"
	"testing"
	"weak"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A node has a machine for each of its shards, and the next command may never come.
func TestAMachineDoesNotKeepALargeCommandInMemory(t *testing.T) {
	m, key := emptyMachine(t), []byte("cart")
	m.beginEntry()
	part := cell.Part{Name: table.Fields + "f", Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, make([]byte, command.MaxValueBytes))}
	write := command.Command{Operation: command.HashSet, Key: key, Arguments: [][]byte{[]byte("g"), []byte("v")}}
	offer := Offer{Delta: cell.Delta{Key: key, Parts: []cell.Part{part}}}
	encoded := Execute(&command.Request{Command: write}, offer, 0, Barrier{Epoch: 1}, version.Newest)
	if err := m.Apply(encoded); err != nil || m.Record(key).Elements() != 2 {
		t.Fatalf("the write gave %v and %+v", err, m.Outcome())
	}
	kept := weak.Make(&encoded[0])
	runtime.GC()
	if kept.Value() != nil {
		t.Error("the command is still in memory")
	}
	runtime.KeepAlive(m)
}
