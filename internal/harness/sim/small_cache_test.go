package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// The reply alone costs more than a user's credit, and the cache has no room to fetch the rows into.
func TestTheLargestCollectionsCanBeReadWholeWithASmallCache(t *testing.T) {
	t.Parallel()
	const elements, size = 15, 1_000_000
	for _, kind := range []struct {
		name  string
		add   func(index int, bulk string) []string
		reads [][]string
	}{
		{"hash", func(index int, bulk string) []string { return []string{"HSET", "k", fmt.Sprint(index), bulk} },
			[][]string{{"HGETALL", "k"}, {"HVALS", "k"}}},
		{"stream", func(_ int, bulk string) []string { return []string{"XADD", "k", "*", "f", bulk} },
			[][]string{{"XRANGE", "k", "-", "+"}, {"XREVRANGE", "k", "+", "-"}}},
	} {
		t.Run(kind.name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) { sized(1, 1)(shape); shape.Limits.CacheBytes = 1 << 20 }, func(s scene) {
				machine := s.in(us)[0]
				for index := range elements {
					s.raw(machine, command.Causal, kind.add(index, strings.Repeat("v", size))...)
				}
				s.Sleep(20 * time.Second)
				for _, level := range []command.Level{command.Eventual, command.Causal, command.Strong} {
					for _, words := range kind.reads {
						request := parse(level, words...)
						request.Timeout = 10 * time.Second
						response := machine.Call(&request)
						s.expect(len(response.Reply) > elements*size, "%v %s gave %d bytes and %v", level, words[0], len(response.Reply), response.Error)
					}
				}
			})
		})
	}
}
