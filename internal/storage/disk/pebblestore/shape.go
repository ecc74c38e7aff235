package pebblestore

import "github.com/quayside/tidemark/internal/storage/disk"

// Shape describes a store's files, and what it has cost to keep them in order.
type Shape struct {
	// Sublevels is how many of the newest files a search may have to try.
	Sublevels int
	// TopTables is how many of all the Tables are in those sublevels.
	Tables, TopTables int64
	// TableBytes leaves out the files that wait to be deleted.
	TableBytes int64
	// DebtBytes is about how much compactions have yet to rewrite.
	DebtBytes uint64
	// DeletedBytes is about how much room they would free of spans that have been deleted.
	DeletedBytes uint64
	// AddedBytes is the tables that writes have made since the store was opened, and RewrittenBytes those of compactions.
	AddedBytes, RewrittenBytes uint64
}

// Shape is as of the latest write, or at most a second before it.
func (s *Store) Shape() Shape { return *s.shape.Load() }

// Searches counts the calls of Get and ScanFamily.
func (s *Store) Searches() uint64 { return s.searches.Load() }

// Get implements disk.Reader.
func (s *Store) Get(key []byte) ([]byte, bool) {
	s.searches.Add(1)
	return s.reader.Get(key)
}

// ScanFamily is for disk.ScanFamily.
func (s *Store) ScanFamily(span disk.Span, _ int, visit func(key, value []byte) bool) (small bool) {
	s.searches.Add(1)
	s.reader.scanFamily(span, visit)
	return true
}

// measure renews what Shape and Bytes return.
func (s *Store) measure() Shape {
	metrics := s.db.Metrics()
	shape := Shape{Sublevels: int(metrics.Levels[0].Sublevels), DebtBytes: metrics.Compact.EstimatedDebt}
	shape.DeletedBytes = metrics.Table.Garbage.RangeDeletionsBytesEstimate
	shape.TopTables = metrics.Levels[0].TablesCount
	for _, level := range metrics.Levels {
		shape.Tables += level.TablesCount
		shape.TableBytes += level.TablesSize
		shape.AddedBytes += level.TableBytesIngested + level.TableBytesFlushed
		shape.RewrittenBytes += level.TableBytesCompacted
	}
	s.shape.Store(&shape)
	s.searching.noteSize(shape.TableBytes)
	s.bytes.Store(int64(metrics.DiskSpaceUsage()))
	return shape
}
