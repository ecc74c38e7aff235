package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/wire"
)

// The region has written more since the source's checkpoint than one entry may replay.
func TestAnOldTableServesWhileTheRegionsWritesAreReplayed(t *testing.T) {
	m, source := servingMachine(t, us), servingMachine(t, eu)
	header, rows := source.image()
	m.each(t, 20, func(key string) []string { return []string{"SET", key, largestValue} })
	if copyInto(t, m, header, rows); !m.Serving() {
		t.Error("the shard refuses during the replay")
	}
}

func TestAShardServesWhileItMergesACopy(t *testing.T) {
	m, source := servingMachine(t, us), servingMachine(t, eu)
	header, _ := source.image()
	m.claimStrays() // so that it merges
	if m.Apply(BeginCopy(1, header, Rewinds{})); !m.Serving() {
		t.Error("the shard refuses during the merge")
	}
}

// The region writes before the copy, before its own checkpoint, and after that. It restarts between any two steps.
func TestAStagedCopyEndsWithEveryWriteAndID(t *testing.T) {
	for _, merges := range []bool{false, true} {
		m, source := servingMachine(t, us), servingMachine(t, eu)
		source.incrementOnce("n", "theirs")
		saved, keys, ids := source.pages()
		m.incrementOnce("n", "before")
		m.incrementOnce("untouched", "before")
		if merges {
			m.queues[us].Trim(m.clock)
		}
		step := func(command []byte) {
			if m.Apply(command); m.Outcome().Refused || !m.Serving() {
				t.Fatalf("merges: %v; command %d was refused, or stopped the shard", merges, command[0])
			}
			m = m.restarted(t)
		}
		step(BeginCopy(1, saved, Rewinds{}))
		m.incrementOnce("n", "early")
		step(CopyRows(1, keys))
		_, ownKeys, ownIDs := m.pages()
		ownKeys.Next = firstID()
		if reply := m.incrementOnce("n", "late"); reply != "3" {
			t.Errorf("merges: %v; the table that serves counts %s", merges, reply)
		}
		if merges {
			step(CopyOwnRows(1, ownKeys))
			if m.Apply(CopyRows(1, ids)); !m.Outcome().Refused {
				t.Fatal("the merge ended without the region's own ids")
			}
			step(CopyOwnRows(1, ownIDs))
		}
		m.incrementOnce("n", "last")
		step(CopyRows(1, ids))
		for id, want := range map[string]string{"before": "1", "early": "2", "late": "3", "last": "4"} {
			if reply := m.incrementOnce("n", id); reply != want {
				t.Errorf("merges: %v; a repeat of %s gives %s", merges, id, reply)
			}
		}
		step(Cover(0, m.Closed()))
		for key, want := range map[string]string{"n": "5", "untouched": "1"} {
			if count := string(m.Record([]byte(key)).Cell("").Value()); count != want || !m.holdsID(eu, "n", "theirs") {
				t.Errorf("merges: %v; %s is %q in the new table", merges, key, count)
			}
		}
	}
}

func TestAStagedMergeThatIsGivenUpLeavesNothing(t *testing.T) {
	m, source := servingMachine(t, us), servingMachine(t, eu)
	source.incrementOnce("n", "a")
	header, rows := source.image()
	m.increment(t, "own", hlc.Vector{})
	m.queues[us].Trim(m.clock) // so that it merges
	m.Apply(BeginCopy(1, header, Rewinds{}))
	m.Apply(CopyRows(1, transfer.Page{Rows: rows, Next: firstID()}))
	m.Apply(AbandonCopy())
	if !m.Serving() || m.Record([]byte("n")).Cell("").Live() || m.Remembers() || m.Position(us).Strays != 0 {
		t.Error("the shard refuses, shows a row or an id of the copy, or has the other regions copy it")
	}
}

// A hash's first row has its past and no cell, so the staged table holds nothing of the key until the next row comes.
func TestAStagedMergeKeepsThePastOfAHashBetweenTwoOfItsRows(t *testing.T) {
	for name, between := range map[string]func(m *Machine, saved []byte) *Machine{
		"a restart": func(m *Machine, _ []byte) *Machine { return m.restarted(t) },
		"a new transfer and a restart": func(m *Machine, saved []byte) *Machine {
			if m.Apply(ContinueCopy(1, saved, firstID())); m.Outcome().Refused {
				t.Fatal("the copy does not continue")
			}
			return m.restarted(t)
		},
	} {
		m, source := servingMachine(t, us), servingMachine(t, eu)
		saved, keys, ids := source.pages()
		written := m.do(t, "HSET", "cart", "hat", "1").Vector
		m.queues[us].Trim(m.clock) // so that it merges
		m.Apply(BeginCopy(1, saved, Rewinds{}))
		m.Apply(CopyRows(1, transfer.Page{Rows: keys.Rows, Next: firstID()}))
		var rows [][]byte
		_, own := m.image()
		transfer.EachRow(own, func(name, row []byte) {
			var w wire.Writer
			w.Blob(name)
			w.Blob(row)
			rows = append(rows, w.Bytes)
		})
		m.Apply(CopyOwnRows(1, transfer.Page{Rows: rows[0], Next: wire.NewReader(rows[1]).Blob()}))
		m = between(m, saved)
		m.Apply(CopyOwnRows(1, transfer.Page{Rows: rows[1]}))
		m.Apply(CopyRows(1, ids))
		if cart := m.Record([]byte("cart")); m.Copying() || m.StandsIn() || cart.Live(keytype.Hash) != 1 || !written.Within(cart.Vector()) {
			t.Errorf("after %s, the cart has %d fields and the past %v, though it was written at %v", name, cart.Live(keytype.Hash), cart.Vector(), written)
		}
	}
}
