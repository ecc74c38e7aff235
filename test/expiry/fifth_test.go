package expiry

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

// The judge knows only the newest rules. Version 5 is released, so it must write and answer just as its release did.
func TestHistoriesOfTheFifthVersionPlayAsTheyDidInItsRelease(t *testing.T) {
	const released = "abbac5fe82db2424" // from this test, run on commit 36e9715b
	digest := sha256.New()
	for seed := range uint64(600) {
		m := newMix(seed)
		p := newPlayAt(m, version.Fifth)
		m.play(p, func() {})
		p.end()
		for _, d := range p.all {
			fmt.Fprintf(digest, "%x\n", d.writes)
		}
		for _, d := range p.requests {
			fmt.Fprintln(digest, d.before.shown, int64(d.before.end), d.after.shown, int64(d.after.end))
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != released {
		t.Errorf("the digest is %s, and was %s", got, released)
	}
}
