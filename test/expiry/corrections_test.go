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

// missWindow has ap increment a count after a deadline that us gave it some ticks into its life.
func missWindow(first verb, age int, apHasCount bool) (p *play, late *deed) {
	p = newPlay(keytype.Value)
	p.do(us, request{verb: first, until: never})
	if apHasCount {
		p.heal()
	}
	p.wait(age)
	p.expire(us, 3)
	p.wait(5)
	return p, p.do(ap, request{verb: add})
}

func TestAnIncrementThatMissedTheWindowOfANewCountExpires(t *testing.T) {
	p, late := missWindow(add, 0, true)
	if found := p.agree(); found.shown != late.item || found.end == never {
		t.Errorf("the count is %v:\n%s", found, &p.story)
	}
	p.wantAtLast(t)
}

func TestNoOtherIncrementIsGivenAWindow(t *testing.T) {
	p, late := missWindow(add, 200, true) // the count is old
	p.wantAtLast(t, late)
	p, late = missWindow(set, 0, true) // it began as a value
	p.wantAtLast(t, late)
	p, late = missWindow(add, 0, false) // the increment was told that it had made the key
	p.wantAtLast(t, late)
}

func TestAWindowTakesNothingFromAPersistThatItHadNotSeen(t *testing.T) {
	p := newPlay(keytype.Value)
	first := p.do(us, request{verb: add})
	p.heal()
	p.expire(us, 3)
	p.send(us, eu)
	p.do(eu, request{verb: expire, until: never})
	p.wait(5)
	late := p.do(ap, request{verb: add})
	p.send(us, ap)
	p.do(ap, request{})
	p.wantAtLast(t, first, late)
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
