package expiry

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
)

func TestARestoredKeyKeepsItsPartsThroughAnAddition(t *testing.T) {
	p := newPlay(keytype.Hash)
	c := &p.copies[us]
	c.write(10, "HSET k brief 1")
	c.write(20, "HSET k lasting 2")
	plain := c.record.Cell("")
	by := cell.Author{Origin: c.origin, Stamp: moment(30).stamp()}
	parts := []cell.Stretch{{Through: moment(15).stamp(), Until: moment(100).stamp()}, {Through: moment(25).stamp(), Until: hlc.Never}}
	c.commit(by.Stamp, []cell.Part{{Cell: plain.InParts(by, parts)}})
	if restored, _ := c.view(35); restored != (view{shown: 3, end: 100}) {
		t.Fatalf("the restore leaves %v", restored)
	}
	c.write(40, "HSET k new 4")
	c.settle(200)
	if left, _ := c.view(200); left.shown != 6 {
		t.Errorf("the part that was to expire is still there: %v", left)
	}
}

func TestARestoredKeyKeepsManyPartsThroughAdditions(t *testing.T) {
	const count = 12
	c := &newPlay(keytype.Hash).copies[us]
	var parts []cell.Stretch
	for part := range moment(count) {
		c.write(10+part, fmt.Sprint("HSET k f", part, " ", 1<<part))
		parts = append(parts, cell.Stretch{Through: (10 + part).stamp() + 500, Until: (100 + 10*part).stamp()})
	}
	plain := c.record.Cell("")
	by := cell.Author{Origin: c.origin, Stamp: moment(30).stamp()}
	c.commit(by.Stamp, []cell.Part{{Cell: plain.InParts(by, parts)}})
	for part := range moment(count - 1) {
		now := 105 + 10*part
		c.write(now, fmt.Sprint("HSET k new ", 1<<count))
		want := view{shown: 1<<(count+1) - 1<<(part+1), end: now + 5}
		if left, _ := c.view(now); left != want {
			t.Fatalf("at %d the key is %v, and not %v", now, left, want)
		}
	}
}
