package regional

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

func TestTheFirstVersionsPublicationsAreToldFromItsWeakerWrites(t *testing.T) {
	m := servingMachine(t, ap)
	m.UseVersion(version.First)
	var want []bool
	write := func(line string) {
		parsed, err := command.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			t.Fatal(err)
		}
		m.Apply(Write(&command.Request{Command: parsed, Level: command.Causal}, version.Newest))
		want = append(want, false)
	}
	publish := func(key, name string, change func(cell.Cell, cell.Author) cell.Cell) {
		by := cell.Author{Origin: cell.Strong, Stamp: m.LastWrite(ap) + 1}
		parts := []cell.Part{{Name: name, Cell: change(m.Record([]byte(key)).Cell(name), by)}}
		m.Apply(Publication{Delta: cell.Delta{Key: []byte(key), Parts: parts}, Basis: Basis{StrongClock: by.Stamp}}.Encode())
		want = append(want, true)
	}
	history := func() {
		write("INCR n")
		publish("n", "", func(c cell.Cell, by cell.Author) cell.Cell { return c.Add(by, 1) })
		publish("n", "", func(c cell.Cell, by cell.Author) cell.Cell { return c.Set(by, []byte("5")) })
		write("INCR n")
		write("DEL n") // which resets the strong increment, and so names it
		write("SET n 1")
		publish("n", "", cell.Cell.Delete)
		write("HSET cart a 1 b 2")
		write("HDEL cart a")
		write("XADD thread * a 1")
		write("DEL thread")
	}
	history()
	m = m.restarted(t)
	m.UseVersion(version.Purges)
	history()

	var got []bool
	m.restarted(t).OwnWrites(0, func(write OwnWrite) bool {
		got = append(got, write.Published)
		return true
	})
	if !slices.Equal(got, want) {
		t.Errorf("the stream has publications at\n%v, not\n%v", got, want)
	}
}

func TestACommandThatTheLogsVersionLacksIsRefused(t *testing.T) {
	m := servingMachine(t, ap)
	m.UseVersion(version.First)
	for _, encoded := range [][]byte{nil, {0}, {purgeCommand}, {endOfCommands}, {0xff, 1, 2}} {
		if err := m.Apply(encoded); err == nil || !m.Outcome().Refused {
			t.Errorf("%v gave %v and %+v", encoded, err, m.Outcome())
		}
	}
	m.increment(t, "n", hlc.Vector{})
}

// The attempt that was sent first is the one that arrives after the upgrade.
func TestAnAttemptFromBeforeVersion4DoesNotFollowItsRepeat(t *testing.T) {
	m := servingMachine(t, us)
	increment := command.Command{Operation: command.Increment, Key: []byte("n"), Number: 1}
	request := &command.Request{Command: increment, Once: []byte("id"), User: "shop"}
	m.Apply(Write(request, version.Fourth))
	first := string(m.Outcome().Reply)
	m.Apply(Write(request, version.Third))
	if late := m.Outcome(); first != ":1\r\n" || !late.Refused {
		t.Errorf("the attempts got %q and %+v", first, late)
	}
}
