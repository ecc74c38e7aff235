package cell

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A log that sees a deadline come cannot know whether another had replaced it in time. So from version.Sixth no log has
// the last word on that. Each says up to which choices it has replaced any in time, and which deadlines had come by then.
// A deadline takes effect only while every log that may have replaced it in time says that it had come.

// ruling is what one origin's latest replacement says. It is never changed in place.
type ruling struct {
	stamp hlc.Timestamp
	// moved has the latest choice of each origin that this one has ever replaced before its own deadline had come.
	moved Stamps
	// come has the last deadlines that had come, the latest first. The second stands in if the first proves to be removed.
	come [2]expiry
	// deleted is the last DEL of a deadline that it had seen. It is for a SET's lease, which has no other room for that.
	deleted hlc.Timestamp
}

// expiry is a choice's deadline that has come. The zero expiry is none.
type expiry struct {
	ending
	origin Origin
	// from is the earliest stamp that the choices covered which it cut short, or hlc.Never.
	from hlc.Timestamp
}

// rulingBytes is about what a ruling takes when it is encoded.
const rulingBytes = 64

// removed reports whether some log may have replaced a deadline before it came. If that log's ruling no longer
// reaches back to it, and no later deadline takes all that it took, the doubt goes to the data.
func (l *leases) removed(e expiry) bool {
	if e.spent || (e.stamp <= l.ended.stamp && e.until <= l.ended.until) {
		return false
	}
	for _, r := range l.rulings {
		if r == nil || r.moved[e.origin] < e.stamp {
			continue
		}
		forgotten := r.come[1].until > e.until
		confirms := func(other expiry) bool {
			takesAll := other.until == e.until || (forgotten && other.until > e.until)
			return takesAll && (other.stamp == e.stamp || (other.stamp > e.stamp && !l.removed(other)))
		}
		if !confirms(r.come[0]) && !confirms(r.come[1]) {
			return true
		}
	}
	return false
}

// eachExpiry visits the deadlines that have come for choices which no longer stand, but for those that were removed.
func (l *leases) eachExpiry(visit func(expiry)) {
	if l.ended.stamp != 0 {
		visit(expiry{ending: l.ended, from: hlc.Never})
	}
	for _, r := range l.rulings {
		if r == nil {
			continue
		}
		for _, e := range r.come {
			if e.stamp != 0 && !l.removed(e) {
				visit(e)
			}
		}
	}
}

// lastExpiry returns the one that was chosen last, which cuts the others short.
func (l *leases) lastExpiry() (last ending) {
	last = l.ended
	l.eachExpiry(func(e expiry) {
		if e.follows(last) {
			last = e.ending
		}
	})
	return last
}

// foundExpired returns the last deadline that had come for the log which made a choice, or none.
func (l *leases) foundExpired(origin Origin, stamp hlc.Timestamp) expiry {
	if r := l.rulings[origin]; r != nil && r.stamp == stamp {
		return r.come[0]
	}
	return expiry{}
}

// reachBack has each choice cover what its log had found expired, if that was by a deadline which had been removed.
func (s *standing) reachBack() {
	all := s.choices()
	for index := range all {
		chosen := &all[index]
		found := s.foundExpired(chosen.origin, chosen.stamp)
		if chosen.kind == inEnding || found.stamp == 0 || !s.removed(found) {
			continue
		}
		// A deadline that its log had not seen come is no bound, as it was none while that deadline's choice stood.
		seen := s.rulings[chosen.origin].come[1]
		var before hlc.Timestamp
		s.eachExpiry(func(e expiry) {
			if e.until <= seen.until && e.stamp <= seen.stamp {
				before = max(before, e.until)
			}
		})
		chosen.from = chosen.from.earlier(allAt(min(before, found.from)))
	}
}

// rule returns the ruling of a write that replaces the standing leases. It is nil if there is nothing to say.
func (s *standing) rule(by Author, deleted hlc.Timestamp) *ruling {
	r := ruling{stamp: by.Stamp, deleted: deleted}
	if last := s.rulings[by.Origin]; last != nil {
		r.moved = last.moved
	}
	come := make([]expiry, 0, 16)
	s.eachExpiry(func(e expiry) { come = append(come, e) })
	for _, chosen := range s.choices() {
		if chosen.kind == inEnding {
			continue
		}
		if !chosen.come || chosen.cut {
			r.moved[chosen.origin] = max(r.moved[chosen.origin], chosen.stamp)
		}
		if chosen.come {
			ended := expiry{ending{stamp: chosen.stamp, until: chosen.until}, chosen.origin, hlc.Never}
			if chosen.cut {
				ended.from = slices.Min(chosen.from[:])
			}
			come = append(come, ended)
		}
	}
	for place := range r.come {
		for _, e := range come {
			if e.follows(r.come[place].ending) {
				r.come[place] = e
			}
		}
		for _, e := range come {
			if e.until == r.come[place].until {
				r.come[place].from = min(r.come[place].from, e.from)
			}
		}
		come = slices.DeleteFunc(come, func(e expiry) bool { return e.until >= r.come[place].until })
	}
	if r == (ruling{stamp: by.Stamp}) {
		return nil
	}
	return &r
}

// deletion is what the DELs of a key have left.
type deletion struct {
	// ofDeadline is the stamp of the last that removed a running deadline, or what one had hidden.
	ofDeadline hlc.Timestamp
	// took has the stamp up to which they have removed every write of each origin. A refill counts as a DEL. So, for the strong
	// log, does a choice, which answers for the writes that it found until they are removed: no vector will name those then.
	took Stamps
}

func (d deletion) join(other deletion) deletion {
	d.ofDeadline = max(d.ofDeadline, other.ofDeadline)
	for origin := range d.took {
		d.took[origin] = max(d.took[origin], other.took[origin])
	}
	return d
}

func (r *ruling) encode(w *wire.Writer) {
	w.Uint(uint64(r.stamp))
	encodeNear(w, r.stamp, r.deleted)
	for _, stamp := range r.moved {
		encodeNear(w, r.stamp, stamp)
	}
	for _, e := range r.come {
		if encodeNear(w, r.stamp, e.stamp); e.stamp != 0 {
			w.Byte(byte(e.origin))
			encodeNear(w, e.stamp, e.until)
			w.Bool(e.spent)
			encodeNear(w, e.stamp, e.from)
		}
	}
}

func decodeRuling(r *wire.Reader) *ruling {
	decoded := &ruling{stamp: r.ShortStamp()}
	decoded.deleted = decodeNear(r, decoded.stamp)
	for origin := range decoded.moved {
		decoded.moved[origin] = decodeNear(r, decoded.stamp)
	}
	for place := range decoded.come {
		stamp := decodeNear(r, decoded.stamp)
		if stamp == 0 {
			continue
		}
		origin := Origin(r.Byte())
		if origin > Strong {
			r.Fail()
			break
		}
		decoded.come[place] = expiry{ending{stamp, decodeNear(r, stamp), r.Bool()}, origin, decodeNear(r, stamp)}
	}
	return decoded
}
