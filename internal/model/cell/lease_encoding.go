package cell

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// The encoding begins with a mask of these bits. Each that leaves a gap is followed by one for each other origin.
const (
	hasChoice   = 1 << 0
	hasAddition = 1 << 4
	hasReplaced = 1 << 8
	hasPassed   = 1 << 12
	hasEnded    = 1 << 13
	hasDisposal = 1 << 14
	// These begin with version.Sixth.
	isRuled     = 1 << 15
	hasRuling   = 1 << 16
	hasEarlier  = 1 << 20
	hasDeletion = 1 << 24
	hasSince    = 1 << 25
	hasLeasing  = 1 << 26
)

func (l *leases) mask() (mask uint64) {
	note := func(bit uint64, stamp hlc.Timestamp) {
		if stamp != 0 {
			mask |= bit
		}
	}
	for origin := range Strong + 1 {
		note(hasChoice<<origin, l.choices[origin].stamp)
		note(hasAddition<<origin, l.additions[origin].stamp)
		note(hasReplaced<<origin, l.replaced[origin])
		if l.rulings[origin] != nil {
			mask |= hasRuling << origin
		}
		if l.additions[origin].earlier != nil {
			mask |= hasEarlier << origin
		}
		if l.choices[origin].leasing != 0 {
			mask |= hasLeasing << origin
		}
	}
	note(isRuled, l.ruled)
	if l.deletion != (deletion{}) {
		mask |= hasDeletion
	}
	note(hasPassed, l.passed)
	note(hasEnded, l.ended.stamp)
	note(hasDisposal, l.disposal.posted)
	note(hasSince, l.disposal.since)
	return mask
}

func (l *leases) encode(w *wire.Writer) {
	if l == noLeases {
		w.Uint(0)
		return
	}
	mask := l.mask()
	w.Uint(mask)
	var replaced hlc.Timestamp
	for origin := range Strong + 1 {
		if mask&(hasChoice<<origin) != 0 {
			chosen := &l.choices[origin]
			w.Uint(uint64(chosen.stamp))
			encodeNear(w, chosen.stamp, chosen.until)
			chosen.from.encode(w, chosen.stamp)
		}
		if mask&(hasLeasing<<origin) != 0 {
			w.Byte(byte(l.choices[origin].leasing))
		}
		if mask&(hasAddition<<origin) != 0 {
			l.additions[origin].encode(w)
		}
		for earlier := l.additions[origin].earlier; earlier != nil; earlier = earlier.earlier {
			earlier.encode(w)
			w.Bool(earlier.earlier != nil)
		}
		if mask&(hasRuling<<origin) != 0 {
			l.rulings[origin].encode(w)
		}
		if mask&(hasReplaced<<origin) != 0 {
			encodeNear(w, replaced, l.replaced[origin])
			replaced = l.replaced[origin]
		}
	}
	if mask&hasPassed != 0 {
		w.Uint(uint64(l.passed))
	}
	if mask&hasEnded != 0 {
		w.Uint(uint64(l.ended.stamp))
		encodeNear(w, l.ended.stamp, l.ended.until)
		w.Bool(l.ended.spent)
	}
	if mask&hasDisposal != 0 {
		l.disposal.encode(w)
	}
	if mask&hasSince != 0 {
		encodeNear(w, l.disposal.posted, l.disposal.since)
	}
	if mask&hasDeletion != 0 {
		w.Uint(uint64(l.deletion.ofDeadline))
		l.deletion.took.encode(w, l.deletion.ofDeadline)
	}
	if mask&isRuled != 0 {
		encodeNear(w, l.lastStamp(), l.ruled)
	}
}

// lastStamp returns that of the latest lease or ruling. In a write, it is the write's own.
func (l *leases) lastStamp() (last hlc.Timestamp) {
	for origin, r := range l.rulings {
		last = max(last, l.latest(Origin(origin)))
		if r != nil {
			last = max(last, r.stamp)
		}
	}
	return last
}

