package regional

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// checkpointAt returns the header of a region that has revealed every stream up to a time.
func checkpointAt(through, horizon hlc.Timestamp) header {
	h := header{dataHeader: dataHeader{horizon: horizon}}
	for origin := range h.positions {
		h.positions[origin] = Position{Closed: through, Revealed: through}
	}
	return h
}

func (h header) encoded() []byte {
	var w wire.Writer
	h.encode(&w)
	return w.Bytes
}

// The table is as of time 100. The first checkpoint is as of 200, and has collected up to 50.
func TestACopyContinuesOnlyFromACheckpointWithEveryTombstoneThatItNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		afresh             bool
		later              header
		continues, inThird bool
	}{
		"afresh, collected no further":                 {true, checkpointAt(300, 50), true, true},
		"afresh, collected further":                    {true, checkpointAt(300, 51), false, true},
		"afresh, collected up to the first checkpoint": {true, checkpointAt(300, 200), false, true},
		"afresh, collected beyond it":                  {true, checkpointAt(300, 201), false, false},
		"afresh, from an earlier checkpoint":           {true, checkpointAt(199, 50), false, false},
		"merging, collected no further":                {false, checkpointAt(300, 50), true, true},
		"merging, collected up to what the table has":  {false, checkpointAt(300, 100), false, true},
		"merging, collected beyond it":                 {false, checkpointAt(300, 101), false, false},
	} {
		for number, want := range map[version.Number]bool{version.Third: test.inThird, version.Newest: test.continues} {
			t.Run(name, func(t *testing.T) {
				m := servingMachine(t, ap)
				m.UseVersion(number)
				m.positions, m.clock = checkpointAt(100, 0).positions, 100
				if !test.afresh {
					m.claimStrays()
				}
				m.Apply(BeginCopy(1, checkpointAt(200, 50).encoded(), Rewinds{}))
				m.Apply(CopyRows(1, transfer.Page{Next: []byte("next")}))
				if !m.Copying() || m.CopiesAfresh() != test.afresh {
					t.Fatalf("Copying is %v, and CopiesAfresh %v", m.Copying(), m.CopiesAfresh())
				}
				m.Apply(ContinueCopy(2, test.later.encoded(), []byte("next")))
				if continues := !m.Outcome().Refused; continues != want {
					t.Errorf("in version %d the copy continues: %v", number, continues)
				}
			})
		}
	}
}

// The first rows may have writes that the origin has since lost, and closed its stream over.
func TestACopyDoesNotContinueIntoANewEpoch(t *testing.T) {
	m := servingMachine(t, ap)
	m.Apply(BeginCopy(1, checkpointAt(200, 0).encoded(), Rewinds{}))
	m.Apply(CopyRows(1, transfer.Page{Next: []byte("next")}))
	later := checkpointAt(300, 0)
	if len(m.CopyFrom(later.positions, 0)) == 0 {
		t.Fatal("the copy does not continue even in the same epoch")
	}
	later.positions[0].Epoch = 250
	m.Apply(ContinueCopy(2, later.encoded(), []byte("next")))
	if !m.Outcome().Refused {
		t.Error("the copy continues")
	}
}

func TestAMergeContinuesFromASourceThatHasGainedOnlyItsOwnStrays(t *testing.T) {
	for name, test := range map[string]struct {
		origin    hlc.Region
		strays    int64
		strayedAt hlc.Timestamp
		continues bool
	}{
		"its own claim":        {ap, 1, 100, true},
		"one of another past":  {ap, 1, 90, false},
		"more than it claimed": {ap, 2, 100, false},
		"another region's":     {eu, 1, 100, false},
	} {
		m := servingMachine(t, ap)
		m.positions, m.clock = checkpointAt(100, 0).positions, 100
		m.claimStrays()
		m.Recovered(1, recovery.Doubt{Needed: 1})
		m.Apply(BeginCopy(1, checkpointAt(200, 0).encoded(), Rewinds{}))
		m.Apply(CopyRows(1, transfer.Page{Next: []byte("next")}))
		later := checkpointAt(300, 0)
		later.positions[test.origin].Strays, later.positions[test.origin].StrayedAt = test.strays, test.strayedAt
		if m.Apply(ContinueCopy(3, later.encoded(), []byte("next"))); m.Outcome().Refused == test.continues {
			t.Errorf("with %s, the merge should continue: %v", name, test.continues)
		}
	}
}

