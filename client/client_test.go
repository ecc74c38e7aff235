package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/server"
)

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

// awaitRoute reads key until a call goes to node and nowhere else.
func awaitRoute(t *testing.T, r *region, session *client.Session, key string, node int) {
	t.Helper()
	for ctx := within(t, 30*time.Second); ; time.Sleep(time.Millisecond) {
		r.take()
		if _, _, err := session.Get(ctx, client.Causal, key); err != nil {
			t.Fatalf("waiting for %s to go to node %d: %v", key, node, err)
		}
		if requests := r.take(); len(requests) == 1 && requests[0].node == node {
			return
		}
	}
}

func TestCallsGoToTheLeaderOfTheirShard(t *testing.T) {
	r := startRegion(t, succeed)
	r.setLeader(-1)
	session := r.dial(t).Session()
	for index := range 50 {
		key := fmt.Sprint("key", index)
		awaitRoute(t, r, session, key, int(r.layout.Shards[r.layout.ShardOf([]byte(key))].Rosters[0][0]))
	}
	for leader := range topology.CopiesPerRegion {
		r.setLeader(leader)
		awaitRoute(t, r, session, "key", leader)
	}
}

func TestASilentNodeIsAvoidedUntilItRecovers(t *testing.T) {
	var recovered atomic.Bool
	r := startRegion(t, func(node int, call server.Call) {
		if node != 0 || recovered.Load() {
			succeed(node, call)
		}
	})
	session := r.dial(t).Session()
	awaitRoute(t, r, session, "key", 1)
	recovered.Store(true)
	awaitRoute(t, r, session, "key", 0)
}

func TestRetriesKeepTheirTokenAndOnceID(t *testing.T) {
	var attempts atomic.Int64
	classes := []command.Class{command.Unknown, command.NoQuorum, command.Behind, command.Overloaded}
	r := startRegion(t, func(node int, call server.Call) {
		if index := int(attempts.Add(1)) - 1; index < len(classes) {
			refuse(call, classes[index])
		} else {
			succeed(node, call)
		}
	})
	session := r.dial(t).Session(tokenOf(hlc.Vector{4, 5, 6}))
	if err := session.Set(t.Context(), client.Causal, "key", "value"); err != nil {
		t.Fatal(err)
	}
	requests := r.take()
	for _, request := range requests {
		if request.once == "" || request.once != requests[0].once || request.past != (hlc.Vector{4, 5, 6}) {
			t.Errorf("attempts differ: %v", requests)
		}
	}
	if session.Token() != tokenOf(hlc.Vector{5, 5, 6}) {
		t.Error("the session did not take the reply's token")
	}

	session.Set(t.Context(), client.Causal, "key", "value")
	session.Once("order-1").Set(t.Context(), client.Causal, "key", "value")
	if later := r.take(); later[0].once == requests[0].once || later[len(later)-1].once != "order-1" {
		t.Errorf("after %q came %v", requests[0].once, later)
	}
}

func TestASessionTakesTheTokenOfAnError(t *testing.T) {
	var attempts atomic.Int64
	r := startRegion(t, func(_ int, call server.Call) {
		past := call.Request.Past
		past.Vector[1]++
		switch key := string(call.Request.Key); {
		case key == "doubtful" && attempts.Add(1) == 1:
			refuse(call, command.Unknown)
		case strings.Contains(key, "token="):
			call.Done(command.Response{Error: command.Errorf(command.NoPermission, "not %q", key)})
		default:
			call.Done(command.Response{Error: command.Errorf(command.WrongType, "a cart"), Past: past})
		}
	})
	session := r.dial(t).Session(tokenOf(hlc.Vector{4, 5, 6}))
	_, _, err := session.Get(t.Context(), client.Causal, "cart")
	if !errors.Is(err, client.ErrWrongType) || err.Error() != "tidemark: WRONGTYPE a cart" || session.Token() != tokenOf(hlc.Vector{4, 6, 6}) {
		t.Errorf("after %v the session has %s", err, session.Token())
	}
	err = session.Set(t.Context(), client.Causal, "doubtful", "value")
	if !errors.Is(err, client.ErrUnknown) || session.Token() != tokenOf(hlc.Vector{4, 7, 6}) {
		t.Errorf("after %v the session has %s", err, session.Token())
	}
	_, _, err = session.Get(t.Context(), client.Causal, "a; token=b")
	if !errors.Is(err, client.ErrNoPermission) || session.Token() != tokenOf(hlc.Vector{4, 7, 6}) {
		t.Errorf("after %v the session has %s", err, session.Token())
	}
}

