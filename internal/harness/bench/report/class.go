// Package report owns what a benchmark measures: it collects samples, judges
// them against the limits, and prints the result or saves it as JSON.
//
// A Report keeps whole histograms, so those of several generators can be merged
// without losing a percentile.
package report

import "time"

// Class is a kind of request, or of delay, that has its own line in a report.
type Class uint8

// The classes.
const (
	EventualRead Class = iota
	EventualWrite
	CausalRead
	CausalWrite
	StrongRead
	StrongWrite // from a client that has not written within Recent
	StrongWriteAfterWrite
	FlashSale
	Crossed    // any request on a token that has just come from another region
	Visibility // not a request: from sending a write to reading it in another region

	// These are used only by a run that times each feature.
	ExpiringRead
	ExpiringWrite
	Reserve
	Confirm
	Release
	Follow
	FreshRead
	Snapshot
	SetRead
	SetWrite
	SortedSetRead
	SortedSetWrite
	classes
)

// Recent is how long a write keeps its client's token from counting as settled.
const Recent = 250 * time.Millisecond

// The limits within which a rate holds.
const (
	weakLimit       = 10 * time.Millisecond
	strongLimit     = 250 * time.Millisecond
	visibilityLimit = time.Second
	failureLimit    = 0.0001
)

// row is a line of the table: one class, or several that share a limit.
type row struct {
	name    string
	limit   time.Duration // on the 99th percentile; zero if the row only informs
	classes []Class
}

func (r row) limitMilliseconds() float64 { return float64(r.limit.Milliseconds()) }

// gather returns a new histogram of the row's classes.
func (r row) gather(histograms *[classes]Histogram) (sum Histogram) {
	for _, class := range r.classes {
		sum.merge(histograms[class])
	}
	return sum
}

var rows = []row{
	{"eventual read", weakLimit, []Class{EventualRead}},
	{"eventual write", weakLimit, []Class{EventualWrite}},
	{"causal read", weakLimit, []Class{CausalRead}},
	{"causal write", weakLimit, []Class{CausalWrite}},
	{"strong read", strongLimit, []Class{StrongRead}},
	{"strong write", strongLimit, []Class{StrongWrite, StrongWriteAfterWrite}},
	{"strong write, settled token", 0, []Class{StrongWrite}},
	{"strong write, after own write", 0, []Class{StrongWriteAfterWrite}},
	{"flash sale", strongLimit, []Class{FlashSale}},
	{"token from another region", strongLimit, []Class{Crossed}},
	{"write shows elsewhere", visibilityLimit, []Class{Visibility}},
	{"GET or PTTL, with a deadline", weakLimit, []Class{ExpiringRead}},
	{"SET PX", weakLimit, []Class{ExpiringWrite}},
	{"RESERVE", strongLimit, []Class{Reserve}},
	{"CONFIRM", strongLimit, []Class{Confirm}},
	{"RELEASE", strongLimit, []Class{Release}},
	{"XFOLLOW", weakLimit, []Class{Follow}},
	{"FRESH GET", strongLimit, []Class{FreshRead}},
	{"MGET", weakLimit, []Class{Snapshot}},
	{"SMEMBERS", weakLimit, []Class{SetRead}},
	{"SADD or SREM", weakLimit, []Class{SetWrite}},
	{"ZREVRANGE", weakLimit, []Class{SortedSetRead}},
	{"ZINCRBY", weakLimit, []Class{SortedSetWrite}},
}

// String returns the name of the row that holds this class alone.
func (c Class) String() string {
	for _, each := range rows {
		if len(each.classes) == 1 && each.classes[0] == c {
			return each.name
		}
	}
	panic("report: a class has no row")
}
