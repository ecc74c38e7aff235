package server

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/security/token"
)

// decideWaits is the one place that says what a call waits for, beyond what its level means. The client's own level and
// command decide whether it waits for its token, so that comes first. A bare call has no tokens of its own.
//
//   - A call that waits for its token may, with PARTIAL, go on without missing writes (partial.go).
//   - One that does not still keeps their token apart, or the client would take it for served.
//   - A read behind a WATCH also waits for all that the region has (watch.go).
func (c *connection) decideWaits(call *call, tokens []byte, partial bool) (err *command.Error) {
	request := &call.request
	call.sent = request.Past
	needsPast := request.NeedsPast()
	switch {
	case needsPast && partial:
		call.partial, err = c.server.sortTokens(call, tokens)
	case !needsPast:
		err = c.server.keepApart(call, tokens, partial)
	}
	if err != nil {
		return err
	}
	// A request could overtake a WATCH that is in the same pipeline, so this waits for the answer.
	call.behindWatch, call.followsMoved = c.isWatching(), c.followsMoved
	if call.behindWatch && !request.Operation.Writes() && request.Level != command.Strong {
		seeWatched(request)
		call.waivesToken = !needsPast
		call.actOn(call.sent)
	}
	c.server.keepWhole(request)
	return nil
}

// keepApart is for a call that waits for no token.
func (s *Server) keepApart(c *call, tokens []byte, partial bool) *command.Error {
	if !partial && !token.HasAside(tokens) {
		return nil
	}
	sorted, err := s.sortTokens(c, tokens)
	if sorted != nil {
		s.setAside(c, sorted, command.Past{})
	}
	return err
}

// actOn gives a call its client's past.
func (c *call) actOn(past command.Past) {
	c.sent = past
	c.request.Past = past
	if c.waivesToken {
		c.request.Past = command.Past{}
	}
}

// pastAfter returns the client's past, given that of the backend's response.
func (c *call) pastAfter(response *command.Response) command.Past {
	switch {
	case !c.waivesToken || !response.HasPast():
		return response.Past
	case response.Past.Vector.Within(c.sent.Vector):
		return c.sent
	}
	return c.sent.Merge(response.Past)
}
