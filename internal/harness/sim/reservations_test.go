package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/reservation"
)

// showsEverywhere makes no strong request, which could itself bring a release about.
func (s scene) showsEverywhere(line, want string) {
	for _, machine := range s.Machines {
		s.visitAt(machine).gets(eventual, line, want)
	}
}

func (s scene) holdsNoReservation() bool {
	return all(s.Machines, func(m *world.Machine) bool { return m.Status().Replicas[0].ReservationsHeld == 0 })
}

func TestAReservationIsReleasedOnceThoughNobodyAsks(t *testing.T) {
	stageWith(t, 2, fullSize, func(s scene) {
		buyer := s.visit(ap)
		buyer.gets(causal, "SET stock 5", "OK")
		buyer.gets(strong, "RESERVE stock a 2 PX 3000", "[3 2]")
		buyer.gets(strong, "RESERVE stock b 3 PX 3000", "[0 3]")
		buyer.gets(strong, "RESERVE stock a 1 PX 99000", "[0 2]")
		buyer.gets(strong, "CONFIRM stock b", "1")
		s.Sleep(2 * time.Second)
		s.showsEverywhere("GET stock", "0")
		s.Sleep(1500 * time.Millisecond)
		s.showsEverywhere("GET stock", "2")
		buyer.gets(strong, "RESERVED stock", "0")
		buyer.gets(strong, "CONFIRM stock a", "0")
		buyer.gets(strong, "RELEASE stock a", "0")
		buyer.gets(strong, "RESERVE stock b 1 PX 1", "[2 3]")
		s.Sleep(3 * time.Second)
		s.settlesOn("GET stock", "2")
	})
}

func TestOnlyHeldAndConfirmedReservationsTakeSpace(t *testing.T) {
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		buyer := s.visit(us)
		buyer.gets(strong, "SET stock 99", "OK")
		s.Together(severalKeys, func(index int) {
			for _, rest := range []string{"held 1 PX 999000", "kept 1 PX 999000", "freed 1 PX 999000", "late 1 PX 9"} {
				s.visit(us).ask(strong, fmt.Sprintf("RESERVE stock %d%s", index, rest))
			}
		})
		s.Sleep(2 * s.Limits.CheckpointInterval)
		buyer.eachGets(strong, "CONFIRM stock %dkept", "1")
		buyer.eachGets(strong, "RELEASE stock %dfreed", "1")
		buyer.gets(strong, "DEL stock", "1")
		s.awaitCollection()
	})
}

// The agreed state has heard of neither weaker write when the first two lapse, and has dropped the third key.
func TestAReleaseAddsNothingToAKeyThatIsGoneOrNoCount(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.TombstoneGrace = 3 * time.Second
	}, func(s scene) {
		buyer := s.visit(us)
		for _, each := range [][3]string{
			{"deleted", "1000", "DEL deleted"}, {"text", "1000", "SET text v"}, {"dropped", "20000", "DEL dropped"},
			{"expired", "1000", "PEXPIRE expired 500"},
		} {
			buyer.gets(strong, "SET "+each[0]+" 5", "OK")
			buyer.gets(strong, "RESERVE "+each[0]+" a 2 PX "+each[1], "[3 2]")
			buyer.ask(causal, each[2])
		}
		s.Sleep(18 * time.Second)
		s.expect(s.counter(us, "tombstones collected") > 0, "nothing has been collected")
		s.Sleep(4 * time.Second)
		s.expect(s.holdsNoReservation(), "a reservation is left")
		s.settlesOn("EXISTS deleted", "0")
		s.settlesOn("EXISTS dropped", "0")
		s.settlesOn("EXISTS expired", "0")
		s.settlesOn("GET text", "v")
	})
}

