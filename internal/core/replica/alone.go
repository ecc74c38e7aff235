package replica

import "github.com/quayside/tidemark/internal/model/hlc"

// A lone voter commits the whole of its log, which may end in writes that no other disk has. Nobody was told that they
// succeeded, but whoever read one would see it vanish with that disk. So it serves only once another region has them.
// Its own later writes are publications, which the strong log can make again.

// secondCopy is what a replica knows of other copies of its region's writes.
type secondCopy struct {
	// lastShared is the last write that it saw committed by two voters.
	lastShared hlc.Timestamp
	// uncleanTerm is the latest of a lone voter whose inherited writes are known to be on a second disk.
	uncleanTerm uint64
}

func (r *Replica) mayHaveOnlyCopy() bool {
	return r.regionalLog.Alone() && r.secondCopy.uncleanTerm != r.regionalLog.UncleanTerms()[0]
}

func (r *Replica) noteSecondCopy() {
	last := r.regional.LastWrite(r.region)
	switch {
	case !r.regionalLog.CaughtUp():
	case !r.regionalLog.Alone():
		r.secondCopy.lastShared = last
	case last == r.secondCopy.lastShared || r.exchange.Exported(last):
		r.secondCopy.uncleanTerm = r.regionalLog.UncleanTerms()[0]
	}
}