func TestWhatAFailedWriteReports(t *testing.T) {
	const silence, crash = "silence", "crash"
	for _, c := range []struct {
		first, rest command.Class
		want        *client.Error
	}{
		{command.NoQuorum, command.NoQuorum, client.ErrNoQuorum},
		{command.Behind, command.Behind, client.ErrBehind},
		{command.Overloaded, command.WrongType, client.ErrWrongType},
		{command.Unknown, command.NoQuorum, client.ErrUnknown},
		{command.Unknown, command.WrongType, client.ErrUnknown},
		{silence, command.NoQuorum, client.ErrUnknown},
		{silence, command.WrongType, client.ErrUnknown},
		{crash, command.Behind, client.ErrUnknown},
	} {
		t.Run(fmt.Sprint(c.first, " then ", c.rest), func(t *testing.T) {
			t.Parallel()
			var attempts atomic.Int64
			crashing := make(chan int, 1)
			r := startRegion(t, func(node int, call server.Call) {
				switch {
				case attempts.Add(1) > 1:
					refuse(call, c.rest)
				case c.first == crash:
					crashing <- node
				case c.first != silence:
					refuse(call, c.first)
				}
			})
			if c.first == crash {
				go func() { r.servers[<-crashing].Close() }()
			}
			held := tokenOf(hlc.Vector{1, 2, 3})
			session := r.dial(t).Session(held)
			err := session.Set(within(t, 2*time.Second), client.Causal, "key", "value")
			failure, _ := errors.AsType[*client.Error](err)
			if !errors.Is(err, c.want) || errors.Is(err, client.ErrUnknown) != (failure.Once == r.take()[0].once) {
				t.Errorf("got %v, want %v", err, c.want)
			}
			if c.want == client.ErrUnknown && errors.Is(err, &client.Error{Class: string(c.rest)}) {
				t.Errorf("%v also claims that nothing happened", err)
			}
			if session.Token() != held {
				t.Error("the token changed")
			}
		})
	}
}

