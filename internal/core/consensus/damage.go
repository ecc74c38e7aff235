package consensus

import (
	"encoding/binary"
	"errors"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// ErrState marks a failure to open a group that lies in the state store. Any other lies in the log store.
var ErrState = errors.New("the state store is at fault")

// A damaged member is not an empty one. What its machine has set aside may be the last copy of an entry, so the member
// is absent from every poll. It rejoins a leader as any member does, since a leader has all that was committed.
// Without a leader its group waits, until an operator gives the damaged copy up.
//
// The member keeps whichever store is sound:
//
//   - Without its log, it starts a new one from its last checkpoint.
//   - Without its state, it keeps the log, and mends itself with any member whose log meets its own: it takes the
//     entries before its base, and then that member's state. Two logs with a point in common are equal up to it, so it
//     ends as if it had restarted on an earlier checkpoint of its own, and is no longer damaged.
type damage struct {
	// lostLog is on disk, from the loss of the log store until the member next runs Raft.
	lostLog lostLog
	// lostState means that the log continues a state which is not here. Nothing of the log can be applied.
	lostState bool
	// unsaved counts the changes of lostLog that are not yet durable.
	unsaved int
}

type lostLog byte

const (
	logAwaited lostLog = iota + 1
	// logGivenUp also marks a log that is whole, but that a memento has shown to be an old one.
	logGivenUp
	// logNamed is no damage. It keeps Named of recovery.Check, and a release before version 5 takes it for logGivenUp.
	logNamed
)

func (d damage) any() bool { return d.lostState || d.lostLog == logAwaited || d.lostLog == logGivenUp }

func (g *Group) damaged() bool { return g.damage.lostLog == logAwaited || g.damage.lostState }

// ownDisk is g.proof.disk, but for damage. A log that starts from a checkpoint has gone back, whatever a memento or an operator says.
func (g *Group) ownDisk() recovery.Disk {
	if g.damage.any() {
		return recovery.Behind
	}
	return g.proof.disk
}

// findDamage comes between opening the log and loading the state.
func (g *Group) findDamage() {
	// The row is the prefix itself, which comes before all of the log's.
	if row, _ := g.Log.Get(g.prefix()); len(row) > 0 {
		g.damage.lostLog = lostLog(row[0])
	}
	if g.LogLost {
		g.noteLostLog(logAwaited)
	}
	if g.damage.lostLog != 0 && g.log.Last() == raftlog.Genesis && g.log.Generation() == 0 {
		g.continueCheckpoint()
	}
	// A member without its state may have saved the empty one since.
	saved, found := g.savedAt(g.log.Generation())
	g.damage.lostState = g.log.Base() != raftlog.Genesis && (!found || saved == raftlog.Genesis)
}

func (g *Group) noteLostLog(now lostLog) {
	if g.damage.lostLog == now {
		return
	}
	batch := new(disk.Batch)
	if g.damage.lostLog = now; now == 0 {
		batch.Delete(g.prefix())
	} else {
		batch.Put(g.prefix(), []byte{byte(now)})
	}
	g.damage.unsaved++
	g.Log.Write(batch, func() { g.damage.unsaved-- })
}

// savedAt returns where a generation stands, if it has a mark. One that is unreadable is left for restore to report.
func (g *Group) savedAt(generation uint64) (applied raftlog.Point, found bool) {
	row, found := g.State.Get(g.generation(generation).Sub(markRow).Prefix)
	saved, _ := decodeMark(row, g.Peers.Newest())
	return saved.applied, found
}

// continueCheckpoint starts the log from the latest generation that has a mark, which a download writes last.
func (g *Group) continueCheckpoint() {
	for _, generation := range g.latestGenerations() {
		if applied, found := g.savedAt(generation); found {
			g.log.Reset(applied, generation, g.writes.start(g.Clock.Elapsed()))
			return
		}
	}
}

// latestGenerations returns the last generation that has any rows, and the one before it.
func (g *Group) latestGenerations() []uint64 {
	var latest uint64
	g.State.Scan(disk.Prefixed(g.prefix()), disk.Descending, func(key, _ []byte) bool {
		latest = uint64(binary.BigEndian.Uint32(key[len(g.prefix()):]))
		return false
	})
	return []uint64{latest, max(latest, 1) - 1}
}

// GiveUpDamaged lets a damaged member be heard from, with whatever it can still use.
// A log that has no state must go too. It is sound, and may have the only copy of a write, so it is first set aside.
func (g *Group) GiveUpDamaged() {
	if g.givingUp = g.damage.lostState && !g.SetAsideAfter(g.asidesAtChange); g.givingUp || !g.damaged() {
		return
	}
	g.logger.Warn("going on without what was damaged, on an operator's word")
	g.takeNewID()
	g.noteLostLog(logGivenUp)
	if g.damage.lostState {
		// The next generation may have a download's rows, whose deletion is not yet durable. So this takes the one after.
		lost := g.generation(g.log.Generation())
		g.log.Reset(raftlog.Genesis, g.log.Generation()+2, g.writes.start(g.Clock.Elapsed()))
		g.writes.after(func() { g.discard(lost) })
		g.takeUpState()
	}
}

// mendFrom takes the next step with a member that has no leader either.
func (g *Group) mendFrom(source topology.NodeID, a recovery.Answer) {
	switch {
	case len(g.writes.waiting) > 0: // entries that were put before the base can be read only once they are durable
	case g.mendedBy(a.Applied):
		if g.startDownload(source, 0) {
			g.download.mending = true
		}
	case a.Applied.Index < g.log.Base().Index:
		g.send(source, earlierRequestMessage, g.log.Base().Encode)
	}
}

// mendedBy reports whether the state as of a point would leave the member with all that its log has: the log
// passes through the point, or ends before it in the same leader's term.
func (g *Group) mendedBy(applied raftlog.Point) bool {
	last := g.log.Last()
	return g.log.Holds(applied) || applied.Term == last.Term && last.Before(applied)
}

// onEarlierRequest sends some of the entries that lead up to a point.
func (g *Group) onEarlierRequest(from topology.NodeID, end raftlog.Point) {
	if g.log.Holds(end) && end != g.log.Base() && !g.damage.lostState {
		w := welcome{target: end}
		w.base, w.entries = g.log.UpTo(end.Index, 16*g.ChunkBytes)
		g.send(from, earlierMessage, w.encode)
	}
}

func (g *Group) onEarlier(_ topology.NodeID, w welcome) {
	if count := len(w.entries); g.damage.lostState && g.download == nil && count > 0 && pointOf(w.entries[count-1]) == g.log.Base() {
		g.log.Prepend(w.base, w.entries, g.writes.start(g.Clock.Elapsed()))
	}
}

// mend installs a downloaded state under the log, and not in its place.
func (g *Group) mend(snapshot mark) {
	base := g.log.Base()
	if !g.log.Holds(snapshot.applied) {
		base = snapshot.applied
	}
	g.log.Continue(base, g.log.Generation()+1, g.writes.start(g.Clock.Elapsed()))
	g.takeUpState()
	g.logger.Info("mended the log with another member's state", "index", snapshot.applied.Index)
	g.Counters["logs mended"]++
}

// takeUpState loads the generation that the log has just been made to continue.
func (g *Group) takeUpState() {
	old := g.generation(g.log.Generation() - 1)
	g.writes.after(func() { g.discard(old) })
	g.member.appends++
	g.noteWhenDurable()
	g.damage.lostState = false
	if err := g.restore(); err != nil {
		panic("consensus: a state that was just written is unreadable: " + err.Error())
	}
	g.findChanges()
}
