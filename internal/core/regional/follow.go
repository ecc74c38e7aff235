package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// TellHistory fills in all that the log knows of a history, for XFOLLOW. It reuses the history's memory.
func (m *Machine) TellHistory(history *evaluate.KnownStreams) {
	history.Strays, history.Detailed = 0, m.version >= version.Fourth
	for origin, position := range m.streams.positions {
		stream := &history.Streams[origin]
		lineage := m.streams.lineages[origin].value()
		stream.Epochs, stream.Forgotten = lineage.listEpochs(stream.Epochs, position.Epoch), lineage.forgotten
		stream.Shown, stream.Own = position.Revealed, hlc.Region(origin) == m.region
		if m.StandsIn() && !stream.Own {
			stream.Shown = min(stream.Shown, m.repair.shownFrontier()[origin])
		}
		history.Strays += position.Strays
	}
}

// listEpochs takes what a purge rewrote for lost, in the epoch that it ended and in those before.
func (l Lineage) listEpochs(room []evaluate.Epoch, present hlc.Timestamp) []evaluate.Epoch {
	kept, next := hlc.Never, present
	epochs := append(room[:0], evaluate.Epoch{Name: present, Kept: kept})
	for _, e := range slices.Backward(l.endings) {
		if kept = min(kept, e.keptThrough(next)); e.rewrittenFrom != 0 {
			kept = min(kept, e.rewrittenFrom-1)
		}
		epochs = append(epochs, evaluate.Epoch{Name: e.epoch, Kept: kept})
		next = e.epoch
	}
	slices.Reverse(epochs)
	return epochs
}

// keptThrough returns how far a key's vector may reach into the epoch without naming a lost write.
//
// An ending that is not final says that nothing was lost. But it is where the log was closed, and a lease may have closed
// more, on which writes in other regions then depend. No more than that is allowed for, since an operator's word can be false.
func (e ending) keptThrough(next hlc.Timestamp) hlc.Timestamp {
	if e.final {
		return e.closed
	}
	return max(e.closed, min(e.closed.Add(LeaseLength), next-1))
}
