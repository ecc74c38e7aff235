package regional

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/once"
	"github.com/quayside/tidemark/internal/storage/table"
)

// incrementOnce returns the reply to an eventual INCR with an id.
func (m *Machine) incrementOnce(key, id string) string {
	parsed, _ := command.Parse([][]byte{[]byte("INCR"), []byte(key)})
	m.Apply(Write(&command.Request{Command: parsed, Once: []byte(id)}, version.Newest))
	return strings.Trim(string(m.Outcome().Reply), ":\r\n")
}

func incrementName(id string) []byte {
	request := command.Request{Command: command.Command{Operation: command.Increment}, Once: []byte(id)}
	var user wire.Writer
	once.EncodeUser(&user, &request, version.Newest)
	var attempt once.Attempt
	attempt.Decode(wire.NewReader(user.Bytes), request.Once, &request.Command)
	name, _ := attempt.Receipt(nil)
	return name
}

// holdsID reports whether the ledger that serves has one region's id, and not in doubt.
func (m *Machine) holdsID(origin hlc.Region, key, id string) bool {
	row, found := m.ledger.Recall([]byte(key), m.scoped(origin, incrementName(id)))
	f, _ := decodeFiled(row)
	return found && !f.doubtful()
}

// save makes a checkpoint durable, and returns its header.
func (m *Machine) save() []byte {
	store, batch, header := m.data.space.Reader.(*memory.Store), new(disk.Batch), new(wire.Writer)
	store.Write(batch, m.Checkpoint(batch, header))
	store.Sync(store.Unsynced())
	return header.Bytes
}

// frozen makes a checkpoint, and returns it as a copy would read it.
func (m *Machine) frozen() transfer.Frozen { return m.frozenAt(m.save()) }

func (m *Machine) frozenAt(saved []byte) transfer.Frozen {
	return ForCopy(transfer.Frozen{View: m.data.space.Reader.(*memory.Store).Freeze(), Prefix: m.data.space.Prefix, Header: saved})
}

// pageOf returns up to so many rows of a checkpoint, from a name on.
func pageOf(checkpoint transfer.Frozen, from []byte, mostRows int) transfer.Page {
	page, rows := transfer.Page{Request: transfer.Request{From: from}}, new(wire.Writer)
	checkpoint.Scan(from, func(name, row []byte) bool {
		if mostRows--; mostRows < 0 {
			page.Next = bytes.Clone(name)
			return false
		}
		rows.Blob(name)
		rows.Blob(row)
		return true
	})
	page.Rows = rows.Bytes
	return page
}

// pages returns a checkpoint as a copy would get it: one page of keys, and one of ids.
func (m *Machine) pages() (saved []byte, keys, ids transfer.Page) {
	checkpoint, rows := m.frozen(), map[byte]*wire.Writer{keyRows: {}, ledgerRows: {}}
	checkpoint.Scan(nil, func(name, row []byte) bool {
		rows[name[0]].Blob(name)
		rows[name[0]].Blob(row)
		return true
	})
	return checkpoint.Header, transfer.Page{Rows: rows[keyRows].Bytes, Next: firstID()}, transfer.Page{Rows: rows[ledgerRows].Bytes}
}

func (m *Machine) copyFrom(t *testing.T, source *Machine) {
	saved, keys, ids := source.pages()
	for _, step := range [][]byte{BeginCopy(1, saved, Rewinds{}), CopyRows(1, keys), CopyRows(1, ids)} {
		if m.Apply(step); m.Outcome().Refused {
			t.Fatal("the copy was refused")
		}
		m.copyOwnRows(t)
	}
}

func TestAContinuedCopyTakesNoIDAheadOfItsWrite(t *testing.T) {
	source, m := servingMachine(t, us), servingMachine(t, ap)
	source.incrementOnce("n", "early")
	saved, keys, _ := source.pages()
	m.Apply(BeginCopy(1, saved, Rewinds{}))
	m.Apply(CopyRows(1, keys))

	source.incrementOnce("n", "late")
	saved, _, ids := source.pages()
	m.Apply(ContinueCopy(2, saved, []byte{ledgerRows}))
	m.Apply(CopyRows(2, ids))
	if m.Copying() || !m.holdsID(us, "n", "early") || m.holdsID(us, "n", "late") {
		t.Fatal("the copy should have ended, with the id of the one write that it brought")
	}
	m.Apply(Receive(source.batchFor(m)))
	if m.Apply(Cover(0, m.Closed())); !m.holdsID(us, "n", "late") {
		t.Error("the stream did not bring the other id")
	}
}