func TestManyReservationsLapseThroughASnapshotAndAPowerCut(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.LogBytes, shape.Limits.CheckpointInterval = 1000, time.Second
	}, func(s scene) {
		const buyers, each = 500, 10
		s.visit(us).gets(strong, "SET stock 9000", "OK")
		heal := s.cutOff(ap)
		s.Together(buyers, func(buyer int) {
			for number := range each {
				s.visit(us).ask(strong, fmt.Sprintf("RESERVE stock %d-%d 1 PX 30000", buyer, number))
			}
		})
		dueAt := s.Now() + 30*time.Second
		s.Sleep(2 * time.Second)
		heal()
		installed := s.Until(recoveryBound, func() bool { return s.counter(ap, "snapshots installed") >= 3 })
		s.expect(installed, "ap needed no snapshot")
		for region := range hlc.Region(hlc.Regions) {
			s.restartOn(region, (*world.Machine).Backup)
		}
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(ap).gets(strong, "CONFIRM stock 7-7", "1")
		s.showsEverywhere("GET stock", "4000")
		s.Sleep(dueAt + 2*time.Second - s.Now())
		s.showsEverywhere("GET stock", "8999")
		for _, machine := range s.Machines {
			machine.Visit(func(n *node.Node) {
				waits := n.Replica(0).Agreed().Reservations().Waits()
				s.expect(waits == 0, "the core of %v has read %d rows itself", machine, waits)
			})
		}
	})
}

func TestTimeWithoutALeaderCountsTowardsAReservationsDeadline(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET stock 5", "OK")
		s.visit(us).gets(strong, "RESERVE stock a 2 PX 20000", "[3 2]")
		for _, machine := range s.Machines {
			machine.Kill()
		}
		s.Sleep(20 * time.Second)
		for _, machine := range s.Machines {
			machine.Start()
		}
		s.awaitHealthy("stuck: a node does not become ready")
		s.visit(us).gets(strong, "CONFIRM stock a", "0")
		s.settlesOn("GET stock", "5")
	})
}

// The log's clock leaps an hour.
func TestAReservationKeepsItsTimeThoughARegionsClocksRunAhead(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		s.visit(us).gets(strong, "SET stock 5", "OK")
		s.visit(us).gets(strong, "RESERVE stock a 1 PX 600000", "[4 1]")
		mend := s.runAhead(s.in(ap)...)
		s.awaitHealthy("stuck: a node does not become ready")
		buyer := s.visit(ap)
		buyer.gets(causal, "SET cart lamp", "OK")
		buyer.gets(strong, "SET order lamp", "OK")
		mend()
		restart(s.in(ap)...)
		s.awaitHealthy("stuck: a node does not become ready")
		s.in(eu)[0].Visit(func(n *node.Node) {
			ahead := n.Replica(0).Agreed().Clock().Sub(hlc.At(s.Wall()))
			s.expect(ahead > 50*time.Minute, "the log's clock is only %v ahead", ahead)
		})
		s.visit(us).gets(strong, "RESERVE stock b 2 PX 1000", "[2 2]")
		s.Sleep(2 * time.Second)
		s.showsEverywhere("GET stock", "4")
		s.visit(us).gets(strong, "CONFIRM stock a", "1")
	})
}

