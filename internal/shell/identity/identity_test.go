package identity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// startKeepers runs three empty nodes' keepers, one to a region.
func startKeepers(t *testing.T) (*config.Config, []*Keeper) { return startNamed(t, "us", "eu", "ap") }

// startNamed takes each node's region from the start of its name.
func startNamed(t *testing.T, names ...string) (*config.Config, []*Keeper) {
	settings := &config.Config{Regions: []string{"us", "eu", "ap"}}
	var keepers []*Keeper
	for _, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		settings.Nodes = append(settings.Nodes, config.Node{Name: name, Region: name[:2], Peer: listener.Addr().String()})
		keeper := NewKeeper(settings, name, t.TempDir(), nil)
		keepers = append(keepers, keeper)
		t.Cleanup(transport.New(listener, transport.Config{Name: name, Answer: keeper.Answer, Logger: slog.New(slog.DiscardHandler)}).Close)
	}
	return settings, keepers
}

func TestAnyFlippedBitIsDamageOrHarmless(t *testing.T) {
	settings, _ := startKeepers(t)
	saved, folder := New(settings.NewMap()), t.TempDir()
	if err := saved.Save(folder, "us"); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(folder, "eu"); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("loading another node's folder gave %v", err)
	}
	path := filepath.Join(folder, FileName)
	content, _ := os.ReadFile(path)
	for index := range content {
		content[index] ^= 1 << (index % 8)
		os.WriteFile(path, content, 0o600)
		if loaded, err := Load(folder, "us"); !errors.Is(err, ErrDamaged) && !reflect.DeepEqual(loaded, saved) {
			t.Fatalf("a flip in byte %d gave %+v, %v", index, loaded, err)
		}
		content[index] ^= 1 << (index % 8)
	}
}

func TestEmptyNodesNeverFoundACluster(t *testing.T) {
	_, keepers := startKeepers(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval)
	defer cancel()
	if err := keepers[0].Await(ctx, transport.DialTCP); err == nil || keepers[0].Current() != nil {
		t.Errorf("Await gave %v and %v", err, keepers[0].Current())
	}
}

// fewest is the smallest cluster that can be founded.
var fewest = []string{"us", "eu", "ap", "us-2", "eu-2", "ap-2"}

func TestOneOfManyFoundersWins(t *testing.T) {
	settings, keepers := startNamed(t, fewest...)
	for _, keeper := range keepers {
		go keeper.Await(t.Context(), transport.DialTCP)
	}
	const founders = 8
	outcomes := make(chan *Identity)
	for range founders {
		go func() {
			founded, _ := Found(t.Context(), transport.DialTCP, settings)
			outcomes <- founded
		}()
	}
	var winners []*Identity
	for range founders {
		if founded := <-outcomes; founded != nil {
			winners = append(winners, founded)
		}
	}
	if len(winners) != 1 {
		t.Fatalf("%d founders succeeded", len(winners))
	}
	for _, keeper := range keepers {
		stored, err := Load(keeper.folder, keeper.name)
		if !reflect.DeepEqual(stored, keepers[0].Current()) || stored.ID != winners[0].ID {
			t.Errorf("%s stored %+v, %v", keeper.name, stored, err)
		}
	}
}

