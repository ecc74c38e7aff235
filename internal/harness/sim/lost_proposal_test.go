package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// The write has no id, so nothing but the log may send it again. The follower goes on hearing its leader in some of
// these, and in others the first proposal does arrive.
func TestAWriteThatIsSentAsItsLinkBreaksIsAppliedOnce(t *testing.T) {
	type machines = []*world.Machine
	for name, breakLink := range map[string]func(n *world.Network, follower, leader machines) (heal func()){
		"both ways":       func(n *world.Network, follower, leader machines) func() { return n.Separate(follower, leader) },
		"to the leader":   func(n *world.Network, follower, leader machines) func() { return n.Cut(follower, leader) },
		"from the leader": func(n *world.Network, follower, leader machines) func() { return n.Cut(leader, follower) },
	} {
		for _, level := range []command.Level{causal, strong} {
			t.Run(fmt.Sprint(name, ", ", level), func(t *testing.T) {
				stageWith(t, 2, usualLimits, func(s scene) {
					s.Sleep(3 * time.Second)
					s.raw(s.in(eu)[0], level, "SET", "n", "10")
					leader, regionalLeader := s.leaders(s.in(eu)[0], 0)
					if level == causal {
						leader = regionalLeader
					}
					follower := s.in(eu)[0]
					if follower == leader {
						follower = s.in(eu)[1]
					}
					heal := breakLink(&s.Network, machines{follower}, machines{leader})
					defer heal()
					for _, want := range []string{":11\r\n", ":12\r\n"} {
						request := parse(level, "INCR", "n")
						request.Timeout = 5 * time.Second
						response := follower.Call(&request)
						s.expect(string(response.Reply) == want, "INCR got %q, %v", response.Reply, response.Error)
					}
				})
			})
		}
	}
}