// loseEnds has the strong log lose a release and a confirmation, and any more writes, whose publications survive in ap.
// The busy keys have too many notes by then for those to leave any.
func (s scene) loseEnds(busy []string, more ...string) {
	for _, key := range []string{"released", "confirmed", "untouched"} {
		s.visit(us).gets(strong, "SET "+key+" 5", "OK")
		s.visit(us).gets(strong, "RESERVE "+key+" a 2 PX 30000", "[3 2]")
	}
	s.Sleep(4 * time.Second)
	leader, coordinator, third := s.cast(ap)
	heal := s.Network.Sever([]*world.Machine{leader, third}, s.except(s.in(ap)))
	s.Sleep(2 * time.Second)
	s.Together(len(busy), func(index int) {
		const buyers = 16
		s.visit(eu).ask(strong, fmt.Sprint("INCRBY ", busy[index], " ", buyers))
		s.Together(buyers, func(id int) {
			s.visit(eu).ask(strong, fmt.Sprintf("RESERVE %s %d 1 PX 30000", busy[index], id))
			s.visit(eu).gets(strong, fmt.Sprintf("RELEASE %s %d", busy[index], id), "1")
		})
		s.visit(eu).gets(strong, fmt.Sprint("DECRBY ", busy[index], " ", buyers), "3")
	})
	oldUS, oldEU, old := backUp(s.in(us)), backUp(s.in(eu)), coordinator.Backup()
	s.visitAt(coordinator).gets(strong, "RELEASE released a", "1")
	s.visitAt(coordinator).gets(strong, "CONFIRM confirmed a", "1")
	for _, line := range more {
		s.visitAt(coordinator).ask(strong, line)
	}
	coordinator.ReplaceDisk(old)
	s.restartOn(us, oldUS)
	s.restartOn(eu, oldEU)
	coordinator.Start()
	heal()
}

func (s scene) loseUnnotedEnds() { s.loseEnds([]string{"released", "confirmed"}) }

func TestAReservationWhoseEndWasLostGivesNothingBack(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.loseUnnotedEnds()
		s.Sleep(30 * time.Second)
		s.expect(s.holdsNoReservation(), "a reservation is left")
		s.settlesOn("GET released", "5")
		s.settlesOn("GET confirmed", "3")
		s.settlesOn("GET untouched", "5")
		s.visit(us).gets(strong, "CONFIRM released a", "UNKNOWN")
		s.visit(us).gets(strong, "RELEASE confirmed a", "UNKNOWN")
		s.visit(us).gets(strong, "RESERVE confirmed b 1 PX 30000", "[2 1]")
		s.visit(us).gets(strong, "RELEASE confirmed b", "1")
	})
}

func TestAReservationWhoseEndSurvivesOnlyInItsCountIsStillAnswered(t *testing.T) {
	t.Parallel()
	for name, unasked := range map[string]time.Duration{"at once": 0, "once its note has been collected": 40 * time.Second} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 2, fullSize, func(s scene) {
				s.loseEnds(nil, "RESERVE confirmed b 1 PX 20000", "RESERVE released c 1 PX 999000")
				s.awaitHealthy("stuck: a node does not become ready")
				s.Sleep(unasked)
				s.visit(us).gets(strong, "CONFIRM confirmed a", "1")
				s.visit(eu).gets(strong, "CONFIRM released a", "0")
				s.visit(ap).gets(strong, "CONFIRM released c", "1")
				s.Sleep(40*time.Second - unasked)
				s.showsEverywhere("GET confirmed", "3")
				s.showsEverywhere("GET released", "4")
			})
		})
	}
}

func TestABusyKeysReservationIsStillAnsweredThoughItsEndWasLost(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K15", `CONFIRM confirmed a gave "UNKNOWN"`)
	stageWith(t, 1, fullSize, func(s scene) {
		s.loseUnnotedEnds()
		s.awaitHealthy("stuck: a node does not become ready")
		s.settlesOn("GET confirmed", "3")
		s.visit(us).gets(strong, "CONFIRM confirmed a", "1")
	})
}

func TestALostEndIsFoundThoughAWeakerWriteHasResetItsTrace(t *testing.T) {
	stageWith(t, 1, func(shape *Shape) {
		fullSize(shape)
		shape.Limits.TombstoneGrace = time.Second
	}, func(s scene) {
		s.loseUnnotedEnds()
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(2 * time.Second)
		seller := s.visit(ap)
		seller.gets(causal, "SET confirmed 10", "OK")
		seller.gets(causal, "DEL released", "1")
		s.expect(s.Until(10*time.Second, func() bool { return s.counter(ap, "tombstones collected") > 0 }), "the deletion stays")
		s.Sleep(2 * time.Second)
		seller.gets(causal, "SET released 10", "OK")
		s.Sleep(30 * time.Second)
		s.settlesOn("GET confirmed", "10")
		s.settlesOn("GET released", "10")
		seller.gets(strong, "CONFIRM confirmed a", "UNKNOWN")
	})
}

