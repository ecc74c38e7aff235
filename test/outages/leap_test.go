//go:build outages

package outages

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

func (s *stage) dial(region hlc.Region, timeout time.Duration) *client.Client {
	options := client.Options{Timeout: timeout}
	for _, node := range s.layout.Nodes {
		if node.Region == region {
			options.Addresses = append(options.Addresses, node.ClientAddress)
		}
	}
	dialled, err := client.Dial(s.Context(), options)
	s.must(err)
	s.Cleanup(func() { dialled.Close() })
	return dialled
}

// tagOf returns a hash tag that puts a key in a shard.
func (s *stage) tagOf(shard topology.ShardID) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("{%d}", number); s.layout.ShardOf([]byte(tag)) == shard {
			return tag
		}
	}
}

// One shard's backlog is dropped, so ap copies it, and its frontier must then leap. Another's is kept, and has two million
// cells to reveal after that leap. A client that has read the first carries a token which is ahead of the second.
func TestAClientThatStaysIsServedWhileALeapIsRevealed(t *testing.T) {
	const writers, writesEach, fieldsEach = 20, 500, 200
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	s, ctx := newStage(t, setup{backlogKiB: 96 << 10}), t.Context()
	seller, shopper := s.dial(us, time.Minute), s.dial(ap, time.Second).Session()
	copied, kept := s.tagOf(0), s.tagOf(1)
	fields := map[string]string{}
	for field := range fieldsEach {
		fields[fmt.Sprint(field)] = "1"
	}

	s.fault("cut", "ap")
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			for write := range writesEach {
				if _, err := seller.Session().HSet(ctx, client.Eventual, fmt.Sprint(kept, writer, ":", write), fields); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
	for range 240 {
		s.must(seller.Session().Set(ctx, client.Eventual, copied+"large", strings.Repeat("x", 512<<10)))
	}
	s.must(seller.Session().Set(ctx, client.Causal, copied+"news", "new"))
	time.Sleep(calmPeriod)
	s.fault("heal")

	shows := false
	for deadline := time.Now().Add(healTimeout); !shows && time.Now().Before(deadline); time.Sleep(pollInterval / 10) {
		var err error
		if _, shows, err = shopper.Get(ctx, client.Causal, copied+"news"); err == nil {
			_, err = shopper.IncrBy(ctx, client.Causal, kept+"cart", 1)
		}
		if err != nil {
			t.Fatalf("a client that stayed was refused (the copy shows: %v): %v", shows, err)
		}
	}
	if !shows {
		t.Error("the copy never showed")
	}
}
