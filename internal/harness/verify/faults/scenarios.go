package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/status"
)

// Scenario is a named script of faults. The seed picks its victims.
type Scenario struct {
	Name, About string
	run         func(*injector)
}

// scripted are the scenarios that "random" draws from and "all" runs.
var scripted = []Scenario{
	{"lag", "a regional leader, then any node, hears everything 2 s late", lag},
	{"pause", "a strong and a regional leader are paused for 500 ms", pauseLeaders(500 * time.Millisecond)},
	{"long-pause", "the same for 10 s", pauseLeaders(10 * time.Second)},
	{"skew", "leaders' clocks are 500 ms fast, then slow, and they are paused meanwhile", skewLeaders(500 * time.Millisecond)},
	{"big-skew", "the same by an hour", skewLeaders(time.Hour)},
	{"isolate", "a strong leader is cut off from all other nodes", isolate},
	{"cut", "a region is cut off from both others", func(in *injector) { in.cutOff(in.anyRegion(), in.linger) }},
	{"link", "each link between two regions is cut in turn", cutLinks},
	{"cut-restart", "a cut-off region restarts, and must serve; it reboots, and must refuse until trust-disks", cutAndRestart},
	{"cut-kill", "a region is cut off while a node elsewhere is dead", cutAndKill},
	{"kill-node", "a leader is killed", killLeader},
	{"kill-beside", "a node is killed and restarted while another in its region is dead", killBeside},
	{"kill-region", "a whole region is killed", killRegion},
	{"kill-all", "every node is killed at once", killAll},
	{"empty-disk", "a node in each region returns with an empty disk", emptyDisks},
	{"old-disk", "a node returns with an old copy of its disk", oldDisk},
	{"last-copy", "writes survive on one dead node only, while the two that lack them run", func(in *injector) { lastCopy(in, "crash") }},
	{"last-kill", "the same, but the nodes keep their mementos", func(in *injector) { lastCopy(in, "kill") }},
	{"empty-region", "a whole region returns empty, once its writes have reached the others, and an operator gives up its disks", emptyRegion},
	{"wrong-disks", "a whole region starts on empty disks, and then on its own, which have writes that no other has", wrongDisks},
}

// Scenarios lists all that there are.
var Scenarios = append([]Scenario{
	{"random", "any scenario from lag on, drawn anew each time", func(in *injector) { pick(in, scripted).run(in) }},
	{"none", "load alone", (*injector).linger},
}, scripted...)

// Find returns scenarios by name. "all" stands for every scripted one.
func Find(names []string) (found []Scenario, err error) {
	for _, name := range names {
		index := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })
		switch {
		case name == "all":
			found = append(found, scripted...)
		case index < 0:
			return nil, fmt.Errorf("there is no scenario %q; these exist:\n%s", name, Usage())
		default:
			found = append(found, Scenarios[index])
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("name at least one scenario:\n%s", Usage())
	}
	return found, nil
}

// Usage describes the scenarios.
func Usage() string {
	lines := []string{fmt.Sprintf("  %-13s %s", "all", "every scenario from lag on, in turn")}
	for _, scenario := range Scenarios {
		lines = append(lines, fmt.Sprintf("  %-13s %s", scenario.Name, scenario.About))
	}
	return strings.Join(lines, "\n")
}

func lag(in *injector) {
	_, leader := in.leaders()
	for _, node := range []string{leader, in.anyNode()} {
		in.network(history.Fault{Down: history.Places{node}}, in.linger, "lag", node, "2s")
	}
}

func (in *injector) pause(node string, duration time.Duration) {
	fault := history.Fault{What: fmt.Sprint("pause ", node, " ", duration), Down: history.Places{node}}
	in.spell(fault, nothing, func() { in.do("pause", node, duration.String()) }, nothing)
}

func pauseLeaders(duration time.Duration) func(*injector) {
	return func(in *injector) {
		strong, _ := in.leaders()
		in.pause(strong, duration)
		_, regional := in.leaders()
		in.pause(regional, duration)
	}
}

// skewLeaders ends each skew with a pause, which is when a lease that trusted the clock would lie.
func skewLeaders(offset time.Duration) func(*injector) {
	return func(in *injector) {
		strongFirst := in.random.IntN(2) == 0
		for index, offset := range []time.Duration{offset, -offset} {
			leader, regional := in.leaders()
			if strongFirst != (index == 0) {
				leader = regional
			}
			in.network(history.Fault{}, func() {
				in.linger()
				in.pause(leader, 500*time.Millisecond)
				in.sleep(time.Second)
			}, "skew", leader, offset.String())
		}
	}
}

func isolate(in *injector) {
	leader, _ := in.leaders()
	in.network(history.Fault{Down: history.Places{leader}, Stranded: history.Places{leader}}, in.linger, "isolate", leader)
}

// cutOff follows the cut with a spell in which that region's strong requests may be refused, while the backlog drains.
func (in *injector) cutOff(region string, meanwhile func()) {
	in.depth++
	in.network(history.Fault{Stranded: history.Places{region}}, meanwhile, "cut", region)
	in.depth--
	in.spell(history.Fault{What: "the drain of " + region, Weakened: history.Places{region}, Apart: history.Places{region}}, nothing, func() {
		in.awaitReady(in.running())
		in.await(in.running(), "caught up", behindBy(time.Second))
	}, nothing)
}

func behindBy(most time.Duration) func(status.Node) bool {
	return func(report status.Node) bool {
		for _, behind := range report.BehindMilliseconds {
			if behind > most.Milliseconds() {
				return false
			}
		}
		return true
	}
}

