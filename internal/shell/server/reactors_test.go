package server

import "testing"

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