// Both writes are later than the first checkpoint, and only one key's rows are.
func TestAContinuedCopyTakesTheIDsOfTheWritesInItsRows(t *testing.T) {
	source, m := servingMachine(t, us), servingMachine(t, ap)
	saved, _, _ := source.pages()
	from := append([]byte{keyRows}, table.Place([]byte("b"), "")...)
	m.Apply(BeginCopy(1, saved, Rewinds{}))
	m.Apply(CopyRows(1, transfer.Page{Next: from}))

	source.incrementOnce("a", "id")
	source.incrementOnce("b", "id")
	saved, keys, ids := source.pages()
	m.Apply(ContinueCopy(3, saved, from))
	m.Apply(CopyRows(3, keys))
	for range 2 * maxLegs { // transfers that bring nothing, and are not remembered
		m.Apply(ContinueCopy(5, saved, []byte{ledgerRows}))
	}
	if err := m.Restore(m.data.space, m.save()); err != nil {
		t.Fatal(err)
	}
	m.Apply(CopyRows(5, ids))
	for key, want := range map[string]bool{"a": false, "b": true} {
		if hasWrite, hasID := m.table.Record([]byte(key)).Cell("").Live(), m.holdsID(us, key, "id"); hasWrite != want || hasID != want {
			t.Errorf("key %s has its write: %v, and its id: %v", key, hasWrite, hasID)
		}
	}
}

// A copy forgets all but its last few legs, and the ids of the writes in the others are then in doubt.
func TestACopyThatIsContinuedManyTimesLeavesNoWriteWithoutItsID(t *testing.T) {
	source, m := servingMachine(t, us), servingMachine(t, ap)
	saved, _, _ := source.pages()
	m.Apply(BeginCopy(1, saved, Rewinds{}))
	m.Apply(CopyRows(1, transfer.Page{Next: []byte{keyRows}}))
	source.incrementOnce("n", "a")
	saved, keys, ids := source.pages()
	for count := range byte(maxLegs + 1) {
		m.Apply(ContinueCopy(3, saved, m.copy.next))
		m.Apply(CopyRows(3, transfer.Page{Rows: keys.Rows, Next: []byte{keyRows, 1, count}}))
	}
	m.Apply(CopyRows(3, ids))
	emptied := servingMachine(t, us)
	emptied.copyFrom(t, m)
	if emptied.incrementOnce("n", "a"); string(emptied.Record([]byte("n")).Cell("").Value()) != "1" {
		t.Error("the write came without its id, and was applied again")
	}
}

// eu has a write only in the rows of a continued copy, and is the later source of ap's.
func TestAContinuedCopyOfAContinuedCopyLeavesNoWriteWithoutItsID(t *testing.T) {
	origin, source, m := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	source.copyFrom(t, origin)
	first := map[*Machine][]byte{origin: origin.save(), source: source.save()}
	origin.incrementOnce("n", "a")
	for _, pair := range [][2]*Machine{{source, origin}, {m, source}} {
		into := pair[0]
		into.Apply(BeginCopy(1, first[pair[1]], Rewinds{}))
		into.Apply(CopyRows(1, transfer.Page{Next: []byte{keyRows}}))
		saved, keys, ids := pair[1].pages()
		for _, step := range [][]byte{ContinueCopy(3, saved, []byte{keyRows}), CopyRows(3, keys), CopyRows(3, ids)} {
			if into.Apply(step); into.Outcome().Refused {
				t.Fatal("the copy was refused")
			}
		}
	}
	emptied := servingMachine(t, us)
	emptied.copyFrom(t, m)
	if emptied.incrementOnce("n", "a"); string(emptied.Record([]byte("n")).Cell("").Value()) != "1" {
		t.Error("the write came without its id, and was applied again")
	}
}

