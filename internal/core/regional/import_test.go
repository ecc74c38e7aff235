package regional

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// restoreStep applies a step of a pass that begins now, and returns it.
func (m *Machine) restoreStep(c command.Command) []byte {
	c.Key, c.Number = []byte("k"), int64(m.LastWrite(m.region))
	step := Write(&command.Request{Command: c, Level: command.Eventual}, version.Newest)
	m.Apply(step)
	return step
}

// shownOf describes what a client could see of the restored cell and deadline.
func (m *Machine) shownOf(name string) string {
	record := m.Record([]byte("k"))
	if record.LiveElements() == 0 && !record.Cell("").Live() {
		return "no key"
	}
	return fmt.Sprint(record.Cell(name).Live(), record.Cell(name).Value(), record.Deadline())
}

func TestNoStepOfARestoreTakesEffectTwice(t *testing.T) {
	kinds := []struct {
		cell   string
		writes []string
	}{
		{"", []string{"INCRBY k 7", "SET k 2", "SET k 3 KEEPTTL"}},
		{table.Fields + "f", []string{"HINCRBY k f 7", "HSET k g 2", "HDEL k f"}},
		{table.Members + "m", []string{"SADD k m", "SADD k n", "SREM k m"}},
		{table.SortedMembers + "m", []string{"ZINCRBY k 7 m", "ZADD k 2 n", "ZREM k m"}},
	}
	for seed := range uint64(400) {
		random, m := rand.New(rand.NewPCG(seed, 0)), servingMachine(t, us)
		kind := kinds[random.IntN(len(kinds))]
		lifetime := command.Lifetime{Kind: command.Absolute, Milliseconds: 1 << 40}
		steps := [][]byte{
			m.restoreStep(command.Command{Operation: command.ImportMembers, Arguments: [][]byte{[]byte(kind.cell), []byte("1")}}),
			m.restoreStep(command.Command{Operation: command.ImportDeadline, Lifetime: lifetime}),
		}
		if !m.Record([]byte("k")).Deadline().Pending() {
			t.Fatalf("seed %d: the restore set no deadline", seed)
		}
		lines := append([]string{"DEL k", "PERSIST k", fmt.Sprint("PEXPIREAT k ", 1<<41)}, kind.writes...)
		var history []string
		for range 1 + random.IntN(4) {
			history = append(history, lines[random.IntN(len(lines))])
			parsed, err := command.Parse(bytes.Fields([]byte(history[len(history)-1])))
			if err != nil {
				t.Fatal(err)
			}
			m.Apply(Write(&command.Request{Command: parsed, Level: command.Causal}, version.Newest))
			if random.IntN(2) == 0 {
				history = append(history, "(collection)")
				m.data.collect(m.data.deletions.Last(), m.LastWrite(us), 0)
			}
		}
		before := m.shownOf(kind.cell)
		for index, step := range steps {
			if m.Apply(step); m.shownOf(kind.cell) != before {
				t.Fatalf("seed %d: after %q, step %d changed %s to %s", seed, history, index, before, m.shownOf(kind.cell))
			}
		}
	}
}

// The copy gives the key the past of a later write to another.
func TestADeadlineIsRestoredOrRefusedAfterACopyOfTheTable(t *testing.T) {
	for _, collects := range []bool{false, true} {
		source, m := servingMachine(t, us), servingMachine(t, eu)
		source.restoreStep(command.Command{Operation: command.Import, Arguments: [][]byte{nil, []byte("1")}})
		step := command.Request{Level: command.Eventual, Command: command.Command{
			Operation: command.ImportDeadline, Key: []byte("k"), Number: int64(source.LastWrite(us)),
			Lifetime: command.Lifetime{Kind: command.Absolute, Milliseconds: 1 << 40},
		}}
		source.do(t, "SET", "other", "v")
		source.do(t, "DEL", "other")
		if collects {
			source.data.collect(source.data.deletions.Last(), source.LastWrite(us), 0)
		}
		m.copyFrom(t, source)
		m.Apply(Cover(0, source.Visible()))
		if m.Apply(Write(&step, version.Newest)); collects {
			if reply := m.Outcome().Reply; !bytes.Equal(reply, evaluate.ReplyOvertakenImport) {
				t.Errorf("a step that may be a repeat got %q", reply)
			}
			step.Past.Vector = hlc.Vector{eu: m.Visible().Latest()}
			m.Apply(Write(&step, version.Newest))
		}
		if !m.Record([]byte("k")).Deadline().Pending() {
			t.Errorf("collects is %t: the step's outcome is %+v, and the key has no deadline", collects, m.Outcome())
		}
	}
}
