package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
)

// Two of a shard's three disks are slow, so a commit takes about 0.8 s. A write with no id is answered
// in that time. One with an id, as the Go client's all have, must be answered too.
func TestAWriteWithAnIDOutlastsASlowCommit(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]int{"at a holder": 0, "forwarded": 3} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, sized(4, 1), func(s scene) {
				s.Sleep(3 * time.Second)
				roster, shopper := s.roster(0, us), s.visitAt(s.in(us)[place])
				roster[1].DiskDelay, roster[2].DiskDelay = 800*time.Millisecond, 800*time.Millisecond
				s.Sleep(5 * time.Second)
				for _, id := range []string{"", "id"} {
					failed, example := 0, ""
					for round := range 10 {
						request := parse(causal, "SET", "k", fmt.Sprint(id, round))
						if request.Timeout = 5 * time.Second; id != "" {
							request.Once = fmt.Append(nil, id, round)
						}
						if refusal := shopper.machine.Call(&request).Error; refusal != nil {
							failed, example = failed+1, refusal.Error()
						}
					}
					s.expect(failed == 0, "with the id %q, %d of 10 writes failed: %s", id, failed, example)
				}
				roster[1].DiskDelay, roster[2].DiskDelay = 0, 0
			})
		})
	}
}

// A commit takes about half of the timeout. That leaves no time for an attempt to be given up and another to succeed,
// so the node must know from the start that the disks are slow.
func TestASlowDiskCostsAWriteWithAnIDNoAttempt(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]int{"at a holder": 0, "forwarded": 3} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 3, sized(4, 1), func(s scene) {
				s.Sleep(3 * time.Second)
				roster, at := s.roster(0, us), s.in(us)[place]
				roster[1].DiskDelay, roster[2].DiskDelay = 800*time.Millisecond, 800*time.Millisecond
				s.visitAt(at).askPatiently(causal, "SET", "k", "first")
				for round := range 10 {
					request := parse(causal, "SET", "k", fmt.Sprint(round))
					request.Timeout, request.Once = 2500*time.Millisecond, fmt.Append(nil, round)
					refusal := at.Call(&request).Error
					s.expect(refusal == nil, "write %d: %v", round, refusal)
				}
				roster[1].DiskDelay, roster[2].DiskDelay = 0, 0
			})
		})
	}
}

// A write waits for the sync under way and then for its own, each of up to 1.2 s. It must not have to wait for a third.
func TestASlowDiskTurnsNoEntriesAway(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster := s.roster(0, us)
		roster[1].DiskDelay, roster[2].DiskDelay = 800*time.Millisecond, 800*time.Millisecond
		s.visitAt(roster[0]).askPatiently(causal, "SET", "k", "first")
		for round := range 150 {
			request := parse(causal, "SET", "k", fmt.Sprint(round))
			request.Timeout = 2500 * time.Millisecond
			refusal := roster[0].Call(&request).Error
			s.expect(refusal == nil, "write %d: %v", round, refusal)
		}
		roster[1].DiskDelay, roster[2].DiskDelay = 0, 0
	})
}

// The strong log needs a laggard in another region, of which the node that forwards knows nothing. So it gives its first attempt up
// just before that is answered, and there is no time for a second. A write with no id is never given up, and succeeds.
func TestAForwardedAttemptThatWasGivenUpStillAnswers(t *testing.T) {
	stageWith(t, 3, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		heal, roster, outsider := s.isolate(s.in(ap)...), s.roster(0, eu), s.in(us)[3]
		roster[1].Lag = 1300 * time.Millisecond
		s.Sleep(3 * time.Second)
		roster[2].Kill()
		s.Sleep(10 * time.Second)
		for sold, id := range []string{"", "first", "second"} {
			request := parse(strong, "INCR", "sold")
			request.Once, request.Timeout = []byte(id), 2*time.Second
			response := outsider.Call(&request)
			s.expect(string(response.Reply) == fmt.Sprintf(":%d\r\n", sold+1), "with the id %q, the write got %q, %v", id, response.Reply, response.Error)
			s.Sleep(3 * time.Second)
		}
		roster[1].Lag = 0
		roster[2].Start()
		heal()
	})
}

// A sync takes from half to one and a half times this, and a read up to four times.
const slowDisk = 900 * time.Millisecond

// Every commit waits for both disks, and between two writes the follower counts as well. A handover to it stops the log for seconds, and mends nothing.
func TestASlowDiskDoesNotHandOverToAnother(t *testing.T) {
	stageWith(t, 2, sized(4, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		roster, outsider := s.roster(0, us), s.in(us)[3]
		roster[0].Crash()
		roster[1].DiskDelay, roster[2].DiskDelay = slowDisk, slowDisk
		write := func(count int) {
			for range count {
				s.visitAt(outsider).askPatiently(causal, "SET", "k", "v")
				s.Sleep(700 * time.Millisecond)
			}
		}
		write(5)
		before := s.counter(us, "handovers")
		write(50)
		s.expect(s.counter(us, "handovers") == before, "there were %d handovers", s.counter(us, "handovers")-before)
		roster[1].DiskDelay, roster[2].DiskDelay = 0, 0
		roster[0].Start()
	})
}

