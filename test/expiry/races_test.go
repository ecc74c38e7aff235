package expiry

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
)

// wantAtLast lets every deadline pass, and compares what is left with the items of some writes.
func (p *play) wantAtLast(t *testing.T, left ...*deed) {
	t.Helper()
	var want view
	for _, w := range left {
		want.shown, want.end = want.shown|w.item, never
	}
	p.heal()
	p.wait(1000)
	if got := p.agree(); got != want {
		t.Errorf("the key is left as %v, and not as %v:\n%s", got, want, &p.story)
	}
	p.end()
	for promise, breach := range p.broken {
		t.Errorf("it is not so that %s:\n%s", promise, breach)
	}
}

func TestAnUpgradeRevivesNoIncrementThatRacedASet(t *testing.T) {
	for name, endLife := range map[string]func(p *play){
		"the first life expires":    func(p *play) { p.wait(6) },
		"the first life is deleted": func(p *play) { p.del(us) },
		"the SET replaces it":       func(*play) {},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlayAt(&mix{kind: keytype.Value}, version.Fifth)
			p.do(us, request{verb: set, until: p.in(5)})
			p.heal()
			p.do(ap, request{verb: add})
			endLife(p)
			second := p.do(us, request{verb: set, until: never})
			p.wait(6)
			p.agree()
			clear(p.broken) // the judge's rules are those of the next version
			for origin := range p.copies {
				p.copies[origin].version = version.Sixth
			}
			p.upgrading = true
			p.wantAtLast(t, second, p.do(us, request{verb: add}))
		})
	}
}

func TestASetAfterTheDeletionOfATTLIsNotForTheLastLife(t *testing.T) {
	for _, setter := range []int{us, eu, strong} {
		p := newPlay(keytype.Value)
		p.do(us, request{verb: set, until: p.in(20)})
		p.heal()
		p.do(ap, request{verb: add})
		p.del(us)
		p.send(us, setter)
		p.wantAtLast(t, p.do(setter, request{verb: set, until: never}))
	}
}

func TestAFieldKeepsTheTTLThatItWasToldThoughItRacesARemoval(t *testing.T) {
	for _, adder := range []int{ap, strong} {
		for _, refills := range []bool{false, true} {
			p := newPlay(keytype.Hash)
			p.hset(adder, "hat")
			p.heal()
			p.expire(us, 20)
			p.heal()
			p.hset(adder, "cup")
			p.do(us, request{verb: remove, name: "hat"})
			if refills {
				p.wantAtLast(t, p.do(us, request{verb: put, name: "scarf"}))
			} else {
				p.del(us)
				p.wantAtLast(t)
			}
		}
	}
}

// newLargePlay begins with a hash that is too large to be cached whole. Its fields add no item.
func newLargePlay(t *testing.T) *play {
	p := newPlay(keytype.Hash)
	line := "HSET k"
	for field := range 1100 {
		line += fmt.Sprint(" ", field, " 0")
	}
	d := p.begin(us)
	p.copies[us].write(d.at, line)
	d.writes = p.copies[us].takeWritten()
	if p.copies[us].record.Small() {
		t.Fatal("the hash is small")
	}
	p.heal()
	return p
}

func TestAFieldOfALargeHashKeepsTheTTLThatItWasTold(t *testing.T) {
	for _, renewals := range []int{0, 1, 2} {
		p := newLargePlay(t)
		p.expire(us, 50)
		for renewal := range renewals {
			p.heal()
			if renewal == 0 {
				p.hset(ap, "hat")
				p.heal()
			}
			p.expire(us, 50)
		}
		p.heal()
		p.do(ap, request{verb: remove, name: "0"})
		p.hset(ap, "cup")
		p.del(us)
		p.heal()
		p.wait(100)
		if left := p.agree(); left != (view{}) {
			t.Errorf("after %d renewals the key is left as %v:\n%s", renewals, left, &p.story)
		}
	}
}

func TestWhatAChoiceHasBroughtBackStaysWhenAnEarlierDeadlineIsReplaced(t *testing.T) {
	p := newPlay(keytype.Hash)
	hat := p.do(us, request{verb: put, name: "hat"})
	p.expire(us, 6)
	p.heal()
	p.expire(ap, 1)
	p.wait(6)
	scarf := p.do(us, request{verb: put, name: "scarf"})
	p.do(us, request{verb: expire, until: never})
	cup := p.do(ap, request{verb: put, name: "cup"})
	p.send(ap, us)
	if got := p.fields(us); got != "[hat scarf cup]" {
		t.Errorf("the later PERSIST has left %s", got)
	}
	p.do(ap, request{verb: expire, until: never})
	p.wantAtLast(t, hat, scarf, cup)
}
