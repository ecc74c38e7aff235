package runs

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk"
)

const (
	// scrubPeriod is how long the store takes to check every block that it has. A small store is done sooner.
	scrubPeriod              = 3 * 24 * time.Hour
	leastScrubBytesPerSecond = 1 << 20
	// scrubRest comes before each pass.
	scrubRest = time.Minute
)

// scrub finds damage in blocks that nobody reads, while the other copies are still sound.
func (s *Store) scrub() {
	var slow pace
	for sleep(s.stopping, scrubRest) == nil {
		slow.rate = max(leastScrubBytesPerSecond, float64(s.folder.bytes.Load())/scrubPeriod.Seconds())
		began := time.Now()
		s.survive(s.eachFile(func(f *file) error {
			return f.blame(f.verify(func(bytes int) error { return slow.spend(s.stopping, int64(bytes)) }))
		}))
		// A pass over a small store would otherwise follow the last at once, for ever.
		_ = sleep(s.stopping, min(10*time.Since(began), scrubPeriod-time.Since(began)))
	}
}

// verify reads all of a file from the disk, and tells passed of each stretch. The caller holds the file.
// It stops if nobody else does any more, so as not to keep the room.
func (f *file) verify(passed func(bytes int) error) error {
	const alone = 1
	if err := f.checkSize(); err != nil {
		return err
	}
	index, _, err := f.readIndex()
	if err != nil {
		return err
	}
	var blocks window
	defer blocks.release()
	blocks.reset(disk.Ascending, sweeping)
	blocks.cover(f, index, 0, index.blocks)
	for err == nil && blocks.more() && f.users.Load() > alone {
		fresh := len(blocks.offsets) == 0 || blocks.low+1 == blocks.first+len(blocks.offsets)
		_, err = blocks.next()
		if err == nil && fresh {
			err = passed(blocks.size())
		}
	}
	return err
}

// shuffled gives a node that is often restarted no reason to check the same tables each time.
func shuffled(tables []*table) []*table {
	tables = slices.Clone(tables)
	rand.Shuffle(len(tables), func(a, b int) { tables[a], tables[b] = tables[b], tables[a] })
	return tables
}
