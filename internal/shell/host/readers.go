package host

import (
	"runtime"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk/direct"
	"github.com/quayside/tidemark/internal/storage/disk/runs"
)

// readerThreads decides when Go may run more threads, one for each of the state store's readers.
//
// A goroutine that waits for a file keeps its place among GOMAXPROCS until the runtime notices, which can take
// milliseconds, so a few reads would keep the core from running. Spare places cost a little CPU whenever a thread
// looks for work, and so there are none while the cache answers nearly everything, or while reads hold no thread.
type readerThreads struct {
	searches     uint64
	quietSamples int
	extra        int
}

const readerSampleInterval = 250 * time.Millisecond

// change is given the store's count of such reads at each interval, and returns how many places to add or remove.
func (r *readerThreads) change(searches uint64) int {
	const manySearches, longQuiet = 50, int(10 * time.Second / readerSampleInterval)
	before := r.extra
	r.quietSamples++
	if searches-r.searches > manySearches {
		r.extra = direct.ThreadedAtOnce
		r.quietSamples = 0
	} else if r.quietSamples > longQuiet {
		r.extra = 0
	}
	r.searches = searches
	return r.extra - before
}

func keepThreadsForReaders(state *runs.Store) {
	threads := readerThreads{searches: state.ThreadedReads()}
	loops := 0
	for range time.Tick(readerSampleInterval) {
		newLoops := direct.Loops() - loops // each keeps a place for as long as it is busy
		loops += newLoops
		change := threads.change(state.ThreadedReads()) + newLoops
		if change != 0 {
			runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + change)
		}
	}
}
