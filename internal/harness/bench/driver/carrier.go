package driver

import (
	"context"
	"fmt"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A Carrier takes calls to the cluster in place of a loop's own connections, so that a client library can be put
// under the same load and checks.
type Carrier interface {
	// Carry is given a request's words as they would go on the wire. It may block, and is called from many goroutines.
	Carry(ctx context.Context, region hlc.Region, words []string) Reply
}

type carried struct {
	call  *Call
	reply Reply
}

// carry gives a call a goroutine of its own, as a server that uses such a library would.
func (l *Loop) carry(call *Call) {
	request, _, err := l.scanner.scan(call.wire)
	if err != nil {
		panic(fmt.Sprintf("driver: a call was encoded wrongly: %v", err))
	}
	words := make([]string, len(request.Elements))
	for index, word := range request.Elements {
		words[index] = string(word.Bytes)
	}
	l.carrying.Go(func() {
		reply := l.cluster.Carrier.Carry(l.ctx, call.Region, words)
		l.carriedMutex.Lock()
		defer l.carriedMutex.Unlock()
		l.carried = append(l.carried, carried{call, reply})
	})
}

func (l *Loop) deliverCarried() {
	l.carriedMutex.Lock()
	finished := l.carried
	l.carried = nil
	l.carriedMutex.Unlock()
	for index := range finished {
		finished[index].call.Done(&finished[index].reply)
	}
}
