package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// writeEverywhere has each region write a megabyte a second, until it is stopped.
func (s scene) writeEverywhere() (stop func()) {
	value, ended := strings.Repeat("x", 20_000), false
	for region := range hlc.Region(hlc.Regions) {
		s.Go(func() {
			for count := 0; !ended; count++ {
				s.Go(func() { s.raw(s.in(region)[0], eventual, "SET", fmt.Sprint("k", region, ":", count%100), value) })
				s.Sleep(20 * time.Millisecond)
			}
		})
	}
	s.Sleep(2 * time.Second)
	return func() { ended = true }
}

// tokenWorks reports whether a region soon serves the token of a write that is made in another.
func (s scene) tokenWorks(from, to hlc.Region) bool {
	read := parse(causal, "GET", "news")
	read.Past, read.Timeout = s.raw(s.in(from)[1], causal, "INCR", "news").Past, time.Second
	return s.in(to)[1].Call(&read).Error == nil
}

func TestStreamsGoRoundOneLinkThatIsTooThin(t *testing.T) {
	t.Parallel()
	goRoundOneThinLink(t, func(scene) {})
}

func TestStreamsGoRoundAThinLinkAgainAfterACut(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A407", "a token is refused")
	goRoundOneThinLink(t, func(s scene) {
		heal := s.isolate(s.in(ap)...)
		s.Sleep(5 * time.Second)
		heal()
		s.Sleep(15 * time.Second)
	})
}

func goRoundOneThinLink(t *testing.T, meanwhile func(scene)) {
	stageWith(t, 1, withShards(3, 3), func(s scene) {
		s.Sleep(4 * time.Second)
		stop := s.writeEverywhere()
		s.expect(s.counter(ap, "detours") == 0, "a stream takes a detour with no fault")
		lift := s.limitLinksAbroad(350_000)
		thin := s.Network.LinkLag
		s.Network.LinkLag = func(from, to *world.Machine) time.Duration {
			if from.Region == eu || to.Region == eu {
				return 0
			}
			return thin(from, to)
		}
		s.Sleep(5 * time.Second)
		meanwhile(s)
		for second := range 15 {
			s.expect(s.tokenWorks(us, ap) && s.tokenWorks(ap, us), "a token is refused in second %d", second)
			s.visitAt(s.in(eu)[1]).gets(strong, "SET stock 1", "OK")
			s.Sleep(time.Second)
		}
		stop()
		lift()
	})
}
