package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/shell/server"
)

func refuseAsCutOff(call server.Call) {
	const message = "a majority of this key's replicas across regions cannot be reached; " +
		"retry later, or use a weaker level"
	call.Done(command.Response{Error: command.Errorf(command.NoQuorum, message)})
}

// commitIn answers as a log does whose commits take a while: an attempt with less time than that ends in doubt.
func commitIn(delay time.Duration, node int, call server.Call) {
	if call.Request.Timeout < delay {
		time.AfterFunc(call.Request.Timeout, func() { refuse(call, command.Unknown) })
	} else {
		time.AfterFunc(delay, func() { succeed(node, call) })
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// crowd is many calls that have been started together.
type crowd struct {
	running sync.WaitGroup
	ended   atomic.Int64
	errors  []error
}

func startWrites(t *testing.T, c *client.Client, count int, level client.Level, key string) *crowd {
	calls := &crowd{errors: make([]error, count)}
	for index := range count {
		calls.running.Go(func() {
			calls.errors[index] = c.Session().Set(t.Context(), level, key, "value")
			calls.ended.Add(1)
		})
	}
	return calls
}

func (c *crowd) expectSuccess(t *testing.T) {
	t.Helper()
	c.running.Wait()
	if err := errors.Join(c.errors...); err != nil {
		t.Errorf("%.500s", err)
	}
}

func keyOfAnotherShard(r *region, key string) string {
	for number := 0; ; number++ {
		other := fmt.Sprint("other", number)
		if r.layout.ShardOf([]byte(other)) != r.layout.ShardOf([]byte(key)) {
			return other
		}
	}
}

// The commit is slower than any first attempt allows, and than the silence that normally ends a connection.
func TestAWriteOutlastsASlowCommit(t *testing.T) {
	t.Parallel()
	r := startRegion(t, func(node int, call server.Call) { commitIn(3200*time.Millisecond, node, call) })
	c := r.dial(t)
	causal := startWrites(t, c, 1, client.Causal, "key")
	startWrites(t, c, 1, client.Strong, "key").expectSuccess(t)
	causal.expectSuccess(t)
	if attempts := len(r.take()); attempts > 10 {
		t.Errorf("two calls took %d attempts", attempts)
	}
}

func TestMoreCallsThanTheBudgetHoldsLeaveASilentOrRefusingNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(server.Call){
		"silent":   func(server.Call) {},
		"isolated": refuseAsCutOff,
		"stalled":  func(call server.Call) { refuse(call, command.Overloaded) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRegion(t, func(node int, call server.Call) {
				if node == 0 {
					fault(call)
				} else {
					succeed(node, call)
				}
			}).dial(t)
			startWrites(t, c, 1000, client.Strong, "key").expectSuccess(t)
		})
	}
}

// One shard has no leader for strong calls, for longer than a cut would take to be believed.
func TestAnOutageCostsFewAttemptsNoErrorAndNothingOfOtherCalls(t *testing.T) {
	t.Parallel()
	const calls = 1000
	var over atomic.Bool
	var refused atomic.Int64
	r := startRegion(t, func(node int, call server.Call) {
		troubled := call.Request.Level == command.Strong && string(call.Request.Key) == "key"
		switch {
		case troubled && !over.Load():
			refused.Add(1)
			refuse(call, command.NoQuorum)
		case !troubled && node != 2: // so that other calls need their budgets
			refuse(call, command.Behind)
		default:
			succeed(node, call)
		}
	})
	c := r.dial(t)
	began := time.Now()
	waiting := startWrites(t, c, calls, client.Strong, "key")
	await(t, "the budget is spent, and has trickled for a while", func() bool { return refused.Load() >= calls+120 })
	startWrites(t, c, 20, client.Causal, "key").expectSuccess(t)
	startWrites(t, c, 20, client.Strong, keyOfAnotherShard(r, "key")).expectSuccess(t)
	over.Store(true)
	if most := calls + 101 + int64(10*time.Since(began).Seconds()); refused.Load() > most {
		t.Errorf("%d calls made %d attempts, and not at most %d", calls, refused.Load(), most)
	}
	waiting.expectSuccess(t)
}

