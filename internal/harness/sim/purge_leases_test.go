package sim

import (
	"testing"
	"time"
)

// The struck region's weaker writes are unsent, and are made again as it returns. They have seen none of the later SETs.
func TestAPurgeGivesNoOldLifetimeToALaterSet(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		near := s.visit(us)
		for _, key := range []string{"passed", "running", "persisted", "lock"} {
			near.gets(strong, "SET "+key+" 1 EX 900", "OK")
		}
		s.Sleep(time.Second)
		heal := s.loseWithAP(true, func() {
			far := s.visit(ap)
			s.visitAt(far.machine).gets(strong, "PERSIST lock", "1")
			far.gets(causal, "PEXPIRE passed 500", "1")
			far.gets(causal, "EXPIRE running 100", "1")
			far.gets(causal, "PERSIST persisted", "1")
			far.gets(causal, "INCR lock", "2")
		})
		dueAt := s.Now() + 100*time.Second
		for _, line := range []string{"SET passed new", "SET running new", "SET persisted new EX 90", "SET lock new EX 90"} {
			s.visit(us).gets(strong, line, "OK")
		}
		heal()
		s.settlesOn("GET lock", "new")
		s.Sleep(dueAt + time.Second - s.Now())
		s.staysAs("GET passed", "new", "GET running", "new", "EXISTS persisted", "0", "EXISTS lock", "0")
	})
}

// purgeBesideARefill has the struck region add a field under a TTL, to a hash that the others then delete and fill again.
func purgeBesideARefill(s scene, strongTTL bool, renewals int) {
	level := causal
	if strongTTL {
		level = strong
	}
	near := s.visit(us)
	near.gets(causal, "HSET cart hat 1", "1")
	near.gets(level, "EXPIRE cart 100", "1")
	dueAt := s.Now() + 100*time.Second
	s.Sleep(time.Second)
	heal := s.loseWithAP(true, func() {
		far := s.visit(ap)
		s.visitAt(far.machine).gets(strong, "SET unrelated lost", "OK")
		far.gets(causal, "HSET cart cup 1", "1")
	})
	near = s.visit(us)
	near.gets(strong, "INCR other", "1")
	for range renewals {
		near.gets(level, "EXPIRE cart 100", "1")
	}
	near.gets(causal, "DEL cart", "1")
	near.gets(causal, "HSET cart scarf 1", "1")
	heal()
	s.settlesOn("HLEN cart", "2")
	s.Sleep(dueAt + time.Second - s.Now())
	s.staysAs("HEXISTS cart cup", "0", "HEXISTS cart scarf", "1")
}

func TestAPurgeLeavesAFieldTheTTLThatWasNotLost(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) { purgeBesideARefill(s, false, 1) })
}

func TestAPurgeLeavesAFieldTheStrongTTLThatWasNotLost(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) { purgeBesideARefill(s, true, 0) })
}

func TestAPurgeLeavesAFieldAStrongTTLThatWasRenewedSince(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) { purgeBesideARefill(s, true, 1) })
}
