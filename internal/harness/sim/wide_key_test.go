package sim

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

func TestADiskThatIsOnlyBehindIsNotSaidToBeOutOfSpace(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		for _, machine := range s.in(us)[:2] {
			machine.Visit(func(n *node.Node) { n.SetDiskBehind(true) })
			machine.SetDiskFull(true)
			defer machine.SetDiskFull(false)
		}
		s.Sleep(3 * time.Second)
		for _, machine := range s.in(us) {
			write := parse(causal, "SET", "k", "v")
			write.Timeout = time.Second
			refusal := machine.Call(&write).Error
			s.expect(refusal != nil && strings.Contains(refusal.Message, "far behind"), "%v said %v", machine, refusal)
		}
	})
}

// Events take no time here, so whatever time passes between them is the lane's to give to other requests.
func TestALaneRestsBetweenTheStepsOfAStrongWriteToAWideKey(t *testing.T) {
	stageWith(t, 1, sized(1, 1), func(s scene) {
		machine := s.in(eu)[0]
		words := []string{"SADD", "wide"}
		for member := range 40_000 {
			words = append(words, fmt.Sprint(member))
		}
		s.raw(machine, strong, words...)
		s.Sleep(3 * time.Second)
		before := s.counter(eu, "publications")
		timeToPublish := func(words ...string) time.Duration {
			began := s.Now()
			s.Go(func() { s.raw(machine, strong, words...) })
			s.atOnceWhen("it is published", func() bool { return s.counter(eu, "publications") > before })
			before++
			defer s.Sleep(3 * time.Second)
			return s.Now() - began
		}
		narrow, wide := timeToPublish("SADD", "narrow", "1"), timeToPublish("DEL", "wide")
		s.expect(wide > narrow+40*time.Millisecond, "a wide write was published after %v, and a narrow one after %v", wide, narrow)
		s.settlesOn("SCARD wide", "0")
	})
}

// Each word takes one byte in the stream, and six in the reply.
func TestANodeThatLacksAStreamOfTinyWordsCanReadItWhole(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	stageAlone(t, 1, sized(4, 1), func(s scene) {
		const entriesEach = 132
		entry := append([]string{"XADD", "log", "*"}, make([]string, command.MaxWords-4)...)
		heal := s.cutOff(ap)
		for range entriesEach {
			s.raw(s.in(us)[0], causal, entry...)
			s.raw(s.in(ap)[0], causal, entry...)
		}
		heal()
		outsider := s.in(us)[slices.IndexFunc(s.in(us), func(machine *world.Machine) bool {
			return !slices.Contains(s.Map.Shards[0].Rosters[us], machine.ID)
		})]
		s.Until(time.Minute, func() bool { return s.visitAt(outsider).ask(causal, "XLEN log") == fmt.Sprint(2*entriesEach) })
		read := parse(causal, "XRANGE", "log", "-", "+")
		read.Timeout = 3 * time.Second
		response := outsider.Call(&read)
		words := bytes.Count(response.Reply, []byte("$0\r\n\r\n"))
		s.expect(len(response.Reply) > command.MaxFrameBytes && words == 2*entriesEach*(command.MaxWords-4), "got %d words, and %v", words, response.Error)
		s.raw(outsider, causal, "DEL", "log")
	})
}
