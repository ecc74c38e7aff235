package clients

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// briefly is for calls that are to run out of time.
var briefly = order{TimeoutMs: 3000}

var noQuorum = refusal("NOQUORUM there is no leader")

func repeatsAWriteWithOneIDAndTheWholeToken(t *testing.T, d *driver) {
	var attempts atomic.Int64
	r := startRegion(t, func(q request) string {
		return []string{hangUp, refusal("UNKNOWN it took too long"), succeed(q)}[min(attempts.Add(1)-1, 2)]
	})
	c := r.connect(t, d)
	c.session("1,2").call(eventual, "set", "key", "first").is("null")
	c.session("1,2").call(eventual, "set", "key", "second").is("null")
	valuesByID := map[string]string{}
	for _, q := range r.requests() {
		earlier, known := valuesByID[q.options["ONCE"]]
		if q.options["ONCE"] == "" || bitsOf(q.token) != 3 || (known && earlier != q.words[2]) {
			t.Errorf("an attempt was %+v", q)
		}
		valuesByID[q.options["ONCE"]] = q.words[2]
	}
	if len(valuesByID) != 2 || len(r.requests()) < 4 {
		t.Errorf("two writes made the attempts %+v", r.requests())
	}
}

// firstThen has one reply for the first request, and another for all others.
func firstThen(first, later string) script {
	replies := make(chan string, 1)
	replies <- first
	return func(request) string {
		select {
		case reply := <-replies:
			return reply
		default:
			return later
		}
	}
}

func letsNoRefusalLiftADoubt(t *testing.T, d *driver) {
	noRight := refusal("NOPERM this user may not write")
	r := startRegion(t, firstThen(hangUp, noQuorum))
	s := r.connect(t, d).session()
	id := s.with(briefly).call(causal, "incrBy", "key", 1).fails("UNKNOWN").Once
	if id != r.requests()[0].options["ONCE"] {
		t.Errorf("the error names the id %q, and the write was %+v", id, r.requests()[0])
	}
	s.with(briefly).call(strong, "incrBy", "key", 1).fails("NOQUORUM")

	r.setData(firstThen(refusal("UNKNOWN it took too long"), noRight))
	s.with(order{Once: "order-1"}).call(causal, "incrBy", "key", 1).fails("UNKNOWN")
	s.with(order{Once: "order-1"}).call(causal, "incrBy", "key", 1).fails("UNKNOWN")
	s.with(order{Once: "order-2"}).call(causal, "incrBy", "key", 1).fails("NOPERM")
	r.connect(t, d).session().with(order{Once: id}).call(causal, "incrBy", "key", 1).fails("UNKNOWN")

	// With no earlier doubt, a node's ERR is final.
	r.setData(always(refusal("ERR value is not an integer")))
	s.call(causal, "incrBy", "key", 1).fails("ERR")

	// After a change of login, the first attempt is another user's, and was made in another client.
	for _, once := range []string{id, "order-1"} {
		repeat := r.connect(t, d).session().with(order{Once: once})
		r.setData(always(refusal("ERR another user has already sent this command under this ONCE id, so this attempt did nothing")))
		repeat.call(causal, "incrBy", "key", 1).fails("UNKNOWN")
		r.setData(always(noRight))
		repeat.call(causal, "incrBy", "key", 1).fails("UNKNOWN")
	}

	r.setData(always(array(integer(1), bulk("1"))))
	s.with(order{Once: "order-1"}).call(causal, "incrBy", "key", 1).is("1")
}

// A library that reconnects by itself would do so long before the routes have been refreshed three times.
func sendsNothingOnceACallHasEnded(t *testing.T, d *driver) {
	r := startRegion(t, firstThen(hangUp, refusal("NOPERM this user may not write")))
	r.connect(t, d).session().call(causal, "incrBy", "key", 1).fails("UNKNOWN")
	attempts := len(r.requests())
	refreshes := r.refreshes.Load()
	await(t, "the routes have been refreshed", func() bool { return r.refreshes.Load() >= refreshes+3 })
	if late := r.requests()[attempts:]; len(late) > 0 {
		t.Errorf("these came afterwards: %+v", late)
	}
}

func leavesAWriteInDoubtWhenItIsClosed(t *testing.T, d *driver) {
	r := startRegion(t, func(request) string {
		<-t.Context().Done()
		return hangUp
	})
	c := r.connect(t, d)
	s := c.session()
	write := together(1, func(int) { s.call(causal, "set", "key", "value").fails("UNKNOWN") })
	await(t, "the write has been sent", func() bool { return len(r.requests()) > 0 })
	c.ask("close").is("null")
	write.Wait()
	s.call(causal, "set", "key", "value").fails("CLOSED")
}

// The process is stopped while a write waits for its connection, which is ready when the process wakes.
func sendsNoAttemptThatWaitedThroughAPause(t *testing.T, d *driver) {
	const timeout, lateLimit = time.Second, 10 * time.Second
	d = startDriver(t, d.language)
	r := startRegion(t, succeed)
	r.setHolders([]int{0})
	s := r.connect(t, d).session()

	// A refresh that is kept waiting takes up the only connection, and its thread dials no other.
	refreshing := make(chan struct{})
	woken := make(chan struct{})
	noteRefresh := sync.OnceFunc(func() { close(refreshing) })
	pause := sync.OnceFunc(func() {
		d.process.Process.Signal(syscall.SIGSTOP)
		syscall.Wait4(d.process.Process.Pid, nil, syscall.WUNTRACED, nil)
		time.AfterFunc(timeout+lateLimit+100*time.Millisecond, func() {
			close(woken)
			d.process.Process.Signal(syscall.SIGCONT)
		})
	})
	r.setRest(func(q request) string {
		switch q.words[0] {
		case "CLUSTER":
			noteRefresh()
			<-woken
		case "INFO":
			pause()
		}
		return r.asUsual(q)
	})
	<-refreshing
	s.with(order{TimeoutMs: int(timeout.Milliseconds())}).call(causal, "set", "key", "late")
	s.call(causal, "set", "key", "in time").is("null")
	for _, q := range r.requests() {
		if q.words[2] == "late" {
			t.Errorf("this was sent after the pause: %+v", q)
		}
	}
}
