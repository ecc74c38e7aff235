package client

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/quayside/tidemark/internal/resp"
	"github.com/quayside/tidemark/internal/token"
)

// Session is one user's view of the store: all that it has written and seen.
// It is cheap to make, needs no closing, and is safe for concurrent use.
type Session struct {
	client *Client
	past   *past
	once   string
}

// past holds tokens side by side, because only a node can merge them.
type past struct {
	mutex  sync.Mutex
	tokens []string
}

// Session starts a session that has seen whatever the tokens name.
func (c *Client) Session(tokens ...string) *Session {
	s := &Session{client: c, past: new(past)}
	s.Merge(tokens...)
	return s
}

// Token exports the session, for a cookie or another service in any region.
// It is "-" at first and normally one token. After Merge or concurrent calls it
// is several joined by commas, until the next call succeeds.
func (s *Session) Token() string { return joinTokens(s.past.snapshot()) }

// Merge makes later calls include what the tokens name. It takes whatever
// Token returns, and ignores empty strings. The next call checks them.
func (s *Session) Merge(tokens ...string) {
	for _, joined := range tokens {
		for single := range strings.SplitSeq(joined, ",") {
			if single != "" && single != token.None {
				s.past.replace(nil, single)
			}
		}
	}
}

// Once returns the same session, but with writes that carry id in place of a
// fresh one. Writes with the same id and key take effect once in 15 minutes,
// and all get the first one's result.
func (s *Session) Once(id string) *Session { return &Session{s.client, s.past, id} }

func (s *Session) read(ctx context.Context, level Level, words ...string) (resp.Value, error) {
	return s.do(ctx, request{level: level, words: words})
}

func (s *Session) write(ctx context.Context, level Level, words ...string) (resp.Value, error) {
	once := s.once
	if once == "" {
		once = s.client.newOnceID()
	}
	return s.do(ctx, request{level: level, words: words, once: once})
}

func (s *Session) do(ctx context.Context, r request) (reply resp.Value, err error) {
	if r.level != Strong && r.level != Causal && r.level != Eventual {
		return reply, ErrLevel.saying("the level must be Strong, Causal or Eventual")
	}
	if len(r.words) < 2 {
		return reply, ErrInvalid.saying(r.words[0] + " needs at least one key")
	}
	sent := s.past.snapshot()
	if r.token, err = s.client.condense(ctx, sent); err != nil {
		return reply, err
	}
	if reply, err = s.client.execute(ctx, r); err != nil {
		return reply, err
	}
	s.past.replace(sent, string(reply.Elements[1].Bytes))
	return reply.Elements[0], nil
}

// condense joins tokens for one request. If there are too many, it has a node
// merge some first, by way of a read that waits for nothing.
func (c *Client) condense(ctx context.Context, tokens []string) (string, error) {
	for len(tokens) > token.MaxMerged {
		some := joinTokens(tokens[:token.MaxMerged])
		reply, err := c.execute(ctx, request{level: Eventual, token: some, words: []string{"EXISTS", c.newOnceID()}})
		if err != nil {
			return "", err
		}
		tokens = append(slices.Clip(tokens[token.MaxMerged:]), string(reply.Elements[1].Bytes))
	}
	return joinTokens(tokens), nil
}

func joinTokens(tokens []string) string {
	if len(tokens) == 0 {
		return token.None
	}
	return strings.Join(tokens, ",")
}

func (p *past) snapshot() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.tokens)
}

// replace swaps tokens for one that includes them. Any that came meanwhile stay.
func (p *past) replace(included []string, with string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tokens = slices.DeleteFunc(p.tokens, func(held string) bool { return held == with || slices.Contains(included, held) })
	p.tokens = append(p.tokens, with)
}
