package console

import (
	"cmp"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	// A pace is taken over this many changes. That is half a minute of a copy, and all of a long series of moves.
	keptChanges = 30
	// stuckAfter outlasts the pause between two of a snapshot's writes to the disk.
	stuckAfter = 15 * time.Second
)

// moves is what a map has yet to do.
type moves struct {
	replicas int // that are moving, or will
	rounds   int // in which they go, since a node takes one at a time
}

// foreseeMoves plays the cluster's own plan to its end, or as far as is quick.
func foreseeMoves(layout *topology.Map) (ahead moves) {
	const mostShardsPlanned = 100_000
	layout = layout.Clone()
	for range mostShardsPlanned / len(layout.Shards) {
		moving := 0
		for index := range layout.Shards {
			moving += len(layout.Shards[index].Leaving)
			layout.Shards[index].Leaving = nil
		}
		if moving == 0 {
			break
		}
		ahead.replicas += moving
		ahead.rounds++
		placement.Improve(layout)
	}
	return ahead
}

// trends follows what is left of each task while somebody is looking.
type trends struct {
	at     time.Time
	byTask map[string]*trend
}

type trend struct {
	changes []change // oldest first
	peak    float64
}

type change struct {
	at   time.Time
	left float64
}

// estimate returns the tasks with their times left, after one for the moves if there are any.
func (t *trends) estimate(ahead moves, tasks []task, now time.Time) []task {
	earlier := t.byTask
	if now.Sub(t.at) > forgetAfter {
		earlier = nil
	}
	*t = trends{now, map[string]*trend{}}
	if ahead.replicas > 0 {
		tasks = slices.Insert(tasks, 0, task{What: "Shards move", Unit: inReplicas, Left: float64(ahead.replicas)})
	}
	for index := range tasks {
		followed := earlier[tasks[index].What]
		if followed == nil {
			followed = new(trend)
		}
		t.byTask[tasks[index].What] = followed
		followed.apply(&tasks[index], now)
	}
	if ahead.replicas > 0 && tasks[0].SecondsLeft == 0 {
		judgeBySnapshots(&tasks[0], ahead.rounds, tasks[1:])
	}
	return tasks
}

func (t *trend) apply(work *task, now time.Time) {
	if work.Left == 0 {
		return
	}
	if len(t.changes) == 0 || t.changes[len(t.changes)-1].left != work.Left {
		t.changes = append(t.changes[max(len(t.changes)-keptChanges, 0):], change{now, work.Left})
	}
	t.peak = max(t.peak, work.Left)
	if work.Unit != inBytes { // only those have a known total
		work.Done = t.peak - work.Left
	}
	first := t.changes[0]
	last := t.changes[len(t.changes)-1]
	// A lag grows until its cut heals, so the pace is taken from the highest point.
	highest := slices.MaxFunc(t.changes, func(a, b change) int { return cmp.Compare(a.left, b.left) })
	fallen := highest.left - work.Left
	usualPause := last.at.Sub(first.at) / time.Duration(max(len(t.changes)-1, 1))
	switch {
	case now.Sub(last.at) > max(stuckAfter, 4*usualPause), fallen <= 0 && now.Sub(first.at) > stuckAfter:
		work.SecondsLeft = 0
		work.Stuck = true
	case fallen > 0 && work.SecondsLeft == 0:
		work.SecondsLeft = now.Sub(highest.at).Seconds() * work.Left / fallen
	}
}

// judgeBySnapshots is for moves of which none has ended lately. Each round then counts as long as the slowest copy.
func judgeBySnapshots(all *task, rounds int, tasks []task) {
	for _, work := range tasks {
		if work.snapshot && work.SecondsLeft > 0 {
			whole := work.SecondsLeft * (work.Done + work.Left) / work.Left
			all.SecondsLeft = max(all.SecondsLeft, work.SecondsLeft+float64(rounds-1)*whole)
			all.Stuck = false
		}
	}
}
