package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

func TestASeriesPaysOnlyForTheScriptsThatItRuns(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		const rounds, length = 6, 40
		machine, script := s.in(us)[0], evalOf("for i = 1, 50000 do end return redis.call('INCR', KEYS[1])")
		s.transact(machine, script, "[1]")
		script.Bare = true
		var series command.Series
		for range length {
			s.expect(series.Add(&script), "a script does not join the series")
		}
		whole := command.Request{Level: command.Strong, Timeout: script.Timeout}
		whole.Command, _ = series.Command()
		began := s.Now()
		for range rounds {
			s.expect(machine.Call(&whole).Error == nil, "a series is refused")
		}
		s.expect(s.Now()-began < 2*time.Second, "%d series that each ran a few scripts took %v", rounds, s.Now()-began)
	})
}
