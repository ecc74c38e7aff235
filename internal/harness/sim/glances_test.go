package sim

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// While ap is cut off, us and eu take turns on one key. After the heal ap reveals many turns of both
// in one event, and the checker judges each state that a reader outside the core could find meanwhile.
func TestReadInsideAnEventShowsNoEffectWithoutItsCause(t *testing.T) {
	t.Parallel()
	for name, conversation := range map[string]struct {
		read  []string
		write func(turn int) []string
	}{
		"thread": {[]string{"XRANGE", "k", "-", "+"}, func(turn int) []string {
			return []string{"XADD", "k", "*", "text", fmt.Sprint("turn", turn)}
		}},
		"cart": {[]string{"HGETALL", "k"}, func(turn int) []string {
			return []string{"HSET", "k", fmt.Sprint("field", turn%3), fmt.Sprint("turn", turn)}
		}},
		"count": {[]string{"GET", "k"}, func(turn int) []string {
			return []string{"INCRBY", "k", fmt.Sprint(1 << (2 * turn))}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			stageAtFullSize(t, nil, func(s scene) { s.converseBehindACut(conversation.read, conversation.write) })
		})
	}
}

func (s scene) converseBehindACut(read []string, write func(turn int) []string) {
	const turns = 8
	heal := s.isolate(s.in(ap)...)
	speakers := []*world.Machine{s.in(us)[0], s.in(eu)[0]}
	var last *history.Operation
	for turn := range turns {
		last = s.must(speakers[turn%2], command.Causal, last, write(turn)...)
	}
	whole := s.must(speakers[0], command.Causal, last, read...)

	s.glanceInsideEvents(func(string) []string { return read })
	heal()
	for _, machine := range s.in(ap) {
		caughtUp := s.must(machine, command.Causal, last, read...)
		s.expect(caughtUp.Reply == whole.Reply, "%v differs from %v", caughtUp, whole)
	}
	glances := s.Counters["simulator: reads inside events"]
	s.expect(glances >= turns, "only %d reads were answered inside events", glances)
	s.OnChange = nil
}