func TestIDsThatACopyHasStagedShareTheFateOfItsTable(t *testing.T) {
	for _, finishes := range []bool{true, false} {
		source, m := servingMachine(t, us), servingMachine(t, ap)
		source.incrementOnce("n", "a")
		saved, keys, ids := source.pages()
		ids.Next = []byte{ledgerRows, 2}
		m.Apply(BeginCopy(1, saved, Rewinds{}))
		m.Apply(CopyRows(1, keys))
		m.Apply(CopyRows(1, ids))
		if err := m.Restore(m.data.space, m.save()); err != nil || !m.CopiesAfresh() || m.holdsID(us, "n", "a") {
			t.Fatalf("after a restart (%v) the copy should be under way, and its ids not yet in use", err)
		}
		if finishes {
			m.Apply(CopyRows(1, transfer.Page{}))
		} else {
			m.Apply(AbandonCopy())
		}
		if hasWrite := m.table.Record([]byte("n")).Cell("").Live(); hasWrite != finishes || m.holdsID(us, "n", "a") != finishes {
			t.Errorf("the copy finishes: %v; the write is there: %v; its id is: %v", finishes, hasWrite, m.holdsID(us, "n", "a"))
		}
	}
}

func TestARegionKeepsItsOwnIDsThroughACopy(t *testing.T) {
	for _, copied := range []string{"afresh", "in a staged merge", "into the table"} {
		source, m := servingMachine(t, us), servingMachine(t, ap)
		m.incrementOnce("n", "a")
		if copied != "afresh" {
			m.claimStrays()
		}
		if copied == "into the table" {
			m.Recovered(1, recovery.Doubt{Needed: 1})
		}
		m.copyFrom(t, source)
		m.doubt = recovery.Doubt{}
		if reply := m.incrementOnce("n", "a"); reply != "1" {
			t.Errorf("copied %s, the repeat gave %q", copied, reply)
		}
	}
}

// Rows that were merged and not staged stay when their copy is given up. The origin then takes them back, and gets a repeat.
func TestAMergeThatIsGivenUpLeavesNoWriteWithoutItsID(t *testing.T) {
	for _, test := range []struct {
		pages        int // that come before the merge is given up
		reply, count string
	}{{0, "-UNKNOWN", ""}, {1, "-UNKNOWN", "1"}, {2, "1", "1"}} {
		source, m, emptied := servingMachine(t, us), servingMachine(t, ap), servingMachine(t, us)
		source.incrementOnce("n", "a")
		saved, keys, ids := source.pages()
		m.claimStrays()                           // so that it merges
		m.Recovered(1, recovery.Doubt{Needed: 1}) // and into the table itself
		m.Apply(BeginCopy(1, saved, Rewinds{}))
		from, _ := m.ForeseeFrom()
		m.Apply(ForeseeIDs(1, pageOf(source.frozen(), from, 10)))
		for _, page := range []transfer.Page{keys, ids}[:test.pages] {
			m.Apply(CopyRows(1, page))
		}
		m.Apply(AbandonCopy())
		emptied.copyFrom(t, m)
		reply, count := emptied.incrementOnce("n", "a"), string(emptied.Record([]byte("n")).Cell("").Value())
		if !strings.HasPrefix(reply, test.reply) || count != test.count {
			t.Errorf("after %d pages the repeat gives %q, and leaves the count at %q", test.pages, reply, count)
		}
	}
}

// Two sources that number their generations differently take writes all the while, and the copy goes from one to the other.
func TestACopyThatIsInterruptedAtRandomHasTheIDOfEachWrite(t *testing.T) {
	for seed := range uint64(90) {
		copyWithInterruptions(t, seed, []string{"afresh", "in a staged merge", "into the table"}[seed%3])
	}
}

