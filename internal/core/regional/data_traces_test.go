package regional

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// noRows is a disk on which no checkpoint has been made.
type noRows struct{ disk.Reader }

func (noRows) Get([]byte) ([]byte, bool) { return nil, false }

var tracedHole = Silence{From: 1 << 50, Until: hlc.Timestamp(1 << 50).Add(time.Minute)}

func dataBesideAHole() *data {
	d := &data{TraceLife: UsualTraceLife, onceWindow: time.Minute, logVersion: new(version.Sixth), space: disk.Space{Reader: noRows{}}}
	d.traces.owed = func() *Holes { return &Holes{{tracedHole}} }
	d.ageTraces(tracedHole.Until)
	return d
}

func TestTracesOfIDsCountOnlyIfNoneIsMissing(t *testing.T) {
	lost, repeat := tracedHole.From+1, tracedHole.Until+1
	for name, test := range map[string]struct {
		filed uint64
		id    string
		stamp hlc.Timestamp
		whole bool
	}{
		"with room":                      {mostTraces - 1, "a", repeat, true},
		"with no room":                   {mostTraces, "a", repeat, false},
		"with no room for a later id":    {mostTraces, "a", repeat.Add(time.Hour), true},
		"after a write that lost its id": {0, "", 0, false},
	} {
		d := dataBesideAHole()
		d.traces.ids = test.filed
		d.traceID(0, []byte("n"), d.scoped(0, []byte(test.id)), test.stamp)
		if whole := d.tracesRepeatsOf(lost, repeat); whole != test.whole {
			t.Errorf("%s: the traces count as whole: %v", name, whole)
		}
	}
	if dataBesideAHole().tracesRepeatsOf(tracedHole.From-1, repeat) {
		t.Error("the traces speak for a write that is in no hole")
	}
}

func TestTracesOfValuesAreBoundedInNumberAndAge(t *testing.T) {
	d, set := dataBesideAHole(), tracedHole.Until+1
	d.traces.values = mostTraces - 1
	tombstone := cell.Cell{}.Set(cell.Author{Stamp: set}, []byte("v")).Retract()
	d.traceValues(cell.Delta{Key: []byte("k"), Parts: []cell.Part{{Name: "first", Cell: tombstone}, {Name: "second", Cell: tombstone}}}, d.tracedSince())
	expect := func(name string, want hlc.Timestamp) {
		t.Helper()
		if stamp, _ := d.findTrace(valueTrace, []byte("k"), []byte(name)); stamp != want {
			t.Errorf("in period %d the trace of %s has %d; want %d", d.traces.period, name, stamp, want)
		}
	}
	expect("second", 0)
	d.ageTraces(set.Add(UsualTraceLife))
	expect("first", set)
	d.ageTraces(set.Add(2 * UsualTraceLife))
	expect("first", 0)
	if d.horizon = set.Add(UsualTraceLife); d.tracedSince() != hlc.Never {
		t.Error("values are still traced a week after the hole")
	}
}
