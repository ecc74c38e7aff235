package regional

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Chain encodes a command that applies several from Write in order, each with the past of those before it, and stops at
// the first that is refused. The comment in command/chain.go says why that keeps a connection's order.
func Chain(writes [][]byte) []byte {
	const framing = 4
	size := 1
	for _, write := range writes {
		size += framing + len(write)
	}
	w := wire.Writer{Bytes: make([]byte, 0, size)}
	w.Byte(chainCommand)
	for _, write := range writes {
		w.Blob(write)
	}
	return w.Bytes
}

// chain is the state of the command from Chain that is being applied, or was last.
type chain struct {
	// past joins the vectors of its writes' outcomes. It is zero between commands.
	past  hlc.Vector
	taken []Outcome
}

// LinkOutcomes returns, for a Chain that has just been applied, the outcomes of the writes that were taken after the
// first. Outcome returns the first's.
func (m *Machine) LinkOutcomes() []Outcome { return m.chain.taken[min(1, len(m.chain.taken)):] }

func (m *Machine) applyChain(writes []byte) (err error) {
	m.chain.taken = m.chain.taken[:0]
	for r := wire.NewReader(writes); r.More(); {
		err = m.Apply(r.Blob())
		if m.outcome.Refused {
			break
		}
		m.chain.taken = append(m.chain.taken, m.outcome)
		m.chain.past = m.chain.past.Join(m.outcome.Vector)
	}
	m.chain.past = hlc.Vector{}
	if len(m.chain.taken) > 0 {
		m.outcome = m.chain.taken[0]
	}
	return err
}
