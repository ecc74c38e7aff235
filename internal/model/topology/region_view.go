package topology

// RegionView is what one node knows of its region at one moment, beyond the map.
type RegionView struct {
	Leaders []NodeID // of each shard's regional log, or Nobody
	Lost    []NodeID // the nodes that it takes to be out of service
}
