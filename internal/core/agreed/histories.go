package agreed

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// The agreed state can outlast every region's memory of a recovery, and still hold writes that were made after it. One of
// those may repeat a write which that recovery gave up. So the state keeps the history of each stream that it depends on, and a
// region that reconciles compares with it (see stream/compare.go). A history comes in the very operation that first depends on it.

// EncodedLineage is the way by which one region's stream came to an epoch. It means nothing here.
type EncodedLineage struct {
	Epoch   hlc.Timestamp
	Encoded []byte
}

// Amendment replaces the history of an origin's stream, if that is still the one whose epoch is Replaces.
type Amendment struct {
	Origin   hlc.Region
	Replaces hlc.Timestamp
	EncodedLineage
}

// EncodedLineage returns the latest that an operation has brought of an origin's stream, or the zero History.
func (m *Machine) EncodedLineage(origin hlc.Region) EncodedLineage { return m.histories[origin] }

func (h EncodedLineage) encode(w *wire.Writer) {
	w.Stamp(h.Epoch)
	w.Blob(h.Encoded)
}

func decodeHistory(r *wire.Reader) EncodedLineage {
	return EncodedLineage{r.Stamp(), bytes.Clone(r.Blob())}
}

func encodeAmendments(w *wire.Writer, amendments []Amendment) {
	w.Count(len(amendments))
	for _, a := range amendments {
		w.Byte(byte(a.Origin))
		w.Stamp(a.Replaces)
		a.EncodedLineage.encode(w)
	}
}

func decodeAmendments(r *wire.Reader) (amendments []Amendment) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		amendments = append(amendments, Amendment{r.Region(), r.Stamp(), decodeHistory(r)})
	}
	return amendments
}

// amend reports false if another history has come since the operation was made. Only its region can tell which is the later.
func (m *Machine) amend(amendments []Amendment) bool {
	for _, a := range amendments {
		if held := m.histories[a.Origin].Epoch; held != a.Replaces && held != a.Epoch {
			return false
		}
	}
	for _, a := range amendments {
		m.histories[a.Origin] = a.EncodedLineage
		m.kept = nil
	}
	return true
}
