package backup

import (
	"context"
	"encoding/json"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// forgetfulNode holds one empty shard, and drops a session as a real node does.
type forgetfulNode struct {
	mutex   sync.Mutex
	heardAt time.Time // of the session
	opened  int
}

func (n *forgetfulNode) call(_ context.Context, _ string, words ...string) (_ resp.Value, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var reply service.Message
	switch service.Verb(words[2]) {
	case service.Mark:
		reply.Data, err = json.Marshal(lineages{}[0])
	case service.Watch:
		n.heardAt = time.Now()
		n.opened++
	case service.Freeze, service.Cut, service.Read, service.ReadReservations, service.LookUp:
		if time.Since(n.heardAt) >= service.AbandonAfter {
			return resp.Value{}, service.ErrSessionLost
		}
		n.heardAt = time.Now()
	}
	return resp.Value{Bytes: []byte(reply.Encode())}, err
}

func (n *forgetfulNode) cluster() *Cluster {
	c := &Cluster{Call: n.call, Progress: func(string, ...any) {}}
	c.layout.Gate.Active = version.Newest
	c.layout.Nodes = make([]topology.Node, 1)
	c.layout.Shards = make([]topology.Shard, 1)
	for region := range c.layout.Regions {
		c.layout.Shards[0].Rosters[region] = []topology.NodeID{0}
	}
	return c
}

func (n *forgetfulNode) expectOneSessionThatEnds(t *testing.T) {
	t.Helper()
	time.Sleep(service.AbandonAfter)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.opened != 1 || time.Since(n.heardAt) < service.AbandonAfter {
		t.Errorf("%d sessions were opened, and one was renewed %v ago", n.opened, time.Since(n.heardAt))
	}
}

func TestASlowStepDoesNotLoseABackupItsFrozenCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node forgetfulNode
		c := node.cluster()
		c.Progress = func(string, ...any) { time.Sleep(time.Hour) } // it is told once the shards are frozen
		if _, err := c.Take(t.Context(), t.TempDir(), Options{}); err != nil {
			t.Error(err)
		}
		node.expectOneSessionThatEnds(t)
	})
}

// Export, compare and import all read through a Lookup.
func TestASlowReaderDoesNotLoseItsFrozenCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node forgetfulNode
		lookup, err := node.cluster().BeginLookup(t.Context(), Options{})
		if err == nil {
			err = lookup.FreezeWhole(t.Context(), 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		if err := lookup.EachItem(t.Context(), 0, "", func(archive.Item) error { return nil }); err != nil {
			t.Error(err)
		}
		lookup.Release(t.Context(), 0)
		node.expectOneSessionThatEnds(t)
	})
}
