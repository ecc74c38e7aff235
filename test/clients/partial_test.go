package clients

import (
	"fmt"
	"strings"
	"testing"
)

// strandedBit stands, in the scripted nodes' tokens, for a write that only a lost region has.
const strandedBit = 0x1000

var stranded = refusal("BEHIND the token names writes that are stranded in a region out of reach")

func setAside(q request, bits uint64) string {
	return array(bulk(q.level), bulk(tokenOf(bitsOf(q.token)&^strandedBit|bits)+","+tokenOf(strandedBit)))
}

func refusesAStrandedSessionAtOnce(t *testing.T, d *driver) {
	r := startRegion(t, func(q request) string {
		if q.level == eventual {
			return succeed(q)
		}
		return stranded
	})
	s := r.connect(t, d).session("1001")
	s.call(causal, "get", "key").fails("BEHIND")
	if count := len(r.requests()); count > 3 { // a slow machine may have had the call hedged
		t.Errorf("the call made %d attempts", count)
	}
	s.ask("token").is(`"1001"`)
	s.with(order{Choices: []choice{{Level: causal}, {Level: eventual}}}).call("", "get", "key").is(`{"value": "eventual", "rank": 1}`)
}

func keepsWhatAPartialCallSetsAside(t *testing.T, d *driver) {
	r := startRegion(t, always(stranded))
	s := r.connect(t, d).session("1001")
	partly := s.with(order{Partial: true})
	holds := func(want uint64, count int) {
		t.Helper()
		if token := s.token(); bitsOf(token) != want || strings.Count(token, ",")+1 != count {
			t.Errorf("the session has %s, and not %x in %d tokens", token, want, count)
		}
	}

	// The first attempt comes just before the node gives the region up.
	r.setData(func(q request) string {
		if !q.partial || len(r.requests()) == 1 {
			return stranded
		}
		return setAside(q, 2)
	})
	for range 3 {
		partly.call(causal, "get", "key").is(`{"value": "causal", "partial": true}`)
		holds(0x1003, 2)
	}
	s.call(causal, "get", "key").fails("BEHIND")

	r.setData(always(refusal("WRONGTYPE this key is a hash; token=7,1000")))
	partly.call(causal, "get", "key").fails("WRONGTYPE")
	holds(0x1007, 2)

	r.setData(succeed)
	partly.call(causal, "get", "key").is(`{"value": "causal", "partial": false}`)
	holds(0x1007, 1)
}

func keepsACookieForWhatIsSetAside(t *testing.T, start func(options) site) {
	s := start(options{})
	s.expect("partial", "*1001=1", "", "200 [1000,11] +*1000 +*11 -*1001")
	for cookies, want := range map[string]string{"*1000=1; *11=1": "[1]", "*1=1": "[]"} {
		if got := fmt.Sprint(s.visit("partial", cookies, "").Header.Values("Tidemark-Partial")); got != want {
			t.Errorf("with the cookies %q, Tidemark-Partial was %s", cookies, got)
		}
	}
}
