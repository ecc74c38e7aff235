package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A checkpoint starts early once about this much has changed, to bound memory.
// At twice as much, applying waits for the disk.
const checkpointBytes = 16 << 20

// mostPatience bounds the time over which a checkpoint is spread. It is far short of what counts as a slow disk.
const mostPatience = time.Second

// While this much of all a node's groups together waits for the disk, none of them applies more.
const mostSavingBytes = 256 << 20

// While all of a node's groups together have more unsaved than this, each that has a mebibyte starts its checkpoint.
// Otherwise a node's memory would grow by checkpointBytes with every shard that it holds.
const mostUnsavedMiB = 96

// The parts of a generation, which is one complete copy of the group's state.
const (
	markRow      = 'a' // where in the log the copy stands
	machineSpace = 'b'
	piecesSpace  = 'c'
	// A snapshot leaves out the rest.
	archiveSpace = 'd'
	bookmarkRow  = 'e' // how far a download has come
	// disk.HeldFiles comes next.
)

type checkpoints struct {
	saved          uint64 // the index applied as of the latest checkpoint
	begunAt, dueAt time.Duration
	extraBytes     int // how much more than checkpointBytes must change before the next one, or less if negative
	keepUntil      time.Duration
	keptBytes      int  // of the log, just after the latest one
	oneIsFarBehind bool // as of then, a member lacked half as much as the log may hold
	unsavedBytes   int
	countedMiB     int // its part of Disk.unsavedMiB
	saving         bool
	writing, held  int  // the size of the checkpoint that is being saved; that, and what is due behind it
	hasPieces      bool // on disk, of any command
	savedPieces    int  // how many of the present command's are
	// waiting is those who want a view as of a checkpoint not yet started.
	waiting []func(view disk.View, generation uint64, mark []byte)
}

func (g *Group) unsaved() int { return max(g.checkpoints.unsavedBytes, g.config.Machine.Unsaved()) }

func (g *Group) checkpointOverdue() bool {
	return (g.checkpoints.saving && g.unsaved() > 2*checkpointBytes) || g.Disk.savingBytes.Load() > mostSavingBytes
}

// noteSaving keeps the node's total. A group counts only while the disk has a write of its own to answer.
func (g *Group) noteSaving() {
	c, held := &g.checkpoints, 0
	if c.writing > 0 {
		held = c.writing + max(0, g.unsaved()-checkpointBytes)
	}
	if held != c.held {
		g.Disk.savingBytes.Add(int64(held - c.held))
		c.held = held
	}
}

// countUnsaved keeps the node's total. It is in large units, so that lanes seldom write to it.
func (g *Group) countUnsaved() {
	c, unsavedMiB := &g.checkpoints, 0
	if !g.closed {
		unsavedMiB = g.unsaved() >> 20
	}
	if unsavedMiB != c.countedMiB {
		g.Disk.unsavedMiB.Add(int64(unsavedMiB - c.countedMiB))
		c.countedMiB = unsavedMiB
	}
}

// mark is the row that says what a generation holds.
type mark struct {
	version  version.Number
	applied  raftlog.Point
	voters   *raftpb.ConfState
	history  recovery.History
	placedBy uint64
	// committed means that the member knew applied to be committed.
	committed bool
	machine   []byte
}

func (m mark) encode(w *wire.Writer) {
	w.Byte(byte(Format.In(m.version)))
	m.applied.Encode(w)
	votersOf(m.voters).Encode(w)
	w.Bool(m.voters.GetAutoLeave())
	m.history.Encode(w)
	w.Uint(m.placedBy)
	w.Bool(m.committed)
	w.Raw(m.machine)
}

func decodeMark(row []byte, newest version.Number) (mark, error) {
	r := wire.NewReader(row)
	number, err := versionOfMark(r.Byte(), newest)
	if err != nil {
		return mark{}, err
	}
	m := mark{version: number, applied: raftlog.DecodePoint(r)}
	voters := recovery.DecodeVoters(r)
	m.voters = &raftpb.ConfState{Voters: voters.Incoming, VotersOutgoing: voters.Outgoing, AutoLeave: new(r.Bool())}
	m.history, m.placedBy, m.committed, m.machine = recovery.DecodeHistory(r), r.Uint(), r.Bool(), r.Rest()
	if len(m.machine) == 0 {
		m.machine = nil // a leftover that had saved no checkpoint gives the empty state
	}
	return m, r.Err()
}

func (g *Group) generation(number uint64) disk.Space {
	return generationSpace(g.State, g.config.Address, number)
}

