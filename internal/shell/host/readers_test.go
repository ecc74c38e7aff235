package host

import (
	"testing"

	"github.com/quayside/tidemark/internal/storage/disk/direct"
)

func TestReadersHaveThreadsOnlyWhileTheStoreIsSearched(t *testing.T) {
	var threads readerThreads
	var searches uint64
	extra := 0
	for step, each := range []struct{ samples, searches, want int }{
		{100, 1, 0}, {100, 1000, direct.ThreadedAtOnce}, {4, 0, direct.ThreadedAtOnce}, {100, 1, 0},
	} {
		for range each.samples {
			searches += uint64(each.searches)
			extra += threads.change(searches)
		}
		if extra != each.want {
			t.Errorf("after step %d there were %d extra threads", step, extra)
		}
	}
}
