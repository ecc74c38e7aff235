package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
)

// A lease for the hidden hat reaches us, and ends there. But eu renews it in time, and us does not hear of that until its
// horizon has passed the disposal.
func TestADisposalSparesWhatALeaseCoveredBetweenItsSteps(t *testing.T) {
	for name, between := range map[string]func(p *play){
		"it is replaced by a write that knows of the disposal": func(p *play) {
			p.heal()
			p.wait(1)
			p.collect(us) // which confirms
			p.heal()
			p.expire(eu, 1000)
			p.wait(30)
			p.hset(us, "boots")
			p.expire(us, 100)
		},
		"it is replaced by a write that does not": func(p *play) {
			p.send(ap, eu)
			p.send(ap, strong)
			p.send(us, eu)
			p.send(us, strong)
			p.send(eu, us)
			p.del(ap) // which leaves the hat, since only us and eu have that
			p.send(us, ap)
			p.send(ap, us)
			p.expire(eu, 1000)
		},
	} {
		p := newPlay(keytype.Hash)
		p.hset(us, "user")
		p.expire(us, 4)
		p.heal()
		p.hset(us, "hat")
		p.expire(ap, 30)
		p.wait(3)
		p.hset(us, "scarf") // which posts the disposal
		between(p)
		p.collect(us)
		p.collect(us)
		p.expire(eu, 2000)
		p.heal()
		if hat := p.requests[2]; !p.do(us, request{}).before.has(hat) {
			t.Errorf("the hat is lost if %s:\n%s", name, &p.story)
		}
	}
}
