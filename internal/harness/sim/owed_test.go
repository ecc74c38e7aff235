package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/known"
)

// These scripts demand promises to the letter, where the design has chosen to fall short.

func TestAFollowerGetsNoEntryTwiceUnaskedAfterALoss(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f, writer := s.subscribe(), s.visit(ap)
		s.visit(us).ask(causal, "XADD chat * text question")
		s.settlesOn("XLEN chat", "1")
		heal := s.isolate(s.in(ap)...)
		writer.ask(causal, "XADD chat * text lost")
		f.gets(writer.machine, "question lost")
		s.Sleep(time.Second)
		s.destroy(ap, emptyDisks)
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).ask(strong, "XADD chat * text answer")
		s.settlesOn("XLEN chat", "2")
		f.startsAgain(s.in(us)[0], "question answer")
	})
}

func TestASuspensionThatNeitherClockCountsAgesAProof(t *testing.T) {
	t.Parallel()
	known.Limit(t, "W30", `a fresh read gave "old"`)
	stageWith(t, 1, fullSize, func(s scene) {
		const bound, away = 2 * time.Second, 10 * time.Second
		reader, _, _ := s.cast(us)
		s.must(s.in(ap)[0], causal, nil, "SET", "key", "old")
		s.mustFresh(reader, rightNow, "key")
		heal := s.isolate(reader)
		wakesAt := s.Now() + away
		reader.Suspend(away)
		reader.Skew = -away
		s.must(s.in(ap)[0], causal, nil, "SET", "key", "new")
		s.Sleep(wakesAt - s.Now())
		read := parse(eventual, "GET", "key")
		read.Fresh = bound
		response := reader.Call(&read)
		s.expect(response.Error != nil, "a fresh read gave %q", replyOf(response).Text)
		reader.Skew = 0
		heal()
	})
}

func TestAKeyThatAReaderFoundExpiredStaysGoneAfterAHeal(t *testing.T) {
	t.Parallel()
	known.Limit(t, "W31", `GET session gave "ann"`)
	stageWith(t, 1, fullSize, func(s scene) {
		near, far := s.visit(us), s.visit(ap)
		near.gets(causal, "SET session ann EX 6", "OK")
		s.Sleep(500 * time.Millisecond)
		heal := s.cutOff(ap)
		near.gets(causal, "EXPIRE session 1000", "1")
		s.Sleep(6 * time.Second)
		far.gets(causal, "EXISTS session", "0")
		heal()
		s.Sleep(5 * time.Second)
		far.gets(causal, "GET session", "nil")
	})
}