// One founder has seen that all are empty, and stands still while another asks a node to found the cluster.
func TestFoundersWithDifferentListsMakeOneCluster(t *testing.T) {
	all := []string{"ap-1", "eu-1", "us-1", "ap-2", "eu-2", "us-2"}
	// Each of those has a twin, which is in the same lists, so that a region has two copies.
	for _, name := range all {
		all = append(all, name+"b")
	}
	for name, lists := range map[string][2][]int{
		"another order":         {{0, 1, 2, 3, 4, 5}, {5, 4, 3, 2, 1, 0}},
		"some in common":        {{0, 1, 2}, {3, 1, 2}},
		"none in common":        {{0, 1, 2}, {3, 4, 5}},
		"the nodes' own differ": {{0, 1, 2}, {3, 1, 2}},
	} {
		settings, keepers := startNamed(t, all...)
		var files [2]config.Config
		for index, list := range lists {
			files[index].Regions = settings.Regions
			for _, node := range list {
				files[index].Nodes = append(files[index].Nodes, settings.Nodes[node], settings.Nodes[node+len(all)/2])
			}
		}
		if name == "the nodes' own differ" {
			keepers[3].config = &files[1]
			keepers[3+len(all)/2].config = &files[1]
		}
		// Each is interrupted at its first call after the one that founds.
		found := func(file *config.Config, meanwhile func()) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			var calls atomic.Int64
			Found(ctx, func(ctx context.Context, name, address string) (net.Conn, error) {
				if call := int(calls.Add(1)); call == len(file.Nodes)+1 {
					meanwhile()
				} else if call > len(file.Nodes)+1 {
					interrupt()
				}
				return transport.DialTCP(ctx, name, address)
			}, file)
		}
		found(&files[0], func() { found(&files[1], func() {}) })
		if founded := slices.DeleteFunc(keepers, func(keeper *Keeper) bool { return keeper.Current() == nil }); len(founded) != 1 {
			t.Errorf("%s: %d clusters were founded", name, len(founded))
		}
	}
}

func TestFoundingNeedsEveryNodeEmptyAndReachable(t *testing.T) {
	settings, keepers := startNamed(t, fewest...)
	withoutLast := func(ctx context.Context, name, address string) (net.Conn, error) {
		if address == settings.Nodes[2].Peer {
			return nil, fmt.Errorf("unreachable")
		}
		return transport.DialTCP(ctx, name, address)
	}
	keepers[2].Adopt(New(settings.NewMap()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for want, dial := range map[string]transport.DialFunc{"ap: unreachable": withoutLast, "ap already belongs": transport.DialTCP} {
		if _, err := Found(ctx, dial, settings); err == nil || !strings.Contains(err.Error(), want) || keepers[0].Current() != nil {
			t.Errorf("got %v, want %q and no change", err, want)
		}
	}
}

func TestOnlyAnOutnumberedNodeIsForeign(t *testing.T) {
	settings, keepers := startKeepers(t)
	ours, theirs := New(settings.NewMap()), New(settings.NewMap())
	keepers[0].Adopt(theirs)
	keepers[1].Adopt(ours)
	if err := keepers[1].CheckAgainstPeers(t.Context(), transport.DialTCP); err != nil {
		t.Errorf("one foreign peer kept a node from starting: %v", err)
	}
	keepers[2].Adopt(ours)
	if err := keepers[0].CheckAgainstPeers(t.Context(), transport.DialTCP); err == nil {
		t.Error("a foreign node was let start")
	}
}

// An earlier release's init checks nothing, and can ask this release's nodes.
func TestANodeChecksTheCopiesOfTheClusterThatItIsAskedToFound(t *testing.T) {
	settings, keepers := startKeepers(t)
	answer := ask(t.Context(), transport.DialTCP, settings.Nodes[0], question{Found: settings.NewMap()})
	if !strings.Contains(fmt.Sprint(answer.err), "from one disk") || keepers[0].Current() != nil {
		t.Errorf("the founder got %v", answer.err)
	}
}

func TestNoClusterIsFoundedThatWouldAcknowledgeFromOneDiskOrOneRegion(t *testing.T) {
	unreachable := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("unreachable") }
	const accepted = "must be running" // which is checked next
	for _, example := range []struct {
		nodes [3]int
		want  string
	}{
		{[3]int{3, 1, 1}, "us would keep 3 copies of each key and eu 1"},
		{[3]int{3, 3, 2}, "and ap 2"},
		{[3]int{1, 1, 1}, "from one disk"},
		{[3]int{2, 2, 2}, accepted},
		{[3]int{5, 3, 4}, accepted},
	} {
		settings := &config.Config{Regions: []string{"us", "eu", "ap"}}
		for index, region := range settings.Regions {
			for number := range example.nodes[index] {
				settings.Nodes = append(settings.Nodes, config.Node{Name: fmt.Sprint(region, number), Region: region})
			}
		}
		if _, err := Found(t.Context(), unreachable, settings); !strings.Contains(fmt.Sprint(err), example.want) {
			t.Errorf("%+v gave %v", example, err)
		}
	}
}
