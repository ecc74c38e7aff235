package runs

import (
	"sync/atomic"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// view implements disk.View.
type view struct {
	*version
	garbage GarbageKeeper
	closed  atomic.Bool
	// sending is for ScanFiles, of which one runs at a time.
	sending filePart
}

func (v *view) Close() {
	if !v.closed.Swap(true) {
		v.release()
	}
}

// Narrow is for disk.Narrow. Merges replace every file in time, so a long view of all tables would double the store.
func (v *view) Narrow(span disk.Span) disk.View {
	defer v.Close()
	part := &version{layout: v.layout, fail: v.fail, planner: v.planner, swept: v.swept, rest: v.rest}
	for _, each := range v.tables {
		if _, overlaps := each.namesIn(span); overlaps {
			each.hold()
			part.tables = append(part.tables, each)
		}
	}
	part.rest.users.Add(1)
	part.users.Store(1)
	return &view{version: part, garbage: v.garbage}
}

// sharedView is a view of Pebble that several versions may use.
type sharedView struct {
	disk.View
	users atomic.Int32
}

func share(only disk.View) *sharedView {
	shared := &sharedView{View: only}
	shared.users.Store(1)
	return shared
}

func (v *sharedView) release() {
	if v.users.Add(-1) == 0 {
		v.Close()
	}
}
