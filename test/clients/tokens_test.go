package clients

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func takesTheTokenOfAnError(t *testing.T, d *driver) {
	r := startRegion(t, always(refusal("WRONGTYPE this key is a hash; token=3")))
	s := r.connect(t, d).session("1")
	s.call(causal, "get", "key").fails("WRONGTYPE")
	s.ask("token").is(`"3"`)
	r.setData(always(refusal("ERR this value is no integer; token=7")))
	s.call(causal, "incrBy", "key", 1).fails("ERR")
	s.ask("token").is(`"7"`)
	r.setData(always(refusal("ERR there is no option 'x; token=f'")))
	s.call(causal, "get", "key").fails("ERR")
	s.ask("token").is(`"7"`)
}

// No reply is sent until all the calls are under way, so none includes another's token.
func keepsTheTokensOfConcurrentCalls(t *testing.T, d *driver) {
	const calls = 40
	var arrived [calls]sync.Once
	var missing sync.WaitGroup
	missing.Add(calls)
	r := startRegion(t, func(q request) string {
		number, _ := strconv.Atoi(q.words[2])
		arrived[number].Do(missing.Done)
		missing.Wait()
		return succeedAdding(q, 1<<number)
	})
	s := r.connect(t, d).session()
	together(calls, func(number int) { s.call(causal, "set", "key", fmt.Sprint(number)).is("null") }).Wait()
	if token := s.token(); bitsOf(token) != 1<<calls-1 || strings.Count(token, ",") >= 16 {
		t.Errorf("the session has %s", token)
	}
}

// The region may lose the write between two attempts of the read, and only a node can tell.
func retriesWithTheTokensOfConcurrentCalls(t *testing.T, d *driver) {
	const written = 4
	var arrival sync.Once
	reading, outage := make(chan struct{}), make(chan struct{})
	r := startRegion(t, func(q request) string {
		if q.words[0] == "SET" {
			return succeedAdding(q, written)
		}
		arrival.Do(func() { close(reading) })
		select {
		case <-outage:
			if bitsOf(q.token)&written != 0 {
				return succeed(q)
			}
		default:
		}
		return noQuorum
	})
	s := r.connect(t, d).session("1")
	read := together(1, func(int) { s.call(causal, "get", "key").is(`"causal"`) })
	<-reading
	s.call(causal, "set", "key", "value").is("null")
	close(outage)
	read.Wait()
}

func mergesManyTokensAndDropsNone(t *testing.T, d *driver) {
	r := startRegion(t, succeed)
	c := r.connect(t, d)
	var tokens []string
	for number := range uint64(1025) {
		tokens = append(tokens, tokenOf(number+1))
	}
	s := c.session("", "-", strings.Join(tokens[:1024], ","))
	s.call(causal, "get", "key").is(`"causal"`)
	s.ask("token").is(`"7ff"`)
	for _, tooMuch := range []handle{c.session(tokens...), c.session("1", strings.Repeat("f", 65))} {
		tooMuch.call(eventual, "get", "key").fails("BADTOKEN")
		c.session(tooMuch.token()).call(eventual, "get", "key").fails("BADTOKEN")
	}
	for _, q := range r.requests() {
		if q.token != "7ff" {
			t.Errorf("a request had the token %.100s", q.token)
		}
	}
}
