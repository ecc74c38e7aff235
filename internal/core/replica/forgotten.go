package replica

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A tombstone is collected only after its value has been dropped in the agreed state. But a strong log that
// loses a majority of its disks can go back to before the drop, while a region keeps a table from after it.
//
// That table still shows what was deleted, by what it lacks. A region collects only up to a time by which it has
// every strong outcome, so whatever the agreed state has from before its horizon, and it has no trace of, was deleted.

// publishedThrough returns a time up to which this leader knows that the region shows every strong outcome.
func (s *sweeper) publishedThrough() hlc.Timestamp {
	// What the journal has dropped comes in the streams of the regions that had it.
	if !s.hasRevealed(s.agreed.SweptPast()) {
		return 0
	}
	through := hlc.Never
	s.agreed.Journal(max(s.checked, s.agreed.SweptBy(s.region)), func(written hlc.Timestamp, _ []byte) bool {
		through = written - 1
		return false
	})
	return through
}

// forgottenThrough returns the time up to which the agreed state may hold values whose tombstones are gone.
func (r *Replica) forgottenThrough() hlc.Timestamp {
	return min(r.regional.Horizon(), r.agreed.DoubtedAt())
}

// toPublish returns the cells of the agreed state that the region lacks, with tombstones in place of what it has deleted.
func (r *Replica) toPublish(theirs, ours *table.Record) []cell.Part {
	parts := theirs.Beyond(ours)
	if through := r.forgottenThrough(); through > 0 {
		ours.LookAheadTo(parts)
		for index, part := range parts {
			parts[index].Cell = part.Cell.Merge(part.Cell.Forgotten(ours.Cell(part.Name), through))
		}
	}
	return parts
}

// toOffer returns the cells of the region's that the agreed state lacks, and tombstones for what the region has deleted.
func (r *Replica) toOffer(ours, theirs *table.Record) []cell.Part {
	parts, through := ours.Beyond(theirs), r.forgottenThrough()
	if through == 0 {
		return parts
	}
	lacking := theirs.Beyond(ours)
	ours.LookAheadTo(lacking)
	for _, part := range lacking {
		if tombstone := part.Cell.Forgotten(ours.Cell(part.Name), through); !tombstone.IsZero() {
			parts = append(parts, cell.Part{Name: part.Name, Cell: tombstone})
		}
	}
	return parts
}