func TestInACutCallsFailFastButAWriteInDoubtStaysSo(t *testing.T) {
	t.Parallel()
	var healed, doubted atomic.Bool
	r := startRegion(t, func(node int, call server.Call) {
		switch {
		case healed.Load() || call.Request.Level != command.Strong:
			succeed(node, call)
		case doubted.CompareAndSwap(false, true):
			refuse(call, command.Unknown)
		default:
			refuseAsCutOff(call)
		}
	})
	c := r.dial(t)
	inDoubt := startWrites(t, c, 1, client.Strong, "key")
	await(t, "a write is in doubt", doubted.Load)
	refused := startWrites(t, c, 1000, client.Strong, "key")
	refused.running.Wait()
	for _, err := range refused.errors {
		if !errors.Is(err, client.ErrNoQuorum) || errors.Is(err, client.ErrUnknown) {
			t.Fatalf("in the cut: %v", err)
		}
	}
	r.take()
	startWrites(t, c, 1000, client.Strong, "key").running.Wait()
	if attempts := len(r.take()); attempts > 200 {
		t.Errorf("once the cut was known, 1,000 calls made %d attempts", attempts)
	}
	err := c.Session().Once("~once~earlier").Set(t.Context(), client.Strong, "key", "value")
	if !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the repeat of a write in doubt gave %v", err)
	}
	startWrites(t, c, 1, client.Causal, "key").expectSuccess(t)

	healed.Store(true)
	await(t, "a probe finds the heal", func() bool {
		return c.Session().Set(t.Context(), client.Strong, "key", "value") == nil
	})
	startWrites(t, c, 100, client.Strong, "key").expectSuccess(t)
	inDoubt.expectSuccess(t)
}

// The others take longer to answer than a cut would take to be believed, and the calls keep coming meanwhile.
func TestOneIsolatedNodeIsNotTakenForACut(t *testing.T) {
	t.Parallel()
	c := startRegion(t, func(node int, call server.Call) {
		if node == 0 {
			refuseAsCutOff(call)
		} else {
			commitIn(1800*time.Millisecond, node, call)
		}
	}).dial(t)
	var calls []*crowd
	for range 30 {
		calls = append(calls, startWrites(t, c, 1, client.Strong, "key"))
		time.Sleep(50 * time.Millisecond)
	}
	for _, call := range calls {
		call.expectSuccess(t)
	}
}

func TestAnOverloadShedsCallsEarlyAndOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	const calls = 1000
	var over atomic.Bool
	r := startRegion(t, func(node int, call server.Call) {
		if over.Load() {
			succeed(node, call)
		} else {
			refuse(call, command.Overloaded)
		}
	})
	c := r.dial(t)
	shed := startWrites(t, c, calls, client.Causal, "key")
	// The last few can be paid for, and so go on. The wait is shorter than the calls' time.
	await(t, "nearly all calls have failed", func() bool { return shed.ended.Load() >= calls-20 })
	over.Store(true)
	shed.running.Wait()
	for _, err := range shed.errors {
		if err != nil && (!errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnknown)) {
			t.Fatalf("in the overload: %v", err)
		}
	}
	if attempts := len(r.take()); attempts > calls+350 {
		t.Errorf("%d calls made %d attempts", calls, attempts)
	}
	await(t, "a crowd is served again", func() bool {
		later := startWrites(t, c, 100, client.Causal, "key")
		later.running.Wait()
		return errors.Join(later.errors...) == nil
	})
}

// The commits take longer than an overload would take to be believed, and the calls keep coming meanwhile.
func TestStrongCallsThatAreShedForTheirBriefTimeoutsAskForMore(t *testing.T) {
	t.Parallel()
	const commit = 2 * time.Second
	c := startRegion(t, func(node int, call server.Call) {
		if call.Request.Timeout < 3*commit {
			refuse(call, command.Overloaded)
		} else {
			commitIn(commit, node, call)
		}
	}).dial(t)
	var calls []*crowd
	for range 30 {
		calls = append(calls, startWrites(t, c, 10, client.Strong, "key"))
		time.Sleep(50 * time.Millisecond)
	}
	for _, call := range calls {
		call.expectSuccess(t)
	}
}
