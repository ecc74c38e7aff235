package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
)

// Had ap heard of the extension, it would have added to the living key, and the field would have gone at the same moment.
func TestARefillGoesByAnExtensionThatItMissedOnlyAsItWouldWithNoCut(t *testing.T) {
	var views [2]view
	for index, cut := range []bool{false, true} {
		p := newPlay(keytype.Hash)
		p.hset(us, "hat")
		p.expire(us, 3)
		p.heal()
		p.expire(us, 20)
		if !cut {
			p.heal()
		}
		p.wait(3)
		p.hset(ap, "scarf")
		p.heal()
		views[index] = p.do(eu, request{verb: get}).before
	}
	if views[0] != views[1] || views[0].shown != 3 {
		t.Errorf("the key is %v with no cut, and %v with one", views[0], views[1])
	}
}
