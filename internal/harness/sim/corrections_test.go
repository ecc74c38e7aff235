package sim

import (
	"testing"
	"time"
)

func TestIncrementsFromBeforeAnUnheardDeadlineStopCounting(t *testing.T) {
	t.Parallel()
	for _, count := range []struct{ name, add, read string }{
		{"count", "INCRBY k ", "GET k"}, {"field", "HINCRBY k f ", "HGET k f"},
	} {
		t.Run(count.name, func(t *testing.T) {
			t.Parallel()
			stageWith(t, 1, fullSize, func(s scene) {
				s.Sleep(4 * time.Second)
				near, far := s.visit(us), s.visit(ap)
				near.gets(causal, count.add+"1", "1")
				s.Sleep(2 * time.Second)
				heal := s.isolate(s.in(ap)...)
				near.gets(causal, "EXPIRE k 2", "1")
				far.gets(causal, count.add+"10", "11")
				s.Sleep(3 * time.Second)
				far.gets(causal, count.add+"100", "111")
				heal()
				s.settlesOn(count.read, "100")
				s.Sleep(30 * time.Second)
				s.settlesOn(count.read, "100")
				s.settlesOn("TTL k", "-1")
			})
		})
	}
}

// The DEL is made in a cut, so that it races the second strong field.
func TestAStrongFieldExpiresThoughAnEarlierOneRacedTheExpireAndWasRemoved(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		near, far := s.visit(us), s.visit(ap)
		far.gets(causal, "HSET cart old 1", "1")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(ap)...)
		near.gets(strong, "HSET cart hat 1", "1")
		far.gets(causal, "EXPIRE cart 30", "1")
		heal()
		s.Sleep(3 * time.Second)
		heal = s.isolate(s.in(ap)...)
		near.gets(strong, "HSET cart cup 1", "1")
		far.gets(causal, "HDEL cart hat", "1")
		far.gets(causal, "DEL cart", "1")
		heal()
		s.settlesOn("HLEN cart", "1")
		s.Sleep(30 * time.Second)
		s.settlesOn("HLEN cart", "0")
	})
}
