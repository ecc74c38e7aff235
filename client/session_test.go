package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/token"
	"github.com/quayside/tidemark/internal/shell/server"
)

func TestAUserWithFewRightsCanMergeManyTokens(t *testing.T) {
	const writes = 40
	// No write is answered until all have come, so each adds a token of its own.
	var arrived sync.WaitGroup
	var noted [writes + 1]sync.Once
	arrived.Add(writes)
	r := startRegion(t, func(_ int, call server.Call) {
		written, _ := command.ParseInteger(call.Request.Arguments[0])
		if written > 0 {
			noted[written].Do(arrived.Done)
		}
		go func() {
			arrived.Wait()
			own := command.Past{Vector: hlc.Vector{hlc.Timestamp(written)}}
			call.Done(command.Response{Reply: []byte("+OK\r\n"), Past: call.Request.Past.Merge(own)})
		}()
	})
	users := access.Users{}
	password, _ := users.Add("logger", access.Rights{Write: access.Prefixes{"log:"}})
	r.guard.Enforce(&access.Policy{Users: users})
	c, err := client.Dial(t.Context(), client.Options{
		Addresses: []string{r.layout.Nodes[0].ClientAddress}, User: "logger", Password: password,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	session := c.Session()
	var calls sync.WaitGroup
	for index := range writes {
		calls.Go(func() {
			if err := session.Set(t.Context(), client.Causal, "log:1", fmt.Sprint(index+1)); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	cookie := session.Token()
	if held := strings.Count(cookie, ",") + 1; held > token.MaxMerged {
		t.Errorf("the cookie has %d tokens", held)
	}
	merged := c.Session(cookie)
	for index := range hlc.Timestamp(1000) {
		merged.Merge(tokenOf(hlc.Vector{1: index + 1}))
	}
	for s, want := range map[*client.Session]hlc.Vector{session: {writes}, merged: {writes, 1000}} {
		err := s.Set(t.Context(), client.Causal, "log:1", "0")
		if past, _ := signer.Parse([]byte(s.Token())); err != nil || past.Vector != want {
			t.Errorf("a later write gave %v and %.200s; want the token of %v", err, s.Token(), want)
		}
	}
}

func TestASessionThatCannotHoldItsTokensRefusesEveryCall(t *testing.T) {
	r := startRegion(t, succeed)
	c := r.dial(t)
	var many []string
	for index := range hlc.Timestamp(5000) {
		many = append(many, tokenOf(hlc.Vector{index}))
	}
	for _, cookie := range []string{strings.Join(many, ","), strings.Repeat("x", 250_000)} {
		session := c.Session(cookie)
		session.Merge(many[0])
		if size := len(session.Token()); size > 64 {
			t.Errorf("the session holds %d bytes", size)
		}
		for _, s := range []*client.Session{session, c.Session(session.Token())} {
			if _, _, err := s.Get(t.Context(), client.Eventual, "key"); !errors.Is(err, client.ErrBadToken) {
				t.Errorf("got %v", err)
			}
		}
	}
	if requests := r.take(); len(requests) > 0 {
		t.Errorf("%d requests were served", len(requests))
	}
}

// A queue's consumer merges each message's token, and in a cut each of its strong calls then fails.
func TestTokensDoNotPileUpOverCallsThatFail(t *testing.T) {
	const messages = 1100
	var healed atomic.Bool
	r := startRegion(t, func(_ int, call server.Call) {
		if healed.Load() {
			call.Done(command.Response{Reply: []byte("+OK\r\n"), Past: call.Request.Past})
		} else {
			call.Done(command.Response{Error: command.Errorf(command.Invalid, "refused")})
		}
	})
	session := r.dial(t).Session()
	for index := range hlc.Timestamp(messages) {
		session.Merge(tokenOf(hlc.Vector{index + 1}))
		if err := session.Set(t.Context(), client.Strong, "key", "v"); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("call %d gave %v", index, err)
		}
	}
	healed.Store(true)
	err := session.Set(t.Context(), client.Strong, "key", "v")
	if past, _ := signer.Parse([]byte(session.Token())); err != nil || past.Vector != (hlc.Vector{messages}) {
		t.Errorf("afterwards a write gave %v and %.200s", err, session.Token())
	}
}

func BenchmarkMergingAJunkCookie(b *testing.B) {
	var cookie []byte
	for index := 0; len(cookie) < 250_000; index++ {
		cookie = fmt.Appendf(cookie, "%x,", index)
	}
	for b.Loop() {
		new(client.Client).Session(string(cookie))
	}
}
