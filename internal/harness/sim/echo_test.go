package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

const answeredByEcho = "strong writes answered by an echo"

// writeInARow makes strong writes in the home region, each with the token of the last, and returns them.
func (s scene) writeInARow(count int) (writes []*history.Operation) {
	last := s.must(s.in(eu)[0], command.Causal, nil, "SET", "value:first", "0")
	for number := range count {
		last = s.must(s.in(eu)[number%3], command.Strong, last, "SET", fmt.Sprint("value:", number), "1")
		writes = append(writes, last)
	}
	return writes
}

func TestStrongWritesInARowTakeOneRoundTripAtHome(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(5 * time.Second)
		const count, roundTrip = 9, 40 * time.Millisecond
		var inARow, withoutToken time.Duration
		for number, write := range s.writeInARow(1 + count)[1:] {
			inARow += (write.Return - write.Call) / count
			alone := s.must(s.in(eu)[number%3], command.Strong, nil, "SET", fmt.Sprint("value:alone", number), "1")
			withoutToken += (alone.Return - alone.Call) / count
		}
		s.expect(inARow < withoutToken+roundTrip*3/4, "a write in a row takes %v, and one without a token %v", inARow, withoutToken)
	})
}

func TestATokenFromAnEchoWorksOnBothSidesOfACut(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(5 * time.Second)
		// On slow machines an echo may come too late, so the cut follows the first write that one has answered.
		last := s.writeInARow(2)[1]
		var value string
		s.expect(s.Until(10*time.Second, func() bool {
			before := s.counter(eu, answeredByEcho)
			value = fmt.Sprint(last.ID)
			last = s.must(s.in(eu)[2], command.Strong, last, "SET", "value:2", value)
			return s.counter(eu, answeredByEcho) > before
		}), "no write was answered by an echo")
		heal := s.isolate(s.in(eu)...)
		for _, machine := range s.in(eu) {
			s.expectValue(s.try(machine, command.Causal, last, "GET", "value:2"), value)
		}
		s.expectValue(s.must(s.in(ap)[0], command.Strong, last, "GET", "value:1"), "1")
		heal()
	})
}

// The strong log commits, but neither other region can write to its own log.
func TestAStrongWriteIsAnsweredThoughNoEchoComes(t *testing.T) {
	stageAtFullSize(t, nil, func(s scene) {
		s.Sleep(5 * time.Second)
		last := s.must(s.in(eu)[0], command.Causal, nil, "SET", "value:first", "0")
		s.Sleep(time.Second)
		down := slices.Concat(s.in(us)[1:], s.in(ap)[1:])
		for _, machine := range down {
			machine.Crash()
		}
		s.Sleep(time.Second)
		for number := range 2 * 3 {
			key := fmt.Sprint("value:", number)
			written := s.must(s.in(eu)[0], command.Strong, last, "SET", key, "1")
			s.expectValue(s.try(s.in(eu)[1], command.Causal, written, "GET", key), "1")
		}
		missed := s.counter(eu, "echoes missed")
		s.expect(missed > 0 && missed < 6, "of six writes, %d waited in vain", missed)
		for _, machine := range down {
			machine.Start()
		}
	})
}
