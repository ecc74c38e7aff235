package replica

import "github.com/quayside/tidemark/internal/model/hlc"

// A lone voter commits the whole of its log, which may end in writes that no other disk has. Nobody was told that they
// succeeded, but whoever read one would see it vanish with that disk. So it serves only once another region has them.
// Its own later writes are publications, which the strong log can make again.

// secondCopy is what a replica knows of other copies of its region's writes.
type secondCopy struct {
	*shardLogs

	// lastShared is the last write that it saw committed by two voters.
	lastShared hlc.Timestamp
	// uncleanTerm is the latest of a lone voter whose inherited writes are known to be on a second disk.
	uncleanTerm uint64
}

// mayBeMissing reports whether this disk may have the only copy of a write.
func (s *secondCopy) mayBeMissing() bool {
	return s.regionalLog.Alone() && s.uncleanTerm != s.regionalLog.UncleanTerms()[0]
}

func (s *secondCopy) tick() {
	last := s.regional.LastWrite(s.region)
	switch {
	case !s.regionalLog.CaughtUp():
	case !s.regionalLog.Alone():
		s.lastShared = last
	case last == s.lastShared || s.exchange.Exported(last):
		s.uncleanTerm = s.regionalLog.UncleanTerms()[0]
	}
}

// IsLoneVoter reports whether the shard goes on in this region with one machine.
func (r *Replica) IsLoneVoter() bool { return r.regionalLog.Alone() }
