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
