package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// restoring takes the steps of package backup's restore, with us as the home region.
type restoring struct {
	scene
	written hlc.Vector
}

func (r *restoring) importHold(shard int) {
	imported := command.Command{Operation: command.Import, Key: []byte(r.keyIn(shard, "hold")), Arguments: [][]byte{nil, []byte("alice")}}
	r.write(command.Request{Command: imported, Level: eventual, Timeout: time.Second})
}

func (r *restoring) write(request command.Request) {
	response := r.insist(r.in(us), request, recoveryBound)
	r.expect(response.Error == nil, "a write of the restore's got %v", response.Error)
	r.written = r.written.Join(response.Past.Vector)
}

// await repeats a step at every shard of some machines until it succeeds.
func (r *restoring) await(machines []*world.Machine, step func(*replica.Replica, hlc.Vector, time.Duration, func(command.Response))) {
	past, deadline := r.written, r.Now()+recoveryBound
	r.Together(len(machines)*len(r.Map.Shards), func(index int) {
		machine, shard := machines[index%len(machines)], topology.ShardID(index/len(machines))
		for {
			var response *command.Response
			machine.Visit(func(n *node.Node) {
				step(n.Replica(shard), past, time.Second, func(answer command.Response) { response = &answer })
			})
			r.expect(r.Until(deadline-r.Now(), func() bool { return response != nil }) && r.Now() < deadline, "%v does not confirm shard %d", machine, shard)
			if response.Error == nil {
				r.written = r.written.Join(response.Past.Vector)
				return
			}
			r.Sleep(100 * time.Millisecond)
		}
	})
}

func (r *restoring) finish() { r.await(r.Machines, (*replica.Replica).Trimmed) }

// deniesNoHold asks ap for each hold, with no token, from now until it answers.
func (r *restoring) deniesNoHold() {
	deadline := r.Now() + recoveryBound
	r.Together(len(r.Map.Shards), func(shard int) {
		for {
			read := parse(eventual, "EXISTS", r.keyIn(shard, "hold"))
			read.Timeout = 100 * time.Millisecond
			if reply := outcomeOf(r.in(ap)[0].Call(&read)); reply.Error == "" {
				r.expect(reply.Reply == ":1\r\n", "ap denies the restored hold in shard %d", shard)
				return
			}
			r.expect(r.Now() < deadline, "ap does not recover")
			r.Sleep(2 * time.Millisecond)
		}
	})
}

// For a moment nobody hears ap say what it has, so the others keep their streams for it.
func TestARegionThatGoesBackJustAfterARestoreDeniesNoKey(t *testing.T) {
	stageWith(t, 3, sized(3, 4), func(s scene) {
		s.Sleep(3 * time.Second)
		r, snapshots := restoring{scene: s}, backUp(s.in(ap))
		heal := s.Network.Cut(s.in(ap), s.except(s.in(ap)))
		s.Together(2, func(index int) {
			if index == 0 {
				s.Sleep(1500 * time.Millisecond)
				heal()
				return
			}
			s.Together(len(s.Map.Shards), r.importHold)
			r.finish()
			s.restartOn(ap, snapshots)
		})
		r.deniesNoHold()
	})
}

// The snapshots have received all of shard 0's part, but do not yet show it. That shard would need no copy, while the others do.
func TestARegionThatGoesBackIntoARestoreDeniesNoKey(t *testing.T) {
	stageWith(t, 3, sized(3, 4), func(s scene) {
		s.Sleep(3 * time.Second)
		r := restoring{scene: s}
		r.importHold(0)
		s.atOnceWhen("ap has received the hold", func() bool {
			return s.leaderIs(ap, 0, func(m *regional.Machine) bool { return m.Position(us).Number > m.Position(us).RevealedNumber })
		})
		snapshots := backUp(s.in(ap))
		s.Together(len(s.Map.Shards), r.importHold)
		r.finish()
		s.restartOn(ap, snapshots)
		r.deniesNoHold()
	})
}

// eu goes back to when it still kept the stream, so ap needs no copy, but must wait all the same.
func TestTwoRegionsThatGoBackAfterARestoreDenyNoKey(t *testing.T) {
	stageWith(t, 4, sized(3, 4), func(s scene) {
		s.Sleep(3 * time.Second)
		r, before := restoring{scene: s}, backUp(s.in(ap))
		heal := s.Network.Cut(s.in(ap), s.except(s.in(ap)))
		s.Together(len(s.Map.Shards), r.importHold)
		r.await(s.Machines, (*replica.Replica).Settle)
		during := backUp(s.in(eu))
		heal()
		r.await(s.Machines, (*replica.Replica).Trimmed)
		s.restartOn(eu, during)
		s.restartOn(ap, before)
		r.deniesNoHold()
	})
}

// The stopped shard keeps us from showing eu's writes, so eu trims them past its bound, and ap then gets them from us with no copy.
// To show them, ap must pass its own part of the stopped shard, which cannot recover.
func TestARegionThatMustShowWhatWasTrimmedWaitsForNoStoppedShard(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) { sized(5, 5)(shape); shape.Limits.BacklogBytes = 2000 }, func(s scene) {
		const stopped, healthy = 0, 2
		s.Sleep(4 * time.Second)
		snapshots, dead := backUp(s.in(ap)), s.roster(stopped, us)[:2]
		s.cutPower(dead...)
		s.Sleep(4 * time.Second)
		for _, count := range []int{240, 60} {
			s.Together(count, func(index int) {
				writer := s.visitAt(s.roster(healthy, hlc.Region(index%hlc.Regions))[0])
				writer.gets(causal, "SET "+s.keyIn(healthy, fmt.Sprint("k", index))+" somevalue", "OK")
			})
			s.Sleep(time.Second)
		}
		s.Sleep(3 * time.Second)
		s.restartOn(ap, snapshots)
		s.Sleep(10 * time.Second)
		s.visitAt(s.roster(healthy, ap)[0]).gets(causal, "SET "+s.keyIn(healthy, "later")+" x", "OK")
		restart(dead...)
	})
}
