package client

import (
	"context"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// Do sends any data command that has a key, for what the typed methods cannot say. It is routed and retried as they
// are. The reply is nil, a string, an int64, or an []any of those. A script that fails gives ErrScript, as in Eval.
func (s *Session) Do(ctx context.Context, level Level, words ...string) (any, error) {
	var syntax *command.Syntax
	if len(words) > 0 {
		syntax = command.SyntaxNamed([]byte(words[0]))
	}
	if syntax == nil {
		return nil, ErrInvalid.saying("the first word must name a data command")
	}
	if syntax.RunsScript() && level == Strong {
		return s.runScript(ctx, words)
	}
	send := s.read
	if syntax.Operation.Writes() {
		send = s.write
	}
	reply, err := send(ctx, level, words...)
	return asAny(reply), err
}

func asAny(reply resp.Value) any {
	switch reply.Kind {
	case resp.Simple, resp.Bulk:
		return string(reply.Bytes)
	case resp.Integer:
		return reply.Integer
	case resp.Error:
		return parseError(reply.Bytes)
	case resp.Array, resp.Map:
		elements := make([]any, len(reply.Elements))
		for index, each := range reply.Elements {
			elements[index] = asAny(each)
		}
		return elements
	}
	return nil
}