func generationSpace(state disk.Reader, address peers.Address, number uint64) disk.Space {
	return disk.Space{Reader: state, Prefix: binary.BigEndian.AppendUint32(Prefix(address), uint32(number))}
}

// readMark returns that of a generation, which may have had no checkpoint.
func readMark(generation disk.Space, newest version.Number) (mark, error) {
	row, found := generation.Get(generation.Sub(markRow).Prefix)
	if !found {
		// Before its first recovery a group has one voter, which is nobody.
		nobody := &raftpb.ConfState{Voters: []uint64{uint64(topology.Nobody)}}
		return mark{version: version.First, applied: raftlog.Genesis, voters: nobody}, nil
	}
	return decodeMark(row, newest)
}

// CheckpointIn returns a function that reads the checkpoint which a new view of the state store has. That may be called outside the core.
func (g *Group) CheckpointIn(view disk.View) func() transfer.Frozen {
	generation, newest := generationSpace(view, g.config.Address, g.log.Generation()), g.Peers.Newest()
	return func() transfer.Frozen {
		written, _ := readMark(generation, newest) // this member wrote it
		return transfer.Frozen{View: view, Prefix: generation.Sub(machineSpace).Prefix, Header: written.machine}
	}
}

// These are places in the key of a row of the state store.
const logAt, partAt = 2, 7

// MachineRow returns whose a row of the state store is, and its name in the machine's space, or nil.
func MachineRow(rowKey []byte) (log peers.Channel, name []byte) {
	if len(rowKey) <= partAt || rowKey[partAt] != machineSpace {
		return 0, nil
	}
	return peers.Channel(rowKey[logAt]), rowKey[partAt+1:]
}

// restore loads the generation that the log continues.
func (g *Group) restore() error {
	g.dropArchive()
	g.dropKeptFiles()
	space := g.generation(g.log.Generation())
	current, err := readMark(space, g.Peers.Newest())
	if err != nil {
		return unreadable(err)
	}
	if !g.log.Holds(current.applied) && !g.damage.lostState {
		err := errors.New("the log and the state are from different times; restore a data folder only as a whole")
		if current.applied.Index < g.log.Base().Index {
			return fmt.Errorf("%w: %w", ErrState, err)
		}
		return err
	}
	g.applied, g.voters, g.history, g.placedBy = current.applied, current.voters, current.history, current.placedBy
	if current.committed {
		g.committed = current.applied
	}
	g.restorePieces(space.Sub(piecesSpace))
	g.checkpoints.saved, g.checkpoints.unsavedBytes = current.applied.Index, 0
	if err := g.config.Machine.Restore(space.Sub(machineSpace), current.machine); err != nil {
		return unreadable(err)
	}
	g.version = current.version
	g.Peers.RaiseVersion(g.version)
	if current.machine == nil {
		g.config.Machine.UseVersion(g.version)
	}
	return nil
}

// discardOtherGenerations removes the last process's archive, and what an interrupted snapshot left behind, unless that is to be resumed.
func (g *Group) discardOtherGenerations(resuming bool) {
	all, current := disk.Prefixed(g.prefix()), g.generation(g.log.Generation())
	kept := current.Span()
	if resuming {
		kept.End = g.generation(g.log.Generation() + 1).Span().End
	}
	batch := new(disk.Batch)
	for _, span := range [...]disk.Span{{Start: all.Start, End: kept.Start}, current.Sub(archiveSpace).Span(), {Start: kept.End, End: all.End}} {
		g.State.Scan(span, disk.Ascending, func(_, _ []byte) bool {
			batch.DeleteSpan(span)
			return false
		})
	}
	if batch.Size() > 0 {
		g.State.Write(batch, nil)
	}
}

func (g *Group) maybeCheckpoint() {
	c := &g.checkpoints
	g.countUnsaved()
	if g.noteSaving(); c.saving || g.closed || len(c.waiting) == 0 && c.saved == g.applied.Index {
		return
	}
	crowded := (c.countedMiB > 0 && g.Disk.unsavedMiB.Load() > mostUnsavedMiB) || g.config.Machine.FillsCache()
	if crowded || len(c.waiting) > 0 || g.Clock.Elapsed() >= c.dueAt || g.unsaved() > checkpointBytes+c.extraBytes {
		g.checkpoint()
	}
}

