package bench

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/harness/bench/driver"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// Target is the cluster under test.
type Target struct {
	Regions [hlc.Regions]string
	Members []admin.Member
	// Processes, if the nodes are on this machine, returns each one's pid by name.
	Processes func() map[string]int
}

// NewTarget returns a target whose regions are in the order that members first names them.
func NewTarget(members []admin.Member) (Target, error) {
	var regions []string
	for _, member := range members {
		if !slices.Contains(regions, member.Region) {
			regions = append(regions, member.Region)
		}
	}
	if len(regions) != hlc.Regions {
		return Target{}, fmt.Errorf("give nodes of %d regions, not of %v", hlc.Regions, regions)
	}
	return Target{Regions: [hlc.Regions]string(regions), Members: members}, nil
}

func (t *Target) cluster(options Options) *driver.Cluster {
	cluster := &driver.Cluster{Regions: t.Regions, Tick: options.Tick, Connections: options.Connections, Rotate: options.Rotate}
	for _, member := range t.Members {
		region := slices.Index(t.Regions[:], member.Region)
		cluster.Addresses[region] = append(cluster.Addresses[region], member.Address)
	}
	return cluster
}
