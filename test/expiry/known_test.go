package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
)

func TestIncrementsGoAtADeadlineThatTheirRegionHadNotHeardOf(t *testing.T) {
	known.Bug(t, "N7", "the key is left as [1 2], and not as [2]")
	p := newPlay(keytype.Value)
	p.do(us, request{verb: add})
	p.expire(us, 3)
	p.do(ap, request{verb: add})
	p.wait(3)
	p.wantAtLast(t, p.do(ap, request{verb: add}))
}

func TestAStrongFieldKeepsItsTTLThoughAnEarlierOneRacedTheExpire(t *testing.T) {
	known.Bug(t, "X11", "the key is left as [2], and not as []")
	p := newPlay(keytype.Hash)
	p.hset(us, "old")
	p.hset(strong, "hat")
	p.expire(us, 20)
	p.heal()
	p.hset(strong, "cup")
	p.do(us, request{verb: remove, name: "hat"})
	p.del(us)
	p.wantAtLast(t)
}

func TestARestoredKeyKeepsItsPartsThroughAnAddition(t *testing.T) {
	known.Bug(t, "N8a", "the part that was to expire is still there")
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