// checkpoint saves the machine, and then lets the log forget what led to it.
func (g *Group) checkpoint() {
	c, generation, applied := &g.checkpoints, g.log.Generation(), g.applied
	batch := new(disk.Batch)
	var header, row wire.Writer
	saved := g.config.Machine.Checkpoint(batch, &header)
	mark{g.version, applied, g.voters, g.history, g.placedBy, g.Committed(), header.Bytes}.encode(&row)
	batch.Put(g.generation(generation).Sub(markRow).Prefix, row.Bytes)
	g.savePieces(batch, g.generation(generation).Sub(piecesSpace))

	if len(c.waiting) == 0 {
		// It must be done well before the next is due, however fast the writes come.
		batch.Patience = min(g.Clock.Since(c.begunAt)/4, mostPatience)
	}
	c.begunAt = g.Clock.Elapsed()

	waiting := c.waiting
	c.waiting, c.saving, c.unsavedBytes = nil, true, 0
	g.scheduleCheckpoint()
	c.writing = batch.Memory()
	g.countUnsaved()
	g.noteSaving()
	g.State.Write(batch, func() {
		c.writing = 0
		g.noteSaving()
		if saved(); g.closed {
			return
		}
		c.saving, g.dirty = false, true
		if generation != g.log.Generation() {
			c.waiting = append(c.waiting, waiting...)
		} else {
			c.saved = applied.Index
			g.truncateLog()
			for _, wants := range waiting {
				wants(disk.Narrow(g.State.Freeze(), g.generation(generation).Span()), generation, row.Bytes)
			}
		}
		g.maybeCheckpoint()
	})
}

// scheduleCheckpoint draws from half to one and a half of the usual interval, and of the usual size. All copies of
// a shard grow alike, and so do all shards, so under heavy load a fixed size would have a whole cluster save at once.
func (g *Group) scheduleCheckpoint() {
	c := &g.checkpoints
	jitter := time.Duration(g.Random.Int64N(int64(g.CheckpointInterval) + 1))
	c.dueAt = g.Clock.Elapsed() + g.CheckpointInterval/2 + jitter
	c.extraBytes = int(checkpointBytes*float64(jitter)/float64(g.CheckpointInterval+1)) - checkpointBytes/2
}

// truncateLog drops the saved entries that no member lacks, and more past a limit. The limit is higher
// during a snapshot or a move, and while the receiver catches up, or that would need another snapshot.
func (g *Group) truncateLog() {
	const catchUpPatience = time.Minute
	unwanted, limit := g.unwanted(), g.bytesWorthKeeping()
	c, now := &g.checkpoints, g.Clock.Elapsed()
	catchingUp := now < c.keepUntil && g.everyoneHas > g.log.Base().Index
	if g.snapshots.Busy() || g.config.moving() || catchingUp {
		c.keepUntil = now + catchUpPatience
	}
	if now < c.keepUntil {
		limit = max(copyLogMultiple*g.LogBytes, 4*checkpointBytes)
	}
	// The reserve has no room for what a laggard lacks, nor for the compactions of so large a log.
	if g.Peers.Room(g.self) != peers.Ample {
		limit = g.LogBytes / shortLogShare
	}
	if g.MostLogBytes != 0 {
		limit = min(limit, g.MostLogBytes)
	}
	// Raft hears that entries have been applied only a whole message at a time, and reads the rest when it campaigns.
	saved := c.saved
	if g.member.raft != nil {
		saved = min(saved, g.member.raft.BasicStatus().Applied)
	}
	g.reviewArchive()
	if g.archive != nil {
		saved = min(saved, g.archive.end().Index)
	}
	g.log.Truncate(unwanted, saved, limit)
	c.keptBytes = g.log.Size()
}

// unwanted returns how far no member lacks the log.
func (g *Group) unwanted() uint64 {
	if g.config.moving() || g.Alone() {
		return 0 // the newcomer is not yet among everyone
	}
	return g.everyoneHas
}

// freeze leaves the checkpoint to Flush. Its caller may be a command's callback,
// and a checkpoint from the middle of an entry would claim commands that it lacks.
func (g *Group) freeze(ready func(view disk.View, generation uint64, mark []byte)) {
	g.checkpoints.waiting, g.dirty = append(g.checkpoints.waiting, ready), true
}

// Freeze calls back with the machine's space and header as of now or later.
func (g *Group) Freeze(ready func(transfer.Frozen)) {
	g.freeze(func(view disk.View, generation uint64, row []byte) {
		written, _ := decodeMark(row, g.Peers.Newest()) // checkpoint has just encoded it
		ready(transfer.Frozen{View: view, Prefix: g.generation(generation).Sub(machineSpace).Prefix, Header: written.machine})
	})
}
