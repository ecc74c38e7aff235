// Package backup owns the operator's side of backup and restore.
//
// A backup holds exactly the writes within one vector, its cut. That makes it
// causally consistent, since a write's vector includes those of all that it
// depends on. Take finds a cut that includes whatever was acknowledged before
// it began. Restore writes the live cells into a cluster of any size.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

const (
	// patience is how long one step is retried. It is less than a node keeps a quiet backup's image.
	patience   = 20 * time.Second
	retryPause = 100 * time.Millisecond
)

// Cluster reaches a running cluster.
type Cluster struct {
	Checker
	// Call sends a node one command. An error reply is an error.
	Call func(ctx context.Context, address string, words ...string) (resp.Value, error)
	// Progress is told of each stage, perhaps from several goroutines at once.
	Progress func(format string, arguments ...any)
	// Stopped names nodes that the operator knows are not running. A restore waits for all others.
	Stopped []string

	id     string
	layout topology.Map
	// metClaimKey means that the backup has a key by the claim's name, which the nodes skip.
	metDeadline atomic.Bool
	// metLaterPart is whether the pass in hand has left a later part of some key to the next.
	metLaterPart atomic.Bool
	metClaimKey  atomic.Bool
	// silent says, by node, whether it was silent when it was last asked.
	silent sync.Map
}

// Open gets a cluster's layout from the first member that answers.
func Open(ctx context.Context, members []admin.Member) (*Cluster, error) {
	reply, err := firstLayout(ctx, members)
	if admin.TurnedAway(err) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("no node answered; is the cluster running? (%w)", err)
	}
	c := &Cluster{Call: new(connections).callWatched, Progress: func(string, ...any) {}, id: reply.Cluster}
	return c, json.Unmarshal(reply.Data, &c.layout)
}

func (c *Cluster) send(ctx context.Context, address string, verb service.Verb, request service.Message) (service.Message, error) {
	request.Cluster = c.id
	reply, err := c.Call(ctx, address, "TIDEMARK", "BACKUP", string(verb), request.Encode())
	if err != nil {
		return service.Message{}, err
	}
	return service.Decode(reply.Bytes)
}

// persist makes an attempt at each of the nodes in turn, until one succeeds or patience runs out.
func (c *Cluster) persist(ctx context.Context, nodes []topology.NodeID, attempt func(address string) error) (topology.NodeID, error) {
	nodes = c.silentLast(nodes)
	for turn, began := 0, time.Now(); ; turn++ {
		node := nodes[turn%len(nodes)]
		err := attempt(c.layout.Nodes[node].ClientAddress)
		c.silent.Store(node, errors.Is(err, errSilent))
		switch {
		case err == nil:
			return node, nil
		case time.Since(began) > patience && turn+1 >= len(nodes) || sessionLost(err) || otherCluster(err) || overtaken(err):
			return node, fmt.Errorf("%s: %w", c.layout.Name(node), err)
		}
		select {
		case <-ctx.Done():
			return node, ctx.Err()
		case <-time.After(retryPause):
		}
	}
}

// silentLast keeps a paused node from holding up every step, of which an export has several for each shard in turn.
func (c *Cluster) silentLast(nodes []topology.NodeID) []topology.NodeID {
	var first, last []topology.NodeID
	for _, node := range nodes {
		if silent, _ := c.silent.Load(node); silent == true {
			last = append(last, node)
		} else {
			first = append(first, node)
		}
	}
	return append(first, last...)
}

func sessionLost(err error) bool {
	return strings.Contains(err.Error(), service.ErrSessionLost.Error())
}

// otherCluster reports whether an error, which may be nil, says that the cluster is gone. That ends every wait.
func otherCluster(err error) bool {
	return err != nil && strings.Contains(err.Error(), service.ErrOtherCluster.Error())
}

// ask has one of the nodes carry out a request, and says which did.
func (c *Cluster) ask(ctx context.Context, nodes []topology.NodeID, verb service.Verb, request service.Message) (reply service.Message, by topology.NodeID, err error) {
	by, err = c.persist(ctx, nodes, func(address string) (err error) {
		reply, err = c.send(ctx, address, verb, request)
		return err
	})
	return reply, by, err
}

// holders lists a shard's nodes in a region, the preferred leader last.
func (c *Cluster) holders(shard topology.ShardID, region hlc.Region) []topology.NodeID {
	holders := slices.Clone(c.layout.Shards[shard].Rosters[region])
	slices.Reverse(holders)
	return holders
}

// eachShard runs a step for all shards at once, and joins the vectors that it returns.
func (c *Cluster) eachShard(ctx context.Context, step func(context.Context, topology.ShardID) (hlc.Vector, error)) (hlc.Vector, error) {
	steps, ctx := errgroup.WithContext(ctx)
	var all joiner
	for shard := range topology.ShardID(len(c.layout.Shards)) {
		steps.Go(func() error {
			vector, err := step(ctx, shard)
			if all.add(vector); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	err := steps.Wait()
	return all.vector, err
}

// joiner joins vectors from several goroutines.
type joiner struct {
	mutex  sync.Mutex
	vector hlc.Vector
}

func (j *joiner) add(vector hlc.Vector) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.vector = j.vector.Join(vector)
}

// lineages is what each region's replica of one shard has of each region's history.
type lineages [hlc.Regions][hlc.Regions]status.Lineage

// mark returns a vector that includes all that the regions have acknowledged,
// and, given two regions or more, every strong write that any has.
func (c *Cluster) mark(ctx context.Context, regions []hlc.Region) (_ hlc.Vector, byShard []lineages, _ error) {
	byShard = make([]lineages, len(c.layout.Shards))
	var all joiner
	var marking sync.WaitGroup
	failures := make([]error, len(regions))
	for index, region := range regions {
		marking.Go(func() {
			vector, err := c.eachShard(ctx, func(ctx context.Context, shard topology.ShardID) (hlc.Vector, error) {
				reply, _, err := c.ask(ctx, c.holders(shard, region), service.Mark, service.Message{Shard: shard})
				if err == nil {
					err = json.Unmarshal(reply.Data, &byShard[shard][region])
				}
				return reply.Vector, err
			})
			if all.add(vector); err != nil {
				failures[index] = fmt.Errorf("%s cannot say what it has acknowledged: %w", c.layout.Regions[region], err)
			}
		})
	}
	marking.Wait()
	return all.vector, byShard, errors.Join(failures...)
}

func (c *Cluster) region(name string) (hlc.Region, error) {
	index := slices.Index(c.layout.Regions[:], name)
	if index < 0 {
		return 0, fmt.Errorf("there is no region called %q; this cluster has %v", name, c.layout.Regions)
	}
	return hlc.Region(index), nil
}

func allRegions() []hlc.Region { return []hlc.Region{0, 1, 2} }
