package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// later returns an identity after a change of its map.
func later(earlier *Identity, change func(*topology.Map)) *Identity {
	changed := *earlier
	changed.Map = earlier.Map.Clone()
	changed.Map.Version++
	change(changed.Map)
	return &changed
}

func rotate(layout *topology.Map) {
	layout.TokenKeys.Add(NewTokenSecret())
	layout.TokenKeys.Use(layout.TokenKeys.Newest())
}

func removeAP(layout *topology.Map) { layout.Nodes[layout.Find("ap")].State = topology.Removed }

func TestOnlyAMemberIsToldMoreThanTheID(t *testing.T) {
	settings, keepers := startKeepers(t)
	whole := later(New(settings.NewMap()), removeAP)
	keepers[0].Adopt(whole)
	for asker, want := range map[certificate.Holder]*Identity{
		certificate.Node("eu"):       whole,
		certificate.Node("ap"):       {ID: whole.ID},
		certificate.Node("outsider"): {ID: whole.ID},
		certificate.Operator:         {ID: whole.ID},
	} {
		var got *Identity
		encoded, err := keepers[0].Answer(asker, []byte("{}"))
		if err != nil || json.Unmarshal(encoded, &got) != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v was told %s, %v", asker, encoded, err)
		}
	}
}

func TestOnlyTheOperatorFoundsAndNeverSeesTheSecrets(t *testing.T) {
	settings, keepers := startNamed(t, fewest...)
	asked, _ := json.Marshal(question{Found: settings.NewMap()})
	if _, err := keepers[0].Answer(certificate.Node("ap"), asked); err == nil || keepers[0].Current() != nil {
		t.Fatal("a node's certificate founded a cluster")
	}
	answer, err := keepers[0].Answer(certificate.Operator, asked)
	if err != nil || string(answer) != `{"id":"`+keepers[0].Current().ID+`"}` {
		t.Errorf("the founder was told %s, %v", answer, err)
	}
}

func TestAStartingNodeTakesTheLatestKeysButNotFromARemovedOne(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		settings, keepers := startKeepers(t)
		founded := New(settings.NewMap())
		genuine := later(later(founded, removeAP), rotate)
		keepers[1].Adopt(genuine)
		keepers[2].Adopt(later(later(later(founded, rotate), rotate), rotate))
		start := keepers[0].Await
		if disk == "old" {
			keepers[0].Adopt(founded)
			start = keepers[0].CheckAgainstPeers
		}
		if err := start(t.Context(), transport.DialTCP); err != nil {
			t.Fatal(err)
		}
		if stored, err := Load(keepers[0].folder, "us"); !reflect.DeepEqual(stored, genuine) {
			t.Errorf("on an %s disk the node stored %+v, %v", disk, stored, err)
		}
	}
}

func TestAStartingNodeTakesAMapThatAbandonsAShardOnlyFromMostOfARegion(t *testing.T) {
	synctest.Test(t, offerAMapThatAbandonsAShard)
}

func offerAMapThatAbandonsAShard(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		settings, keepers, dial := startInMemory(t, nil, "us-1", "us-2", "us-3", "us-4", "us-5", "eu", "ap")
		founded := New(settings.NewMap())
		replaced := later(founded, func(layout *topology.Map) {
			layout.Nodes[0].State, layout.Nodes[1].State = topology.Removed, topology.Removed
			for index := range layout.Shards {
				layout.Shards[index].Rosters[0] = []topology.NodeID{2, 3, 4}
			}
		})
		starting, start := keepers[2], keepers[2].Await
		if disk == "old" {
			starting.Adopt(founded)
			start = starting.CheckAgainstPeers
		}
		keepers[3].Adopt(replaced)
		keepers[4].Adopt(founded)
		ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval)
		start(ctx, dial) // an empty node waits
		if cancel(); reflect.DeepEqual(starting.Current(), replaced) {
			t.Errorf("on an %s disk the node took the map from one other", disk)
		}
		keepers[5].Adopt(founded)
		keepers[4].Follow(replaced.Map)
		if err := start(t.Context(), dial); err != nil || !reflect.DeepEqual(starting.Current(), replaced) {
			t.Errorf("on an %s disk the node did not take the map of its region: %v", disk, err)
		}
	}
}