// The leader's disk sticks, so it hands over. But with the third machine dead its vote is needed, and that waits for the disk too.
// Neither may it stand again meanwhile, nor a strong write be refused for want of a leader.
func TestASlowHandoverTakesOneElectionAndRefusesNothing(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		leader, follower, dead := s.cast(us)
		dead.Crash()
		s.Sleep(30 * time.Second)
		term := func() (term uint64) {
			follower.Visit(func(n *node.Node) { term = n.Replica(0).Logs()[0].Term() })
			return term
		}
		before := term()
		leader.StickDisk(2500 * time.Millisecond)
		s.Together(12, func(index int) {
			s.Sleep(time.Duration(index) * 200 * time.Millisecond)
			failure := s.visitAt(follower).askPatiently(strong, "INCR", "sold")
			s.expect(failure == "", "write %d: %s", index, failure)
		})
		s.expect(term() == before+1, "the handover took %d terms", term()-before)
		dead.Start()
	})
}

// Neither copy of these keys is cached. To fetch one and then the other would often take longer than any one read can.
func TestAStrongRequestFetchesBothCopiesOfItsKeyTogether(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) {
		sized(3, 1)(shape)
		shape.Limits.CacheBytes = 1 << 10
	}, func(s scene) {
		const keys = 40
		s.Sleep(3 * time.Second)
		reader := s.visit(us)
		for key := range keys {
			reader.gets(strong, fmt.Sprint("SET stock", key, " 10"), "OK")
		}
		s.Sleep(30 * time.Second)
		for _, machine := range s.in(us) {
			machine.DiskDelay = slowDisk
			defer func() { machine.DiskDelay = 0 }()
		}
		const longestFetch = 4 * slowDisk
		ordinary := 0
		for key := range keys / 2 {
			began, waitsBefore, fetchesBefore := s.Now(), s.counter(us, "reads from disk"), s.counter(us, "keys fetched")
			failure := reader.askPatiently(strong, "GET", fmt.Sprint("stock", key))
			waits := s.counter(us, "reads from disk") - waitsBefore
			s.expect(waits <= 1, "a read waited for the disk %d times", waits)
			limit := longestFetch + 300*time.Millisecond
			if s.counter(us, "keys fetched")-fetchesBefore <= 2 {
				ordinary++
			} else { // the table had to fetch one of the copies again
				limit += longestFetch
			}
			s.expect(failure == "" && s.Now()-began < limit, "a read took %v: %s", s.Now()-began, failure)
		}
		s.expect(ordinary > keys/4, "only %d reads fetched each copy once", ordinary)
	})
}

// The strong log's quorum is prompt, and its entries keep coming. But every replica in us applies them a second or two late.
func TestARegionWhoseDisksAreAllSlowServesStrongReads(t *testing.T) {
	stageWith(t, 3, sized(3, 1), func(s scene) {
		s.Sleep(3 * time.Second)
		for _, machine := range s.in(us) {
			machine.DiskDelay = time.Second
			defer func() { machine.DiskDelay = 0 }()
		}
		selling := true
		s.Go(func() {
			for seller := s.visit(eu); selling; s.Sleep(100 * time.Millisecond) {
				seller.ask(strong, "INCR sold")
			}
		})
		s.Sleep(5 * time.Second)
		for _, machine := range s.in(us) {
			failure := s.visitAt(machine).askPatiently(strong, "GET", "stock")
			s.expect(failure == "", "at %v: %s", machine, failure)
		}
		selling = false
	})
}

// A disk seems sound for as long as it has nothing to write. So each leader could hand over to a follower that looks better, and is then no better.
// Every new term there makes eu ask its question again.
func TestARegionRecoversWhileAllDisksOfBothOthersAreSlow(t *testing.T) {
	stageWith(t, 2, sized(3, 1), func(s scene) {
		s.Sleep(4 * time.Second)
		for _, machine := range s.except(s.in(eu)) {
			machine.DiskDelay = 700 * time.Millisecond
			defer func() { machine.DiskDelay = 0 }()
		}
		shopper := s.visit(eu)
		shopper.gets(causal, "SET k before", "OK")
		s.Sleep(5 * time.Second)
		s.restartOn(eu, (*world.Machine).Backup)
		s.Sleep(15 * time.Second)
		shopper.gets(causal, "SET k after", "OK")
		s.Sleep(20 * time.Second)
		handovers := s.counter(us, "handovers") + s.counter(ap, "handovers")
		s.expect(handovers <= 8, "the two slow regions have had %d handovers", handovers)
	})
}
