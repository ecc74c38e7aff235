package table

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Changeover is a time that is later than every write of version.Third, in a cluster that stopped at that version.
// It is zero in any other.
//
// That version's HDEL leaves a tombstone with its own stamp, which version.Fourth would take for a write that has
// cancelled a deadline. So a write from before the changeover cancels one only if a merge finds it live.
// journal/versions.md has the other options.
type Changeover hlc.Timestamp

// changeoverMargin is for the writes of a region that was cut off with fast clocks.
const changeoverMargin = 10 * time.Second

// undated stands in for a changeover until a leader knows the time.
const undated = Changeover(hlc.Never)

// ChangeoverAt returns the changeover of a cluster that has been stopped, by a clock that has started since.
func ChangeoverAt(clock *hlc.Clock) Changeover {
	reading := clock.Reading()
	if !reading.Sure { // it may be earlier than the stop
		return undated
	}
	return Changeover(max(clock.Latest(), reading.Latest).Add(changeoverMargin))
}

// Dated reports whether the changeover has its final value.
func (c Changeover) Dated() bool { return c != 0 && c != undated }

// Adopt takes a changeover unless it has a dated one. Replicas fold a key at different times, so no write that
// a log has had may come to lie on the other side.
func (c *Changeover) Adopt(offered Changeover) {
	if offered != 0 && !c.Dated() {
		*c = offered
	}
}

// Cancels reports whether a cell has had a write that cancels a deadline.
func (c Changeover) Cancels(written cell.Cell, deadline hlc.Timestamp) bool {
	last := written.LastWrite()
	return last > deadline && (last > hlc.Timestamp(c) || written.LiveAfter(deadline))
}

// changeoverTag ends a footer. The formats of version.Fourth are released and have no field for a changeover, but their
// readers pass over what follows a preamble or a checkpoint's header.
const changeoverTag = "\xffthird\xff\xff"

const stampBytes = 8

// AppendFooter ends a preamble or a header with the changeover, unless that is zero.
func (c Changeover) AppendFooter(w *wire.Writer) {
	if c != 0 {
		w.Bytes = append(binary.BigEndian.AppendUint64(w.Bytes, uint64(c)), changeoverTag...)
	}
}

// CutChangeover reverses AppendFooter.
func CutChangeover(encoded []byte) (rest []byte, c Changeover) {
	rest, tagged := bytes.CutSuffix(encoded, []byte(changeoverTag))
	start := len(rest) - stampBytes
	if !tagged || start < 0 {
		return encoded, 0
	}
	return rest[:start], Changeover(binary.BigEndian.Uint64(rest[start:]))
}

// FollowChangeover has merges go by a log's changeover.
func (t *Table) FollowChangeover(c *Changeover) { t.changeover = c }

// Changeover returns the one that merges go by.
func (t *Table) Changeover() Changeover {
	if t.changeover == nil {
		return 0
	}
	return *t.changeover
}
