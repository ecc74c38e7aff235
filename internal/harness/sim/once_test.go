package sim

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

func TestADifferentCommandUnderAUsedIDIsRefused(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		shop := s.visit(us)
		shop.gets(strong, "SET stock 1", "OK")
		shop.ask(strong, "ONCE reserve RESERVE stock ann 1 PX 60000")
		shop.gets(strong, "ONCE ann RELEASE stock ann", "1")
		shop.handTo(ap).gets(strong, "ONCE ann CONFIRM stock ann", "ERR")
		shop.handTo(eu).gets(strong, "ONCE ann RELEASE stock ann", "1")

		for _, levels := range [][2]command.Level{{causal, eventual}, {eventual, causal}, {strong, strong}} {
			key := fmt.Sprint("count-", levels[0])
			shop.gets(levels[0], "ONCE a INCRBY "+key+" 2", "2")
			for _, machine := range s.in(us) {
				again := s.visitAt(machine)
				for _, other := range []string{"INCRBY %s 3", "SET %s 2", "DEL %s", "EXPIRE %s 2"} {
					again.gets(levels[1], "ONCE a "+fmt.Sprintf(other, key), "ERR")
				}
				again.gets(levels[1], "ONCE a INCRBY "+key+" 2", "2")
			}
			s.settlesOn("GET "+key, "2")
			shop.gets(strong, "TTL "+key, "-1")
		}
	})
}

func TestOneUserCannotSpendAnothersID(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		for _, level := range []command.Level{causal, strong} {
			key, client := fmt.Sprint("paid-", level), s.visit(us)
			for _, step := range []struct{ user, write, want string }{
				{"bob", "INCRBY %s 1", "1"},
				{"ann", "INCRBY %s 10", "11"},
				{"eve", "INCRBY %s 100", "111"},
				{"bob", "INCRBY %s 1", "1"},
				{"ann", "INCRBY %s 10", "11"},
				{"ann", "INCRBY %s 1", "ERR"},
				{"bob-renamed", "INCRBY %s 1", "ERR"}, // it may be a repeat, and it may not
			} {
				client.user = step.user
				client.gets(level, "ONCE order "+fmt.Sprintf(step.write, key), step.want)
			}
			s.settlesOn("GET "+key, "111")
		}
	})
}

func TestIDsFromBeforeAnUpgradeHoldAfterIt(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { shape.Version = earlierRelease }, func(s scene) {
		writeAll := func(id, want string) {
			for _, level := range []command.Level{causal, strong} {
				shop := s.visit(us)
				shop.user = "shop"
				shop.gets(level, fmt.Sprint("ONCE ", id, " INCR count-", level), want)
			}
		}
		writeAll("old", "1")
		s.expectVersion(earlierRelease, s.Machines...)
		s.takePhase()
		s.takePhase()
		s.expectVersion(laterRelease, s.Machines...)
		writeAll("new", "2")
		writeAll("old", "1")
		writeAll("new", "2")
		s.settlesOn("GET count-CAUSAL", "2")
		s.settlesOn("GET count-STRONG", "2")
	})
}
