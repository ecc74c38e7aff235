package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
)

// The hash's fields had not reached us when ap was struck. A strong write that has been given up removed them, so ap's
// DEL found none.
func TestADeletionThatAPurgeBringsBackTakesFieldsThatItsSourceLacks(t *testing.T) {
	for name, rewinds := range map[string]Rewinds{"alone": {}, "with a rewind": {us: true}} {
		t.Run(name, func(t *testing.T) {
			source, third, m, key := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap), []byte("cart")
			pass := func(from, to *Machine) {
				to.Apply(Receive(from.batchFor(to)))
				to.Apply(Cover(0, to.Closed()))
			}
			third.do(t, "HSET", "cart", "scarf", "1")
			pass(third, m)
			m.do(t, "HSET", "cart", "hat", "1")
			lost := cell.Delta{Key: key}
			for _, field := range m.Record(key).CopyElements() {
				lost.Parts = append(lost.Parts, cell.Part{Name: field.Name, Cell: field.Cell.Retract()})
			}
			m.do(t, "HSET", "cart", "boots", "1")
			m.Apply(Publication{Delta: lost}.Encode())
			m.do(t, "DEL", "cart")

			saved, keys, ids := source.pages()
			for index, step := range [][]byte{Purge(1, 1, 0), Void(0, 0), BeginCopy(1, saved, rewinds), CopyRows(1, keys), CopyRows(1, ids), Resume(0, 0)} {
				if m.Apply(step); m.Outcome().Refused {
					t.Fatalf("step %d of the purge was refused", index)
				}
			}
			pass(m, third)
			for _, in := range []*Machine{m, third} {
				if fields := in.Record(key).Live(keytype.Hash); fields != 0 || !in.Serving() {
					t.Errorf("region %d has %d fields, and Serving is %v", in.region, fields, in.Serving())
				}
			}
		})
	}
}
