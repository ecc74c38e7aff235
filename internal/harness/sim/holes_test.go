package sim

// The scripts here show tokens from the time of an outage to a region, which may or may not have their writes.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// isMissingAWrite fails unless a request is refused for the write that its token names.
func (v *visitor) isMissingAWrite(level command.Level, line string) {
	refusal := v.askPatiently(level, strings.Fields(line)...)
	v.expect(strings.Contains(refusal, "names a write that this region lacks"), "at %v, %v %s was refused with %q", v.machine, level, line, refusal)
}

// isRefusedEverywhere tries a visitor's token on every machine, at every level, and on keys of every shard.
func (s scene) isRefusedEverywhere(holder *visitor) {
	for index, machine := range s.Machines {
		for _, level := range []command.Level{eventual, causal, strong} {
			there := *holder
			there.machine = machine
			there.gets(eventual, "GET since", "v") // which must not hide the hole
			there.isMissingAWrite(level, fmt.Sprint("SET other", index, " v"))
			if level != eventual {
				there.isMissingAWrite(level, "GET cart")
			}
		}
	}
}

// knowsMissing reports whether some node would keep the time that a visitor's token has for us, in a merge with a later one.
func (s scene) knowsMissing(holder *visitor) (knows bool) {
	for _, machine := range s.Machines {
		machine.Visit(func(n *node.Node) { knows = knows || n.KnowsMissing(us, holder.past.Vector[us]) })
	}
	return knows
}

func TestATokenOfAWriteThatSnapshotsLackIsRefusedUntilItIsBackOrGivenUp(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 6} {
		for value, remedy := range map[string]func(scene, diskSupply){
			"new": scene.putBack,
			"old": func(s scene, _ diskSupply) { s.strikeEarlierDisks(s.in(us)...) },
		} {
			t.Run(fmt.Sprint(value, " on ", nodes), func(t *testing.T) {
				stageWith(t, 2, withShards(4, nodes), func(s scene) {
					shopper, earlier := s.visit(us), s.visit(us)
					earlier.gets(causal, "SET cart old", "OK")
					own := s.goOnFromSnapshots(func() { shopper.gets(causal, "SET cart new", "OK") })
					s.visit(us).gets(causal, "SET since v", "OK")
					s.Sleep(time.Second)
					earlier.handTo(eu).gets(causal, "GET cart", "old")
					s.expect(len(s.regionsMissingWrites()) == 0, "status has found a loss with no evidence")
					s.isRefusedEverywhere(shopper)
					s.expect(s.knowsMissing(shopper) && !s.knowsMissing(earlier), "a later token would hide the hole, or be lost to an innocent one")
					s.expect(slices.Equal(s.regionsMissingWrites(), s.Map.Regions[:1]), "status names %v", s.regionsMissingWrites())

					s.restartOn(us, (*world.Machine).Backup)
					s.awaitHealthy("stuck: a node does not become ready")
					shopper.isMissingAWrite(causal, "GET cart")

					remedy(s, own)
					s.Sleep(time.Second)
					s.awaitRedo()
					for region := range hlc.Region(hlc.Regions) {
						shopper.handTo(region).gets(causal, "GET cart", value)
					}
					s.expect(!s.knowsMissing(shopper), "a merge would still keep the token's time")
					s.expect(len(s.regionsMissingWrites()) == 0, "status still names %v", s.regionsMissingWrites())
				})
			})
		}
	}
}

// Each token is from the last moment before the outage, or from a time at which only some of the shards were down.
func TestAnOutageThatLostNothingGetsNoTokenRefused(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(scene, *world.Machine){
		"power cuts": func(s scene, machine *world.Machine) { s.cutPower(machine) },
		"kills":      func(_ scene, machine *world.Machine) { machine.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, withShards(4, 6), func(s scene) {
				s.keepsLostDisks = true
				heal := s.isolate(s.in(us)...)
				var holders []*visitor
				for _, machine := range s.in(us) {
					for key := range 8 {
						holder := s.visitAt(s.in(us)[5])
						holder.ask(causal, fmt.Sprint("INCR n", key))
						holders = append(holders, holder)
					}
					stop(s, machine)
				}
				s.Sleep(2 * time.Second)
				heal()
				startAll(s.in(us))
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(time.Second)
				for index, holder := range holders {
					for key := range 8 {
						holder.handTo(hlc.Region(index%hlc.Regions)).gets(causal, fmt.Sprint("EXISTS other", key), "0")
					}
				}
			})
		})
	}
}

// The second hosts take over in a cut, so the register never hears of them.
func TestHostsThatTookOverInACutAnswerNoLaterToken(t *testing.T) {
	stageWith(t, 2, withShards(2, 3), func(s scene) {
		s.forgottenHostsStartInACut(func(shopper *visitor) {
			s.visit(us).gets(causal, "GET k", "old")
			shopper.isMissingAWrite(causal, "GET k")
		})
	})
}

func TestHostsThatTookOverInACutShowNoOldValue(t *testing.T) {
	t.Parallel()
	known.Bug(t, "N11", `GET k gave "old"`)
	stageWith(t, 1, withShards(2, 3), func(s scene) {
		s.forgottenHostsStartInACut(func(*visitor) { s.visit(us).gets(causal, "GET k", "new", "NOQUORUM") })
	})
}

// forgottenHostsStartInACut gives read the visitor who has written since those hosts last ran.
func (s scene) forgottenHostsStartInACut(read func(shopper *visitor)) {
	shopper := s.visit(us)
	shopper.gets(causal, "SET k old", "OK")
	s.Sleep(4 * time.Second)
	heal := s.isolate(s.in(us)...)
	var toFirst, toSecond []func()
	for _, machine := range s.in(us) {
		machine.Kill()
		toFirst = append(toFirst, machine.Shelve())
		machine.Start()
		s.Sleep(5 * time.Second)
	}
	for index, machine := range s.in(us) {
		machine.Kill()
		toSecond = append(toSecond, machine.Shelve())
		toFirst[index]()
	}
	heal()
	s.restartOn(us, emptyDisks)
	s.awaitHealthy("stuck: a node does not become ready")
	shopper.gets(causal, "SET k new", "OK")
	s.Sleep(time.Second)
	s.keepsLostDisks = true
	heal = s.isolate(s.in(us)...)
	for index, machine := range s.in(us) {
		machine.Kill()
		toSecond[index]()
	}
	for range 2 { // another restart must not make them forget
		restart(s.in(us)...)
		s.Sleep(15 * time.Second)
		read(shopper)
	}
	for index, machine := range s.in(us) {
		machine.Kill()
		toFirst[index]()
	}
	s.keepsLostDisks = false
	s.restartOn(us, emptyDisks)
	heal()
}