// The only machine that has the present map, of those that are up, is the one which the other map has removed.
func TestAnEmptyNodeSecondsNoMapThatAnyMachineRefuses(t *testing.T) {
	synctest.Test(t, offerAMapThatOneMachineRefuses)
}

func offerAMapThatOneMachineRefuses(t *testing.T) {
	settings, keepers, dial := startInMemory(t, nil, "us-1", "us-2", "us-3", "us-4", "eu", "ap")
	founded := New(settings.NewMap())
	replaced := later(founded, func(layout *topology.Map) {
		layout.Nodes[0].State = topology.Removed
		for index := range layout.Shards {
			layout.Shards[index].Rosters[0] = []topology.NodeID{1, 2, 3}
		}
	})
	empty := keepers[1]
	keepers[0].Adopt(founded)
	keepers[3].Adopt(replaced)
	ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval)
	empty.Await(ctx, dial)
	if cancel(); empty.Current() != nil {
		t.Fatal("the empty node took the map from one disk")
	}
	keepers[2].Adopt(replaced)
	if err := empty.Await(t.Context(), dial); err != nil || !reflect.DeepEqual(empty.Current(), replaced) {
		t.Errorf("the empty node did not take the map from two: %v", err)
	}
}

// Only two machines have any map, and one of those has been removed. Many samples of the others would have that one alone.
func TestAnEmptyNodeTakesNoMapFromASampleThatMissesTheRemoval(t *testing.T) {
	synctest.Test(t, offerMapsBesideARemovedMachine)
}

func offerMapsBesideARemovedMachine(t *testing.T) {
	var names []string
	for number := range 6 {
		names = append(names, fmt.Sprint("us-", number), fmt.Sprint("eu-", number), fmt.Sprint("ap-", number))
	}
	settings, keepers, dial := startInMemory(t, nil, names...)
	founded := New(settings.NewMap())
	present := later(founded, func(layout *topology.Map) {
		layout.Nodes[0].State = topology.Removed
		for index := range layout.Shards {
			layout.Shards[index].Rosters[0] = layout.NodesIn(0)[:3]
		}
	})
	keepers[0].Adopt(founded)
	keepers[1].Adopt(present)
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), pollInterval)
		keepers[2].Await(ctx, dial)
		if cancel(); keepers[2].Current() != nil {
			t.Fatalf("the empty node took version %d", keepers[2].Current().Map.Version)
		}
	}
}

// One region has stayed up, and the other two have lost every disk but one, which has missed the replacement of two machines.
func TestOneOldMapKeepsNoEmptyNodeFromARegionsMap(t *testing.T) { joinBesideOldMaps(t, 1) }

func TestTwoOldMapsKeepNoEmptyNodeFromARegionsMap(t *testing.T) { joinBesideOldMaps(t, 2) }

// The cluster has gone back and recovered, and one region has since returned with the map that was given up.
func TestTwoMapsOfALaterRecoveryKeepAnEmptyNodeFromARegionsMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, keepers, dial := startInMemory(t, nil, "us-1", "us-2", "us-3", "eu-1", "eu-2", "eu-3", "eu-4", "eu-5", "ap-1", "ap-2", "ap-3")
		founded := New(settings.NewMap())
		give(later(founded, func(layout *topology.Map) { layout.Recoveries = []uint64{7} }), keepers[9:])
		give(later(later(founded, rotate), func(layout *topology.Map) {
			layout.Nodes[3].State, layout.Nodes[4].State = topology.Removed, topology.Removed
			for index := range layout.Shards {
				layout.Shards[index].Rosters[1] = []topology.NodeID{5, 6, 7}
			}
		}), keepers[:3])
		empty := keepers[5]
		ctx, cancel := context.WithTimeout(t.Context(), 5*pollInterval/2)
		defer cancel()
		if empty.Await(ctx, dial); empty.Current() != nil || !slices.Equal(empty.Objectors(), []string{"ap-2", "ap-3"}) {
			t.Errorf("the empty node has %+v, and blames %v", empty.Current(), empty.Objectors())
		}
	})
}

