package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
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
