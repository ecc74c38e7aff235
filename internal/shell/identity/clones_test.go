package identity

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quayside/tidemark/internal/sys/hostid"
)

func TestNoClusterIsFoundedOnClones(t *testing.T) {
	for name, example := range map[string]struct {
		hosts map[string]hostid.Host
		want  hostid.Clones
	}{
		"all":  {map[string]hostid.Host{"us": {Boot: 1}, "eu": {Boot: 2}}, hostid.Clones{"us", "eu", "ap"}},
		"some": {map[string]hostid.Host{"us": {ID: 1}, "eu": {Boot: 2}}, hostid.Clones{"eu", "ap"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			for index, sound := range fewest[3:] {
				example.hosts[sound] = hostid.Host{ID: 10 + uint64(index), Boot: 10 + uint64(index)}
			}
			settings, keepers, dial := startInMemory(t, example.hosts, fewest...)
			_, err := Found(t.Context(), dial, settings)
			if clones, _ := errors.AsType[hostid.Clones](err); !slices.Equal(clones, example.want) {
				t.Errorf("with %s on clones, founding gave %v", name, err)
			}
			if slices.ContainsFunc(keepers, func(keeper *Keeper) bool { return keeper.Current() != nil }) {
				t.Errorf("with %s on clones, a cluster was founded", name)
			}
		})
	}
}

func TestAnEmptyNodeOnACloneStaysOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := map[string]hostid.Host{"us": {ID: 1, Boot: 1}, "eu": {ID: 1, Boot: 2}}
		settings, keepers, dial := startInMemory(t, hosts, "us", "eu", "ap")
		founded, empty := New(settings.NewMap()), keepers[0]
		keepers[1].Adopt(founded)
		keepers[2].Adopt(founded)
		ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval+pollInterval/2)
		defer cancel()
		empty.Await(ctx, dial)
		clones, _ := errors.AsType[hostid.Clones](empty.Obstacle())
		if empty.Current() != nil || !slices.Equal(clones, hostid.Clones{"us", "eu"}) {
			t.Fatalf("the clone has the identity %v, and the obstacle %v", empty.Current(), empty.Obstacle())
		}

		empty.Host = hosts["eu"]
		if err := empty.Await(t.Context(), dial); err != nil || empty.Obstacle() != nil {
			t.Errorf("on the very computer of a member it gave %v and %v", err, empty.Obstacle())
		}
	})
}
