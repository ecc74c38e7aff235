package service

import (
	"encoding/json"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// Clocks is the present, as a node knows it. The dates in pages, read or imported, are by the cluster's time.
type Clocks struct {
	Cluster hlc.Timestamp `json:"cluster"`
	// Walls is the median of the wall clocks that the node hears.
	Walls hlc.Timestamp `json:"walls"`
}

func (s *Service) clocks() ([]byte, error) {
	var now Clocks
	if !s.inLane(s.core, func() {
		now = Clocks{s.core.Clock.Reading().Apparent(), s.core.Peers.Wall().Add(-s.core.Peers.ClockError())}
	}) {
		return nil, errStopping
	}
	return json.Marshal(now)
}
