package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

func (s scene) storeBoard(size int) {
	var pairs strings.Builder
	for number := range size {
		fmt.Fprint(&pairs, " ", number, " ", number)
	}
	client := s.visit(us)
	client.gets(causal, "ZADD board"+pairs.String(), fmt.Sprint(size))
	client.gets(strong, "ZCARD board", fmt.Sprint(size))
	s.Sleep(3 * time.Second)
	client.gets(strong, "SET other 1", "OK")
}

// Each request meets a collection that only the disks have, since a checkpoint has dropped whatever was fetched of it.
func TestWholeCollectionsAreNotReadInTheCore(t *testing.T) {
	const size = 3000
	type request struct {
		level       command.Level
		line, reply string
	}
	for name, requests := range map[string][]request{
		"a deletion":        {{causal, "DEL board", "1"}},
		"an overwrite":      {{causal, "SET board x", "OK"}},
		"an expiry":         {{causal, "PEXPIRE board 2500", "1"}},
		"a strong score":    {{strong, "ZSCORE board 700", "700"}},
		"a strong range":    {{strong, "ZRANGEBYSCORE board 700 701", "[700 701]"}},
		"a strong count":    {{strong, "ZCOUNT board 100 2099", "2000"}},
		"a strong addition": {{strong, "ZINCRBY board 1 700", "701"}},
		"a strong deletion": {{strong, "DEL board", "1"}},
		"a merge":           {{causal, "ZINCRBY board 1 700", "701"}, {strong, "ZCARD board", fmt.Sprint(size)}},
		"a transaction":     {{strong, "ATOMIC 3 SET {board}x 1 2 ZPOPMIN board 3 ZSCORE board 900", "[OK [0 0] 900]"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageCold(t, func(s scene) {
				s.overfillCaches()
				client := s.visit(us)
				for key := range 20 { // which overfill the cache with the agreed state too
					client.gets(strong, fmt.Sprint("SET agreed", key, " ", strings.Repeat("x", 60_000)), "OK")
				}
				s.storeBoard(size)
				s.sparesTheCores(name, len(requests), func(number int) {
					client.gets(requests[number].level, requests[number].line, requests[number].reply)
					s.Sleep(3 * time.Second)
				})
			})
		})
	}
}

// A cache that has room for everything still leaves most of a large collection to the disk.
func TestAWideKeyIsNotReadInTheCoreOfARoomyNode(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes = 512 << 20
		shape.Limits.CheckpointInterval = time.Second
	}, func(s scene) {
		s.storeBoard(14_000)
		client := s.visit(us)
		s.sparesTheCores("ZINCRBY", 1, func(int) { client.gets(strong, "ZINCRBY board 1 700", "701") })
		s.sparesTheCores("DEL", 1, func(int) { client.gets(causal, "DEL board", "1") })
	})
}
