package stream

import (
	"math"
	"time"

	"github.com/quayside/tidemark/internal/core/regional"
)

const (
	// A write is slow after slowInCrowd on a node that has many clients to hold up, and otherwise after slowAlone.
	// Neither counts unless it is also twice as long as the node's writes took before the drain.
	slowInCrowd, slowAlone = 25 * time.Millisecond, 400 * time.Millisecond
	// The pause grows after an interval in which more than one write in slowShare was slow.
	paceInterval, slowShare = 100 * time.Millisecond, 8
	// The pauses are between two chunks of one stream. A drain begins gently, since what it takes in must also be revealed.
	leastPause, firstPause, longestPause = 20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond
	// Cheaper work waits for a share of the pause, which may grow until even the cheapest waits for longestPause.
	mostPause = longestPause * storedPerPause / (256 << 10)
	// However slow the writes, a stream goes in this many times as fast as it was written, so a drain ends.
	leastSpeed = 3
	// Turns may hold it to less, since a busy lane cannot reveal three times the usual writes and stay quick.
	leastSpeedInTurns = 2
	// Nobody waits for a fold, and it has the disk write several times its size. So beside a crowd, a stream pauses
	// for at least so long after a whole step. That begins at its most, and falls only while writes are nearly as quick as usual.
	leastFoldPause, mostFoldPause = 25 * time.Millisecond, 125 * time.Millisecond
	// A batch belongs to a backlog if it is this old. A drain is over, and so are writes, after as long without any.
	paceMemory = time.Second
)

// Pace is how fast a node's leaders take backlogs into their logs. It gives way to the node's own causal and eventual
// writes. Those pass through leaders and followers all over the region, so they show whichever core or disk a drain is
// straining. The frontier waits for every shard, so one node that slows down slows the revealing on all of them.
//
// Every kind of catching up goes by the one pause, in proportion to its cost: batches, spans, their fold and the
// replay of strong logs. A kind that did not would take all that the others gave up.
type Pace struct {
	pause          time.Duration
	usual          time.Duration // how long a write takes outside a drain
	answered, slow int           // in this interval
	delayed        int           // those of them that took twice as long as usual
	foldPause      time.Duration
	adjustedAt     time.Duration

	drainingUntil, writingUntil, untimedUntil, crowdedUntil time.Duration

	turns turns
	// foldsFreeAt ends the queue of folds. Each has one place in it.
	foldsFreeAt time.Duration
}

// NoteClient says that a request which is not timed here has needed the core. That is a read, as the first of each key is
// during a fold, or a write that another node took.
func (p *Pace) NoteClient(now time.Duration) { p.untimedUntil = now + paceMemory }

// Note takes the time that a causal or eventual write needed, and whether the node is busy or has a crowd of requests.
func (p *Pace) Note(took time.Duration, crowded bool, now time.Duration) {
	if crowded {
		p.crowdedUntil = now + paceMemory
	}
	if p.writingUntil = now + paceMemory; now >= p.drainingUntil {
		const smoothing = 256
		p.usual += (min(took, slowAlone) - p.usual) / smoothing
		p.pause, p.answered, p.slow, p.adjustedAt = firstPause, 0, 0, now
		p.foldPause, p.delayed = mostFoldPause, 0
		return
	}
	if p.answered++; took > 2*p.usual && (took > slowAlone || crowded && took > slowInCrowd) {
		p.slow++
	}
	if took > 2*p.usual {
		p.delayed++
	}
	passed := now - p.adjustedAt
	if passed < paceInterval {
		return
	}
	if p.slow*slowShare > p.answered {
		p.pause = min(max(p.pause*3/2, leastPause), mostPause)
	} else {
		p.pause -= p.pause * min(passed, paceMemory) / paceMemory
	}
	p.adjustFoldPause()
	p.answered, p.slow, p.delayed, p.adjustedAt = 0, 0, 0, now
}

func (p *Pace) adjustFoldPause() {
	const delayedShare = 4
	if p.delayed*delayedShare > p.answered {
		p.foldPause += p.foldPause / 4
	} else {
		p.foldPause -= p.foldPause / 16
	}
	p.foldPause = min(max(p.foldPause, leastFoldPause), mostFoldPause)
}

// share notes that a drain goes on, and returns the pause after size bytes of a kind of work, of which perPause are
// worth a whole one.
func (p *Pace) share(size, perPause int, now time.Duration) time.Duration {
	p.drainingUntil = now + paceMemory
	if now >= p.writingUntil {
		return 0
	}
	return min(p.pause*time.Duration(size)/time.Duration(perPause), longestPause)
}