func copyWithInterruptions(t *testing.T, seed uint64, copied string) {
	random := rand.New(rand.NewPCG(seed, 0))
	origin, relay, m := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	origin.age(origin.onceWindow)
	origin.age(origin.onceWindow * 9 / 10)
	relay.age(relay.onceWindow * 8 / 10)
	var keys []string // each has one write
	write := func(count int) {
		for range count {
			keys = append(keys, fmt.Sprint(random.Uint64()))
			origin.incrementOnce(keys[len(keys)-1], "id")
		}
		relay.Apply(Receive(origin.batchFor(relay)))
		relay.Apply(Cover(0, relay.Closed()))
		origin.Apply(Receive(relay.batchFor(origin)))
		origin.Apply(Cover(0, origin.Closed()))
	}
	write(100)
	if copied != "afresh" {
		m.claimStrays()
	}
	if copied == "into the table" {
		m.Recovered(1, recovery.Doubt{Needed: 1})
	}
	apply := func(command []byte) {
		m.effort = table.Effort{}
		if m.Apply(command); m.Outcome().Refused {
			t.Fatalf("seed %d, copied %s: command %d was refused", seed, copied, command[0])
		}
	}
	checkpoint := origin.frozen()
	apply(BeginCopy(1, checkpoint.Header, Rewinds{}))
	m.copyOwnRows(t)
	for transfers := 1; ; transfers++ {
		for pages := 1 + random.IntN(4); pages > 0 && m.Copying(); pages-- {
			if from, needed := m.ForeseeFrom(); needed {
				apply(ForeseeIDs(1, pageOf(checkpoint, from, 10)))
			} else {
				apply(CopyRows(1, pageOf(checkpoint, m.copy.next, 10)))
			}
		}
		for _, key := range keys {
			_, hasID := m.ledger.Recall([]byte(key), m.scoped(us, incrementName("id")))
			hasWrite, confirmed := m.table.Record([]byte(key)).Cell("").Live(), m.holdsID(us, key, "id")
			if hasWrite && !hasID || confirmed && !hasWrite || !m.Copying() && len(m.copy.legs) < maxLegs && hasWrite != confirmed {
				t.Fatalf("seed %d, copied %s, transfer %d: a write is there: %v; its id is: %v; confirmed: %v", seed, copied, transfers, hasWrite, hasID, confirmed)
			}
		}
		if !m.Copying() {
			return
		}
		if transfers == 200 {
			t.Fatalf("seed %d, copied %s: the copy does not end", seed, copied)
		}
		write(random.IntN(4))
		if transfers < 30 { // so each begins a generation, and no id expires
			origin.age(origin.onceWindow / 50)
			relay.age(relay.onceWindow / 50)
		}
		checkpoint = []*Machine{origin, relay}[random.IntN(2)].frozen()
		apply(ContinueCopy(1, checkpoint.Header, m.copy.next))
	}
}

// A stray's time may be one that every checkpoint has revealed, so that does not show that an earlier pass has had its id.
func TestASourceThatIsMergingStraysListsTheirIDsInEveryPass(t *testing.T) {
	holder, source := servingMachine(t, us), servingMachine(t, eu)
	holder.incrementOnce("n", "a")
	holder.incrementOnce("n", "b")
	listed := func(m *Machine) (count int) {
		transfer.EachRow(pageOf(m.frozen(), idsAfter(hlc.Vector{us: holder.clock}), 10).Rows, func(_, _ []byte) { count++ })
		return count
	}
	if count := listed(holder); count != 0 {
		t.Errorf("%d ids are listed again for no reason", count)
	}
	source.claimStrays()
	source.Recovered(1, recovery.Doubt{Needed: 1})
	saved, keys, ids := holder.pages()
	source.Apply(BeginCopy(1, saved, Rewinds{}))
	from, _ := source.ForeseeFrom()
	ids.Next = []byte{ledgerRows, 0xff}
	for index, step := range [][]byte{ForeseeIDs(1, pageOf(holder.frozen(), from, 10)), CopyRows(1, keys), CopyRows(1, ids)} {
		if source.Apply(step); listed(source) != 2 {
			t.Errorf("after step %d of the merge, %d of 2 ids are listed", index, listed(source))
		}
	}
}

// publish has the machine publish a cell as a key's agreed value.
func (m *Machine) publish(key string, agreed cell.Cell) {
	m.Apply(Publication{Delta: cell.Delta{Key: []byte(key), Parts: []cell.Part{{Cell: agreed}}}}.Encode())
}

func TestAnOrphansMarkReachesItsRegionInAnothersStream(t *testing.T) {
	lost, publisher, recovered := servingMachine(t, us), servingMachine(t, ap), servingMachine(t, us)
	lost.incrementOnce("n", "a")
	publisher.publish("n", lost.Record([]byte("n")).Cell(""))
	recovered.Apply(Receive(publisher.batchFor(recovered)))
	recovered.Apply(Cover(0, recovered.Closed()))
	if err := recovered.Restore(recovered.data.space, recovered.save()); err != nil {
		t.Fatal(err)
	}
	if reply := recovered.incrementOnce("n", "a"); !strings.HasPrefix(reply, "-UNKNOWN") {
		t.Errorf("the repeat gave %q", reply)
	}
	if reply := publisher.incrementOnce("n", "a"); reply != "2" {
		t.Errorf("another region's write gave %q", reply)
	}
}

