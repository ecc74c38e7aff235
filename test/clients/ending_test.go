package clients

import (
	"encoding/hex"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// A driver whose language has buffers overwrites each one as soon as its method has returned.
func ownsItsArguments(t *testing.T, d *driver) {
	r := startRegion(t, firstThen(noQuorum, array(bulk("OK"), bulk("1"))))
	inBuffer := func(text string) object { return object{"hex": hex.EncodeToString([]byte(text))} }
	r.connect(t, d).session().call(causal, "set", inBuffer("key"), inBuffer("value")).is("null")
	for _, q := range r.requests() {
		if !slices.Equal(q.words, []string{"SET", "key", "value"}) {
			t.Errorf("an attempt was %+v", q)
		}
	}
}

// The leader's new connections are ready only once another node has done the write.
func dropsAnAttemptThatWaitsWhenItsCallEnds(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	s := r.connect(t, d).session()
	ended := make(chan struct{})
	var heldUp sync.Map
	r.setRest(func(q request) string {
		if q.node == 0 && q.words[0] == "INFO" {
			heldUp.Store(q.connection, true)
			<-ended
		}
		return r.asUsual(q)
	})
	s.call(causal, "set", "key", "value").is("null")
	close(ended)
	refreshes := r.refreshes.Load()
	await(t, "the routes have been refreshed", func() bool { return r.refreshes.Load() >= refreshes+3 })
	for _, q := range r.requests() {
		if _, late := heldUp.Load(q.connection); late {
			t.Errorf("this came afterwards: %+v", q)
		}
	}
}

func waitsForNoEndlessReply(t *testing.T, d *driver) {
	r := startRegion(t, firstThen(endless, array(bulk("whole"), bulk("1"))))
	s := r.connect(t, d).session()
	s.call(causal, "get", "key").is(`"whole"`)
	r.setData(always(endless))
	s.with(briefly).call(causal, "get", "key").fails("UNAVAILABLE")
}

// A strong attempt would get two seconds, if the call had that long.
func countsTheMergingOfTokensInItsTimeout(t *testing.T, d *driver) {
	const timeoutMs, leftMs = 10_000, 1900
	r := startRegion(t, succeed)
	c := d.connect(t, options{Addresses: []string{r.listeners[0].Addr().String()}, TimeoutMs: timeoutMs})
	delay := sync.OnceFunc(func() { time.Sleep(milliseconds(timeoutMs - leftMs)) })
	r.setRest(func(q request) string {
		if q.words[0] == "MERGETOKENS" {
			delay()
		}
		return r.asUsual(q)
	})
	var tokens []string
	for bit := range 17 {
		tokens = append(tokens, tokenOf(1<<bit))
	}
	got := c.session(tokens...).call(strong, "get", "key")
	if len(r.requests()) == 0 {
		got.fails("UNAVAILABLE") // a busy machine has used up the rest
	}
	for _, q := range r.requests() {
		if allowedMs, _ := strconv.Atoi(q.options["TIMEOUT"]); allowedMs > leftMs {
			t.Errorf("with at most %d ms left, an attempt was %+v", leftMs, q)
		}
	}
}

// A node refuses everything on a connection whose user was removed, even once the user is back.
func leavesConnectionsThatWereLoggedOut(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	r.setHolders([]int{0})
	s := d.connect(t, options{Addresses: []string{r.listeners[0].Addr().String()}, Password: "secret"}).session()
	logOut := func() {
		opened := int(r.connections.Load())
		r.setData(func(q request) string {
			if q.connection <= opened {
				return refusal("NOAUTH Authentication required")
			}
			return succeed(q)
		})
	}
	s.call(causal, "set", "key", "value").is("null")
	logOut()
	s.call(causal, "set", "key", "value").is("null")
	r.setRest(func(q request) string {
		if q.words[0] == "AUTH" {
			return refusal("WRONGPASS there is no such user")
		}
		return r.asUsual(q)
	})
	logOut()
	s.call(causal, "set", "key", "value").fails("NOAUTH")
}

// A node refuses a read that ends after its user was removed, though a write behind it has run.
func leavesAWriteBehindALogoutInDoubt(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	r.setHolders([]int{0})
	c := d.connect(t, options{Addresses: []string{r.listeners[0].Addr().String()}, Password: "secret"})
	written := make(chan struct{})
	removeUser := sync.OnceFunc(func() {
		r.setRest(func(request) string { return refusal("WRONGPASS there is no such user") })
		r.setData(func(request) string { return refusal("NOAUTH Authentication required") })
		close(written)
	})
	r.setData(func(q request) string {
		if q.words[0] == "GET" {
			<-written
			return refusal("NOAUTH Authentication required")
		}
		if slices.ContainsFunc(r.requests(), func(read request) bool { return read.connection == q.connection && read.words[0] == "GET" }) {
			removeUser()
		}
		return succeed(q)
	})
	var reading sync.WaitGroup
	defer reading.Wait()
	defer removeUser()
	// A write avoids a connection that has stalled, until all that a client may share have. One that shares none gets every reply.
	for round := range 16 {
		key := strconv.Itoa(round)
		reading.Go(func() { c.session().call(strong, "get", key) })
		await(t, "the read", func() bool {
			return slices.ContainsFunc(r.requests(), func(q request) bool { return q.words[1] == key })
		})
		write := c.session().call(strong, "set", key, "value")
		select {
		case <-written:
			write.fails("UNKNOWN")
			return
		default:
			write.is("null")
		}
	}
}
