package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
)

// Cluster says where calls go and how. Any number of loops may share one.
type Cluster struct {
	Regions   [hlc.Regions]string
	Addresses [hlc.Regions][]string
	// Tick is how often a loop reads and writes. A longer one makes larger
	// batches, and adds up to that much to every latency.
	Tick time.Duration
	// Connections is how many a loop keeps to a node for each fast lane.
	Connections int
	// Rotate opens all of those, and uses them in turn. Otherwise one is opened only when the others are busy.
	Rotate bool
	// Carrier, unless nil, takes every call. It may be changed only while no loop runs.
	Carrier Carrier

	owners [hlc.Regions]atomic.Pointer[[slot.Count]string]
}

// RouteByShard makes loops send each call to the node that CLUSTER SLOTS names
// for its key, and keeps that knowledge fresh until ctx ends.
func (c *Cluster) RouteByShard(ctx context.Context) error {
	for region := range c.Addresses {
		if err := c.learnOwners(ctx, region); err != nil {
			return err
		}
		go func() {
			const refreshEvery = time.Second
			for ctx.Err() == nil {
				time.Sleep(refreshEvery)
				_ = c.learnOwners(ctx, region) // any node takes any key, so an old table will do
			}
		}()
	}
	return nil
}

func (c *Cluster) learnOwners(ctx context.Context, region int) (err error) {
	addresses := c.Addresses[region]
	for _, index := range rand.Perm(len(addresses)) {
		socket, ranges, failure := ask(ctx, addresses[index], "CLUSTER", "SLOTS")
		if err = failure; err == nil {
			socket.Close()
			return c.storeOwners(region, ranges)
		}
	}
	return err
}

func (c *Cluster) storeOwners(region int, ranges resp.Value) error {
	var owners [slot.Count]string
	for _, each := range ranges.Elements {
		parts := each.Elements
		if len(parts) < 3 || len(parts[2].Elements) < 2 {
			return fmt.Errorf("CLUSTER SLOTS gave a range with no owner: %v", each)
		}
		host, port := parts[2].Elements[0].Bytes, parts[2].Elements[1].Integer
		address := net.JoinHostPort(string(host), strconv.FormatInt(port, 10))
		for number := max(parts[0].Integer, 0); number <= min(parts[1].Integer, slot.Count-1); number++ {
			owners[number] = address
		}
	}
	c.owners[region].Store(&owners)
	return nil
}

// owner returns the address that serves key best in region, or "" for any.
func (c *Cluster) owner(region hlc.Region, key []byte) string {
	if owners := c.owners[region].Load(); owners != nil {
		return owners[slot.Of(key)]
	}
	return ""
}
