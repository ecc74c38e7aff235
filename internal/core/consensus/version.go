package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// A log has a version of its own, which is the latest that any applied entry names. Its machine goes by that alone,
// never by the release or the map. So all members change their behaviour at one index, and a replay does what was done
// the first time.
//
// A leader names its node's active version in each entry with commands. That is no earlier than the version in which
// any of them was made, since they came from its own node or in a frame.

// Format numbers checkpoints. Each is in its log's version.
const Format version.Format = 14

// Version returns the log's version, as of the latest entry applied.
func (g *Group) Version() version.Number { return g.version }

// openEntry returns an ordinary entry's version and kind, and leaves the reader after them.
func openEntry(r *wire.Reader) (version.Number, byte) {
	kind := r.Byte()
	if kind != versionedEntry {
		return version.First, kind
	}
	return version.Number(r.Byte()), r.Byte()
}

func knownEntry(kind byte) bool {
	return (commandsEntry <= kind && kind <= lastPieceEntry) || kind == inSyncEntry
}

// raiseVersion comes before the rest of the entry that names the version.
func (g *Group) raiseVersion(number version.Number) {
	if number > g.version {
		g.version = number
		g.Peers.RaiseVersion(number)
		g.config.Machine.UseVersion(number)
	}
}

func (g *Group) assertVersion(madeIn version.Number) {
	if madeIn > g.version {
		panic(fmt.Sprintf("consensus: a command of version %d was applied to a log of version %d", madeIn, g.version))
	}
}

// checkSavedFormat comes before anything is judged to be damaged, or is written.
func (g *Group) checkSavedFormat() error {
	// A lost log continues the latest generation that has a mark, whichever that is.
	for _, generation := range append(g.latestGenerations(), g.log.Generation()) {
		row, _ := g.State.Get(g.generation(generation).Sub(markRow).Prefix)
		if len(row) == 0 {
			continue
		}
		if _, err := versionOfMark(row[0], g.Peers.Newest()); err != nil {
			return err
		}
	}
	return nil
}

func versionOfMark(format byte, newest version.Number) (version.Number, error) {
	number, known := Format.Version(int(format), newest)
	if !known {
		return 0, fmt.Errorf("the state has format %d, and this release reads %d to %d: %w",
			format, Format, Format.In(newest), disk.ErrFormat)
	}
	return number, nil
}

// unreadable is for a checkpoint that does not decode. The store's checksums have vouched for it, so that is no damage.
func unreadable(cause error) error {
	return fmt.Errorf("a checkpoint cannot be read (%w): %w", cause, disk.ErrFormat)
}

// takeUpEntries checks the entries that the last process left unapplied. The node is raised to their versions, since it
// may send them.
func (g *Group) takeUpEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
			continue
		}
		number, kind := openEntry(wire.NewReader(entry.Data))
		if number > g.Peers.Newest() || !knownEntry(kind) {
			return fmt.Errorf("log entry %d is of kind %d in version %d, and this release reads up to version %d: %w",
				entry.GetIndex(), kind, number, g.Peers.Newest(), disk.ErrFormat)
		}
		g.Peers.RaiseVersion(number)
	}
	return nil
}

// noteRefusal reports an entry or a command that this log's version does not have. Every member passes over it alike.
func (g *Group) noteRefusal(cause error) {
	g.Counters["unknown log commands refused"]++
	g.logger.Error("refused a part of the log that its version does not have; please report this",
		"index", g.applied.Index, "version", g.version, "cause", cause)
}
