package sim

// In the scripts here a region's disks return once the tombstones and the ids that its redo needs have gone.

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

func withBriefIDs(shape *Shape) {
	fullSize(shape)
	shape.Limits.OnceWindow = time.Minute
}

func (s scene) weeksPass() {
	s.cutAllPower()
	s.restartAfter(15*24*time.Hour, s.Machines)
	s.awaitHealthy("stuck: a node does not become ready")
}

// Had a cut held up the lost writes, the later ones would have prevailed over them, and the removals would have left nothing.
func (s scene) setsYieldToDeletedOnes(meanwhile func()) {
	own := s.goOnFromSnapshots(func() {
		for _, line := range []string{
			"SET name lost", "HSET cart hat lost scarf lost", "SET code lost", "SET count 5 EX 10000000", "SET unseen lost", "SET untouched lost",
		} {
			s.visit(us).ask(causal, line)
		}
	})
	other := s.visit(eu)
	for _, line := range []string{"SET name later", "DEL name", "HSET cart hat later", "HDEL cart hat", "SET code later EX 1", "SET count 7", "DEL count", "DEL unseen"} {
		other.ask(causal, line)
	}
	s.Sleep(time.Minute)
	other.gets(causal, "INCR count", "1")
	s.Sleep(time.Second)
	meanwhile()
	s.putBack(own)
	s.awaitRedo()
	s.readsEverywhere([][2]string{
		{"GET name", "nil"}, {"HGETALL cart", "[scarf lost]"}, {"GET code", "nil"}, {"GET count", "1"}, {"TTL count", "-1"},
		{"GET unseen", "lost"}, {"GET untouched", "lost"},
	}...)
}

func TestASetThatComesBackYieldsToALaterOneThatWasDeleted(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) { s.setsYieldToDeletedOnes(func() {}) })
}

func (s scene) incrementComesBack(meanwhile func()) {
	own := s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "ONCE lost INCRBY n 100", "100") })
	s.visit(us).gets(causal, "ONCE other INCR n", "1")
	s.Sleep(3 * time.Minute)
	meanwhile()
	s.putBack(own)
	s.awaitRedo()
	s.settlesOn("GET n", "101")
}

func TestAnIncrementWithAnIDComesBackAfterItsWindow(t *testing.T) {
	stageWith(t, 1, withBriefIDs, func(s scene) { s.incrementComesBack(func() {}) })
}

func (s scene) repeatCountsOnce(meanwhile func()) {
	own := s.goOnFromSnapshots(func() { s.visit(us).gets(causal, "ONCE twice INCR n", "1") })
	s.visit(us).gets(causal, "ONCE twice INCR n", "1")
	s.Sleep(3 * time.Minute)
	meanwhile()
	s.putBack(own)
	s.awaitRedo()
	s.settlesOn("GET n", "1")
}

func TestALostIncrementNeverCountsTwiceOnceItsTraceIsGone(t *testing.T) {
	stageWith(t, 1, withBriefIDs, func(s scene) { s.repeatCountsOnce(s.weeksPass) })
}

func TestTracesOutlastTheDisksThatFirstHadThem(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(scene, func()){"of values": scene.setsYieldToDeletedOnes, "of ids": scene.repeatCountsOnce} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, withBriefIDs, func(s scene) {
				play(s, func() {
					for _, region := range []hlc.Region{eu, ap} {
						s.restartOn(region, emptyDisks)
						s.Sleep(10 * time.Second)
						s.strikeEarlierDisks(s.in(region)...)
						s.awaitHealthy("stuck: a node does not become ready")
					}
				})
			})
		})
	}
}
