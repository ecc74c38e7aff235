package changelog

import (
	"slices"
	"time"
)

const (
	// mostPeriodsRead bounds those that a log remembers. Each can cost one more entry for every key.
	mostPeriodsRead = 16
	// readerPatience is how long one is remembered after its last use.
	readerPatience = Position(10 * time.Minute)
)

// periodRead is a period in which a reader is behind. A pass does not merge it with the next, which would put off the
// keys that the reader has yet to get until it had had the others again. To forget one loses no change.
type periodRead struct{ after, through, usedAt Position }

// noteReader keeps the periods in the order of their last use.
func (l *Log) noteReader(after Position) {
	read := periodRead{after: after, through: (after + 1) | (1<<periodBits(after, l.recentAfter) - 1)}
	if index := slices.IndexFunc(l.periodsRead, func(p periodRead) bool { return p.after <= after && after < p.through }); index >= 0 {
		read = l.periodsRead[index]
		l.periodsRead = slices.Delete(l.periodsRead, index, index+1)
	} else if len(l.periodsRead) == mostPeriodsRead {
		l.periodsRead = slices.Delete(l.periodsRead, 0, 1)
	}
	read.usedAt = l.recentAfter
	l.periodsRead = append(l.periodsRead, read)
}

// readersEnds returns the ends of the periods that are being read.
func (l *Log) readersEnds() (ends []Position) {
	for _, read := range l.periodsRead {
		if l.recentAfter-read.usedAt <= readerPatience {
			ends = append(ends, read.through)
		}
	}
	return ends
}
