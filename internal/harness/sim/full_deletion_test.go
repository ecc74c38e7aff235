package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/command"
)

func TestAFullRegionTakesDeletionsUntilItNeedsItsLastRoom(t *testing.T) {
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		shopper := s.visit(us)
		for _, write := range []string{"HSET cart f v", "SADD tags a", "ZADD ranks 1 a", "INCR first", "INCR second"} {
			shopper.gets(causal, write, "1")
		}
		giveRoom(peers.Full, s.in(us)...)
		defer giveRoom(peers.Ample, s.in(us)...)
		s.Sleep(time.Second)
		for _, removal := range []string{"HDEL cart f", "SREM tags a", "ZREM ranks a", "DEL first"} {
			shopper.gets(causal, removal, "1")
		}
		expectRefusal := func(what string, request command.Request) {
			request.Timeout = time.Second
			refusal := s.in(us)[0].Call(&request).Error
			s.expect(refusal != nil && refusal.Class == command.Overloaded, "%s got %v", what, refusal)
		}
		expectRefusal("a SET", parse(causal, "SET", "k", "v"))
		expectRefusal("a strong DEL", parse(strong, "DEL", "second"))
		chained := parse(causal, "DEL", "second")
		chained.Bare, chained.Chain = true, []command.Command{parse(causal, "SET", "second", "v").Command}
		expectRefusal("a DEL with a SET behind it", chained)

		giveRoom(peers.Spent, s.in(us)...)
		s.Sleep(time.Second)
		expectRefusal("a DEL on spent disks", parse(causal, "DEL", "second"))

		giveRoom(peers.Ample, s.in(us)...)
		heal := s.cutOff(ap)
		shopper.setsPhotos(causal, onePhoto, 10)
		giveRoom(peers.Exhausted, s.in(us)...)
		s.Sleep(time.Second)
		expectRefusal("a DEL on exhausted disks that have a backlog", parse(causal, "DEL", "second"))
		giveRoom(peers.Ample, s.in(us)...)
		heal()
	})
}
