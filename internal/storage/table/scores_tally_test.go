package table_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func scoresTrial(test *testing.T, seed uint64, names int) *trial {
	t := &trial{T: test, random: rand.New(rand.NewPCG(seed, 0)), names: names,
		cache: table.NewCache(64<<20, table.Secrets{}, nil), durable: model{"k": {}}}
	t.open(memory.New())
	return t
}

func TestScoresStayInOrderWithinATransactionThatSkipsManyRemovedOnes(t *testing.T) {
	for seed := range uint64(6) {
		trial := scoresTrial(t, seed, 3000)
		trial.writeScores(6000)
		trial.checkpoint()
		trial.table.BeginTally(new(table.Tally))
		for range 150 {
			switch roll := trial.random.IntN(10); {
			case roll < 3:
				trial.writeScores(1 + trial.random.IntN(1500))
			case roll < 4:
				trial.removeScores()
			default:
				trial.compareScores()
			}
		}
		trial.table.EndTally()
	}
}

// thinnedSet saves a sorted set whose scores count from zero, and then removes some of its members.
func thinnedSet(t *testing.T, members int, removes func(number int) bool) *trial {
	trial := scoresTrial(t, 0, members)
	var added, removed []cell.Part
	for number := range members {
		member := cell.Part{Name: fmt.Sprint(table.SortedMembers, number)}
		member.Cell = member.Cell.SetScore(cell.Author{Stamp: hlc.Timestamp(1 + number)}, float64(number))
		added = append(added, member)
		if removes(number) {
			removed = append(removed, cell.Part{Name: member.Name, Cell: member.Cell.Retract()})
		}
	}
	trial.table.Record([]byte("k")).Merge(added, hlc.Vector{})
	trial.checkpoint()
	trial.table.Record([]byte("k")).Merge(removed, hlc.Vector{})
	return trial
}

func TestATransactionSkipsRemovedScoresOnlyAFewTimes(t *testing.T) {
	const members, keptOneIn, scans = 20000, 200, 100
	trial := thinnedSet(t, members, func(number int) bool { return number%keptOneIn != 0 })

	var tally table.Tally
	trial.table.BeginTally(&tally)
	if most := trial.table.Record([]byte("k")).MostScores(command.OrdinalOf(0), command.OrdinalOf(members)); most != members/keptOneIn {
		t.Errorf("to price a range, it found %d members", most)
	}
	tally = table.Tally{}
	var firstCharge int
	for scan := range scans {
		found := 0
		trial.table.Record([]byte("k")).ScanScores(command.OrdinalOf(0), command.OrdinalOf(members), disk.Ascending, func(string, float64) bool {
			found++
			return true
		})
		if scan == 0 {
			firstCharge = tally.Scanned
		}
		if found != members/keptOneIn || tally.Scanned != (scan+1)*firstCharge {
			t.Fatalf("scan %d finds %d members, and all are charged %d where the first was charged %d", scan, found, tally.Scanned, firstCharge)
		}
	}
	if skipped := (tally.Passed - tally.Scanned) / table.ElementWork; skipped < members/2 || skipped > 3*members {
		t.Errorf("%d scans have skipped %d rows", scans, skipped)
	}
}

func TestARangeWithManyRemovedScoresIsPricedWithoutPassingThem(t *testing.T) {
	const members, keptOneIn = 20000, 30
	for _, thinned := range []int{9000, members} {
		trial := thinnedSet(t, members, func(number int) bool { return number < thinned && number%keptOneIn != 0 })
		record := trial.table.Record([]byte("k"))
		if most := record.MostScores(command.OrdinalOf(0), command.OrdinalOf(9000)); most < 9000/keptOneIn || record.Scanned() > 0 {
			t.Errorf("with %d thinned out, pricing visited %d members, and found %d", thinned, record.Scanned(), most)
		}
	}
	record := thinnedSet(t, members, func(number int) bool { return number < 900 && number%keptOneIn != 0 }).table.Record([]byte("k"))
	if most := record.MostScores(command.OrdinalOf(0), command.OrdinalOf(899)); most != 900 {
		t.Errorf("900 rows, of which most were removed, are priced as %d", most)
	}
	if most := record.MostScores(command.OrdinalOf(900), command.OrdinalOf(909)); most != 10 {
		t.Errorf("ten members with none removed are priced as %d", most)
	}
}

// A script prices its commands within its entry, so what that adds to the entry's effort is part of the log's format.
func TestPricingARangeInATransactionTakesTheEffortOfScanningIt(t *testing.T) {
	const members, keptOneIn = 20000, 40
	least, most := command.OrdinalOf(0), command.OrdinalOf(members)
	timesInAnEntry := func(do func(*table.Record)) (times int) {
		trial := thinnedSet(t, members, func(number int) bool { return number%keptOneIn != 0 })
		trial.table.BeginTally(new(table.Tally))
		for effort := new(table.Effort); !effort.Spent(); times++ {
			record := trial.table.Record([]byte("k"))
			do(record)
			effort.Add(record)
		}
		return times
	}
	priced := timesInAnEntry(func(record *table.Record) { record.MostScores(least, most) })
	scanned := timesInAnEntry(func(record *table.Record) {
		record.ScanScores(least, most, disk.Ascending, func(string, float64) bool { return true })
	})
	if priced != scanned {
		t.Errorf("an entry prices the range %d times, and scans it %d times", priced, scanned)
	}
}
