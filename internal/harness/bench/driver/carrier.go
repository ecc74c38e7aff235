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

// porter is a goroutine that carries one call at a time. Like those of a web server's connections, it lasts, and has a
// context of its own. A new one for each call would have to grow its stack, and all would wait on one context's lock.
type porter struct {
	words chan []string
	call  *Call
	reply Reply
}

// carry gives a call a goroutine to itself, as a server that uses such a library would.
func (l *Loop) carry(call *Call) {
	request, _, err := l.scanner.scan(call.wire)
	if err != nil {
		panic(fmt.Sprintf("driver: a call was encoded wrongly: %v", err))
	}
	words := make([]string, len(request.Elements))
	for index, word := range request.Elements {
		words[index] = string(word.Bytes)
	}
	if len(l.idlePorters) == 0 {
		l.addPorter()
	}
	last := len(l.idlePorters) - 1
	chosen := l.idlePorters[last]
	l.idlePorters = l.idlePorters[:last]
	chosen.call = call
	chosen.words <- words
}

func (l *Loop) addPorter() {
	p := &porter{words: make(chan []string, 1)}
	l.porters = append(l.porters, p)
	l.idlePorters = append(l.idlePorters, p)
	l.carrying.Go(func() {
		ctx, cancel := context.WithCancel(l.ctx)
		defer cancel()
		for words := range p.words {
			p.reply = l.cluster.Carrier.Carry(ctx, p.call.Region, words)
			l.carriedMutex.Lock()
			l.carried = append(l.carried, p)
			l.carriedMutex.Unlock()
		}
	})
}

func (l *Loop) deliverCarried() {
	l.carriedMutex.Lock()
	finished := l.carried
	l.carried = nil
	l.carriedMutex.Unlock()
	for _, p := range finished {
		p.call.Done(&p.reply)
		p.reply = Reply{}
		l.idlePorters = append(l.idlePorters, p)
	}
}

func (l *Loop) dismissPorters() {
	for _, p := range l.porters {
		close(p.words)
	}
	l.carrying.Wait()
	l.porters, l.idlePorters, l.carried = nil, nil, nil
}
