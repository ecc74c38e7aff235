package runs

import (
	"sync"
	"time"
)

// tuning is the sizes and times that tests scale down.
type tuning struct {
	// blockBytes makes most blocks, with their seal and first name, fit a read of 4 KiB.
	blockBytes int
	// fanIn runs of one tier are merged into one of the next.
	fanIn int
	// A merge makes pieces of about a 32nd of the table, within these bounds. They bound the room that it takes meanwhile.
	leastPieceBytes, mostPieceBytes int64
	// A smaller file is not added to a base, even if it follows it.
	leastAppendedBytes int64
	// Less garbage than leastWasteBytes is never worth a merge at once.
	leastWasteBytes int64
	// leastWeeded is the weight of dead rows that a scan may have to pass at one place, beyond a multiple of the live ones.
	leastWeeded int64
	// patience is how long muchWaste waits.
	patience time.Duration
	// surveyInterval is the least time between two surveys of a table.
	surveyInterval time.Duration
}

var usualTuning = tuning{
	blockBytes: 3500, fanIn: 8, leastPieceBytes: 8 << 20, mostPieceBytes: 256 << 20, leastAppendedBytes: 256 << 10,
	leastWasteBytes: 1 << 20, leastWeeded: 512 << 10, patience: 5 * time.Minute, surveyInterval: 15 * time.Second,
}

// A table's waste is its garbage, or all that lies above its base if that is more. To merge the whole table frees
// that, and costs what is left. So the smaller the waste's share, the longer the store waits.
const (
	// This much garbage is freed at once, for half a byte written for each. A table that has only grown can wait.
	mostlyGarbage = 2.0 / 3
	// This much costs four bytes for each, and waits for tuning.patience. That is nothing to a large table,
	// and spares a small and busy one from being rewritten every few checkpoints.
	muchWaste = 1.0 / 5
	// A full disk needs the room whatever it costs, but less garbage than this could not be told from none.
	someGarbage = 1.0 / 16
)

// planner chooses the steps of merges. A table has one at a time.
type planner struct {
	tuning
	mutex sync.Mutex
	notes map[string]*note // by table
	// diskFull is the owner's latest word.
	diskFull bool
	// cramped halves the pieces so many times, after steps have run out of room.
	cramped int
}

// note is what the planner remembers of a table.
type note struct {
	busy bool
	// wastefulSince is when the waste reached muchWaste, or zero.
	wastefulSince time.Time
	// The last survey found garbageBytes among surveyedBytes.
	garbageBytes, surveyedBytes int64
	surveyed                    *table // only compared, and nil if a survey is needed
	surveyedAt                  time.Time
	// wholeMerges counts the steps of merges into the base, each of which outdates a survey.
	wholeMerges int
	suspects    suspects
	// weeded means that the last step was one of weeding.
	weeded bool
}

func (p *planner) noteOf(t *table) *note { return p.noteAt(t.Start) }

func (p *planner) noteAt(prefix []byte) *note {
	own := p.notes[string(prefix)]
	if own == nil {
		own = new(note)
		p.notes[string(prefix)] = own
	}
	return own
}

// forgetDropped keeps the notes as few as the tables.
func (p *planner) forgetDropped(v *version) {
	for prefix, own := range p.notes {
		if _, found := findTable(v.tables, []byte(prefix)); !found && !own.busy {
			delete(p.notes, prefix)
		}
	}
}

// urgency orders steps. Runs slow every search, so merging them comes first.
type urgency float64

const (
	toBeginWhole    urgency = 1 // and the share of waste
	toContinueWhole urgency = 3
	toWeed          urgency = 3.5
	toMergeTier     urgency = 4 // and the number of runs
)

// choose returns the most urgent step, with its table held. The caller must then call finish.
// It takes the version only under the mutex, or it might plan from a table as it was before the last step.
func (p *planner) choose(hold func() *version, purges uint64, now time.Time) (best step, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	v := hold()
	defer v.release()
	var most urgency
	weeds := false
	for _, each := range v.tables {
		next, urgent := p.stepFor(v, each, purges, now)
		own := p.noteOf(each)
		// Weeding takes turns with a table's merges, so that neither can starve the other. It frees no room for certain.
		mayWeed := own.suspects.bytes > 0 && (urgent == 0 || !own.weeded) && !p.diskFull &&
			v.converted(each) && each.runs[0].tier != heldTier
		if mayWeed {
			next, urgent = step{table: each}, max(urgent, toWeed)
		}
		if urgent > most && !own.busy {
			best, most, weeds = next, urgent, mayWeed
		}
	}
	if most == 0 {
		return step{}, false
	}
	best.table.hold()
	best.bottom = best.position == 0 && v.converted(best.table)
	best.pieceBytes = max(1, p.pieceBytes(bytesOf(best.table.runs...))>>p.cramped)
	own := p.noteOf(best.table)
	own.busy, own.weeded = true, weeds
	if weeds {
		best.suspects = own.suspects.take()
	}
	return best, true
}

func (t tuning) pieceBytes(tableBytes int64) int64 {
	return min(max(tableBytes/32, t.leastPieceBytes), t.mostPieceBytes)
}

