package regional

// In these tests a write comes a second time, after the tombstone that deleted it has been collected.

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// hear has the machine receive and show all that another has written.
func (m *Machine) hear(other *Machine) {
	m.Apply(Receive(other.batchFor(m)))
	m.Apply(Cover(other.clock, m.Closed()))
}

// foldStream has the machine leap to the end of another's stream, by a span that goes back to a time.
func (m *Machine) foldStream(t *testing.T, other *Machine, after hlc.Timestamp) {
	target := max(m.clock, other.clock) + 1
	silent := servingMachine(t, m.region.Third(other.region))
	applyAll([]*Machine{other, silent}, Cover(target, hlc.Vector{}))
	m.hear(silent)
	applyAll([]*Machine{m}, other.spansOf(after, target, 1<<20)...)
	m.Apply(Cover(target, m.both(target)))
	if !m.Folding() {
		t.Fatal("nothing was switched on")
	}
	m.Apply(Fold(1 << 20))
}

// The span has the first of two deletions. A count that went on from that one would meet the second in us.
func TestASpanBringsBackNoTallyThatWasCollected(t *testing.T) {
	sender, receiver := servingMachine(t, us), servingMachine(t, ap)
	receiver.do(t, "INCR", "count")
	sender.hear(receiver)
	sender.do(t, "DEL", "count")
	receiver.hear(sender)
	receiver.do(t, "INCRBY", "count", "5")
	receiver.do(t, "DEL", "count")
	sender.hear(receiver)
	receiver.hear(sender)
	receiver.data.collect(hlc.Max, receiver.clock, 0)

	receiver.foldStream(t, sender, 1)
	receiver.do(t, "INCR", "count")
	sender.hear(receiver)
	for _, m := range []*Machine{sender, receiver} {
		if count := m.Record([]byte("count")).Cell("").Value(); string(count) != "1" {
			t.Errorf("region %d counts %q, after a deletion and one increment", m.region, count)
		}
	}
}

// The span repeats a removal whose tombstone is gone, so all that it has for the key is a vector.
func TestFoldingAKeyAgainChangesNothing(t *testing.T) {
	sender, silent := servingMachine(t, us), servingMachine(t, eu)
	replicas := []*Machine{servingMachine(t, ap), servingMachine(t, ap)}
	sender.do(t, "ZINCRBY", "z", "1", "m")
	sender.do(t, "ZREM", "z", "m")
	for _, m := range replicas {
		m.hear(sender)
		m.data.collect(hlc.Max, m.clock, 0)
	}
	sender.Apply(Cover(replicas[0].clock+10, hlc.Vector{}))
	sender.do(t, "ZREM", "z", "m")
	target := sender.clock + 1
	applyAll([]*Machine{sender, silent}, Cover(target, hlc.Vector{}))
	for _, m := range replicas {
		m.hear(silent)
		applyAll([]*Machine{m}, sender.spansOf(1, target, 1<<20)...)
		m.Apply(Cover(target, m.both(target)))
		m.Record([]byte("z"))
		m.do(t, "ZADD", "z", "1", "x")
	}
	restarted := replicas[1].restarted(t)
	if !restarted.Folding() {
		t.Fatal("nothing was switched on")
	}
	once, twice := replicas[0].Record([]byte("z")).Vector(), restarted.Record([]byte("z")).Vector()
	if once != twice {
		t.Errorf("the key's vector is %v, but %v after a restart", once, twice)
	}
}

func hasExpired(record *table.Record) bool { return record.Gone() || record.Hides() }

// A mark bears the stamp of its deadline's write, which may be long before the horizon.
func TestASpanBringsTheMarkOfAnOldDeadline(t *testing.T) {
	foldTheMarkOfAnOldDeadline(t, version.Fourth)
	foldTheMarkOfAnOldDeadline(t, version.Leases)
}

func foldTheMarkOfAnOldDeadline(t *testing.T, in version.Number) {
	sender, receiver := servingMachine(t, us), servingMachine(t, ap)
	sender.UseVersion(in)
	receiver.UseVersion(in)
	key := []byte("lock")
	sender.do(t, "SET", "lock", "held", "EX", "1")
	receiver.hear(sender)
	receiver.data.collect(hlc.Max, receiver.clock, 0)
	sender.Apply(Cover(sender.Record(key).Deadline().At+1, hlc.Vector{}))
	sender.Apply(Lapse(hlc.Max, key))
	if !hasExpired(sender.Record(key)) {
		t.Fatal("the key did not expire")
	}

	receiver.foldStream(t, sender, 1)
	if !hasExpired(receiver.Record(key)) {
		t.Error("the key is still shown, though the frontier has passed its mark")
	}
}

