package patient

import "sync/atomic"

// openReads finds a read that does not end, even among others that do, and reads no clock. Each read is counted in one
// of two cohorts. The watcher opens the other cohort to new reads only once that is empty.
type openReads struct {
	cohorts [2]atomic.Int64
	newer   atomic.Uint32
	looks   int // at which the older cohort has had a read; only for the watcher
}

// Read is a read that the disk has yet to answer.
type Read struct{ cohort *atomic.Int64 }

// BeginRead is for a read that does not go through Reread. Its caller must End it.
func (p *FS) BeginRead() Read {
	cohort := &p.reads.cohorts[p.reads.newer.Load()]
	cohort.Add(1)
	return Read{cohort}
}

// End says that the disk has answered.
func (r Read) End() { r.cohort.Add(-1) }

// WatchReads returns how many calls in a row have found the same reads unanswered. Only one goroutine may call it.
func (p *FS) WatchReads() (looks int) {
	r := &p.reads
	if older := 1 - r.newer.Load(); r.cohorts[older].Load() > 0 {
		r.looks++
	} else {
		r.looks = 0
		r.newer.Store(older)
	}
	return r.looks
}
