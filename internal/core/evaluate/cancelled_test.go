package evaluate_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/version"
)

// A log that clears a cancelled deadline cannot tell this history from one with no PERSIST, so it must not put back the first.
func TestACancelledDeadlineDoesNotBringBackOneThatWasRemoved(t *testing.T) {
	const us, eu, ap cell.Origin = 0, 1, 2
	p, random := newKeyPlay(t, keyKinds[0], version.Newest), rand.New(rand.NewPCG(0, 0))
	tell := func(from, to cell.Origin) { p.deliver(random, from, to, len(p.deeds)) }
	do := func(origin cell.Origin, line string) *deed {
		d := p.look(origin)
		p.write(d, withItem(line, d.number))
		return d
	}
	do(us, p.kind.add)
	do(us, "PEXPIREAT k 30")
	tell(us, ap)
	do(us, "PERSIST k")
	tell(us, eu)
	do(us, "PEXPIREAT k 5")
	lasting := do(eu, p.kind.add)
	do(ap, p.kind.add)
	tell(us, ap)
	do(ap, p.kind.add)
	tell(ap, eu)
	p.now += 60_000
	if lasting.timed || p.look(eu).shown&(1<<lasting.number) == 0 {
		t.Fatalf("a write to a key with no lifetime has expired:\n%s", &p.story)
	}
}
