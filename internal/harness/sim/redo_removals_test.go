package sim

// In the scripts here a key expires, or loses an element, while some writes to it are lost. Its tombstones go before those return.

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// redoAfter has us make the first writes and the lost ones, and eu the later ones.
func (s scene) redoAfter(first, lost, later []string) {
	sendAll := func(client *visitor, lines []string) {
		for _, line := range lines {
			client.ask(causal, line)
		}
	}
	sendAll(s.visit(us), first)
	s.Sleep(time.Second)
	own := s.goOnFromSnapshots(func() { sendAll(s.visit(us), lost) })
	sendAll(s.visit(eu), later)
	s.Sleep(time.Minute)
	s.putBack(own)
	s.awaitRedo()
}

func TestWritesThatComeBackYieldToALaterDeadlineThatHasPassed(t *testing.T) {
	t.Parallel()
	for name, grace := range map[string]time.Duration{"by its trace": 0, "by its tombstone": 25 * time.Second} {
		t.Run(name, func(t *testing.T) { stageWith(t, 1, withTombstoneGrace(grace), scene.writesYieldToADeadline) })
	}
}

func TestWritesThatComeBackYieldToADeadlineWhoseKeyIsNotYetReclaimed(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R201", `GET session still gives "lost"`)
	stageWith(t, 1, withTombstoneGrace(2*time.Minute), scene.writesYieldToADeadline)
}

// withTombstoneGrace delays the reclaim of an expired key, and then the collection of its tombstones.
func withTombstoneGrace(grace time.Duration) func(*Shape) {
	return func(shape *Shape) {
		fullSize(shape)
		shape.Limits.TombstoneGrace = grace
	}
}

func (s scene) writesYieldToADeadline() {
	s.redoAfter(
		[]string{"SET session first", "HSET cart hat 1", "SADD tags a", "SET hits 1", "SET kept first", "HSET deleted hat 1", "SET renewed first EX 30"},
		[]string{"SET session lost", "HSET cart scarf 1", "SADD tags b", "INCR hits", "SET kept lost", "HSET deleted scarf 1", "SET renewed lost"},
		[]string{"EXPIRE session 1", "EXPIRE cart 1", "EXPIRE tags 1", "EXPIRE hits 1", "EXPIRE kept 2", "PERSIST kept", "EXPIRE deleted 2", "DEL deleted"},
	)
	s.readsEverywhere([][2]string{
		{"GET session", "nil"}, {"EXISTS cart", "0"}, {"EXISTS tags", "0"}, {"GET hits", "nil"},
		{"GET kept", "lost"}, {"HGETALL deleted", "[scarf 1]"}, {"GET renewed", "lost"},
	}...)
}

func TestAWriteThatComesBackYieldsToADeadlineThoughItsKeyWasAddedToSince(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R201", `EXISTS cart still gives "1"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.redoAfter([]string{"HSET cart hat 1"}, []string{"HSET cart scarf 1"}, []string{"EXPIRE cart 2", "HSET cart boots 1"})
		s.settlesOn("EXISTS cart", "0")
	})
}

func TestAnIncrementComesBackThoughItsCountWasDeletedSince(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R202", `GET n still gives "nil"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.redoAfter([]string{"INCR n"}, []string{"INCRBY n 10"}, []string{"DEL n"})
		s.settlesOn("GET n", "10")
	})
}

func TestAMemberThatWasAddedAgainComesBackThoughItWasRemovedSince(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R202", `SISMEMBER team ann still gives "0"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.redoAfter([]string{"SADD team ann bob"}, []string{"SADD team ann"}, []string{"SREM team ann"})
		s.settlesOn("SISMEMBER team ann", "1")
	})
}

// Had the INCR been held up by a cut, the DEL would have taken just the 5.
func TestAnIncrementThatComesBackBringsNoDeletedOneWithIt(t *testing.T) {
	t.Parallel()
	known.Bug(t, "R202", `GET n still gives "15"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.redoAfter([]string{"INCR n", "SET n 0", "INCRBY n 5"}, []string{"INCRBY n 10"}, []string{"DEL n"})
		s.settlesOn("GET n", "10")
	})
}
