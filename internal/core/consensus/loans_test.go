package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// coldTable has a row that it has not read, so that any later key may be on its disk.
func coldTable() (*table.Table, *memory.Store) {
	store, batch := memory.New(), new(disk.Batch)
	batch.Put([]byte("t\x00\x00"), []byte{0})
	store.Write(batch, nil)
	store.Sync(1)
	return table.Open(disk.Space{Reader: store, Prefix: []byte("t")}, table.NewCache(1<<20, table.Secrets{}, nil)), store
}

func TestALoanIsTakenOnlyFromTheSameStretchOfTheSameHistory(t *testing.T) {
	const lender = 1
	key, id := []byte("k"), recovery.NewID(lender, 1<<40)
	theirs, store := coldTable()
	theirs.Record(key)
	theirs.Offer(false, func() { theirs.Expect(store, key) })
	var rows wire.Writer
	theirs.Lend(&rows, 100, 100)

	for name, test := range map[string]struct {
		change func(*loans, *Group)
		taken  bool
	}{
		"the same stretch":      {func(*loans, *Group) {}, true},
		"one that ends at it":   {func(l *loans, _ *Group) { l.since, l.through = 5, 10 }, true},
		"one that follows it":   {func(l *loans, _ *Group) { l.since, l.through = 20, 30 }, true},
		"an earlier one":        {func(l *loans, _ *Group) { l.since, l.through = 5, 9 }, false},
		"a later one":           {func(l *loans, _ *Group) { l.since, l.through = 21, 30 }, false},
		"another term":          {func(l *loans, _ *Group) { l.term++ }, false},
		"another ID":            {func(l *loans, _ *Group) { l.id = recovery.NewID(lender, 2<<40) }, false},
		"another table":         {func(l *loans, _ *Group) { l.table++ }, false},
		"a member that rejoins": {func(_ *loans, g *Group) { g.member.progress.caughtUp = false }, false},
	} {
		ours, store := coldTable()
		g := &Group{version: version.Sixth, applied: raftlog.Point{Term: 3, Index: 20}, voters: &raftpb.ConfState{Voters: []uint64{id}}}
		g.Host, g.member = &Host{State: store, Counters: status.Counters{}}, &member{progress: progress{caughtUp: true}}
		g.config.Expected = func() (*table.Table, uint64) { return ours, 7 }
		g.checkpoints.saved = 10
		lent := loans{id: id, term: 3, table: 7, since: 10, through: 20, rows: rows.Bytes}
		test.change(&lent, g)
		w := wire.Writer{Bytes: []byte{byte(loansMessage)}}
		lent.encode(&w)
		err := g.Receive(lender, w.Bytes)
		if taken := ours.Knows(key); err != nil || taken != test.taken {
			t.Errorf("%s: taken is %v, and the error %v", name, taken, err)
		}
	}
}
