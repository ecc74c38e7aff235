package sim

// The scripts here show what is answered once disks, or time, have been lost in ways that take several faults.

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// lostEndOfARemadeKey loses a release while the agreed state has no count at all, and then has a SET reset its trace there.
// A key that has the tombstones of 32 fields has no room for a note.
func (s scene) lostEndOfARemadeKey(fields int, meanwhile func(seller *visitor)) {
	seller := s.visit(ap)
	seller.gets(strong, "SET remade 5", "OK")
	seller.gets(strong, "RESERVE remade a 2 PX 150000", "[3 2]")
	seller.gets(causal, "DEL remade", "1")
	s.Sleep(30 * time.Second)
	for field := range fields {
		seller.gets(causal, fmt.Sprint("HSET remade f", field, " v"), "1")
	}
	seller.gets(causal, "SET remade 10", "OK")
	s.loseEnds(nil, "RELEASE remade a")
	s.awaitHealthy("stuck: a node does not become ready")
	s.Sleep(2 * time.Second)
	seller = s.visit(ap)
	seller.gets(causal, "GET remade", "12")
	seller.gets(causal, "SET remade 20", "OK")
	seller.gets(causal, "DEL released", "1") // whose collection raises the strong log's floor
	meanwhile(seller)
	s.expect(s.Until(3*time.Minute, s.holdsNoReservation), "a reservation is left")
	s.Sleep(time.Second)
	s.settlesOn("GET remade", "20")
}

func TestALostEndIsFoundThoughItsKeyHadBeenDeletedAndMadeAgain(t *testing.T) {
	t.Parallel()
	for name, fields := range map[string]int{"with a note": 0, "with none": 32} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) { s.lostEndOfARemadeKey(fields, func(*visitor) {}) })
		})
	}
}

func TestALostEndIsFoundThoughItsKeyIsThenDeletedAndMadeOnceMore(t *testing.T) {
	t.Parallel()
	known.Bug(t, "F12", `GET remade still gives "22"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.lostEndOfARemadeKey(32, func(seller *visitor) {
			s.Sleep(30 * time.Second)
			seller.gets(causal, "DEL remade", "1")
			s.Sleep(30 * time.Second)
			seller.gets(causal, "SET remade 20", "OK")
		})
	})
}

// A witness saves its reckonings only once a second. But ids hardly age in a log whose members live so briefly.
func TestAMemberThatWasSuspendedWhileItsPeersRestartedEveryMomentDoesNotRepeatAWrite(t *testing.T) {
	stageLateAttemptAt(t, 1, 0, []command.Level{causal}, func(s scene, member *world.Machine, length time.Duration, send func()) {
		const life = 1400 * time.Millisecond
		s.suspendWith(send, member, length)
		s.Go(func() {
			for end := s.Now() + length - life; s.Now() < end; {
				for until := s.Now() + life; s.Now() < until; s.Sleep(50 * time.Millisecond) {
					s.Go(func() { s.visitAt(s.in(us)[1]).ask(causal, "INCR views") })
				}
				s.restartAfter(0, s.except([]*world.Machine{member}))
			}
		})
	})
}

// The follower has passed the question's removal, and been given the answer. No region gives it the question unannounced.
func TestAFollowerGetsNoEntryAfterALaterOneWhileItsRemovalIsBeingLost(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		s.keepsLostDisks = true
		f, author := s.subscribe(), s.visit(us)
		question := author.ask(causal, "XADD chat * text question")
		author.ask(causal, "XADD chat * text answer")
		s.Sleep(time.Second)
		heal := s.isolate(s.in(ap)...)
		s.visit(ap).gets(causal, "XDEL chat "+question, "1")
		f.gets(s.in(ap)[0], "answer")
		s.destroy(ap, emptyDisks)
		heal()
		for range 5 {
			s.Sleep(2 * time.Second)
			got := f.next(s.in(us)[0])
			s.expect(got == "" || got == "BEHIND", "before the loss is known, XFOLLOW gave %q", got)
		}
		s.keepsLostDisks = false
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(time.Second)
		f.startsAgain(s.in(us)[0], "question answer")
	})
}

// The word has ap stamp its write ahead of the time at which it later resumes, and so beyond the hole.
func TestATokenFromFastClocksIsRefusedIfSnapshotsLackItsWrite(t *testing.T) {
	t.Parallel()
	known.Limit(t, "F10", `GET cart gave "old"`)
	stageWith(t, 1, fullSize, func(s scene) {
		const fast = time.Minute
		shopper := s.visit(ap)
		shopper.gets(causal, "SET cart old", "OK")
		heal := s.rebootInACut(fast)
		snapshots := backUp(s.in(ap))
		s.giveWord(ap, fast)
		shopper.gets(causal, "SET cart new", "OK")
		s.cutPower(s.in(ap)...)
		s.Sleep(time.Second)
		setSkew(0, s.in(ap)...)
		s.restartOn(ap, snapshots)
		heal()
		s.Sleep(2 * fast)
		shopper.gets(causal, "GET cart", "NOQUORUM")
	})
}