// The second checkpoint has one of the region's own writes, which nobody holds any more by the time that it resumes.
func TestARegionThatResumesClaimsRowsAheadOfItsOwnStream(t *testing.T) {
	m := servingMachine(t, ap)
	m.Recovered(1, recovery.Doubt{Needed: 1})
	m.Apply(BeginCopy(1, checkpointAt(200, 0).encoded(), Rewinds{}))
	m.Apply(CopyRows(1, transfer.Page{Next: []byte("next")}))
	later := checkpointAt(300, 0)
	later.lastRevealed[ap] = 250
	m.Apply(ContinueCopy(2, later.encoded(), []byte("next")))
	m.Apply(CopyRows(2, transfer.Page{}))
	m.Apply(Resume(1, 0))
	if m.Reconciling() || m.Position(ap).Strays != 1 {
		t.Errorf("Reconciling is %v, and the position %+v", m.Reconciling(), m.Position(ap))
	}
}

// The first source is lost in the middle of a merge. The second could have been copied afresh, but the merged rows
// may be nowhere else. To merge that one too would keep the values whose tombstones it has collected, or what it has given up.
func TestAMergeThatIsGivenUpLeadsToNoMergeThatIsForbidden(t *testing.T) {
	for name, test := range map[string]struct {
		horizon hlc.Timestamp
		rewinds Rewinds
	}{
		"tombstones are gone": {horizon: 250},
		"a stream is rewound": {rewinds: Rewinds{us: true}},
	} {
		t.Run(name, func(t *testing.T) {
			m := servingMachine(t, ap)
			m.positions, m.clock = checkpointAt(100, 0).positions, 100
			m.Recovered(1, recovery.Doubt{Needed: 1})
			m.positions[eu].Strays = 1
			m.Apply(BeginCopy(1, checkpointAt(200, 0).encoded(), Rewinds{}))
			if !m.merging() {
				t.Fatal("the first copy is no merge")
			}
			second := checkpointAt(300, test.horizon)
			second.positions[eu].Strays = 1
			m.Apply(BeginCopy(3, second.encoded(), test.rewinds))
			if m.Copying() || m.Position(ap).Strays != 1 {
				t.Errorf("Copying is %v, CopiesAfresh %v, and the position %+v", m.Copying(), m.CopiesAfresh(), m.Position(ap))
			}
		})
	}
}

// eu has claimed a write of us's that it has only in its rows, and ap is merging those. us then ends that epoch short of the write.
func TestAMergeUnderWayHasTheStraysOfItsSource(t *testing.T) {
	source := checkpointAt(200, 0)
	source.positions[eu].Strays, source.reach[us].last = 1, 250
	m := servingMachine(t, ap)
	m.claimStrays()                           // so that it merges
	m.Recovered(1, recovery.Doubt{Needed: 1}) // and into the table itself
	m.Apply(BeginCopy(1, source.encoded(), Rewinds{}))
	recovered := Position{Epoch: 300, Closed: 300}.ClosedLineage(m.Lineage(us).then(ending{closed: 200, final: true}))
	for strays, givenUp := range []bool{true, false} {
		if m.RowsGivenUp(us, recovered, [...]Position{eu: {Strays: int64(strays)}, ap: m.Position(ap)}) != givenUp {
			t.Errorf("if us has %d of eu's strays, the rows should count as given up: %v", strays, givenUp)
		}
	}
}

