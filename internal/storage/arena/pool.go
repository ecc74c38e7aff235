package arena

import (
	"sync"
	"sync/atomic"
)

// Pool lets several arenas share their budgets, though each has a goroutine of its own. Those that are short of space
// most often get the most, so that an entry lasts about as long in each as it would in one large arena.
//
// Budget moves a segment at a time, with its memory, so together they never have more than they began with.
// Each keeps at least half of its own. The zero Pool is ready.
type Pool struct {
	mutex   sync.Mutex
	members []*member
	// These count segments: all the members' own, those of them that may move, and the shortages since the shares were set.
	total, movable, shortages int
	// spare has been given up by one member, and not yet taken by another.
	spare []*byte
}

// member is an arena's part in a pool. All but turnover count segments.
type member struct {
	pool  *Pool
	least int
	share atomic.Int64
	// The pool's mutex guards these. Turnover is a moving average of shortages.
	shortages, turnover int

	// giving means that the arena has cut its budget by a segment, and has yet to hand that over.
	giving bool
}

// Join must come before any of the pool's arenas is used. It leaves out one that is too small for whole segments.
func (p *Pool) Join(a *Arena) {
	if a.segmentSize < SegmentBytes {
		return
	}
	own := a.budget / SegmentBytes
	a.member = &member{pool: p, least: own - own/2}
	a.member.share.Store(int64(own))
	p.members = append(p.members, a.member)
	p.total += own
	p.movable += own / 2
}

// noteShortage takes a segment that was emptied for want of space. The shares follow those of about the last two laps.
func (m *member) noteShortage() {
	const periodsInLap, smoothing, unit = 8, 16, 256
	p := m.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.shortages++
	if p.shortages++; p.shortages*periodsInLap < p.total {
		return
	}
	p.shortages = 0
	turnover := 0
	for _, each := range p.members {
		each.turnover += (unit*each.shortages - each.turnover) / smoothing
		each.shortages = 0
		turnover += each.turnover
	}
	for _, each := range p.members {
		each.share.Store(int64(each.least + p.movable*each.turnover/max(turnover, 1)))
	}
}

// rebalance takes one step towards the arena's share.
func (a *Arena) rebalance() {
	m := a.member
	switch has, share := a.budget/SegmentBytes, int(m.share.Load()); {
	case m.giving && len(a.queue) <= has:
		m.giving = false
		m.pool.put(a.giveUpSegment())
	case m.giving:
	case has > share:
		m.giving = true
		a.budget -= SegmentBytes
	case has < share:
		if memory := m.pool.take(); memory != nil {
			a.budget += SegmentBytes
			a.addSegment(memory)
		}
	}
}

func (p *Pool) put(memory *byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spare = append(p.spare, memory)
}

func (p *Pool) take() (memory *byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.spare) - 1; last >= 0 {
		memory, p.spare = p.spare[last], p.spare[:last]
	}
	return memory
}
