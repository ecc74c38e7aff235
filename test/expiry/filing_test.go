package expiry

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// An erasure waits until no keeper has a key filed by the time at which all logs had hidden what it is to erase.
func TestAKeyStaysFiledUntilWhatItHidIsDestroyed(t *testing.T) {
	found := newVerdicts()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		m := newMix(seed)
		p := newPlay(m.kind)
		var began moment
		var from cell.Stamps
		var keeper hlc.Timestamp
		record := p.copies[us].record
		m.play(p, func() {
			if began == 0 && record.Hides() {
				p.agree()
				p.heal()
				began, from, keeper = p.now+1, *record.From(), record.ReclaimAt()%hlc.Regions
				fmt.Fprintln(&p.story, "   an erasure begins")
			}
			left := false
			for origin, shown := range record.From() {
				from[origin] = min(from[origin], shown) // what comes back has not expired
			}
			for _, part := range p.copies[us].cells() {
				left = left || part.Cell.Hides(&from)
			}
			if filed := record.ReclaimAt(); left {
				p.met["a key kept what it hid"]++
				p.expect(staysFiled, filed != 0 && filed <= began.stamp() && filed%hlc.Regions == keeper)
			}
		})
		found.add(seed, p)
	}
	found.report(t, "a key kept what it hid")
}