func TestDeadNodesCostNoErrorUntilNoneIsLeft(t *testing.T) {
	r := startRegion(t, succeed)
	c := r.dial(t)
	session := c.Session()
	for _, s := range r.servers {
		if err := session.Set(t.Context(), client.Strong, "key", "value"); err != nil {
			t.Fatal(err)
		}
		s.Close()
	}
	if _, _, err := session.Get(within(t, 300*time.Millisecond), client.Causal, "key"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with no node left: %v", err)
	}
	c.Close()
	if _, _, err := session.Get(t.Context(), client.Causal, "key"); !errors.Is(err, client.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

// Such a call hears of Close from its connections alone.
func TestCloseEndsAWriteThatAwaitsItsReply(t *testing.T) {
	arrived := make(chan struct{})
	announce := sync.OnceFunc(func() { close(arrived) })
	c := startRegion(t, func(int, server.Call) { announce() }).dial(t)
	outcome := make(chan error, 1)
	go func() { outcome <- c.Session().Set(t.Context(), client.Strong, "key", "value") }()
	<-arrived
	c.Close()
	err := <-outcome
	if !errors.Is(err, client.ErrClosed) || !errors.Is(err, client.ErrUnknown) {
		t.Errorf("it should be in doubt, and name Close as the cause: %v", err)
	}
}

// dialByName gives the client one address that is like a host name. That then comes to lead to the successors, and the old machines stop.
func dialByName(t *testing.T, old, successors *region) *client.Client {
	name, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { name.Close() })
	var current atomic.Pointer[region]
	current.Store(old)
	go func() {
		for caller, err := name.Accept(); err == nil; caller, err = name.Accept() {
			node, err := net.Dial("tcp", current.Load().layout.Nodes[0].ClientAddress)
			if err != nil {
				caller.Close()
				continue
			}
			go func() { io.Copy(node, caller); node.Close() }()
			go func() { io.Copy(caller, node); caller.Close() }()
		}
	}()
	c, err := client.Dial(t.Context(), client.Options{Addresses: []string{name.Addr().String()}, Timeout: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	current.Store(successors)
	for _, s := range old.servers {
		s.Close()
	}
	return c
}

func TestAClientWhoseNodesHaveAllBeenReplacedAsksItsAddressesAgain(t *testing.T) {
	successors := startRegion(t, succeed)
	c := dialByName(t, startRegion(t, succeed), successors)
	if err := c.Session().Set(t.Context(), client.Causal, "key", "value"); err != nil || len(successors.take()) == 0 {
		t.Errorf("the write did not reach the new machines: %v", err)
	}
}

// One of the addresses that the client has learnt is a machine's of another region, as when an address has been reused.
func TestAClientSendsNothingToANodeOfAnotherRegion(t *testing.T) {
	abroad := startRegion(t, succeed, calledEU)
	home := startRegion(t, succeed, func(layout *topology.Map) { layout.Nodes[1].ClientAddress = abroad.layout.Nodes[1].ClientAddress })
	home.setLeader(1)
	if err := home.dial(t).Session().Set(t.Context(), client.Causal, "key", "value"); err != nil || len(abroad.take()) > 0 {
		t.Errorf("the write failed, or reached the other region: %v", err)
	}
}

func TestAClientDoesNotFollowItsAddressesToAnotherRegion(t *testing.T) {
	abroad := startRegion(t, succeed, calledEU)
	c := dialByName(t, startRegion(t, succeed), abroad)
	if err := c.Session().Set(within(t, 10*time.Second), client.Causal, "key", "value"); err == nil || len(abroad.take()) > 0 {
		t.Errorf("the write reached the other region: %v", err)
	}
}

func TestCancellingAWriteLeavesItInDoubt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	session := startRegion(t, func(int, server.Call) { cancel() }).dial(t).Session()
	if err := session.Set(ctx, client.Causal, "key", "value"); !errors.Is(err, client.ErrUnknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled on its way: %v", err)
	}
	if err := session.Set(ctx, client.Causal, "key", "value"); err != context.Canceled {
		t.Errorf("cancelled beforehand: %v", err)
	}
}

func TestAWaitingCallDoesNotHoldUpOthers(t *testing.T) {
	arrived := make(chan server.Call, 100)
	c := startRegion(t, func(node int, call server.Call) {
		if string(call.Request.Key) == "waiting" {
			arrived <- call
		} else {
			succeed(node, call)
		}
	}).dial(t)
	go c.Session().Get(t.Context(), client.Causal, "waiting")
	for range 3 {
		<-arrived
	}
	// This is less than it takes the client to give up on a silent connection.
	if _, _, err := c.Session().Get(within(t, 2500*time.Millisecond), client.Causal, "key"); err != nil {
		t.Error(err)
	}
}

// The travellers are never answered, and are so many that they would stall every connection that a lane may have.
func TestTokensFromBeyondACutHoldUpNobodyElse(t *testing.T) {
	far := hlc.Vector{2: 7}
	c := startRegion(t, func(node int, call server.Call) {
		if call.Request.Past.Vector != far || !call.Request.NeedsPast() {
			succeed(node, call)
		}
	}).dial(t)
	for range 40 {
		go c.Session(tokenOf(far)).Get(t.Context(), client.Causal, "key")
		time.Sleep(10 * time.Millisecond)
	}
	for name, test := range map[string]struct {
		token string
		level client.Level
	}{
		"no token":                    {"-", client.Causal},
		"a token of this region":      {tokenOf(hlc.Vector{0: 7}), client.Causal},
		"a token of the third region": {tokenOf(hlc.Vector{1: 7}), client.Causal},
		"a read that need not wait":   {tokenOf(far), client.Eventual},
	} {
		// This is less than it takes the client to give up on a silent connection.
		if _, _, err := c.Session(test.token).Get(within(t, 2*time.Second), test.level, "key"); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoTokenIsEverDropped(t *testing.T) {
	r := startRegion(t, func(node int, call server.Call) {
		// A key that is a number was written at that time.
		written, _ := command.ParseInteger(call.Request.Key)
		own := command.Past{Vector: hlc.Vector{1: hlc.Timestamp(written)}}
		call.Done(command.Response{Reply: []byte(":1\r\n"), Past: call.Request.Past.Merge(own)})
	})
	c := r.dial(t)
	session := c.Session("", "-")
	for index := range hlc.Timestamp(100) {
		session.Merge(tokenOf(hlc.Vector{100 - index, 0, index}))
	}
	session = c.Session(session.Token())
	var calls sync.WaitGroup
	for index := range 64 {
		calls.Go(func() {
			if _, err := session.Exists(t.Context(), client.Causal, fmt.Sprint(index+1)); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	session.Exists(t.Context(), client.Causal, "key")
	if past, err := signer.Parse([]byte(session.Token())); past.Vector != (hlc.Vector{100, 64, 99}) || strings.Contains(session.Token(), ",") {
		t.Errorf("the session ended as %s: %v, %v", session.Token(), past, err)
	}

	session.Merge("forged")
	for range 2 {
		if _, err := session.Exists(t.Context(), client.Eventual, "key"); !errors.Is(err, client.ErrBadToken) {
			t.Errorf("with a forged token: %v", err)
		}
	}
}
