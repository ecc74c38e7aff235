package sim

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
)

// Disks that live data has exhausted have no backlog to shed, so only deletions can free them.
func TestExhaustedDisksWithNoBacklogTakeDeletions(t *testing.T) {
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		shopper := s.visit(ap)
		shopper.setsPhotos(causal, manyPhotos, 3)
		s.Sleep(3 * time.Second)
		giveRoom(peers.Exhausted, s.Machines...)
		s.Sleep(time.Second)
		shopper.gets(causal, "SET more v", "OVERLOADED")
		shopper.gets(causal, "DEL photo0", "1")
		s.Sleep(3 * time.Second)
		s.visit(us).gets(eventual, "GET photo0", "nil")
		giveRoom(peers.Spent, s.Machines...)
		s.Sleep(time.Second)
		shopper.gets(causal, "DEL photo1", "OVERLOADED")
		giveRoom(peers.Ample, s.Machines...)
	})
}

func TestADiskThatIsShortOfRoomKeepsLittleLogForAMemberThatLags(t *testing.T) {
	const photos = 80
	stageWith(t, 1, briefCheckpoints, func(s scene) {
		leader, follower, _ := s.cast(ap)
		leader.Visit(func(n *node.Node) { n.SetMostLogBytes(4 * photoBytes) })
		follower.Kill()
		s.visitAt(leader).setsPhotos(causal, onePhoto, photos)
		s.Sleep(3 * time.Second)
		s.expect(leader.LogBytes() < photos*photoBytes/4, "its logs have %d KiB", leader.LogBytes()>>10)
		follower.Start()
		s.visitAt(leader).gets(causal, "SET last arrived", "OK")
		s.settlesOn("GET last", "arrived")
	})
}

// To read it would hold up the lane, and each new leader waits a while before it sheds anything.
func TestALongBacklogIsShedWithoutBeingRead(t *testing.T) {
	const photos = 300
	stageWith(t, 1, func(shape *Shape) {
		briefCheckpoints(shape)
		shape.Limits.BacklogBytes = 4 * photoBytes
	}, func(s scene) {
		setRoomy := func(roomy bool) {
			for _, machine := range s.Machines {
				machine.Visit(func(n *node.Node) { n.SetDiskRoomy(roomy) })
			}
		}
		setRoomy(true)
		heal := s.cutOff(us)
		leader, _, _ := s.cast(ap)
		backlog := func() int { return int(leader.Status().Replicas[0].BacklogBytes) }
		s.visitAt(leader).setsPhotos(causal, onePhoto, photos)
		s.Sleep(3 * time.Second)
		s.expect(backlog() >= photos*photoBytes, "a roomy disk kept only %d KiB", backlog()>>10)
		scanned := func() (total int) {
			for _, machine := range s.Machines {
				total += machine.ScannedBytes()
			}
			return total
		}
		before := scanned()
		setRoomy(false)
		s.Sleep(3 * time.Second)
		read := scanned() - before
		s.expect(backlog() <= 4*photoBytes && read < photos*photoBytes/2, "%d KiB are left, and %d were read", backlog()>>10, read>>10)
		heal()
	})
}
