package regional

import (
	"bytes"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

func causalWrite(t *testing.T, line string, past hlc.Vector) []byte {
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		t.Fatal(err)
	}
	return Write(&command.Request{Command: parsed, Level: command.Causal, Past: command.Past{Vector: past}}, version.Newest)
}

// The first changes nothing, so the stream does not pass its vector on.
func TestALinkDependsOnWhatAnEarlierOneOnlySaw(t *testing.T) {
	m, other := servingMachine(t, us), servingMachine(t, eu)
	other.do(t, "HSET", "cart", "hat", "1")
	seen := hlc.Vector{eu: other.Closed()[eu]}
	m.Apply(Receive(other.batchFor(m)))
	m.Apply(Cover(0, seen))

	m.Apply(Chain([][]byte{causalWrite(t, "INCR cart", hlc.Vector{}), causalWrite(t, "SET k v", hlc.Vector{})}))
	links := m.LinkOutcomes()
	if !bytes.HasPrefix(m.Outcome().Reply, []byte("-WRONGTYPE")) || len(links) != 1 || !seen.Within(links[0].Vector) {
		t.Errorf("after %v, the outcomes are %+v and %+v", seen, m.Outcome(), links)
	}
}

func TestAChainStopsAtTheFirstWriteThatIsRefused(t *testing.T) {
	m := servingMachine(t, us)
	increment, unknown := causalWrite(t, "INCR n", hlc.Vector{}), []byte{endOfCommands}
	m.Apply(Chain([][]byte{increment, increment, unknown, increment}))
	if links := m.LinkOutcomes(); string(m.Outcome().Reply) != ":1\r\n" || len(links) != 1 {
		t.Errorf("the outcomes are %+v and %+v", m.Outcome(), links)
	}
	m.Apply(Chain([][]byte{unknown, increment}))
	if !m.Outcome().Refused || len(m.LinkOutcomes()) != 0 {
		t.Errorf("behind a refusal, the outcomes are %+v and %+v", m.Outcome(), m.LinkOutcomes())
	}
	m.UseVersion(version.Purges)
	if m.Apply(Chain([][]byte{increment, increment})) == nil {
		t.Error("a log of version 2 took a chain")
	}
	if reply := m.do(t, "INCR", "n").Reply; string(reply) != ":3\r\n" {
		t.Errorf("the next increment gives %q", reply)
	}
}
