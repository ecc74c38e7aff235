package changelog

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// mostSeen bounds the keys that a pass remembers, to about 30 MB. The older changes of any others stay.
	mostSeen = 800_000
	// mostRewrittenBytes bounds the rows that wait for a checkpoint.
	mostRewrittenBytes = 4 << 20
	// abandonAfter is how long a pass waits to be tended. Its log may have been closed or replaced.
	abandonAfter = 5 * time.Second
)

// Compactor drops stored changes whose keys have later ones, so that a log grows with the keys that change, and not
// with how often they do. It works on one log at a time.
//
// A pass goes from the newest stored row to the oldest, and keeps only each key's last change in each period. It
// begins when as much has been added as the last one left, so its cost is a fixed multiple of that of adding.
// It may stop after any step. Its rows are written by the log's checkpoints, so a reader sees all of a step or none.
type Compactor struct {
	pass     *pass
	tendedAt time.Duration
}

type pass struct {
	log *Log
	// reading means that a step is under way in the background, and owns the fields below.
	reading bool

	seen        map[keyed.Digest]Position // of each key, the earliest change that has been kept
	before      Position                  // the rows that end before this have yet to be read
	newest      Position
	keptBytes   int
	readersEnds []Position
}

// rewrite replaces the rows that end from first up to, but not at, before.
type rewrite struct {
	first, before Position
	rows          []row
}

// Tend starts a step of about stepBytes, if a log needs one and no other is being compacted.
// It must be called regularly for every log. A nil one needs nothing.
func (c *Compactor) Tend(l *Log, store disk.Store, stepBytes int, now time.Duration) {
	if c.pass != nil && now-c.tendedAt > abandonAfter {
		c.pass = nil
	}
	if c.pass == nil && l != nil && l.needsPass(stepBytes) {
		c.pass = &pass{log: l, seen: map[keyed.Digest]Position{}, newest: l.recentAfter, before: l.recentAfter + 1}
		l.addedBytes = 0
	}
	p := c.pass
	if p == nil || p.log != l {
		return
	}
	c.tendedAt = now
	switch {
	case p.reading || l.rewrittenBytes >= mostRewrittenBytes:
	case p.before == 0:
		l.compactedBytes = p.keptBytes
		c.pass = nil
	default:
		c.startStep(store, stepBytes)
	}
}

// needsPass waits for the last one's rows to be durable. A step that read the old rows could end inside a new one.
func (l *Log) needsPass(leastBytes int) bool {
	return l.addedBytes >= max(leastBytes, l.compactedBytes) && len(l.rewrites) == 0 && !l.savingRewrites
}

func (c *Compactor) startStep(store disk.Store, stepBytes int) {
	p := c.pass
	var made rewrite
	var changed bool
	p.reading, p.readersEnds = true, p.log.readersEnds()
	disk.ScanLater(store, func() { made, changed = p.step(stepBytes) }, func() {
		p.reading = false
		if changed && c.pass == p { // or another pass may have read the same rows
			p.log.rewrites = append(p.log.rewrites, made)
			p.log.rewrittenBytes += sizeOf(made.rows)
		}
	})
}

// step reads only the store, so it may run in the background. Changed means that it dropped something.
func (p *pass) step(stepBytes int) (made rewrite, changed bool) {
	made.before = p.before
	stored := p.readBack(stepBytes)
	made.first = p.before
	kept, names := p.thin(stored)
	for _, c := range kept {
		if len(made.rows) == 0 || len(made.rows[len(made.rows)-1].packed) >= rowBytes {
			made.rows = append(made.rows, row{})
		}
		made.rows[len(made.rows)-1].add(c.at, names[c.key])
	}
	p.keptBytes += sizeOf(made.rows)
	return made, len(kept) < len(stored)
}

// thin takes changes from the newest back, and returns those that stay, in order, with the names of their keys.
func (p *pass) thin(stored []storedChange) (kept []change, names [][]byte) {
	changes, numbers := make([]change, 0, len(stored)), map[keyed.Digest]int32{}
	for _, c := range stored {
		digest := p.log.hashKey.Digest(c.key)
		number, met := numbers[digest]
		if !met {
			number = int32(len(names))
			numbers[digest], names = number, append(names, c.key)
		}
		changes = append(changes, change{at: c.at, key: number, superseded: !p.needs(c.at, digest)})
	}
	slices.Reverse(changes)
	return thin(changes, len(names)), names
}

type storedChange struct {
	at  Position
	key []byte
}

// readBack returns the changes in the next rows, newest first, and moves the pass beyond them.
func (p *pass) readBack(stepBytes int) (changes []storedChange) {
	space := p.log.space
	rows := disk.Span{Start: rowKey(space, 0), End: rowKey(space, p.before)}
	p.before = 0
	space.Scan(rows, disk.Descending, func(_, packed []byte) bool {
		first := len(changes)
		readRow(bytes.Clone(packed), 0, func(at Position, key []byte) bool {
			changes = append(changes, storedChange{at, key})
			return true
		})
		slices.Reverse(changes[first:])
		p.before = changes[len(changes)-1].at // not the row's name, or the next step could meet this one's rows
		stepBytes -= len(packed)
		return stepBytes > 0
	})
	return changes
}

// needs reports whether a change is its key's last in a period, as far as the pass remembers.
func (p *pass) needs(at Position, key keyed.Digest) bool {
	later, seen := p.seen[key]
	parts := func(end Position) bool { return at <= end && end < later }
	if seen && samePeriod(at, later, p.newest) && !slices.ContainsFunc(p.readersEnds, parts) {
		return false
	}
	if seen || len(p.seen) < mostSeen {
		p.seen[key] = at
	}
	return true
}

// samePeriod reports whether a later change may stand for an earlier. If any could, a busy key would keep ahead of a
// reader who never catches up. Periods are aligned, and double in length as their age does. So a change is put off ever
// more rarely, which lets any reader reach it, and a key's entries grow only with the logarithm of the log's age.
func samePeriod(earlier, later, newest Position) bool {
	lengthBits := periodBits(later, newest)
	return earlier>>lengthBits == later>>lengthBits
}

// periodBits returns the logarithm of the length of a position's period.
func periodBits(at, newest Position) int {
	const leastBits = 34 // about 17 s, since a position counts nanoseconds
	return max(leastBits, bits.Len64(uint64(newest-at)))
}

// saveRewrites leaves out the rows that end by unwanted, which may have been deleted since they were read.
func (l *Log) saveRewrites(batch *disk.Batch, unwanted Position) {
	for _, made := range l.rewrites {
		batch.DeleteSpan(disk.Span{Start: rowKey(l.space, made.first), End: rowKey(l.space, made.before)})
		for _, kept := range made.rows {
			if kept.last > unwanted {
				batch.Put(rowKey(l.space, kept.last), kept.packed)
			}
		}
	}
	l.savingRewrites = len(l.rewrites) > 0
	l.rewrites = nil
	l.rewrittenBytes = 0
}
