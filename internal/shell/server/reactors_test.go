package server

import (
	"fmt"
	"slices"
	"testing"
)

func TestAReactorThatIsHeldUpLeavesTheOthersServing(t *testing.T) {
	h := startWith(t, Config{Backend: backend(describe), Tokens: signer, Reactors: 2})
	first := h.dial()
	first.script("GET k", "CAUSAL…")
	stuck, free := make(chan struct{}), make(chan struct{})
	defer close(free)
	h.reactors.all[0].Post(func() {
		close(stuck)
		<-free
	})
	<-stuck
	for range 3 { // each takes the place that the last has left
		other := h.dial()
		other.script("SET k v", "CAUSAL…", "GET k", "CAUSAL k[] past=1…")
		other.Close()
		h.eventually("it has left", func() bool { return h.connected() == 1 })
	}
}

type prefetcher struct {
	backend
	keys chan string
}

func (p prefetcher) Prefetch(keys [][]byte) {
	for _, key := range keys {
		p.keys <- string(key)
	}
}

func TestEachLaterKeyOfAPipelineIsPrefetchedOnce(t *testing.T) {
	const count = 2*KeysPrefetched + 5
	forms := []string{"GET %d", "CAUSAL - HGET %d f", "eventual - timeout 9 ONCE a INCR %d"}
	var script, want, got []string
	for index := range count {
		script = append(script, fmt.Sprintf(forms[index%len(forms)], index), "…")
		want = append(want, fmt.Sprint(index))
	}
	told := prefetcher{describe, make(chan string, 10*count)}
	startOn(t, Limits{}, told).dial().script(script...)
	for len(told.keys) > 0 {
		got = append(got, <-told.keys)
	}
	if !slices.Equal(got, want[1:]) {
		t.Errorf("the keys prefetched were %v", got)
	}
}
