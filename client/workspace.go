package client

import (
	"sync"
	"time"
)

// A workspace is all that a call with one attempt would otherwise allocate.
type workspace struct {
	done     chan *attempt
	next     *time.Timer // for the call's next attempt
	first    attempt
	inFlight [maxInFlight]*attempt
	tried    [maxInFlight]*node
}

var spareWorkspaces = sync.Pool{New: func() any {
	return &workspace{done: make(chan *attempt, maxInFlight), next: time.NewTimer(maxTimeout)}
}}

func (k *call) takeWorkspace() {
	k.space = spareWorkspaces.Get().(*workspace)
	k.done = k.space.done
	k.inFlight = k.space.inFlight[:0]
	k.tried = k.space.tried[:0]
}

func (k *call) newAttempt() *attempt {
	if len(k.tried) > 0 {
		return new(attempt)
	}
	return &k.space.first
}

// releaseWorkspace reuses none that a connection may still deliver to. Another call would take that reply for its own.
func (k *call) releaseWorkspace() {
	k.space.next.Stop()
	if len(k.inFlight) == 0 {
		k.space.first = attempt{}
		spareWorkspaces.Put(k.space)
	}
}
