package sim

import (
	"fmt"
	"testing"
	"time"
)

// A scan reads the last checkpoint, in which these keys have no deadline.
func TestAScanListsNoKeyThatHasExpiredSinceItBegan(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		const keys = 60
		s.Sleep(4 * time.Second)
		client := s.visit(us)
		for number := range keys {
			client.gets(causal, fmt.Sprintf(pick(s.Random, "SET key%d v", "HSET key%d f v"), number), "OK", "1")
		}
		cursor, first := s.scanStep(s.in(us), client.past, "0")
		lasting := map[string]bool{}
		for number := range keys {
			if key := fmt.Sprint("key", number); number%3 == 0 {
				lasting[key] = true
			} else {
				client.gets(causal, "PEXPIRE "+key+" 100", "1")
			}
		}
		s.Sleep(200 * time.Millisecond)
		for _, key := range first {
			delete(lasting, key.String())
		}
		for cursor != "0" {
			next, page := s.scanStep(s.in(us), client.past, cursor)
			for _, key := range page {
				s.expect(lasting[key.String()], "the scan lists %s", key)
				delete(lasting, key.String())
			}
			cursor = next
		}
		s.expect(len(lasting) == 0, "the scan misses %v", lasting)
	})
}