func (p *planner) finish(done step) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own := p.noteOf(done.table)
	own.busy = false
	if done.output.tier == baseTier {
		*own = note{surveyedAt: own.surveyedAt, wholeMerges: own.wholeMerges + 1, suspects: own.suspects}
	}
	done.table.release()
}

// noteRoom is told of each step whether it had room enough.
func (p *planner) noteRoom(enough bool) {
	const mostCramped = 8
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !enough {
		p.cramped = min(p.cramped+1, mostCramped)
	} else if !p.diskFull {
		p.cramped = max(p.cramped-1, 0)
	}
}

// stepFor returns a table's next step, or no urgency if it needs none.
func (p *planner) stepFor(v *version, t *table, purges uint64, now time.Time) (step, urgency) {
	if t.runs[0].tier == heldTier {
		return step{}, 0
	}
	unfinished, free := t.unfinished()
	above := t.runs[free:]
	mayMergeWhole := unfinished < 0 && v.converted(t)
	start, tierDue := p.dueTier(above)
	if mayMergeWhole {
		share, due := p.wholeDue(t, purges, now)
		// If the tiers are as large as the base, it costs little more to take that too.
		if due || (tierDue && bytesOf(above[start:start+p.fanIn]...) >= bytesOf(t.runs...)/2) {
			whole := step{table: t, first: true, output: run{tier: baseTier, inputs: len(t.runs), purges: purges}}
			if tierDue {
				return whole, toMergeTier + urgency(len(t.runs))
			}
			return whole, toBeginWhole + urgency(share)
		}
	}
	switch {
	case tierDue:
		output := run{tier: min(above[start].tier+1, heldTier-1), inputs: p.fanIn}
		return step{table: t, first: true, position: free + start, output: output}, toMergeTier + urgency(len(t.runs))
	case unfinished < 0:
		return step{}, 0
	case t.runs[unfinished].tier == baseTier:
		return step{table: t, position: unfinished, output: t.runs[unfinished]}, toContinueWhole
	}
	return step{table: t, position: unfinished, output: t.runs[unfinished]}, toMergeTier + urgency(len(t.runs))
}

// unfinished returns the position of the newest run that is still being made, or -1, and that of the first run above its inputs.
func (t *table) unfinished() (position, free int) {
	for position = len(t.runs) - 1; position >= 0; position-- {
		if inputs := t.runs[position].inputs; inputs > 0 {
			return position, position + 1 + inputs
		}
	}
	return -1, 0
}

// dueTier finds the oldest fanIn runs of the lowest tier that has so many together.
func (t tuning) dueTier(runs []run) (start int, due bool) {
	for end := len(runs); end > 0; end = start {
		start = end - 1
		for start > 0 && runs[start-1].tier == runs[start].tier {
			start--
		}
		if end-start >= t.fanIn && runs[start].tier != baseTier {
			return start, true
		}
	}
	return 0, false
}

// overdueRuns counts those beyond a full tier's, apart from a merge's inputs.
func (t tuning) overdueRuns(of *table) (count int) {
	var perTier [baseTier + 1]int
	for position := 0; position < len(of.runs); position += 1 + of.runs[position].inputs {
		tier := of.runs[position].tier
		if perTier[tier]++; perTier[tier] > t.fanIn {
			count++
		}
	}
	return count
}

// wholeDue reports whether to merge all of a table into a new base, and the share of it that is waste.
func (p *planner) wholeDue(t *table, purges uint64, now time.Time) (share float64, due bool) {
	own, total := p.noteOf(t), bytesOf(t.runs...)
	// What a table has shrunk by was garbage.
	garbage := own.garbageBytes - max(0, own.surveyedBytes-total)
	waste := max(garbage, total-bytesOf(t.runs[0]))
	share = float64(waste) / float64(total)
	// A copy leaves a file for every few pages.
	fragmented := int64(t.runs[0].fileCount()) > 32+8*total/p.pieceBytes(total)
	switch {
	case share < muchWaste*2/3 && !fragmented: // one low estimate does not end the wait
		own.wastefulSince = time.Time{}
	case (share >= muchWaste || fragmented) && own.wastefulSince.IsZero():
		own.wastefulSince = now
	}
	switch {
	case t.runs[0].purges < purges:
		return 1, true // or tables that are always wasteful would always go first
	case p.diskFull:
		return share, garbage >= max(p.leastWasteBytes/4, int64(someGarbage*float64(total)))
	case garbage >= max(p.leastWasteBytes, int64(mostlyGarbage*float64(total))):
		return share, true
	}
	return share, (share >= muchWaste || fragmented) && now.Sub(own.wastefulSince) >= p.patience
}

// debt returns the size of the tables that are being merged whole or are due for it, and the most runs that any has overdue.
func (p *planner) debt(v *version, purges uint64, now time.Time) (wholeBytes int64, overdueRuns int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.forgetDropped(v)
	for _, each := range v.tables {
		next, urgent := p.stepFor(v, each, purges, now)
		if (urgent > 0 && next.output.tier == baseTier) || (each.runs[0].inputs > 0 && each.runs[0].tier == baseTier) {
			wholeBytes += bytesOf(each.runs...)
		}
		overdueRuns = max(overdueRuns, p.overdueRuns(each))
	}
	return wholeBytes, overdueRuns
}
