package regional

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

const valueInSpanBytes = 4000

// switchedOver returns ap just after its switch to a saved span of so many keys. It had written "0" and "local" itself.
func switchedOver(t *testing.T, keys int) *Machine {
	sender, silent, receiver := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	receiver.do(t, "SET", "0", "old")
	receiver.do(t, "SET", "local", "old")
	sender.hear(receiver)
	sender.do(t, "SET", "first", "old") // only a batch can tell of the stream's epoch
	receiver.hear(sender)
	sender.each(t, keys, func(key string) []string {
		return []string{"SET", key, strings.Repeat("x", valueInSpanBytes)}
	})
	target := max(sender.clock, receiver.clock) + 1
	applyAll([]*Machine{sender, silent}, Cover(target, hlc.Vector{}))
	receiver.hear(silent)
	applyAll([]*Machine{receiver}, sender.spansOf(0, target, 1<<30)...)
	receiver.saveNow()
	receiver.Apply(Cover(target, receiver.both(target)))
	if !receiver.Folding() {
		t.Fatal("nothing was switched on")
	}
	return receiver
}

func TestAFoldReadsTheDiskOnlyPastItsShareOfMemory(t *testing.T) {
	for keys, fits := range map[int]bool{100: true, 15000: false} {
		m := switchedOver(t, keys)
		if m.spans.keptBytes() > m.data.cache.SpanBytes() {
			t.Errorf("%d keys: %d bytes are kept, of %d allowed", keys, m.spans.keptBytes(), m.data.cache.SpanBytes())
		}
		before := m.Waits()
		for key := keys - 1; key >= 0; key-- { // backwards, since a lookup may also bring the next block
			if len(m.Record(fmt.Append(nil, key)).Cell("").Value()) != valueInSpanBytes {
				t.Fatalf("%d keys: key %d was not folded", keys, key)
			}
		}
		if (m.Waits() == before) != fits {
			t.Errorf("%d keys: the fold waited for the disk %d times", keys, m.Waits()-before)
		}
		for m.Folding() {
			m.beginEntry()
			m.Apply(Fold(1 << 20))
		}
		if m.spans.keptBytes() != 0 {
			t.Errorf("%d keys: %d bytes are kept after the fold", keys, m.spans.keptBytes())
		}
	}
}

func TestOnlyAKeyInASpanLosesItsFastPath(t *testing.T) {
	m := switchedOver(t, 1)
	for key, inSpan := range map[string]bool{"0": true, "local": false} {
		var record table.Record
		m.Table().TryRead([]byte(key), &record)
		if record.Missed() != inSpan {
			t.Errorf("key %q: missed is %v", key, record.Missed())
		}
	}
}
