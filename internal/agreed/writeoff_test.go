package agreed

import (
	"testing"

	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/consensus/recovery"
	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/regional"
	"github.com/quayside/tidemark/internal/wire"
)

const struck = 2

// withRegionWrittenOff returns a machine that has just been founded without that region.
func withRegionWrittenOff(t *testing.T) *Machine {
	m, doubt := emptyMachine(t), recovery.Doubt{Needed: 1}
	m.Bootstrap(7, doubt)
	m.Found(7, doubt, nil)
	m.beginEntry()
	m.Apply(WriteOff(regional.WriteOffs{struck: 7}))
	return m
}

func (m *Machine) writeKey(id string, c command.Command) {
	c.Key = []byte("k")
	m.Apply(Execute(&command.Request{Command: c, Once: []byte(id)}, Offer{Delta: cell.Delta{Key: c.Key}, Founding: 7}, 0, Barrier{Epoch: 1}))
}

func setTo(value string) command.Command {
	return command.Command{Operation: command.Set, Arguments: [][]byte{[]byte(value)}}
}

// bringBack settles a lost write, and returns what a region then reads that has both it and the agreed state.
func (m *Machine) bringBack(lost cell.Cell) string {
	var w wire.Writer
	cell.Delta{Key: []byte("k"), Parts: []cell.Part{{Cell: lost}}}.Encode(&w)
	m.Apply(Settle(struck, 0, w.Bytes))
	return string(lost.Merge(m.Record([]byte("k")).Cell("")).Value())
}

var byFastClock = cell.Author{Origin: cell.Strong, Stamp: 1 << 40}

func TestALostValueFromAFastClockDoesNotWinOverWhatFollowedItsRepeat(t *testing.T) {
	m, lost := withRegionWrittenOff(t), cell.Cell{}.Set(byFastClock, []byte("repeated"))
	m.writeKey("id", setTo("repeated"))
	m.writeKey("", setTo("later"))
	if m.bringBack(lost); len(m.Outcome().Contests) != 1 {
		t.Errorf("the contests are %q", m.Outcome().Contests)
	}
	m.writeKey("", setTo("last"))
	if got := m.bringBack(lost); got != "last" || len(m.Outcome().Contests) != 0 {
		t.Errorf("after another write, the key has %q, and the contests are %q", got, m.Outcome().Contests)
	}
}

// The SET has reset an increment, which nothing can undo. Without its value the count would be one that nobody had made.
func TestALostWriteIsNotAnnulledInPart(t *testing.T) {
	m := withRegionWrittenOff(t)
	m.writeKey("id", command.Command{Operation: command.Increment, Number: 3})
	if got := m.bringBack(m.Record([]byte("k")).Cell("").Set(byFastClock, []byte("50"))); got != "50" || len(m.Outcome().Contests) != 0 {
		t.Errorf("the key has %q", got)
	}
}

// Its offer could bring a lost write that has been repeated.
func TestARegionThatIsWrittenOffOffersNothingUntilItHasBeenVetted(t *testing.T) {
	m := withRegionWrittenOff(t)
	read := Execute(&command.Request{Command: command.Command{Operation: command.Exists}}, Offer{}, 0, Barrier{Region: struck, Epoch: 1})
	m.Apply(Vetted(struck, 6))
	if m.Apply(read); !m.Outcome().Refused {
		t.Error("a vetting for an earlier write-off let it through")
	}
	m.Apply(Vetted(struck, 7))
	if m.Apply(read); m.Outcome().Refused {
		t.Error("it is still refused")
	}
}

// Its repeat may have been lost with the list, and then overwritten by a weaker write, which leaves no trace to offer.
func TestALostValueIsContestedOnceTheListMayHaveBeenLost(t *testing.T) {
	var lost wire.Writer
	cell.Delta{Key: []byte("k"), Parts: []cell.Part{{Cell: cell.Cell{}.Set(byFastClock, []byte("v"))}}}.Encode(&lost)
	for name, foundAgain := range map[string]func() *Machine{
		"the log has kept the write-off": func() *Machine {
			m := withRegionWrittenOff(t)
			m.Bootstrap(9, recovery.Doubt{Needed: 1})
			return m
		},
		"it has lost that too": func() *Machine {
			m := emptyMachine(t)
			m.Bootstrap(9, recovery.Doubt{Needed: 1})
			m.Apply(WriteOff(regional.WriteOffs{struck: 7}))
			return m
		},
	} {
		m := foundAgain()
		if m.Apply(Settle(struck, 7, lost.Bytes)); !m.Outcome().WantsOffers || !m.WantsOffer([]byte("k")) {
			t.Errorf("%s: offers from before the founding were enough", name)
		}
		if m.Apply(Swept(0, 7, 1, m.JournalEnd(), hlc.Vector{}, hlc.Vector{})); m.SweptBy(0) != 0 {
			t.Errorf("%s: a sweep from before the founding was enough", name)
		}
		if m.Apply(Settle(struck, 9, lost.Bytes)); len(m.Outcome().Contests) != 1 {
			t.Errorf("%s: the contests are %q", name, m.Outcome().Contests)
		}
	}
}
