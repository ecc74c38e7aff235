package agreed

import (
	"bytes"
	"testing"

	"github.com/quayside/tidemark/internal/cell"
	"github.com/quayside/tidemark/internal/command"
	"github.com/quayside/tidemark/internal/consensus/recovery"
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

// contests reports whether the machine contests a lost write to the key.
func (m *Machine) contests(lost cell.Cell) bool {
	var w wire.Writer
	cell.Delta{Key: []byte("k"), Parts: []cell.Part{{Cell: lost}}}.Encode(&w)
	m.beginEntry() // as every entry does, which gives a founding its epoch
	m.Apply(Settle(w.Bytes))
	return m.Outcome().Contested
}

var byFastClock = cell.Cell{}.Set(cell.Author{Origin: cell.Strong, Stamp: 1 << 40}, []byte("repeated"))

func TestALostValueFromAFastClockDoesNotWinOverWhatFollowedItsRepeat(t *testing.T) {
	m := withRegionWrittenOff(t)
	m.writeKey("id", setTo("repeated"))
	m.writeKey("", setTo("later"))
	if !m.contests(byFastClock) {
		t.Error("the value may come back")
	}
	if m = withRegionWrittenOff(t); m.contests(byFastClock) {
		t.Error("it is contested though its key has taken no write with an id")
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

// Its repeat may have been lost with the list, and survive in a table.
func TestALostValueIsContestedOnceTheListMayHaveBeenLost(t *testing.T) {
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
		if !foundAgain().contests(byFastClock) {
			t.Errorf("%s: the value may come back", name)
		}
	}
}

// An offer has brought back one lost write. The region that is written off may have another, of which this id's write is the repeat.
func TestAMarkTellsNobodyToReadTheKeyWhileARegionIsWrittenOff(t *testing.T) {
	m := withRegionWrittenOff(t)
	offer := Offer{Delta: cell.Delta{Key: []byte("k"), Parts: []cell.Part{{Cell: byFastClock}}}}
	m.Apply(Execute(&command.Request{Command: command.Command{Operation: command.Exists, Key: offer.Delta.Key}}, offer, 0, Barrier{Epoch: 1}))
	if m.writeKey("id", setTo("v")); !bytes.Equal(m.Outcome().Reply, replyStillAway) {
		t.Errorf("the write got %q", m.Outcome().Reply)
	}
	m.Apply(Vetted(struck, 7))
	if m.writeKey("id", setTo("v")); !bytes.Equal(m.Outcome().Reply, replyOrphaned) {
		t.Errorf("after the vetting, it got %q", m.Outcome().Reply)
	}
}
