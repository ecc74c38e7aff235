package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/command"
)

// A new leader stamps its writes above the last one's lease, which is ahead of the time.
func TestATTLThatIsSetJustAfterAChangeOfLeaderEndsOnTime(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, follower, _ := s.cast(us)
		const lifetime, allowed = 100 * time.Millisecond, 60 * time.Millisecond
		s.Go(func() {
			s.Sleep(50 * time.Millisecond)
			leader.Visit(func(n *node.Node) { n.Retire() })
		})
		s.Together(40, func(index int) {
			s.Sleep(time.Duration(index) * 10 * time.Millisecond)
			client, key := s.visitAt(follower), fmt.Sprint("code", index)
			level := []command.Level{causal, strong}[index%2]
			sentAt := s.Now()
			if client.ask(level, fmt.Sprint("SET ", key, " 1 PX ", lifetime.Milliseconds())) != "OK" {
				return
			}
			dueAt := s.Now() + lifetime
			for askedAt := s.Now(); client.ask(causal, "EXISTS "+key) != "0"; askedAt = s.Now() {
				s.expect(askedAt <= dueAt+allowed, "%s is there %v after its time", key, askedAt-dueAt)
				s.Sleep(5 * time.Millisecond)
			}
			s.expect(s.Now() >= sentAt+lifetime, "%s is gone after %v", key, s.Now()-sentAt)
		})
	})
}

// The strong log's stamps follow the token of a write that the new leader has stamped ahead.
func TestATTLThatATransactionSetsJustAfterAChangeOfLeaderEndsOnTime(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		leader, follower, _ := s.cast(eu)
		const lifetime, allowed = 10 * time.Millisecond, 20 * time.Millisecond
		s.Go(func() {
			s.Sleep(50 * time.Millisecond)
			leader.Visit(func(n *node.Node) { n.Retire() })
		})
		s.Together(20, func(index int) {
			s.Sleep(time.Duration(index) * 10 * time.Millisecond)
			key := fmt.Sprint("code", index)
			request := transactionOf("", fmt.Sprint("SET ", key, " 1 PX ", lifetime.Milliseconds()))
			request.Past = s.raw(follower, causal, "SET", key, "0").Past
			if follower.Call(&request).Error == nil {
				s.Sleep(lifetime + allowed + 50*time.Millisecond)
				s.visitAt(follower).gets(causal, "EXISTS "+key, "0")
			}
		})
	})
}
