package agreed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/once"
)

// offering is a region that writes one key again and again, and offers it.
type offering struct {
	*Machine
	store *memory.Store
	key   []byte
	stamp hlc.Timestamp
}

func newOffering(t *testing.T, key string) *offering {
	o := &offering{Machine: emptyMachine(t), store: memory.New(), key: []byte(key)}
	if err := o.Restore(disk.Space{Reader: o.store}, nil); err != nil {
		t.Fatal(err)
	}
	o.beginEntry()
	return o
}

// operation returns a strong read that brings a new value, from a region that has so many ids for the key.
func (o *offering) operation(ids int) (encoded []byte) {
	list := once.List{Whole: true}
	for index := range ids {
		list.Rows = append(list.Rows, once.Row{Name: fmt.Appendf(nil, "%024d", index), Value: []byte("+OK\r\n")})
	}
	o.stamp++
	offer := Offer{Delta: cell.Delta{Key: o.key, Parts: []cell.Part{{Cell: cell.Cell{}.Set(cell.Author{Stamp: o.stamp}, []byte("v"))}}}}
	bare := Execute(&command.Request{Command: command.Command{Operation: command.Exists}}, offer, 0, Barrier{Epoch: 1}, version.Newest)
	o.Lacking(o.store, o.key, list, func(lacking Receipts) { encoded = WithReceipts(bare, o.key, lacking) })
	o.store.Sync(o.store.Unsynced())
	return encoded
}

func (o *offering) passWindow() {
	var w wire.Writer
	Preamble(&w, 0, time.Minute, hlc.Reading{})
	o.Begin(0, w.Bytes)
}

func (o *offering) kept() once.List { return o.Receipts(o.store, o.key) }

func TestAnOfferBringsOnlyTheReceiptsThatTheAgreedStateLacks(t *testing.T) {
	o := newOffering(t, "cart")
	bare := len(o.operation(0))
	for ids := 1; ids <= once.MostListed; ids++ {
		operation, before := o.operation(ids), o.ledger.Unsaved()
		if o.Apply(operation); len(operation) > bare+50 || o.ledger.Unsaved() > before+50 {
			t.Fatalf("id %d added %d bytes to the log, and %d to the ledger", ids, len(operation)-bare, o.ledger.Unsaved()-before)
		}
		if ids%10 == 0 {
			batch := new(disk.Batch)
			o.store.Write(batch, o.Checkpoint(batch, new(wire.Writer)))
		}
	}
	if kept := o.kept(); len(kept.Rows) != once.MostListed {
		t.Errorf("the state has %d receipts", len(kept.Rows))
	}
}

// An id may have been used again, with the same reply, so one that is about to be forgotten does not count as held.
func TestAReceiptIsKeptForAWindowAfterEveryOffer(t *testing.T) {
	o := newOffering(t, "cart")
	for range 3 {
		o.Apply(o.operation(2))
		if o.passWindow(); len(o.kept().Rows) != 2 {
			t.Fatalf("the state has %+v", o.kept())
		}
	}
}

func TestAListThatLeftOutWhatMayBeGoneLeavesTheNote(t *testing.T) {
	for name, meanwhile := range map[string]func(*offering){
		"the ledger ages": (*offering).passWindow,
		"the log is lost": func(o *offering) {
			_ = o.Restore(disk.Space{Reader: o.store}, nil) // as it did before
			o.Recovered(2, recovery.Doubt{Needed: 1})
			o.beginEntry()
		},
	} {
		o := newOffering(t, "cart")
		o.Apply(o.operation(2))
		operation := o.operation(3)
		meanwhile(o)
		if o.Apply(operation); o.kept().Whole {
			t.Errorf("when %s, the state claims to have every receipt, with %q", name, o.kept().Rows)
		}
	}
}

func TestTheReceiptsOfALongKeyAreBounded(t *testing.T) {
	o := newOffering(t, strings.Repeat("k", 1000))
	if o.Apply(o.operation(60)); o.ledger.Unsaved() > mostFiledBytes || o.kept().Whole {
		t.Errorf("one offer filed %d bytes, and the state has %d receipts", o.ledger.Unsaved(), len(o.kept().Rows))
	}
}

// What is not counted starts no early checkpoint, and does not slow applying when the disk is behind.
func TestReceiptsCountAsUnsaved(t *testing.T) {
	with, without := newOffering(t, "cart"), newOffering(t, "cart")
	with.Apply(with.operation(60))
	without.Apply(without.operation(0))
	if more := with.Unsaved() - without.Unsaved(); more < 60*24 {
		t.Errorf("60 receipts count for %d bytes", more)
	}
}