// The last page was submitted by an earlier leader, and enters the log after the region has said what it holds.
func TestAFenceInterruptsACopy(t *testing.T) {
	m := servingMachine(t, ap)
	m.Apply(BeginCopy(1, checkpointAt(200, 0).encoded(), Rewinds{}))
	m.Apply(Fence(us, 300))
	m.Apply(CopyRows(1, transfer.Page{}))
	if closed := m.Position(us).Closed; closed != 0 || !m.Copying() {
		t.Errorf("the stream is closed up to %d, and Copying is %v", closed, m.Copying())
	}
}

// The rows so far have a write that neither the first checkpoint nor the third had.
func TestACopyContinuesOnlyFromARegionWithEveryWriteInItsRows(t *testing.T) {
	m := servingMachine(t, ap)
	m.Apply(BeginCopy(1, checkpointAt(200, 0).encoded(), Rewinds{}))
	m.Apply(CopyRows(1, transfer.Page{Next: []byte("next")}))
	second := checkpointAt(300, 0)
	second.lastRevealed[us] = 280
	m.Apply(ContinueCopy(3, second.encoded(), []byte("next")))
	if m.Outcome().Refused || len(m.CopyFrom(checkpointAt(280, 0).positions, 0)) == 0 {
		t.Fatal("the copy does not continue even from a region that has the write")
	}
	if len(m.CopyFrom(checkpointAt(279, 0).positions, 0)) > 0 {
		t.Error("the copy continues")
	}
}

// The disks hold a write of ap's that was given up, and one of their own that the source lacks and no stream can replay.
func TestDisksWithWritesThatWereGivenUpAndOthersThatWereNotCanBeRepaired(t *testing.T) {
	known.Bug(t, "A6a", "no table can be copied")
	m, source := servingMachine(t, us), servingMachine(t, ap)
	saved := source.save()
	source.increment(t, "given up", hlc.Vector{})
	m.Apply(Receive(source.batchFor(m)))
	m.Apply(Cover(0, m.Closed()))
	m.increment(t, "own", hlc.Vector{})
	m.queues[us].Trim(m.clock)
	m.Recovered(1, recovery.Doubt{Needed: 1})
	if m.Apply(BeginCopy(1, saved, Rewinds{ap: true})); m.Outcome().Refused {
		t.Error("no table can be copied, so the shard waits for an operator")
	}
}

// This is why those disks wait. us and ap each delete a hash, and only one of them has seen its scarf. ap's deletion
// was given up and must not return, and that of us must not be lost. So the scarf must end in one history and not in
// the other, but us's disks are the same in both.
func TestATableCannotTellADeletionThatWasGivenUpFromOneThatWasNot(t *testing.T) {
	history := func(seesScarf hlc.Region) (disks []byte) {
		in := [...]*Machine{servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)}
		pass := func(from, to hlc.Region) {
			in[to].Apply(Receive(in[from].batchFor(in[to])))
			in[to].Apply(Cover(0, in[to].Closed()))
		}
		in[eu].do(t, "HSET", "cart", "hat", "1")
		pass(eu, us)
		pass(eu, ap)
		in[eu].do(t, "HSET", "cart", "scarf", "1")
		pass(eu, seesScarf)
		for _, region := range eu.Others() {
			in[region].Apply(Cover(100, hlc.Vector{}))
			in[region].do(t, "DEL", "cart")
			pass(region, eu)
		}
		m := servingMachine(t, us) // which has lost its streams, and takes its writes back in a table
		if m.copyFrom(t, in[eu]); m.table.Record([]byte("cart")).DeadBytes() == 0 || m.table.Record([]byte("cart")).Live(keytype.Hash) > 0 {
			t.Fatal("the table lacks a deletion")
		}
		disks = m.save()
		m.data.space.Scan(disk.Span{Start: []byte{0}, End: []byte{255}}, disk.Ascending, func(name, row []byte) bool {
			disks = slices.Concat(disks, name, row)
			return true
		})
		return disks
	}
	if !bytes.Equal(history(us), history(ap)) {
		t.Error("the histories can be told apart, so perhaps such disks need not wait")
	}
}