// receiptsOf returns what an offer of a key would carry.
func (m *Machine) receiptsOf(key string, meanwhile func()) (list once.List) {
	store := m.data.space.Reader.(*memory.Store)
	m.ListReceipts(store, []byte(key), func(found once.List) { list = found })
	meanwhile()
	store.Sync(store.Unsynced())
	return list
}

func TestReturnedIDsReachTheirRegionByStreamOrCopy(t *testing.T) {
	for name, bring := range map[string]func(recovered, publisher *Machine){
		"stream": func(recovered, publisher *Machine) {
			recovered.Apply(Receive(publisher.batchFor(recovered)))
			recovered.Apply(Cover(0, recovered.Closed()))
		},
		"copy": func(recovered, publisher *Machine) {
			recovered.copyFrom(t, publisher)
			if reply := recovered.incrementOnce("n", "saved"); !recovered.StandsIn() || !strings.HasPrefix(reply, "-UNKNOWN") {
				t.Errorf("a stand-in that lacks the write gave %q", reply)
			}
			recovered.Apply(Cover(0, recovered.Closed()))
		},
	} {
		lost, publisher, recovered := servingMachine(t, us), servingMachine(t, ap), servingMachine(t, us)
		lost.incrementOnce("n", "saved")
		lost.save()
		lost.incrementOnce("n", "unsaved")
		lost.incrementOnce("nn", "destroyed")
		offered := cell.Delta{Key: []byte("n"), Parts: []cell.Part{{Cell: lost.Record([]byte("n")).Cell("").Clone()}}}
		receipts := lost.receiptsOf("n", func() { lost.incrementOnce("n", "destroyed") })
		publisher.Apply(Publication{Delta: offered, Basis: Basis{StrongClock: lost.clock}, Receipts: receipts}.Encode())
		bring(recovered, publisher)
		for index, id := range []string{"saved", "unsaved", "destroyed"} {
			if reply := recovered.incrementOnce("n", id); reply != fmt.Sprint(index+1) {
				t.Errorf("by a %s, the repeat of %q gave %q", name, id, reply)
			}
		}
		if count := string(recovered.Record([]byte("n")).Cell("").Value()); count != "3" {
			t.Errorf("by a %s, the count is %s", name, count)
		}
	}
}

func TestAKeyThatIsMarkedDoesNotClaimToHaveAllItsIDs(t *testing.T) {
	lost, m := servingMachine(t, us), servingMachine(t, ap)
	lost.incrementOnce("n", "a")
	m.publish("n", lost.Record([]byte("n")).Cell(""))
	if list := m.receiptsOf("n", func() {}); list.Whole {
		t.Errorf("the list is whole: %q", list.Rows)
	}
}

func TestARegionKeepsItsOwnMarksThroughACopy(t *testing.T) {
	for _, afresh := range []bool{true, false} {
		lost, m, source := servingMachine(t, us), servingMachine(t, us), servingMachine(t, ap)
		lost.incrementOnce("n", "a")
		if m.publish("n", lost.Record([]byte("n")).Cell("")); !afresh {
			m.claimStrays()
		}
		m.copyFrom(t, source)
		if reply := m.incrementOnce("n", "a"); !strings.HasPrefix(reply, "-UNKNOWN") {
			t.Errorf("afresh: %v; the repeat gave %q", afresh, reply)
		}
	}
}

// ap has us's increment, and publishes a strong one on top of it. Then every copy of us's stream is destroyed, and ap's is not.
func TestAPublicationCarriesNoWeakerWriteWithoutItsID(t *testing.T) {
	lost, publisher, recovered := servingMachine(t, us), servingMachine(t, ap), servingMachine(t, eu)
	lost.incrementOnce("n", "a")
	publisher.Apply(Receive(lost.batchFor(publisher)))
	publisher.Apply(Cover(0, publisher.Closed()))
	held := publisher.Record([]byte("n")).Cell("").Clone()
	publisher.publish("n", held.Merge(held.Add(cell.Author{Origin: cell.Strong, Stamp: lost.clock + 1}, 10)))

	recovered.Apply(Receive(Batch{Origin: us, Closed: publisher.clock, Epoch: lost.positions[us].Epoch, Lineage: new(Lineage).then(ending{})}))
	recovered.Apply(Receive(publisher.batchFor(recovered)))
	recovered.Apply(Cover(0, recovered.Closed()))
	if count := string(recovered.Record([]byte("n")).Cell("").Value()); count != "10" {
		t.Errorf("the count is %q, of which only the strong increment has come with what a repeat needs", count)
	}
}