// after returns how long a stream must wait after a batch of a backlog, which took so long to write.
func (p *Pace) after(size, chunkBytes int, took, now time.Duration) time.Duration {
	return min(p.share(min(size, chunkBytes), chunkBytes, now), took/leastSpeed)
}

// turn returns how long a stream must wait, after some work, for the other streams of a busy lane to have theirs.
// Took is as in after.
func (p *Pace) turn(cost, took, now time.Duration) time.Duration {
	if !p.crowded(now) {
		return 0
	}
	return min(p.turns.take(cost, now), took/leastSpeedInTurns)
}

// crowded reports whether the lane is busy with clients, whom any long piece of work would hold up.
func (p *Pace) crowded(now time.Duration) bool { return now < p.crowdedUntil }

// What a pause between two chunks of batches is worth in other work. Storing a span costs the core next to
// nothing, and folding it costs about a third of what replaying as many bytes does.
const storedPerPause, foldedPerPause = 2 << 20, 768 << 10

// afterSpanPart is after for a part of a span. DiskDelay is how long a write to the node's log now takes.
//
// Storing gives way to that too, even with no clients. Leaders whose disks it swamped would hand over their logs, and
// their successors would have to merge their spans again.
func (p *Pace) afterSpanPart(size int, took, diskDelay, now time.Duration) time.Duration {
	const storedPerDelay = 128 << 10
	forDisk := min(diskDelay*time.Duration(size)/storedPerDelay, longestPause)
	return min(max(p.share(size, storedPerPause, now), forDisk), took/leastSpeed)
}

// foldStep returns how much the cursor's next command should fold, and how long the one after it must wait.
// Steps are small while there are clients to hold up. A span is in the order of its keys, so its next rows are mostly like the last.
func (p *Pace) foldStep(chunkBytes, stintRows int, last regional.FoldStep, now time.Duration) (size int, pause time.Duration) {
	const rowsInCrowd, usualRowBytes = 256, 32
	rowBytes := max(last.Bytes/max(last.Rows, 1), usualRowBytes)
	size = min(chunkBytes/4, stintRows*rowBytes)
	if !p.hasClients(now) {
		size = min(2*chunkBytes, 4*stintRows*rowBytes) // the first client to come waits behind it
	}
	if p.crowded(now) {
		size = min(size, rowsInCrowd*rowBytes)
		pause = p.foldPause * time.Duration(size) / time.Duration(max(chunkBytes/4, 1))
	}
	return size, max(pause, p.share(size, foldedPerPause, now), p.turn(toFold(size, size/rowBytes), math.MaxInt64, now))
}

// afterFoldStep returns how long a fold must wait after a step that took so long, from its submission until it was applied.
// The clients' writes in that log have waited for it, and in the others for its reads. So beside any clients a lane's folds
// take turns, and get a share of the time by what they really cost. That is far more for cold keys, or on a machine that is full.
//
// The share is a third, and falls to a fifteenth while writes are delayed. Unless a fold is awaited it has no least speed, since
// those of all shards would add up to more than a disk can read. But a log whose commits are slow for another reason must get on too.
func (p *Pace) afterFoldStep(took time.Duration, awaited bool, now time.Duration) time.Duration {
	const mostCounted = 200 * time.Millisecond
	if !p.hasClients(now) {
		return 0
	}
	took = min(max(took, 0), mostCounted)
	if awaited {
		return p.turns.take(took, now)
	}
	cost := laneShare * took
	if now < p.writingUntil {
		cost = time.Duration(float64(cost) * float64(max(p.foldPause, leastFoldPause)) / float64(leastFoldPause))
	}
	p.foldsFreeAt = max(p.foldsFreeAt, now) + cost
	return p.foldsFreeAt - now
}

func (p *Pace) hasClients(now time.Duration) bool { return now < max(p.writingUntil, p.untimedUntil) }

// ReplayDivisor returns by how much to divide what strong logs that are far behind may apply in one turn.
func (p *Pace) ReplayDivisor(now time.Duration) int {
	const mostDivisor = 8 // which still gains on a flash sale
	divisor := 1 + int(p.share(1, 1, now)/(2*leastPause))
	if p.crowded(now) {
		return mostDivisor
	}
	return min(divisor, mostDivisor)
}
