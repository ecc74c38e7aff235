package console

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func holding(name string, replicas ...status.Replica) admin.Answer {
	answer := answerAfter(name, 0)
	answer.Report.Replicas = replicas
	return answer
}

func TestTheTimeLeftGoesByThePace(t *testing.T) {
	var w watcher
	// After so many steps, of which a copy takes 100, the logs 50 and the lag 30.
	look := func(second, steps int) (lines []string) {
		leader := holding("us-1", status.Replica{
			Regional: status.Group{Role: "leader", Applied: uint64(1000 + 10*second)},
		})
		leader.Report.BehindMilliseconds = map[string]int64{"eu": int64(60_000 - 2000*steps)}
		w.add(survey{
			at: time.Unix(int64(second), 0), moves: moves{replicas: 3, rounds: 3},
			answers: []admin.Answer{
				leader, holding("eu-1"),
				holding("us-2", status.Replica{
					Regional: status.Group{Role: "catching up", Applied: uint64(10*second + 20*steps)},
				}),
				holding("us-4", status.Replica{Regional: status.Group{Role: "joining", SnapshotFrom: "us-1"}}),
			},
			sizes: map[string]admin.Sizes{
				"us-1": {0: {RegionalBytes: 100}}, "us-4": {0: {RegionalBytes: uint64(steps)}},
			},
		})
		for _, work := range w.latest.Tasks {
			lines = append(lines, fmt.Sprint(work.What, ": ", math.Round(work.SecondsLeft), work.Stuck))
		}
		return lines
	}
	for second := range 10 {
		look(second, second)
	}
	want := []string{
		"Shards move: 290 false", "us catches up with eu: 20 false",
		"us-4 copies shard 0 from us-1: 90 false", "us-2 catches up with its logs: 40 false",
	}
	if got := look(10, 10); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	look(30, 10)
	for _, work := range w.latest.Tasks {
		if !work.Stuck || work.SecondsLeft != 0 {
			t.Errorf("after standing still for 20 s: %+v", work)
		}
	}
}

func TestShardsShowTheirLeadersBlockersAndMoves(t *testing.T) {
	regions := [...]string{"us", "eu", "ap"}
	var nodes []topology.Node
	for index := range 180 {
		name := fmt.Sprint(regions[index/60], "-", 1+index%60)
		nodes = append(nodes, topology.Node{Name: name, Region: hlc.Region(index / 60)})
	}
	layout := topology.New(regions, 1, nodes, 120)
	held := layout.Held(0)
	if err := placement.Drain("us-1")(layout); err != nil {
		t.Fatal(err)
	}
	placement.Improve(layout)
	if ahead := foreseeMoves(layout); ahead.replicas != len(held) {
		t.Errorf("draining %d replicas takes %+v", len(held), ahead)
	}
	now := survey{layout: layout, answers: []admin.Answer{
		holding("us-2", status.Replica{Shard: 7, Regional: status.Group{WaitingFor: []string{"us-3", "us-4"}}}),
		holding("eu-2", status.Replica{
			Shard: 7, Regional: status.Group{Role: "leader", MoveWaitsFor: []string{"eu-9"}},
			Strong: status.Group{Role: "leader"},
		}),
	}}
	shards := describe(now, now).shards
	if len(shards) != 120 {
		t.Fatalf("there are %d shards", len(shards))
	}
	const want = "{7 eu-2 map[eu:eu-2 us:]} [us: waits for us-3, us-4 eu: move waits for eu-9]"
	if got := fmt.Sprint(shards[7].Shard, shards[7].Blockers); got != want {
		t.Errorf("got %s", got)
	}
	heir := layout.Name(layout.Shards[held[0]].Rosters[0][2])
	if got := shards[held[0]].Moves; !slices.Equal(got, []string{"moving from us-1 to " + heir}) {
		t.Errorf("got %q", got)
	}
}