// collectAll has the machine drop all its tombstones, with the least horizon that is true.
func (m *Machine) collectAll(t *testing.T) {
	var last Deletion
	m.Deletions(func(deletion Deletion) bool {
		last = deletion
		return true
	})
	if last.Place == 0 {
		t.Fatal("there is no tombstone to collect")
	}
	m.data.collect(last.Place, last.QueuedAt, 0)
}

// A publication may be far later in its stream than the stamps of its cells. This one is later than their deletion,
// and so is the start of the span that repeats it.
func TestASpanFromAfterTheHorizonBringsBackNoStrongWrite(t *testing.T) {
	by := cell.Author{Origin: cell.Strong, Stamp: 10}
	for name, written := range map[string]cell.Cell{
		"value": cell.Cell{}.Set(by, []byte("7")), "count": cell.Cell{}.Add(by, 7),
	} {
		sender, receiver := servingMachine(t, us), servingMachine(t, ap)
		receiver.Apply(Cover(by.Stamp, hlc.Vector{}))
		receiver.publish("key", written)
		receiver.do(t, "DEL", "key")
		after := receiver.clock + 10
		sender.Apply(Cover(after, hlc.Vector{}))
		sender.publish("key", written)
		sender.hear(receiver)
		receiver.hear(sender)
		receiver.collectAll(t)

		receiver.foldStream(t, sender, after)
		for _, m := range []*Machine{sender, receiver} {
			if held := m.Record([]byte("key")).Cell(""); held.Live() {
				t.Errorf("region %d shows the deleted %s %q", m.region, name, held.Value())
			}
		}
	}
}

// The same holds for the mark of a region that had yet to hear that the deadline was removed.
func TestASpanFromAfterTheHorizonBringsBackNoDeadline(t *testing.T) {
	sender, receiver := servingMachine(t, us), servingMachine(t, ap)
	key := []byte("cart")
	receiver.do(t, "HSET", "cart", "item", "1")
	receiver.do(t, "EXPIRE", "cart", "1")
	sender.hear(receiver)
	receiver.do(t, "PERSIST", "cart")
	receiver.do(t, "DEL", "other") // so that there is a tombstone to collect, though a PERSIST's lease is none
	after := sender.Record(key).Deadline().At
	sender.Apply(Cover(after, hlc.Vector{}))
	sender.Apply(Lapse(hlc.Max, key))
	if !hasExpired(sender.Record(key)) {
		t.Fatal("the key did not expire")
	}
	sender.hear(receiver)
	receiver.hear(sender)
	receiver.collectAll(t)

	receiver.foldStream(t, sender, after)
	for _, m := range []*Machine{sender, receiver} {
		if hasExpired(m.Record(key)) {
			t.Errorf("in region %d the key has expired, by a deadline that was removed", m.region)
		}
	}
}

// The first checkpoint has a deletion, but not a late publication of what it deleted. The second has both, and perhaps no
// tombstone. A log of version.Third must go on accepting that one, so there only the leader refuses it.
func TestAContinuedCopyReplaysNoDeletedStrongWrite(t *testing.T) {
	for _, c := range []struct {
		logVersion            version.Number
		collected, logRefuses bool
	}{{version.Fourth, false, false}, {version.Fourth, true, true}, {version.Third, true, false}} {
		late, source, m := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
		all := []*Machine{late, source, m}
		for _, each := range all {
			each.UseVersion(c.logVersion)
		}
		written := cell.Cell{}.Set(cell.Author{Origin: cell.Strong, Stamp: 10}, []byte("old"))
		source.Apply(Cover(10, hlc.Vector{}))
		source.publish("key", written)
		source.do(t, "DEL", "key")
		applyAll(all, Cover(100, hlc.Vector{}))
		source.hear(late)
		source.hear(m)
		m.hear(late)
		m.hear(source)
		late.publish("key", written)

		m.Apply(BeginCopy(1, source.save(), Rewinds{}))
		m.Apply(CopyRows(1, transfer.Page{Next: []byte{keyRows}}))
		source.hear(late)
		if c.collected {
			source.collectAll(t)
		}
		saved, keys, ids := source.pages()
		if m.MayContinueCopy(saved) == c.collected {
			t.Errorf("%+v: whether a leader would continue is %v", c, c.collected)
		}
		m.Apply(ContinueCopy(3, saved, []byte{keyRows}))
		if m.Outcome().Refused != c.logRefuses {
			t.Errorf("%+v: the log did otherwise", c)
		}
		if c.logVersion == version.Third {
			continue
		}
		applyAll([]*Machine{m}, CopyRows(3, keys), CopyRows(3, ids))
		m.hear(late)
		if m.Record([]byte("key")).Cell("").Live() {
			t.Errorf("%+v: the deleted value shows", c)
		}
	}
}