func joinBesideOldMaps(t *testing.T, old int) {
	for name, first := range map[string]topology.NodeID{"in the region that stayed up": 0, "in the empty node's own": 5} {
		settings, keepers := startNamed(t, "us-1", "us-2", "us-3", "us-4", "us-5", "eu-1", "eu-2", "eu-3", "eu-4", "eu-5", "ap-1", "ap-2", "ap-3")
		founded := New(settings.NewMap())
		replaced := later(founded, func(layout *topology.Map) {
			layout.Nodes[first].State, layout.Nodes[first+1].State = topology.Removed, topology.Removed
			for index := range layout.Shards {
				layout.Shards[index].Rosters[layout.Nodes[first].Region] = []topology.NodeID{first + 2, first + 3, first + 4}
			}
		})
		settings.Nodes = slices.Concat(settings.Nodes[2:5], settings.Nodes[7:]) // so that every one is a witness
		for _, keeper := range keepers[2:5] {
			keeper.current = replaced
		}
		for _, keeper := range keepers[len(keepers)-old:] {
			keeper.current = founded
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		err := keepers[7].Await(ctx, transport.DialTCP)
		if cancel(); err != nil || !reflect.DeepEqual(keepers[7].Current(), replaced) {
			t.Errorf("when they were %s, the empty node did not join: %v", name, err)
		}
	}
}

func TestAFullNodeThatMissedARiseOfTheFloorWaitsForRoom(t *testing.T) {
	folder := t.TempDir()
	stored := New(&topology.Map{})
	stored.savedFloor = version.Oldest
	stored.Map.Gate.Floor = version.Newest
	keeper, refusals := NewKeeper(nil, "us-1", folder, stored), 2
	keeper.write = func(saved *Identity, folder, owner string) error {
		if refusals--; refusals >= 0 {
			return &os.PathError{Op: "write", Path: folder, Err: syscall.ENOSPC}
		}
		return saved.Save(folder, owner)
	}
	if err := keeper.SaveFloor(slog.New(slog.DiscardHandler)); err != nil || keeper.SavedFloor() != version.Newest {
		t.Errorf("the folder's floor is %d: %v", keeper.SavedFloor(), err)
	}
}

func TestANodeThatCannotSaveALaterMapStillStarts(t *testing.T) {
	settings, keepers := startKeepers(t)
	founded := New(settings.NewMap())
	rotated := later(founded, rotate)
	starting := keepers[0]
	starting.Adopt(founded)
	keepers[1].Adopt(rotated)
	keepers[2].Adopt(rotated)
	obstacle := filepath.Join(starting.folder, FileName+".new")
	if err := os.MkdirAll(filepath.Join(obstacle, "full"), 0o700); err != nil {
		t.Fatal(err)
	}
	// A start goes on without the peers that are slow.
	for deadline := time.Now().Add(time.Minute); starting.Current().Map.Version != rotated.Map.Version && time.Now().Before(deadline); {
		if err := starting.CheckAgainstPeers(t.Context(), transport.DialTCP); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(starting.SaveFloor(slog.Default()), os.RemoveAll(obstacle), starting.Mirror(t.TempDir())); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(starting.folder, starting.name); err != nil || saved.Map.Version != rotated.Map.Version {
		t.Errorf("the map was not saved once there was room: %v", err)
	}
}
