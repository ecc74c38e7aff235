package regional

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

const feedName = 7

func machineWithFeed(t *testing.T, wanted ...string) *Machine {
	m := servingMachine(t, us)
	m.Apply(SetFeed(feedName, wanted))
	return m
}

func (m *Machine) beginEntryAfter(elapsed time.Duration) {
	var w wire.Writer
	preamble{elapsed: elapsed}.encode(&w)
	m.Begin(m.streams.term, w.Bytes)
}

func (m *Machine) storedFeedRows() (rows int) {
	store, batch := m.data.space.Reader.(*memory.Store), new(disk.Batch)
	store.Write(batch, m.Checkpoint(batch, new(wire.Writer)))
	store.Sync(1)
	store.Scan(m.data.space.Sub(feedSpace).Span(), disk.Ascending, func(_, _ []byte) bool {
		rows++
		return true
	})
	return rows
}

func TestACursorLastsADayAndTheChangesALittleLonger(t *testing.T) {
	m := machineWithFeed(t, "k")
	m.beginEntryAfter(9 * time.Minute)
	cursor := m.Feed().End() // given at the end of a quiet week
	m.beginEntryAfter(7 * 24 * time.Hour)
	m.increment(t, "key", hlc.Vector{})
	for range 24 * 60 {
		m.beginEntryAfter(time.Minute)
	}
	if !m.Feed().Continues(feedName, cursor, nil) || m.storedFeedRows() != 1 || !m.Remembers() {
		t.Fatal("a cursor or a change did not last for a day")
	}
	for range 70 {
		m.beginEntryAfter(time.Minute)
	}
	if m.Feed().Continues(feedName, cursor, nil) {
		t.Error("a cursor is good though a change after it may be gone")
	}
	if m.storedFeedRows() != 0 || m.Remembers() {
		t.Error("a change is kept for good")
	}
	if !m.Feed().Continues(feedName, m.Feed().End(), nil) {
		t.Error("a new cursor of a quiet shard is too old")
	}
}

func TestNewPrefixesRestartOnlyTheReadersWhoseKeysTheyAffect(t *testing.T) {
	m := machineWithFeed(t, "cart:", "old:")
	cursor := m.Feed().End()
	m.increment(t, "new:1", hlc.Vector{})
	if m.Feed().ChangedAfter(cursor) {
		t.Error("a key under no prefix was recorded")
	}
	m.Apply(SetFeed(feedName+2, prefixes.Set{"cart:", "new:"}))
	for start, want := range map[string]bool{"cart:": true, "cart:1": true, "": false, "new:": false, "old:": false} {
		if got := m.Feed().Continues(feedName, cursor, []byte(start)); got != want {
			t.Errorf("whether a reader of %q goes on is %v", start, got)
		}
	}
	m.Apply(SetFeed(feedName+4, nil))
	m.Apply(SetFeed(feedName+6, prefixes.Set{"cart:", "new:"}))
	if m.Feed().Continues(feedName, cursor, []byte("cart:")) {
		t.Error("a reader goes on though the feed was off for a while")
	}
}

func TestOnlyARecoveryThatMayHaveLostEntriesEndsAHistory(t *testing.T) {
	m := machineWithFeed(t, "k")
	m.Recovered(2, recovery.Doubt{})
	m.beginEntryAfter(0)
	if m.Feed().History() != feedName {
		t.Error("a history ended though nothing was lost")
	}
	m.Recovered(3, recovery.Doubt{Needed: 1})
	m.beginEntryAfter(0)
	m.Apply(Resume(3, 0))
	if !m.Serving() || m.Feed().History() != 0 {
		t.Error("a history went on though the log may have gone back")
	}
}

func TestAMergeIntoTheTableItselfEndsAHistory(t *testing.T) {
	m, source := machineWithFeed(t, "k"), servingMachine(t, eu)
	source.increment(t, "key", hlc.Vector{})
	batch := source.batchFor(m)
	batch.Records = nil
	m.Apply(Receive(batch)) // so that it stops serving
	m.claimStrays()         // so that it cannot start afresh
	var saved wire.Writer
	source.Summarize(&saved)
	m.Apply(BeginCopy(1, saved.Bytes, Rewinds{}))
	if !m.merging() || m.Feed().History() != 0 {
		t.Errorf("whether rows are being merged is %v, and the history is %d", m.merging(), m.Feed().History())
	}
}
