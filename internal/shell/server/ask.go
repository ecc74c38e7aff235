package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// This file lets a command that the server answers itself make reads of its own. Only commands for tools do so.

var errAskerGone = command.Errorf(command.Overloaded, "the read was dropped, because its connection has closed")

// parseOwn gives a request the command that some words spell.
func parseOwn(request *command.Request, words ...string) *command.Error {
	spelt := make([][]byte, len(words))
	for index, word := range words {
		spelt[index] = []byte(word)
	}
	return request.ParseAs(command.SyntaxNamed(spelt[0]), spelt)
}

// ask runs a read as a bare one, and waits for its response. The caller must have stepped aside, and have checked the user's rights.
func (s *Server) ask(request command.Request) command.Response {
	if s.ctx.Err() != nil || request.Abandoned() {
		return command.Response{Error: errAskerGone}
	}
	request.Bare = true
	request.Ticket = s.config.Backend.Ticket()
	request.Timeout = defaultTimeout
	answered := make(chan command.Response, 1)
	s.config.Backend.Serve([]Call{{Request: &request, owner: ownCall{}, Done: func(response command.Response) { answered <- response }}})
	select {
	case response := <-answered:
		return response
	case <-s.ctx.Done():
		return command.Response{Error: errAskerGone}
	case <-time.After(2 * defaultTimeout):
		return command.Response{Error: errStalledRead}
	}
}

// ownCall owns a call that no client sent, and which is therefore never taken back.
type ownCall struct{}

func (ownCall) postpone() bool                  { return false }
func (ownCall) outwaited(*command.Request) bool { return false }

// sessionForOwnReads waits until the connection's bare commands have ended, and sends the replies that are ready.
// After a MOVED it refuses, since the reads could miss a write that is yet to be sent again.
func (c *connection) sessionForOwnReads() (*session, *command.Error) {
	session := c.pipeline.awaitSession()
	c.pipeline.flush()
	if session.detour.active.Load() {
		c.hangingUp = c.server.inService()
		return nil, errBehindMoved
	}
	return session, session.renew(c.server.config.Tokens)
}

// recheckRights keeps a read that has waited from reaching a user who has lost the right meanwhile.
func (c *connection) recheckRights(request *command.Request) *command.Error {
	c.followPolicy()
	if c.user == nil {
		return errNotLoggedIn
	}
	return checkRights(c.policy, c.user, request)
}
