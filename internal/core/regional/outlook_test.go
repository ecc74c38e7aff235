package regional

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Terms change, tokens run ahead of the leader's clock, and another region writes to the same keys.
func TestAnOutlookBoundsTheStampsOfEntriesClosely(t *testing.T) {
	const entries, commandsInEntry = 60, 4
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, other := servingMachine(t, us), servingMachine(t, eu)
		outlook := m.Outlook()
		term, now := uint64(1), hlc.Timestamp(1e9)
		for entry := range entries {
			term += uint64(random.IntN(10) / 9)
			other.Apply(Cover(now.Add(50*time.Millisecond), hlc.Vector{}))
			other.Apply(randomWrite(t, random))
			batch := other.batchFor(m)
			commands := [][]byte{Receive(batch)}
			for range commandsInEntry {
				request := randomRequest(t, random)
				request.Past.Vector[us] = now.Add(time.Duration(random.IntN(70)) * time.Millisecond)
				commands = append(commands, Chain([][]byte{Write(request, version.Newest), randomWrite(t, random)}))
			}
			now = batch.Closed + 1
			var head wire.Writer
			preamble{clock: now, lease: now.Add(LeaseLength), frontier: other.Closed()}.encode(&head)
			m.Begin(term, head.Bytes)
			outlook.Begin(term, head.Bytes)
			for _, command := range commands {
				m.Apply(command)
				outlook.Apply(command)
			}
			if outlook.Lacks(hlc.Vector{us: m.LastWrite(us)}) {
				t.Fatalf("seed %d, entry %d: the outlook lacks the write at %d", seed, entry, m.LastWrite(us))
			}
			if later := m.Closed()[us].Add(time.Millisecond); !outlook.Lacks(hlc.Vector{us: later}) {
				t.Fatalf("seed %d, entry %d: the outlook reaches %d, with the stream closed at %d", seed, entry, outlook.clock, m.Closed()[us])
			}
			if got := outlook.Received()[eu]; got != m.LastWrite(eu) {
				t.Fatalf("seed %d, entry %d: it has received %d, and the machine %d", seed, entry, got, m.LastWrite(eu))
			}
		}
	}
}
