package server

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// Bare commands run one after another, so each would wait for the disk in turn. Once one has, the keys of those that
// are held are sent for together. Each command still runs at its turn, on what its key holds then.
const (
	// prefetchWindow is how far ahead that goes. It is topped up when half is left.
	prefetchWindow = 64
	// coldCommands is for how many commands it goes on, after the last that waited.
	coldCommands = 1024
)

// noteWaits is for a call that the backend has finished with.
func (s *session) noteWaits(c *call) {
	if !c.prefixed && c.request.Timeline != nil && c.request.Timeline.Spent[timeline.Disk] > 0 {
		s.cold = coldCommands
	}
}

// toPrefetch returns the operations and keys of the held calls that should be sent for as another starts.
func (s *session) toPrefetch() (commands []command.Command) {
	if s.cold == 0 {
		return nil
	}
	s.cold--
	if len(s.held) == 0 || s.held[min(prefetchWindow/2, len(s.held)-1)].prefetched {
		return nil
	}
	for _, c := range s.held[:min(prefetchWindow, len(s.held))] {
		if !c.prefetched && !c.request.Several && !c.request.Operation.SpansShard() {
			commands = append(commands, command.Command{Operation: c.request.Operation, Key: bytes.Clone(c.request.Key)})
		}
		c.prefetched = true
	}
	return commands
}
