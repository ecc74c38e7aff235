package agreed

import (
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

func (l *timedLog) watch() string { return strings.Fields(l.say("GETWATCH k"))[1] }

// exec runs a watched transaction of one step, whose region had closed its stream up to a time.
func (l *timedLog) exec(watch, step string, closed hlc.Timestamp) Outcome {
	words := strings.Fields(step)
	request := l.parse(append([]string{"ATOMIC", "WATCHED", "k", watch, string(rune('0' + len(words)))}, words...))
	l.now = l.now.Add(entryGap)
	var w wire.Writer
	Preamble(&w, l.now, 0, hlc.Reading{Earliest: l.now, Latest: l.now, Sure: true})
	l.Begin(0, w.Bytes)
	l.Apply(Execute(request, Offer{Delta: cell.Delta{Key: request.Key}, Heard: evaluate.CaughtUp, Closed: closed}, 0, Barrier{Epoch: 1}, l.version))
	return l.Outcome()
}

func TestAWatchNoticesABackdatedWriteThatWasRemoved(t *testing.T) {
	l := newTimedLog(t)
	first, offered := l.watch(), l.now.Add(time.Millisecond)
	second := l.watch()
	l.exec(first, "SET k 1", offered)
	l.say("DEL k")
	if reply := l.exec(second, "SET k 2", l.now.Add(time.Millisecond)).Reply; string(reply) != string(replyAborted) {
		t.Errorf("the transaction gives %q", reply)
	}
}

func TestATransactionIsOfferedAgainIfItsKeyHasPassedItsStamps(t *testing.T) {
	l := newTimedLog(t)
	watch, offered := l.watch(), l.now.Add(time.Millisecond)
	l.say("DEL k")
	if outcome := l.exec(watch, "SET k 1", offered); !outcome.Deferred {
		t.Errorf("the transaction gives %+v", outcome)
	}
	if l.exec(watch, "SET k 1", l.now.Add(time.Millisecond)); l.say("GET k") != "$1\r\n1\r\n" {
		t.Error("its next offer writes nothing")
	}
}

func TestABackdatedLifetimeIsNoShorter(t *testing.T) {
	l := newTimedLog(t)
	watch, offered := l.watch(), l.now.Add(time.Millisecond)
	l.now = l.now.Add(time.Second)
	l.exec(watch, "SET k 1 PX 500", offered)
	if left := l.say("PTTL k"); left != ":480\r\n" && left != ":481\r\n" { // it is rounded up
		t.Errorf("one entry later, PTTL gives %q", left)
	}
}