func (a *addition) encode(w *wire.Writer) {
	w.Uint(uint64(a.stamp))
	encodeNear(w, a.stamp, a.until)
	encodeNear(w, a.stamp, a.from)
	encodeNear(w, a.stamp, a.knew)
}

func decodeAddition(r *wire.Reader) addition {
	stamp := r.ShortStamp()
	return addition{stamp: stamp, until: decodeNear(r, stamp), from: decodeNear(r, stamp), knew: decodeNear(r, stamp)}
}

func decodeEarlier(r *wire.Reader, most int) *addition {
	if most == 0 {
		r.Fail()
		return nil
	}
	earlier := decodeAddition(r)
	if r.Bool() {
		earlier.earlier = decodeEarlier(r, most-1)
	}
	return &earlier
}

func decodeLeases(r *wire.Reader) *leases {
	mask := r.Uint()
	if mask == 0 {
		return noLeases
	}
	if mask == isRuled {
		return leases{ruled: decodeNear(r, 0)}.stored()
	}
	l := new(leases)
	var replaced hlc.Timestamp
	for origin := range Strong + 1 {
		if mask&(hasChoice<<origin) != 0 {
			stamp := r.ShortStamp()
			l.choices[origin] = choice{stamp: stamp, until: decodeNear(r, stamp), from: decodeStamps(r, stamp)}
		}
		if mask&(hasLeasing<<origin) != 0 {
			l.choices[origin].leasing = Origins(r.Byte())
		}
		if mask&(hasAddition<<origin) != 0 {
			l.additions[origin] = decodeAddition(r)
		}
		if mask&(hasEarlier<<origin) != 0 {
			l.additions[origin].earlier = decodeEarlier(r, MostParts-1)
		}
		if mask&(hasRuling<<origin) != 0 {
			l.rulings[origin] = decodeRuling(r)
		}
		if mask&(hasReplaced<<origin) != 0 {
			replaced = decodeNear(r, replaced)
			l.replaced[origin] = replaced
		}
	}
	if mask&hasPassed != 0 {
		l.passed = hlc.Timestamp(r.Uint())
	}
	if mask&hasEnded != 0 {
		stamp := r.ShortStamp()
		l.ended = ending{stamp, decodeNear(r, stamp), r.Bool()}
	}
	if mask&hasDisposal != 0 {
		l.disposal = decodeDisposal(r)
	}
	if mask&hasSince != 0 {
		l.disposal.since = decodeNear(r, l.disposal.posted)
	}
	if mask&hasDeletion != 0 {
		stamp := r.ShortStamp()
		l.deletion = deletion{stamp, decodeStamps(r, stamp)}
	}
	if mask&isRuled != 0 {
		l.ruled = decodeNear(r, l.lastStamp())
	}
	return l
}

// How a time is encoded beside another.
const (
	nearZero byte = iota
	nearNever
	nearSame
	nearOffset // which follows
)

// encodeNear writes a time that is usually zero, hlc.Never, or close to base.
func encodeNear(w *wire.Writer, base, at hlc.Timestamp) {
	switch at {
	case 0:
		w.Byte(nearZero)
	case hlc.Never:
		w.Byte(nearNever)
	case base:
		w.Byte(nearSame)
	default:
		w.Byte(nearOffset)
		w.Int(int64(at - base))
	}
}

func decodeNear(r *wire.Reader, base hlc.Timestamp) hlc.Timestamp {
	switch r.Byte() {
	case nearZero:
		return 0
	case nearNever:
		return hlc.Never
	case nearSame:
		return base
	case nearOffset:
		return base + hlc.Timestamp(r.Int())
	}
	r.Fail()
	return 0
}

// encode writes each beside the one before it, since they are usually equal.
func (s *Stamps) encode(w *wire.Writer, base hlc.Timestamp) {
	for _, stamp := range s {
		encodeNear(w, base, stamp)
		base = stamp
	}
}

func decodeStamps(r *wire.Reader, base hlc.Timestamp) (s Stamps) {
	for origin := range s {
		s[origin] = decodeNear(r, base)
		base = s[origin]
	}
	return s
}
