package server

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/security/token"
)

// setAsideStranded cuts a call's past down to what this region has, if its tokens name writes of a region that is away.
// The backend then sees an ordinary request. A vector that is cut down still names a causal past, so no write shows
// without its causes. The tokens that named more go back to the client with the reply.
func (s *Server) setAsideStranded(c *call, tokens []byte) *command.Error {
	request := &c.request
	if s.config.Reach == nil {
		return nil
	}
	reach := s.config.Reach()
	if request.Past.Vector.Within(reach) {
		return nil
	}
	region := s.config.Map().Nodes[s.config.Self].Region
	// What the client has seen here is never cut, even if this node has yet to hear that the region has it.
	var seenHere, rest token.Pile
	err := s.config.Tokens.Sort(tokens, func(_ []byte, past command.Past) *token.Pile {
		if past.CompleteIn(region) {
			return &seenHere
		}
		return &rest
	})
	if err != nil {
		return err
	}
	part := rest.Past.Vector.Meet(reach)
	if rest.Past.Vector.Within(part.Join(seenHere.Past.Vector)) {
		return nil
	}
	request.Past = seenHere.Past
	if request.NeedsPast() {
		request.Past = request.Past.Merge(command.Past{Vector: part})
	}
	c.aside = s.config.Tokens.AppendAside(nil, rest.Past, rest.Origin)
	c.token = c.token[:0]
	return nil
}

// maxMergedLists bounds the arguments of MERGETOKENS, and so the signatures that it checks.
const maxMergedLists = 64

// mergeTokens needs no right, since its reply tells nothing that its arguments do not.
func (c *connection) mergeTokens(arguments [][]byte) ([]byte, *command.Error) {
	if len(arguments) > maxMergedLists {
		return nil, command.Errorf(command.Invalid, "MERGETOKENS takes at most %d arguments", maxMergedLists)
	}
	tokens := c.server.config.Tokens
	var plain, aside token.Pile
	pileOf := func(single []byte, _ command.Past) *token.Pile {
		if token.IsAside(single) {
			return &aside
		}
		return &plain
	}
	for _, list := range arguments {
		if err := tokens.Sort(list, pileOf); err != nil {
			return nil, err
		}
	}
	merged := tokens.Reissue(nil, plain.Past, plain.Origin)
	if !aside.Empty() {
		merged = tokens.AppendAside(merged, aside.Past, aside.Origin)
	}
	return resp.AppendBulk(nil, merged), nil
}