func cutLinks(in *injector) {
	for _, index := range in.random.Perm(len(in.regions)) {
		in.network(history.Fault{}, in.linger, "cut", in.regions[index], in.regions[(index+1)%len(in.regions)])
	}
}

// cutAndRestart restarts a cut-off region's processes, after which it must serve. It then reboots its machines,
// which can no longer show that their disks have not gone back. So it must refuse, and serve again on an operator's word.
//
// It cannot wait for the region to be ready, which takes strong requests too. It allows a fixed time for causal ones instead.
func cutAndRestart(in *injector) {
	region := in.anyRegion()
	nodes := in.within(region)
	in.cutOff(region, func() {
		in.sleep(calm)
		in.spell(history.Fault{What: "restart " + region, Down: nodes}, func() { in.each("kill", nodes) }, func() {
			in.each("start", nodes)
			in.sleep(grace)
		}, nothing)
		in.linger()
		in.spell(history.Fault{What: "reboot " + region, Down: nodes}, func() { in.each("crash", nodes) }, func() {
			in.spell(history.Fault{What: "the wait of " + region, Unproven: nodes}, nothing, func() {
				in.each("start", nodes)
				in.linger()
			}, nothing)
			in.trustDisks(region)
			in.sleep(grace)
		}, nothing)
		in.linger()
	})
}

func cutAndKill(in *injector) {
	order := in.random.Perm(len(in.regions))
	region, node := in.regions[order[0]], pick(in, in.within(in.regions[order[1]]))
	in.outage("kill "+node, []string{node}, func() {
		in.sleep(grace)
		in.cutOff(region, in.linger)
	})
}

func killLeader(in *injector) {
	strong, regional := in.leaders()
	leader := pick(in, []string{strong, regional})
	in.outage("kill "+leader, []string{leader}, in.linger)
}

// killBeside, like cutAndRestart, allows a fixed time for the region to serve again.
func killBeside(in *injector) {
	region := in.anyRegion()
	nodes := in.within(region)
	in.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	dead, restarted := nodes[0], nodes[1]
	in.outage("kill "+dead, []string{dead}, func() {
		in.sleep(grace)
		in.spell(history.Fault{What: "restart " + restarted, Down: history.Places{region}}, func() { in.do("kill", restarted) }, func() {
			in.do("start", restarted)
			in.sleep(grace)
		}, nothing)
		in.linger()
	})
}

func killRegion(in *injector) {
	region := in.anyRegion()
	in.outage("kill "+region, in.within(region), in.linger)
}

func killAll(in *injector) { in.outage("kill every node", in.within(in.regions...), nothing) }

func emptyDisks(in *injector) {
	var nodes []string
	for _, region := range in.regions {
		nodes = append(nodes, pick(in, in.within(region)))
	}
	in.outage("empty "+strings.Join(nodes, ", "), nodes, func() { in.wipe(nodes...) })
}

func oldDisk(in *injector) {
	node := in.anyNode()
	var restore func()
	in.outage("copy the disk of "+node, []string{node}, func() { restore = in.photograph(node) })
	in.outage("roll back "+node, []string{node}, func() { restore() })
}

// lastCopy is where plain Raft loses writes. One node misses them, the two
// that have them die, and one of those comes back first, empty or rolled back.
// The two that are then running are a majority, and must not act as one.
func lastCopy(in *injector, stop string) {
	region := in.anyRegion()
	nodes := in.within(region)
	in.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	keeper, forgetful, absent := nodes[0], nodes[1], nodes[2]
	forget := func() { in.wipe(forgetful) }
	if in.random.IntN(2) == 0 {
		in.outage("copy the disk of "+forgetful, []string{forgetful}, func() { forget = in.photograph(forgetful) })
	}
	what := fmt.Sprintf("leave %s the last copy: %s forgets, %s never knew", keeper, forgetful, absent)
	in.spell(history.Fault{What: what, Down: history.Places{region}}, func() { in.do("isolate", absent) }, func() {
		in.sleep(grace)
		// Cutting the region off keeps its last writes from being saved by the others.
		in.spell(history.Fault{What: "cut " + region}, func() { in.do("cut", region) }, func() {
			in.sleep(calm)
			in.each(stop, []string{keeper, forgetful})
			forget()
		}, func() { in.do("heal") })
		in.do("start", forgetful)
		in.linger()
		in.do("start", keeper)
		in.awaitReady(nodes)
	}, nothing)
}

func emptyRegion(in *injector) {
	region := in.anyRegion()
	release := sync.OnceFunc(in.clients.Hold())
	defer release()
	in.sleep(calm)
	in.await(in.running(), "caught up", behindBy(0))
	in.outage("empty "+region, in.within(region), func() {
		release()
		in.wipe(in.within(region)...)
		in.sleep(calm)
		in.each("start", in.within(region))
		in.awaitLostDisks(region)
		in.strikeLostDisks()
	})
}

// wrongDisks starts a region on empty disks while its own hold writes that no other region has. It must wait for those.
func wrongDisks(in *injector) {
	region := in.anyRegion()
	nodes := in.within(region)
	var restores []func()
	in.spell(history.Fault{What: "start " + region + " on the wrong disks", Down: nodes}, nothing, func() {
		in.spell(history.Fault{What: "cut " + region}, func() { in.do("cut", region) }, func() {
			in.sleep(calm)
			in.each("crash", nodes)
		}, func() { in.do("heal") })
		for _, node := range nodes {
			restores = append(restores, in.photograph(node))
		}
		in.wipe(nodes...)
		in.each("start", nodes)
		in.awaitLostDisks(region)
		in.linger()
		in.each("crash", nodes)
		for _, restore := range restores {
			restore()
		}
		in.each("start", nodes)
		in.awaitReady(nodes)
	}, nothing)
}
