package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
)

func TestIncrementsGoAtADeadlineThatTheirRegionHadNotHeardOf(t *testing.T) {
	for _, kind := range []keytype.Type{keytype.Value, keytype.Hash, keytype.SortedSet} {
		p := newPlay(kind)
		p.do(us, request{verb: add, name: "f"})
		p.expire(us, 3)
		p.do(ap, request{verb: add, name: "f"})
		p.wait(3)
		p.wantAtLast(t, p.do(ap, request{verb: add, name: "f"}))
	}
}

// The first strong field is removed, or overwritten, before the DEL that races the second.
func TestAStrongFieldKeepsItsTTLThoughAnEarlierOneRacedTheExpire(t *testing.T) {
	for _, taking := range []verb{remove, put} {
		p := newPlay(keytype.Hash)
		p.hset(us, "old")
		p.hset(strong, "hat")
		p.expire(us, 20)
		p.heal()
		p.hset(strong, "cup")
		p.do(us, request{verb: taking, name: "hat"})
		p.del(us)
		p.wantAtLast(t)
	}
}

func TestAnIncrementBesideALastingTotalLasts(t *testing.T) {
	p := newPlay(keytype.Value)
	p.do(us, request{verb: add})
	p.heal()
	p.expire(us, 3)
	p.wait(5)
	late := p.do(strong, request{verb: add})
	p.heal()
	p.do(us, request{})
	p.wantAtLast(t, late, p.do(us, request{verb: add}))
}

// Ap hears of the TTL before it hears of the DEL.
func TestATTLThatADELRemovedInTimeTakesNoIncrement(t *testing.T) {
	p := newPlay(keytype.Value)
	p.do(eu, request{verb: add})
	p.heal()
	p.expire(eu, 5)
	p.send(eu, us)
	p.del(us)
	p.wait(7)
	late := p.do(ap, request{verb: add})
	p.send(eu, ap)
	p.do(ap, request{})
	p.wantAtLast(t, late)
}