func TestRegionsThatKeepCopyingEachOtherStillForget(t *testing.T) {
	one, other := servingMachine(t, us), servingMachine(t, ap)
	one.incrementOnce("n", "a")
	const steps = 4 // in a window
	for step := range 4 * steps {
		for _, m := range []*Machine{one, other} {
			m.age(m.onceWindow / steps)
		}
		other.claimStrays() // so that it merges
		other.copyFrom(t, one)
		if step < steps-1 && !other.holdsID(us, "n", "a") {
			t.Fatalf("the id was forgotten within its window, at step %d", step)
		}
		one, other = other, one
	}
	if one.Remembers() || other.Remembers() {
		t.Error("the id has outlasted four windows")
	}
}

func TestTheLaterUseOfAnIDIsTheOneKept(t *testing.T) { eachMerge(t, keepTheLaterUseOfAnID) }

func keepTheLaterUseOfAnID(t *testing.T, prepare func(*Machine)) {
	origin, late := servingMachine(t, us), servingMachine(t, ap)
	origin.incrementOnce("n", "a")
	late.Apply(Receive(origin.batchFor(late)))
	late.Apply(Cover(0, late.Closed()))
	origin.age(time.Hour)
	origin.age(time.Hour)
	origin.incrementOnce("n", "a")

	batch := Receive(origin.batchFor(late))
	prepare(origin)
	origin.copyFrom(t, late)
	late.Apply(batch)
	late.Apply(Cover(0, late.Closed()))
	for _, m := range []*Machine{origin, late} {
		if row, _ := m.ledger.Recall([]byte("n"), m.scoped(us, incrementName("a"))); !bytes.HasSuffix(row, []byte(":2\r\n")) {
			t.Errorf("region %d holds %q", m.region, row)
		}
	}
}

// This is why an eventual SET waits for its token. A SET k 0 with the token must leave 5 of one history and 8 of
// the other, and a region that gets a table in place of the stream has nothing by which to tell them apart.
func TestATableCannotTellHowMuchOfACountATokenNames(t *testing.T) {
	history := func(named, later string) (token hlc.Vector, rows []byte) {
		m := servingMachine(t, us)
		add := func(amount string) hlc.Vector {
			parsed, _ := command.Parse([][]byte{[]byte("INCRBY"), []byte("k"), []byte(amount)})
			m.Apply(Write(&command.Request{Command: parsed}, version.Newest))
			return m.Outcome().Vector
		}
		token, _ = add(named), add(later)
		_, keys, _ := m.pages()
		return token, keys.Rows
	}
	oneToken, oneTable := history("10", "5")
	if token, table := history("7", "8"); token != oneToken || !bytes.Equal(table, oneTable) || len(table) == 0 {
		t.Error("the histories can be told apart, so perhaps an eventual SET need not wait")
	}
}

// docs/sizing.md quotes these.
func TestWhatAReceiptCosts(t *testing.T) {
	const writes, keyBytes, idBytes, replyBytes = 1000, 20, 24, len(":1\r\n")
	measure := func(id string) (streamed, stored int) {
		m := servingMachine(t, us)
		m.age(30 * 24 * time.Hour)
		for number := range writes {
			m.incrementOnce(fmt.Sprintf("%0*d", keyBytes, number), id)
		}
		_, _, size := m.Retained(us)
		return int(size) / writes, m.ledger.Unsaved() / writes
	}
	without, _ := measure("")
	with, stored := measure(strings.Repeat("i", idBytes))
	t.Logf("a record of the stream has %d bytes without an id and %d with; a row of the ledger has %d", without, with, stored)
	if with-without > idBytes+replyBytes+12 || stored > keyBytes+idBytes+replyBytes+35 {
		t.Error("a receipt costs more than is documented")
	}
}
