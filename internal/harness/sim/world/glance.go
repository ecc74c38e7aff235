package world

import "github.com/quayside/tidemark/internal/model/command"

// TryRead reads as a goroutine outside the core does. It takes no time and is not an event, so it may
// be called in the middle of one. The machine must be up.
func (m *Machine) TryRead(request *command.Request) (response command.Response, answered bool) {
	return m.boot.node.TryRead(m.boot.time(), request, &m.boot.glanced, nil)
}

func (m *Machine) noteChange(key []byte) {
	if m.world.OnChange != nil {
		m.world.OnChange(m, string(key))
	}
}

// checkLoan requires that what a member borrows is just what it would have fetched.
func (m *Machine) checkLoan(key []byte, same bool) {
	if !same {
		m.world.Failf("a loan differs from the stored rows", "%s borrowed %q", m, key)
	}
}
