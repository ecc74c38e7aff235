package aside

import (
	"encoding/json"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

func at(stamp hlc.Timestamp) cell.Author { return cell.Author{Origin: cell.Strong, Stamp: stamp} }

func TestWhatTheClusterLacks(t *testing.T) {
	const horizon = 100
	var none cell.Cell
	early, late := none.Set(at(10), []byte("early")), none.Set(at(200), []byte("late"))
	one := none.Add(at(10), 1)
	two := one.Add(at(20), 1)
	for name, test := range map[string]struct {
		ours, theirs        cell.Cell
		ifArrived, ifUnsure finding
	}{
		"the same value":                       {early, early, nothingLacking, nothingLacking},
		"an earlier value":                     {late, early, lacking, lacking},
		"an earlier deletion":                  {late, early.Delete(at(20)), lacking, lacking},
		"a later value":                        {early, late, nothingLacking, lackingOrSuperseded},
		"a later deletion":                     {early, early.Delete(at(20)), nothingLacking, lackingOrSuperseded},
		"a removal of that very value":         {early, early.Retract(), nothingLacking, nothingLacking},
		"nothing, with no tombstone gone":      {late, none, lacking, lacking},
		"nothing, with tombstones gone":        {early, none, nothingLacking, lackingOrCollected},
		"a value that the copy has deleted":    {early.Delete(at(20)), early, lacking, lacking},
		"nothing, where the copy has deleted":  {late.Delete(at(300)), none, nothingLacking, nothingLacking},
		"no deadline":                          {early.Expiring(at(20), 900), early, lacking, lacking},
		"a later deadline":                     {early.Expiring(at(20), 900), early.Expiring(at(30), 800), nothingLacking, lackingOrSuperseded},
		"a deadline that the copy has removed": {cell.Persisting(at(30)), none.Expiring(at(20), 900), lacking, lacking},
		"no deadline, where the copy has none": {cell.Persisting(at(300)), none, nothingLacking, nothingLacking},
		"fewer increments":                     {two, one, lacking, lacking},
		"more increments":                      {one, two, nothingLacking, nothingLacking},
		"increments that it has reset":         {one, two.Delete(at(30)), nothingLacking, nothingLacking},
		"increments that the copy has reset":   {two.Delete(at(30)), two, lacking, lacking},
		"a value that never saw an increment":  {none.Add(at(150), 1), late, lacking, lacking},
	} {
		for arrived, want := range map[bool]finding{true: test.ifArrived, false: test.ifUnsure} {
			got := judge(test.ours, test.theirs, horizon, func(cell.Origin, hlc.Timestamp) bool { return arrived })
			if got != want {
				t.Errorf("the cluster has %s, and arrived is %v: got %d, want %d", name, arrived, got, want)
			}
		}
	}
}

func TestALineKeepsEveryByte(t *testing.T) {
	var body wire.Writer
	body.Count(2)
	body.String("a\"\n")
	body.String("\xfe")
	name := table.Entries + "\x00\x00\x00\x00\x00\x00\x00\x05\x00\x00\x00\x00\x00\x00\x00\x07"
	for want, held := range map[string]heldCell{
		`{"key":{"base64":"/w=="},"type":"stream","id":"5-7","copy":["a\"\n",{"base64":"/g=="}],"cluster":null,"certain":true}`: {
			key: []byte("\xff"), Part: cell.Part{Name: name, Cell: cell.Cell{}.Set(at(1), body.Bytes)},
		},
		`{"key":"k","type":"set","member":"a","copy":true,"cluster":null,"certain":true}`: {
			key: []byte("k"), Part: cell.Part{Name: table.Members + "a", Cell: cell.Cell{}.Add(at(1), 0)},
		},
		`{"key":"k","type":"zset","member":"a","copy":"0.1","cluster":null,"certain":true}`: {
			key: []byte("k"), Part: cell.Part{Name: table.SortedMembers + "a", Cell: cell.Cell{}.SetScore(at(1), 0.1)},
		},
		`{"key":"k\u0000","type":"hash","field":"","copy":"","cluster":null,"certain":true}`: {
			key: []byte("k\x00"), Part: cell.Part{Name: table.Fields, Cell: cell.Cell{}.Set(at(1), nil)},
		},
	} {
		got, err := json.Marshal(newLine(held, cell.Cell{}, lacking))
		if err != nil || string(got) != want {
			t.Errorf("got %s (%v), want %s", got, err, want)
		}
	}
}

// The data reached the cluster at time 10, with a deadline. The change of that deadline is from time 30.
func TestWhatExpiredForLackOfALaterDeadlineIsListed(t *testing.T) {
	var none cell.Cell
	data := none.Set(at(10), []byte("v"))
	for name, change := range map[string]cell.Cell{"PERSIST": cell.Persisting(at(30)), "EXPIRE": none.Expiring(at(30), 900)} {
		for kind, cells := range map[string][]heldCell{
			"string": {{Part: cell.Part{Cell: data.Merge(change)}}},
			"hash":   {{Part: cell.Part{Name: table.Fields + "hat", Cell: data}}, {Part: cell.Part{Cell: change}}},
		} {
			for state, theirs := range map[string]cell.Cell{"reclaimed": data.Retract(), "collected": none} {
				for through, want := range map[hlc.Timestamp]bool{20: true, 30: false} {
					arrived := func(_ cell.Origin, stamp hlc.Timestamp) bool { return stamp <= through }
					theirs := theirs
					if deadline := cells[0].Cell.Deadline(); !theirs.IsZero() && arrived(deadline.Author()) {
						theirs = theirs.Merge(deadline.Advanced(cell.Cleared))
					}
					found := judgeInKey(withLifetime(cells)[0], theirs, 100, func(heldCell) arrivalTest { return arrived })
					if listed := found != nothingLacking; listed != want {
						t.Errorf("%s of a %s that is %s, with all up to %d arrived: listed is %v", name, kind, state, through, listed)
					}
				}
			}
		}
	}
}

func TestAWriteThatMayHaveBeenRedoneIsNotCertainlyLacking(t *testing.T) {
	const redoneAt = 50
	by := func(stamp hlc.Timestamp) cell.Author {
		return cell.Author{Stamp: stamp, Epoch: stamp / redoneAt * redoneAt}
	}
	kept := cell.Cell{}.Add(by(10), 1)
	lost := kept.Add(by(20), 100)
	redone := kept.Merge(kept.Redo(by(redoneAt), lost))
	for name, test := range map[string]struct {
		theirs  cell.Cell
		horizon hlc.Timestamp
		want    finding
	}{
		"left aside":    {kept, 99, lacking},
		"never had":     {cell.Cell{}, 0, lacking},
		"spent in part": {redone.Merge(redone.Add(by(60), -70)), 0, lackingOrRedone},
		"removed":       {redone.Retract(), 0, lackingOrRedone},
	} {
		found := judge(lost, test.theirs, test.horizon, func(cell.Origin, hlc.Timestamp) bool { return false })
		if got := allowForRedo(found, test.theirs, test.horizon, redoneAt); got != test.want {
			t.Errorf("a count that was %s: got %d, want %d", name, got, test.want)
		}
		if got := allowForRedo(found, test.theirs, test.horizon, hlc.Never); got != lacking {
			t.Errorf("a count that was %s, with no redo: got %d", name, got)
		}
	}
}
