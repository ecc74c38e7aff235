package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/timeline"
)

func TestAPipelineSendsForItsKeysOnlyOnceOneWasCold(t *testing.T) {
	const warm, cold = 50, 100
	var fetched sync.Map
	var waits, prefetches atomic.Int64
	first := make(chan Call, 1)
	echo := func(call Call) { call.Done(command.Response{Reply: resp.AppendBulk(nil, call.Request.Key)}) }
	serve := func(call Call) {
		key := string(call.Request.Key)
		if _, known := fetched.Load(key); !known && key[0] == 'c' {
			waits.Add(1)
			call.Request.Timeline.Spent[timeline.Disk] = time.Millisecond
		}
		if key == "warm0" {
			first <- call
		} else {
			echo(call)
		}
	}
	prefetch := func(_ string, commands []command.Command) {
		for _, c := range commands {
			prefetches.Add(1)
			fetched.Store(string(c.Key), true)
		}
	}
	var lines, keys []string
	for number := range warm + cold {
		key := fmt.Sprint("warm", number)
		if number >= warm {
			key = fmt.Sprint("cold", number)
		}
		keys = append(keys, key)
		lines = append(lines, "GET "+key)
	}
	h := startWith(t, Config{Backend: backend(serve), Tokens: signer, Prefetch: prefetch})
	client := h.dial()
	client.send(lines...)
	h.eventually("all are held", func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		held := 0
		for p := range h.pipelines {
			p.mutex.Lock()
			held += len(p.session.held)
			p.mutex.Unlock()
		}
		return held == len(lines)-1
	})
	echo(<-first)
	client.expect(keys...)
	// The second cold read starts together with the prefetch, and fetches its own key.
	if waits.Load() != 2 || prefetches.Load() != cold-2 {
		t.Errorf("%d reads waited for the disk, and %d keys were sent for", waits.Load(), prefetches.Load())
	}
}
