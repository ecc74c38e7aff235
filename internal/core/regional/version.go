package regional

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// versionMarker starts a header, and the version follows. A header of version.First may lack both.
// It then starts with the term of an entry, and no entry has this one.
const versionMarker = 1

// UseVersion implements consensus.Machine.
func (m *Machine) UseVersion(number version.Number) {
	if m.version == version.First {
		m.streams.unmarkedThrough = m.streams.LastWrite(m.region)
	}
	if m.version <= version.Fourth && number > version.Fourth {
		m.repair.endRedo()
	}
	m.version = number
}

// hasCommand reports whether the log's version has a kind of command. A later release must give the same answer.
func (m *Machine) hasCommand(kind byte) bool {
	if kind > bundleCommand {
		return kind < endOfCommands && m.version >= version.Sixth
	}
	if kind > redoCommand {
		return m.version >= version.Fifth
	}
	if kind > feedCommand {
		return m.version >= version.Fourth
	}
	if kind > voidCommand {
		return m.version >= version.Third
	}
	if kind > vetCommand {
		return m.version >= version.Purges
	}
	return kind >= writeCommand
}

func (m *Machine) refuseUnknown(kind byte) error {
	m.outcome = refused
	return fmt.Errorf("the regional log has no command %d", kind)
}

func (h *header) encodeVersion(w *wire.Writer) {
	w.Uint(versionMarker)
	w.Byte(byte(h.version))
}

// decodeVersion also reads the term.
func (h *header) decodeVersion(r *wire.Reader) {
	h.version = version.First
	h.term = r.Uint()
	if h.term == versionMarker {
		h.version = version.Number(r.Byte())
		h.term = r.Uint()
	}
}

// Check implements consensus.Machine.
func (m *Machine) Check(space disk.Space, saved []byte) error {
	trial := New(m.region, m.data.cache, m.data.onceWindow)
	defer trial.Close()
	return trial.Restore(space, saved)
}

// isPublication reports whether a record of this region's own stream is one.
//
// Version.First marked only those that bring orphans, so the cells must tell. A weaker write puts its own stamp on some
// cell. A publication's cells are all from before its stamp, which is above everything that it depends on.
func (s *streams) isPublication(stamp hlc.Timestamp, written cell.Delta, answered receipt) bool {
	if answered.published || stamp > s.unmarkedThrough || len(answered.id) > 0 {
		return answered.published
	}
	bearsStamp := func(part cell.Part) bool { return part.Cell.Unseen(cell.Cell{}, stamp-1) != 0 }
	return len(written.Parts) > 0 && !slices.ContainsFunc(written.Parts, bearsStamp)
}
