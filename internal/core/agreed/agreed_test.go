package agreed

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

func emptyMachine(t *testing.T) *Machine {
	m := New(table.NewCache(64<<20, table.Secrets{}, nil), time.Minute)
	if err := m.Restore(disk.Space{Reader: memory.New()}, nil); err != nil {
		t.Fatal(err)
	}
	return m
}

func (m *Machine) beginEntry() {
	var w wire.Writer
	Preamble(&w, 0, 0, hlc.Reading{})
	m.Begin(0, w.Bytes)
}

// offerLarge applies a strong read that brings one cell of the largest size.
func (m *Machine) offerLarge(key, name string, stamp hlc.Timestamp) Outcome {
	part := cell.Part{Name: name, Cell: cell.Cell{}.Set(cell.Author{Stamp: stamp}, make([]byte, command.MaxValueBytes))}
	offer := Offer{Delta: cell.Delta{Key: []byte(key), Parts: []cell.Part{part}}}
	m.Apply(Execute(&command.Request{Command: command.Command{Operation: command.Exists}}, offer, 0, Barrier{Epoch: 1}, version.Newest))
	return m.Outcome()
}

// Each offer is small, but a region that lacked them all would need them in one command.
func TestAKeyDoesNotGrowTooLargeToPublish(t *testing.T) {
	m := emptyMachine(t)
	for field := range command.MaxLoggedBytes/command.MaxValueBytes + 1 {
		m.beginEntry()
		m.offerLarge("cart", fmt.Sprint(table.Fields, field), 1)
	}
	size := m.Record([]byte("cart")).Size()
	if !m.Outcome().TooLarge || size > command.MaxMergedBytes || size < command.MaxMergedBytes-command.MaxValueBytes {
		t.Errorf("the key has %d bytes, and the last offer got %+v", size, m.Outcome())
	}
	if m.beginEntry(); m.offerLarge("cart", table.Fields+"0", 2).TooLarge {
		t.Error("an offer that adds nothing to the size was refused")
	}
}

func TestAnEntryLeavesOperationsOnLargeKeysToTheNext(t *testing.T) {
	m, applied := emptyMachine(t), 0
	m.beginEntry()
	for key := range 50 {
		if !m.offerLarge(fmt.Sprint(key), "", 1).Deferred {
			applied++
		} else if m.Record(fmt.Append(nil, key)).Size() != 0 {
			t.Fatalf("operation %d was left for later, but changed its key", key)
		}
	}
	if m.beginEntry(); applied != table.EntryEffort/command.MaxValueBytes || m.offerLarge("next", "", 1).Deferred {
		t.Errorf("one entry applied %d operations, and the next gave %+v", applied, m.Outcome())
	}
}

// A map that is numbered afresh has a far higher version than a change which overtook it, and must not undo that.
func TestAMapIsAgreedOnlyInPlaceOfTheOneThatItWasMadeFrom(t *testing.T) {
	m := emptyMachine(t)
	m.Apply(OfferMap(5, 6, []byte("changed")))
	m.Apply(OfferMap(5, 1000, []byte("renumbered")))
	if version, encoded := m.Map(); !m.Outcome().Refused || version != 6 {
		t.Errorf("map %d is agreed: %s", version, encoded)
	}
}

// The floor rises within seconds of a recovery, and says only that what was deleted by then has been dropped.
func TestALostWriteMarksItsKeyThoughTheFloorHasPassedIt(t *testing.T) {
	const floor = 1000
	by := cell.Author{Origin: cell.Strong, Stamp: 100}
	added := cell.Cell{}.Add(by, 1)
	for name, test := range map[string]struct {
		offered cell.Cell
		marks   bool
	}{
		"an increment":        {added, true},
		"a value":             {cell.Cell{}.Set(by, []byte("1")), true},
		"a deleted increment": {added.Delete(cell.Author{Origin: cell.Strong, Stamp: 200}), false},
	} {
		t.Run(name, func(t *testing.T) {
			m, key := emptyMachine(t), []byte("n")
			m.Recovered(1, recovery.Doubt{Needed: 1})
			m.beginEntry()
			m.Apply(DropDeleted(floor, floor, nil))
			m.markOrphans(m.Record(key), cell.Delta{Key: key, Parts: []cell.Part{{Cell: test.offered}}})
			var attempt once.Attempt
			attempt.Decode(wire.NewReader(nil), []byte("id"), &command.Command{Operation: command.Set})
			if _, marked := m.recall(key, &attempt, false); marked != test.marks {
				t.Errorf("the key is marked: %v", marked)
			}
		})
	}
}

// A write's region checked what it lacked before it knew of the unclean recovery, and an account may be as late.
func TestWhatWasSubmittedBeforeAnUncleanRecoveryCountsForNothing(t *testing.T) {
	m := emptyMachine(t)
	m.Recovered(2, recovery.Doubt{Needed: 1})
	m.RecoveredUncleanly(2, recovery.Doubt{Needed: 1}, nil)
	m.beginEntry()
	m.Apply(GiveAccount(1, 0, Account{Epoch: 1, Through: 1}))
	if _, accounts := m.Accounts(); accounts[0] != (Account{}) {
		t.Errorf("the account for another founding was taken: %+v", accounts)
	}
	request := &command.Request{Once: []byte("id"), Command: command.Command{Operation: command.Delete, Key: []byte("k")}}
	for uncleanTerm := range uint64(3) {
		m.Apply(Execute(request, Offer{Delta: cell.Delta{Key: request.Key}, UncleanTerm: uncleanTerm}, 0, Barrier{Epoch: 1}, version.Newest))
		if m.Outcome().Refused != (uncleanTerm != 2) {
			t.Errorf("a write that was checked under founding %d got %+v", uncleanTerm, m.Outcome())
		}
	}
}

func TestAWordEndsOnlyTheWaitOfTheUncleanRecoveryThatItsMachinesTookPartIn(t *testing.T) {
	m := emptyMachine(t)
	found := func(term uint64, lives ...uint64) {
		doubt := recovery.Doubt{Needed: 2, Unproven: []topology.NodeID{0, 1}}
		m.Recovered(term, doubt)
		m.RecoveredUncleanly(term, doubt, lives)
		m.beginEntry()
	}
	expect := func(want uint64, when string) {
		t.Helper()
		if uncleanTerm, _ := m.Accounts(); uncleanTerm != want {
			t.Errorf("%s, the wait is that of founding %d; want %d", when, uncleanTerm, want)
		}
	}
	first, second, rebooted := recovery.NewID(0, 1<<32), recovery.NewID(1, 1<<32), recovery.NewID(1, 2<<32)
	found(2, first, second)
	found(3, first, second)
	m.Apply(Trust(first))
	m.Apply(Trust(first))
	m.Apply(Trust(rebooted))
	expect(3, "with one word that counts")
	m.Apply(Trust(second))
	expect(2, "with both")
	m.Apply(Trust(first))
	m.Apply(Trust(second))
	expect(2, "with both again")
}
