package evaluate_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

const inUS, inEU, inAP cell.Origin = 0, 1, 2

func (p *keyPlay) tell(from, to cell.Origin) {
	p.deliver(rand.New(rand.NewPCG(0, 0)), from, to, len(p.deeds))
}

func (p *keyPlay) do(origin cell.Origin, line string) *deed {
	d := p.look(origin)
	p.write(d, withItem(line, d.number))
	return d
}

// A log that clears a cancelled deadline cannot tell this history from one with no PERSIST, so it must not put back the first.
func TestACancelledDeadlineDoesNotBringBackOneThatWasRemoved(t *testing.T) {
	p := newKeyPlay(t, keyKinds[0], version.Fourth)
	p.do(inUS, p.kind.add)
	p.do(inUS, "PEXPIREAT k 30")
	p.tell(inUS, inAP)
	p.do(inUS, "PERSIST k")
	p.tell(inUS, inEU)
	p.do(inUS, "PEXPIREAT k 5")
	lasting := p.do(inEU, p.kind.add)
	p.do(inAP, p.kind.add)
	p.tell(inUS, inAP)
	p.do(inAP, p.kind.add)
	p.tell(inAP, inEU)
	p.now += 60_000
	if lasting.timed || p.look(inEU).shown&(1<<lasting.number) == 0 {
		t.Fatalf("a write to a key with no lifetime has expired:\n%s", &p.story)
	}
}

func TestAPersistThatLostKeepsNothingForTheKeysNextLife(t *testing.T) {
	p := newKeyPlay(t, keyKinds[0], version.Fourth)
	p.do(inAP, p.kind.add)
	p.do(inAP, "PEXPIREAT k 8")
	p.tell(inAP, inUS)
	p.tell(inAP, inEU)
	p.do(inEU, "PERSIST k")
	p.do(inUS, "PEXPIREAT k 10")
	p.tell(inEU, inUS)
	p.do(inUS, p.kind.add)
	p.now += 10_000
	if !p.look(inUS).foundGone {
		t.Fatalf("the later deadline did not win:\n%s", &p.story)
	}
	refill := p.do(inAP, p.kind.add)
	p.tell(inAP, inUS)
	if p.look(inUS).shown != 1<<refill.number {
		t.Fatalf("the key's next life has more than its own write:\n%s", &p.story)
	}
}

// bootsOutlastTwoCuts has us learn of a refill that eu does not, and then send a command. If the key then shows no lifetime, the boots must stay.
func bootsOutlastTwoCuts(t *testing.T, in version.Number, line string, timed bool) {
	p := newKeyPlay(t, keyKinds[0], in)
	p.do(inAP, p.kind.add)
	p.do(inAP, "PEXPIREAT k 1000")
	p.tell(inAP, inEU)
	boots := p.do(inEU, p.kind.add)
	p.do(inEU, "PEXPIREAT k 12")
	p.do(inAP, "DEL k")
	p.do(inAP, p.kind.add)
	p.tell(inEU, inUS)
	p.tell(inAP, inUS)
	p.do(inUS, line)
	if d := p.do(inUS, "HDEL k other"); d.timed != timed || d.shown&(1<<boots.number) == 0 {
		t.Fatalf("us does not show the boots, or is wrong about their lifetime:\n%s", &p.story)
	}
	p.now += 20_000
	p.look(inEU)
	p.tell(inEU, inUS)
	if gone := p.look(inUS).shown&(1<<boots.number) == 0; gone != timed {
		t.Errorf("the boots do not last as the key's lifetime said:\n%s", &p.story)
	}
}

func TestAPersistSavesAFieldThoughItsKeyShowsNoLifetime(t *testing.T) {
	bootsOutlastTwoCuts(t, version.Fourth, "PERSIST k", false)
	bootsOutlastTwoCuts(t, version.Leases, "PERSIST k", false)
}

func TestAKeyThatShowsNoLifetimeLosesNoField(t *testing.T) {
	bootsOutlastTwoCuts(t, version.Leases, "HDEL k other", true)
}

func TestAKeyThatExpiredAtTheThirdVersionIsGoneToTheFourth(t *testing.T) {
	p := newKeyPlay(t, keyKinds[0], version.Third)
	var changeover table.Changeover
	upgraded := table.Open(disk.Space{Reader: memory.New(), Prefix: []byte("t")}, table.NewCache(0, table.Secrets{}, nil))
	upgraded.FollowRulesOf(new(version.Fourth))
	upgraded.FollowChangeover(&changeover)
	p.copies[inEU] = upgraded.Record([]byte("k"))
	p.do(inUS, "HSET k <#> v flash v")
	p.tell(inUS, inAP)
	p.do(inUS, "PEXPIREAT k 3")
	p.do(inAP, "HDEL k flash")
	p.tell(inAP, inUS)
	if p.look(inUS).shown != 0 {
		t.Fatalf("the key has not expired:\n%s", &p.story)
	}
	changeover.Adopt(table.Changeover(p.now))
	if p.tell(inUS, inEU); p.look(inEU).shown != 0 {
		t.Errorf("a region that got its writes after the upgrade shows the key:\n%s", &p.story)
	}
}
