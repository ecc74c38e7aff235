package dev

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/dev/faults"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/slot"
)

// Options says what cluster to run. Only Dir is required.
type Options struct {
	Binary         string // the tidemark program; default this one
	Dir            string
	NodesPerRegion int              // default 3
	Port           int              // the first of PortCount ports; default 7000
	RoundTrips     [3]time.Duration // us–eu, eu–ap and us–ap; default DefaultRoundTrips
	Secure         bool             // with TLS and a password
	LocalDisks     bool             // as local_disk in the configuration, for every node
	BacklogKiB     int              // as in the configuration; default the store's own
	Shards         int              // of a new cluster; default two for each node of a region
	Lanes          int              // of each node; default as suits its share of the machine
	StrongOnly     prefixes.Set     // as in the configuration; default those that it had last time
	Skew           time.Duration    // of every wall clock, from the start
	Log            io.Writer        // for progress; default none
}

// DefaultRoundTrips are the distances between regions unless others are given.
var DefaultRoundTrips = [3]time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}

func (o *Options) complete() (err error) {
	if o.NodesPerRegion == 0 {
		o.NodesPerRegion = 3
	}
	if o.Port == 0 {
		o.Port = 7000
	}
	if o.RoundTrips == [3]time.Duration{} {
		o.RoundTrips = DefaultRoundTrips
	}
	if o.Log == nil {
		o.Log = io.Discard
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	switch most := faults.MaxNodes / hlc.Regions; {
	case o.Dir == "":
		return fmt.Errorf("a cluster needs a folder")
	case o.NodesPerRegion < 1 || o.NodesPerRegion > most:
		return fmt.Errorf("a region can have from 1 to %d nodes, not %d", most, o.NodesPerRegion)
	case o.Port < 1 || o.Port+o.PortCount() > 1<<16:
		return fmt.Errorf("the first port must be from 1 to %d, not %d", 1<<16-o.PortCount(), o.Port)
	case o.Shards < 0 || o.Shards > slot.Count:
		return fmt.Errorf("a cluster can have from 1 to %d shards, not %d", slot.Count, o.Shards)
	case o.Lanes < 0 || o.Lanes > node.MostLanes:
		return fmt.Errorf("a node can have from 1 to %d lanes, not %d", node.MostLanes, o.Lanes)
	case o.BacklogKiB < 0:
		return fmt.Errorf("the backlog's limit cannot be negative")
	case min(o.RoundTrips[0], o.RoundTrips[1], o.RoundTrips[2]) < 0:
		return fmt.Errorf("round trips cannot be negative")
	}
	if err := o.StrongOnly.Check(); err != nil {
		return err
	}
	o.Dir, err = filepath.Abs(o.Dir)
	return err
}
