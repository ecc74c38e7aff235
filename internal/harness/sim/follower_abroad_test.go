package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// Its cursor is always ahead of the region that it comes to, and strong entries arrive behind it.
func TestAFollowerThatChangesRegionAtEveryCallIsNeverRefused(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(4 * time.Second)
		const entries = 60
		s.Together(6, func(client int) {
			if client < 5 {
				writer, level := s.visit(hlc.Region(client%hlc.Regions)), causal
				if client >= hlc.Regions {
					level = strong
				}
				for range entries {
					writer.ask(level, "XADD thread * text hello")
					s.Sleep(40 * time.Millisecond)
				}
				return
			}
			cursor, given, end := "0", 0, s.Now()+time.Minute
			for call := 0; given < 5*entries && s.Now() < end; call++ {
				got := s.visit(hlc.Region(call%hlc.Regions)).ask(eventual, fmt.Sprint("XFOLLOW thread ", cursor, " COUNT 3"))
				if s.expect(got[0] == '[', "call %d gets %s", call, got); got[0] != '[' {
					return
				}
				cursor, _, _ = strings.Cut(got[1:], " ")
				given += strings.Count(got, "hello")
				s.Sleep(5 * time.Millisecond)
			}
			s.expect(given == 5*entries, "%d entries were given", given)
		})
	})
}
