package availability

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

var regions = [hlc.Regions]string{"us", "eu", "ap"}

// follow returns the model after events such as "crash us-1 us-2; wait 30s; start us-1; cut eu".
// There are four machines in each region, of which the first three hold the only shard.
func follow(t *testing.T, events string) *Model {
	var nodes []topology.Node
	for region, name := range regions {
		for number := range 4 {
			nodes = append(nodes, topology.Node{Name: fmt.Sprint(name, "-", number+1), Region: hlc.Region(region)})
		}
	}
	layout := topology.New(regions, 0, nodes, 1)
	facts, now := Facts{Machines: slices.Repeat([]Machine{{Running: true}}, len(nodes))}, time.Duration(0)
	model := New(layout, now, facts)
	for event := range strings.SplitSeq(events, ";") {
		words := strings.Fields(event)
		if words[0] == "wait" {
			pause, err := time.ParseDuration(words[1])
			if err != nil {
				t.Fatal(err)
			}
			now += pause
			continue
		}
		facts.Machines = slices.Clone(facts.Machines)
		for _, name := range words[1:] {
			change(&facts, layout, words[0], name)
		}
		model.Observe(now, facts)
	}
	return model
}

func change(facts *Facts, layout *topology.Map, verb, name string) {
	switch verb {
	case "cut", "heal":
		facts.CutOff[slices.Index(regions[:], name)] = verb == "cut"
		return
	case "part":
		facts.PairCut = true
		return
	}
	machine := &facts.Machines[layout.Find(name)]
	switch verb {
	case "crash":
		machine.Running = false
		machine.PowerLosses++
	case "kill":
		machine.Running = false
	case "start":
		machine.Running = true
		machine.Starts++
	case "hang":
		machine.Hung = true
	case "trust":
		machine.Trusts++
	default:
		panic("no such event: " + verb)
	}
}

func TestWhatARegionOwes(t *testing.T) {
	const powerCut = "crash us-1 us-2 us-3; start us-1 us-2"
	for _, c := range []struct {
		events       string
		weak, strong bool // in us
	}{
		{"crash us-1", true, true},
		{"crash us-1 us-2", false, false},
		{"crash us-1; kill us-2 us-3; start us-2 us-3", true, true},
		{"crash us-1; wait 5s; crash us-2; start us-2", false, false},
		{"crash us-1; wait 20s; crash us-2; start us-2", false, false},
		{"crash us-1; wait 30s; crash us-2; start us-2", true, true},
		{"crash us-1; wait 30s; crash us-2 us-3; start us-2 us-3", false, false},
		{"crash us-1; wait 30s; crash us-2; start us-2; wait 15s; crash us-3; start us-3", true, true},
		{"kill us-1; wait 5s; kill us-2; start us-1", true, true},
		{"kill us-1; wait 20s; kill us-2; start us-1", true, true},
		{"kill us-1; wait 30s; start us-1; wait 15s; kill us-2", true, true},
		{"crash us-1; start us-1; wait 1s; kill us-2", false, false},
		{"hang us-1; wait 40s; kill us-2; start us-2", true, true},
		{"hang us-1; wait 1s; crash us-2; start us-2", true, true},
		{"hang us-1; wait 60s; crash us-2; start us-2", true, true},
		{"kill us-1; wait 30s; hang us-2; start us-1", true, true},
		{"cut us; kill us-1; wait 20s; kill us-2; start us-1", false, false},
		{"cut us; crash us-1; wait 30s; crash us-2; start us-2", false, false},
		{powerCut, false, false},
		{powerCut + "; trust us-1 us-2", true, true},
		{powerCut + "; trust us-1 us-2; kill us-1; start us-1", false, false},
		{powerCut + "; start us-3", true, true},
		{powerCut + "; start us-3; cut ap", false, false},
		{powerCut + "; start us-3; crash eu-1 eu-2", false, false},
		{powerCut + "; start us-3; wait 15s; cut ap", true, true},
		{"cut us", true, false},
		{"cut us; kill us-1 us-2; start us-1 us-2", true, false},
		{"cut us; kill us-4 us-1 us-2; start us-1 us-2", false, false},
		{"cut ap; crash eu-1", true, true},
		{"cut ap; crash eu-1 us-1", true, false},
		{"cut ap; crash eu-1 eu-2; start eu-1 eu-2", true, false},
		{"crash eu-1 eu-2 ap-1 ap-2", true, false},
	} {
		model := follow(t, c.events)
		if weak, strong := model.Weak(0, 0), model.Strong(0, 0); weak != c.weak || strong != c.strong {
			t.Errorf("%s: owes weak %v and strong %v; want %v and %v", c.events, weak, strong, c.weak, c.strong)
		}
	}
}

func TestDeadlines(t *testing.T) {
	for events, want := range map[string]time.Duration{
		"kill us-1; wait 1s; start us-1": 16 * time.Second,
		"hang us-1; wait 1s; kill us-2":  61 * time.Second,
		"cut ap; wait 1s; part two":      15 * time.Second,
		"cut ap; wait 20s; part two":     25 * time.Second,
	} {
		if got := follow(t, events).Deadline(); got != want {
			t.Errorf("%s: the deadline is %v; want %v", events, got, want)
		}
	}
}
