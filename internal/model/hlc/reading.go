package hlc

import "time"

// Reading is what a node knows of the cluster's time at one moment. The zero Reading says nothing.
//
// Deadlines come due by Earliest, and lifetimes count from Latest. So doubt about the time only makes things end late.
type Reading struct {
	Earliest, Latest Timestamp
	// Sure means that the node keeps the cluster's time. The two bounds are then the same.
	Sure bool
	// Behind is how much of an outage that nobody has witnessed Earliest may leave out. No log has it.
	Behind time.Duration
	// Lead is how far that time is ahead of the wall clocks.
	Lead time.Duration
	// Gained is how far an unsure node recalls those clocks to have been ahead of the time.
	Gained time.Duration
	// LogsGained means that the cluster is at version 6 or later, whose entries have a place for Gained.
	LogsGained bool
}

// Apparent returns the time that it is, unless every wall clock that an unsure node hears has turned fast in its outage.
func (r Reading) Apparent() Timestamp {
	if r.Sure {
		return r.Earliest
	}
	return max(r.Earliest, r.Latest.Add(-r.Lead-r.Gained))
}

// Add returns the reading as of d later.
func (r Reading) Add(d time.Duration) Reading {
	r.Earliest, r.Latest = r.Earliest.Add(d), r.Latest.Add(d)
	return r
}
