package server

import (
	"context"

	"github.com/quayside/tidemark/internal/model/command"
)

// stoppedSending reports whether the client has hung up. It may have closed only its sending half, which looks the
// same. So a read with BLOCK is then cut short, and still answered.
func (p *pipeline) stoppedSending() bool { return p.input.Err() != nil }

func (p *pipeline) whenStoppedSending(notify func()) (stop func() bool) {
	return context.AfterFunc(p.input, notify)
}

// afterBlock withholds what a read has waited for, if its user has lost the right to it meanwhile.
func (c *call) afterBlock(response command.Response) command.Response {
	if refusal := c.reauthorize(c.pipeline.server.config.Guard.Policy()); refusal != nil {
		return command.Response{Error: refusal}
	}
	return response
}
