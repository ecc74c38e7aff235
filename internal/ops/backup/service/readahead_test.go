package service

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestReadingAheadChangesNoPage(t *testing.T) {
	var writes []cell.Delta
	for number := range 100 {
		value := cell.Cell{}.Set(cell.Author{Stamp: 1}, fmt.Append(nil, number))
		writes = append(writes, cell.Delta{Key: fmt.Append(nil, "key", number), Parts: []cell.Part{{Cell: value}}})
	}
	frozen := newSnapshot(table.Stored{Space: disk.Space{Reader: memory.New(), Prefix: []byte("t")}}, writes, true)
	random := rand.New(rand.NewPCG(1, 0))
	var ahead readAhead
	request := pageRequest{mostBytes: 100}
	for step := range 2000 {
		page, next := ahead.take(frozen, request)
		wantPage, wantNext := frozen.page(request.place, request.mostBytes)
		if !bytes.Equal(page, wantPage) || next != wantNext {
			t.Fatalf("step %d, for %+v: got %q up to %q, want %q up to %q", step, request, page, next, wantPage, wantNext)
		}
		for range random.IntN(3) {
			ahead.prepare(frozen)
		}
		if repeats := random.IntN(5) == 0; !repeats {
			request.place = next
		}
		if resizes := random.IntN(5) == 0; resizes {
			request.mostBytes = 1 + random.IntN(300)
		}
	}
}
