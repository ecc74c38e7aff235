package node

import (
	"cmp"
	"maps"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Erasure is a lane's part in an erasure: a replica.Eraser for each of its replicas. Its methods are events of the lane.
type Erasure struct {
	node    *Node
	erasers map[*replica.Replica]*replica.Eraser
	// unwritten counts the stores that may have yet to write a deletion. It is nil while anything else is awaited.
	unwritten *int
	// Begun counts the erasers. If it grows, a replica has got rows that the work so far does not cover.
	Begun int
	// Marks is what a later try at this erasure should be given. It is the lane's own.
	Marks replica.ReplyMarks
}

// NewErasure returns one that has not begun. A lane may have only one at a time.
// It takes the Marks of any earlier try, among which may be other lanes'.
func NewErasure(lane *Node, earlier replica.ReplyMarks) *Erasure {
	e := &Erasure{node: lane, Marks: replica.ReplyMarks{}}
	maps.Copy(e.Marks, earlier)
	return e
}

// dropOutdatedMarks also drops those of other lanes.
func (e *Erasure) dropOutdatedMarks() {
	kept := replica.ReplyMarks{}
	for _, held := range e.node.held {
		held.KeepMarks(e.Marks, kept)
	}
	clear(e.Marks)
	maps.Copy(e.Marks, kept)
}

// Step says what the erasure waits for. That is empty while no live row of the lane's has a value that was gone at the first step.
func (e *Erasure) Step() (obstacle status.Obstacle) {
	n := e.node
	if n.Peers.Version() < version.Fifth {
		return status.Upgrade
	}
	if len(n.leftovers) > 0 {
		obstacle = status.Repair
	}
	e.dropOutdatedMarks()
	earlier, searching := e.erasers, false
	e.erasers = make(map[*replica.Replica]*replica.Eraser, len(n.held))
	for _, held := range n.held {
		eraser := earlier[held]
		if eraser == nil || eraser.Disturbed() {
			eraser = replica.NewEraser(held, e.Marks)
			e.Begun++
		}
		switch {
		case eraser.Disturbed():
			obstacle = status.Repair
			continue
		case searching && eraser.Searching():
		default:
			obstacle = cmp.Or(obstacle, eraser.Step())
			searching = searching || eraser.Searching()
		}
		e.erasers[held] = eraser
	}
	if obstacle != "" {
		e.unwritten = nil
		return obstacle
	}
	return e.awaitStores()
}

// awaitStores is the last step, since a store purges only what its durable writes have deleted.
func (e *Erasure) awaitStores() status.Obstacle {
	if e.unwritten == nil {
		unwritten := new(2)
		e.unwritten = unwritten
		e.node.Log.Write(new(disk.Batch), func() { *unwritten-- })
		e.node.State.Write(new(disk.Batch), func() { *unwritten-- })
	}
	if *e.unwritten > 0 {
		return status.Checkpoint
	}
	return ""
}