func TestABackupDoubtsAReservationWhoseEndWasLost(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.loseUnnotedEnds()
		s.awaitHealthy("stuck: a node does not become ready")
		s.Sleep(2 * time.Second)
		var image *agreed.ReservationImage
		var view disk.View
		machine := s.in(us)[0]
		machine.Visit(func(n *node.Node) {
			n.Replica(0).FreezeReservations(func(made *agreed.ReservationImage, of disk.View, err error) {
				s.expect(err == nil, "no image: %v", err)
				image, view = made, of
			})
		})
		s.expect(s.Until(recoveryBound, func() bool { return image != nil }), "no image is made")
		s.visitAt(machine).gets(strong, "INCR untouched", "4") // which the image lacks too, but is not lost
		states := map[string]reservation.State{}
		machine.Visit(func(n *node.Node) {
			defer view.Close()
			countOf := func(key []byte) cell.Cell { return n.Replica(0).Regional().Record(key).Cell("") }
			image.Export("", countOf, func(name string, row reservation.Row) bool {
				key, _ := reservation.SplitName([]byte(name))
				states[string(key)] = row.State
				return true
			})
		})
		want := map[string]reservation.State{"released": reservation.InDoubt, "confirmed": reservation.InDoubt, "untouched": reservation.Held}
		s.expect(maps.Equal(states, want), "the backup has %v, want %v", states, want)
	})
}

func TestAReleaseThatFailsIsCountedAndTriedAgain(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET stock 5", "OK")
		s.visit(us).gets(strong, "RESERVE stock a 2 PX 1000", "[3 2]")
		for _, machine := range s.Machines {
			machine.SetDiskFull(true)
		}
		s.Sleep(3 * time.Second)
		s.expect(s.counter(eu, "releases of reservations that failed") > 0, "no failure was counted")
		for _, machine := range s.Machines {
			machine.SetDiskFull(false)
		}
		s.Sleep(2 * time.Second)
		s.showsEverywhere("GET stock", "5")
	})
}

func TestAReleaseThatAStruckRegionPurgesIsMadeAgainOnce(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.visit(us).gets(strong, "SET stock 5", "OK")
		s.visit(us).gets(strong, "RESERVE stock a 2 PX 20000", "[3 2]")
		heal := s.loseWithAP(true, func() {
			s.visit(ap).gets(strong, "RELEASE stock a", "1")
			s.visit(ap).gets(strong, "RESERVE stock b 1 PX 20000", "[4 1]")
		})
		s.visit(us).gets(eventual, "GET stock", "5")
		s.neverShows(heal, map[string]string{"GET stock": "7"})
		s.settlesOn("GET stock", "5")
		s.visit(ap).gets(strong, "CONFIRM stock b", "0")
	})
}

func TestReservedCountsWhatIsHeldAndWaitsForItsVersion(t *testing.T) {
	stageWith(t, 1, beforeUpgrade, func(s scene) {
		buyer := s.visit(ap)
		buyer.gets(strong, "SET stock 5", "OK")
		buyer.gets(strong, "RESERVE stock a 2 PX 99000", "[3 2]")
		buyer.gets(strong, "RESERVED stock", "ERR")
		s.takePhase()
		buyer.gets(strong, "RESERVED stock", "ERR")
		s.takePhase()
		buyer.gets(strong, "RESERVE stock b 3 PX 3000", "[0 3]")
		s.visit(us).gets(strong, "RESERVED stock", "5")
		buyer.gets(strong, "CONFIRM stock a", "1")
		s.visit(eu).gets(strong, "RESERVED stock", "3")
		s.Sleep(3500 * time.Millisecond)
		buyer.gets(strong, "RESERVED stock", "0")
	})
}
