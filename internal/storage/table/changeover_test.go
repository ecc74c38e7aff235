package table_test

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestAChangeoverSparesEveryTombstoneUntilAClockIsSure(t *testing.T) {
	const deadline, stopped = 100, 1 << 50
	later := hlc.Timestamp(stopped).Add(time.Minute)
	tombstone := func(stamp hlc.Timestamp) cell.Cell { return cell.Cell{}.Delete(cell.Author{Stamp: stamp}) }
	var changeover table.Changeover
	var clock hlc.Clock
	expect := func(early, late bool) {
		t.Helper()
		live := cell.Cell{}.Set(cell.Author{Stamp: stopped}, nil)
		if changeover.Cancels(tombstone(stopped), deadline) != early || changeover.Cancels(tombstone(later), deadline) != late ||
			!changeover.Cancels(live, deadline) {
			t.Errorf("the changeover %d lets the wrong writes cancel a deadline", changeover)
		}
	}
	expect(true, true)
	changeover.Adopt(table.ChangeoverAt(&clock))
	changeover.Adopt(0)
	expect(false, false)
	for _, now := range []hlc.Timestamp{stopped, later} {
		clock.Calibrate(hlc.Reading{Earliest: now, Latest: now, Sure: true})
		changeover.Adopt(table.ChangeoverAt(&clock))
		expect(false, true)
	}
}

func TestAFooterLeavesWhatComesBeforeIt(t *testing.T) {
	for _, changeover := range []table.Changeover{0, 1, 1 << 50} {
		w := wire.Writer{Bytes: []byte("header")}
		changeover.AppendFooter(&w)
		if rest, found := table.CutChangeover(w.Bytes); string(rest) != "header" || found != changeover {
			t.Errorf("%d came back as %d, after %q", changeover, found, rest)
		}
	}
}
