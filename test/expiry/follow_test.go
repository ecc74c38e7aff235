package expiry

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
)

const (
	followsAll  = "a follower that has read to the end has had every entry that is shown, once, or has been told"
	toldTruly   = "a follower is told only if an entry is shown that it has not had"
	wasToldOnce = "a follower was told"
)

// follower reads one region's copy, a few entries at a time.
type follower struct {
	cursor string
	given  uint64
}

func (f *follower) read(p *play, origin, count int) {
	shown := p.do(origin, request{}).before.shown
	upToDate := evaluate.KnownStreams{Detailed: true}
	for region := range upToDate.Streams {
		upToDate.Streams[region].Shown = hlc.Max
	}
	line := fmt.Sprint("XFOLLOW k ", f.cursor, " COUNT ", count)
	reply := evaluate.Follow(nil, p.copies[origin].record, parse(line), &upToDate)
	fmt.Fprintf(&p.story, "   the follower has had %v, and gets %.12q\n", view{shown: f.given}, reply)
	if strings.HasPrefix(string(reply), "-LOSTPLACE") {
		p.met[wasToldOnce]++
		// An entry that it skipped may have been removed since, while earlier ones that it had have returned.
		removes := slices.ContainsFunc(p.requests, func(d *deed) bool { return d.verb == remove })
		p.expect(toldTruly, shown&^f.given != 0 || removes)
		*f = follower{cursor: "0"}
		return
	}
	parsed := parseReply(line, reply)
	f.cursor = parsed.Items[0].Text
	for _, entry := range parsed.Items[1].Items {
		item := uint64(number(entry.Items[1].Items[1]))
		p.expect(followsAll, f.given&item == 0)
		f.given |= item
	}
	p.expect(followsAll, len(f.cursor) <= 64 && (len(parsed.Items[1].Items) == count || shown&^f.given == 0))
}

func TestAFollowerPassesNoEntryThatReturnsWithoutBeingTold(t *testing.T) {
	found := newVerdicts()
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		m := newMix(seed)
		m.kind = keytype.RedisStream
		m.verbs = []verb{put, put, put, put, expire, expire, expire, []verb{put, remove}[seed%2]}
		p := newPlay(m.kind)
		f := follower{cursor: "0"}
		m.play(p, func() {
			if m.IntN(3) == 0 {
				f.read(p, ap, 1+m.IntN(4))
			}
		})
		p.heal()
		f.read(p, ap, 100)
		found.add(seed, p)
	}
	found.report(t, wasToldOnce)
}

// Us has a hidden entry and then a shown one, and ap has a hidden one that is later than both.
func TestAFollowerOfAStreamInPartsIsNotToldWithoutCause(t *testing.T) {
	p := newPlay(keytype.RedisStream)
	p.do(us, request{verb: put})
	p.expire(us, 20)
	p.heal()
	p.expire(us, 1)
	p.wait(2)
	p.do(us, request{verb: put})
	p.do(ap, request{verb: put})
	p.wait(20)
	p.heal()
	f := follower{cursor: "0"}
	f.read(p, us, 10)
	f.read(p, us, 10)
	if p.met[wasToldOnce] > 0 || f.given != 0b10 {
		t.Errorf("the follower has had %v:\n%s", view{shown: f.given}, &p.story)
	}
}
