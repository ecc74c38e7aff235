package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestAFollowerGetsAnEntryWhoseRemovalWasLost(t *testing.T) {
	t.Parallel()
	for _, removal := range []string{"XDEL chat ID", "XTRIM chat MAXLEN 0", "DEL chat"} {
		t.Run(removal, func(t *testing.T) {
			stageWith(t, 1, sized(3, 1), func(s scene) {
				f, moderator := s.subscribe(), s.visit(ap)
				question := s.visit(us).ask(strong, "XADD chat * text question")
				s.Sleep(time.Second)
				heal := s.isolate(s.in(ap)...)
				moderator.gets(causal, strings.Replace(removal, "ID", question, 1), "1")
				f.gets(moderator.machine, "")
				s.Sleep(time.Second)
				s.destroy(ap, emptyDisks)
				heal()
				s.awaitHealthy("stuck: a node does not become ready")
				s.visit(us).ask(strong, "XADD chat * text answer")
				s.settlesOn("XLEN chat", "2")
				f.startsAgain(s.in(us)[0], "question answer")
				f.gets(s.in(ap)[0], "")
			})
		})
	}
}

// One follower comes back while the struck region is still away, and the other after its purge.
func TestAFollowerGetsAnEntryWhoseStrongRemovalWasGivenUp(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		early, late := s.subscribe(), s.subscribe()
		question := s.visit(us).ask(causal, "XADD chat * text question")
		heal := s.loseWithAP(true, func() {
			moderator := s.visit(ap)
			moderator.gets(strong, "XDEL chat "+question, "1")
			early.gets(moderator.machine, "")
			late.gets(moderator.machine, "")
		})
		early.startsAgain(s.in(us)[0], "question")
		heal()
		s.settlesOn("XLEN chat", "1")
		s.awaitHealthy("stuck: a node does not become ready")
		late.startsAgain(s.in(ap)[0], "question")
		early.gets(s.in(ap)[0], "")
	})
}

// The node moves the blocked read's cursor past a removal that is then given up. The follower still holds the cursor 0.
func TestAFollowerThatWaitsAtTheStartCannotLoseItsPlace(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSize, func(s scene) {
		question := s.visit(us).ask(causal, "XADD chat * text question")
		heal := s.loseWithAP(true, func() { s.visit(ap).gets(strong, "XDEL chat "+question, "1") })
		expect := s.subscribe().block(s.in(ap)[0])
		heal()
		expect("question", 30*time.Second)
	})
}

// Only the strong log recovers, so no epoch ends. The others cannot tell the write of ap's that they lack from a strong removal.
func TestTheOracleLetsACursorStartAgainOnlyOnceARegionIsWrittenOff(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		box, f := &inbox{key: "chat"}, newFollower()
		follow := func(machine *world.Machine) {
			s.noteFollowed(box, f, s.raw(machine, causal, "XFOLLOW", box.key, f.cursor))
		}
		s.visit(us).ask(causal, "XADD chat * text question")
		s.settlesOn("XLEN chat", "1")
		heal := s.isolate(s.in(ap)...)
		s.visitAt(s.in(ap)[0]).ask(causal, "XADD chat * text answer") // where it is read next, with no token
		follow(s.in(ap)[0])
		for _, region := range ap.Others() {
			s.in(region)[2].Crash()
			s.in(region)[2].Start()
		}
		s.Sleep(7 * time.Second)
		follow(s.in(us)[0])
		s.expect(!s.cursorsMayBeLost(box), "a refusal is excused before any recovery")

		for _, machine := range s.in(ap) {
			s.strike(machine)
		}
		s.Sleep(10 * time.Second)
		follow(s.in(us)[0]) // which is refused
		follow(s.in(us)[0])
		s.expect(f.count == 3 && !s.AnyEpochEnded(0), "%d entries were given, or an epoch has ended", f.count)
		heal()
	})
}

// The struck machine feels well again once an empty neighbour answers it, but it has no leader and knows nothing of the recovery.
func TestAStruckMachineWithNoLeaderStartsNoCursorAgain(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		f := s.subscribe()
		keeper, emptied, struck := s.cast(ap)
		s.visit(us).ask(causal, "XADD chat * text question")
		s.settlesOn("XLEN chat", "1")
		reconnect := s.isolate(struck)
		s.cutPower(keeper, emptied)
		restart(keeper, emptied)
		s.Sleep(time.Second)
		s.strike(struck)
		s.Sleep(10 * time.Second)
		s.visitAt(keeper).ask(causal, "XADD chat * text answer")
		f.gets(keeper, "question answer")

		heal := s.isolate(s.in(ap)...)
		keeper.Crash()
		emptied.ReplaceDisk(world.EmptyImage())
		emptied.Start()
		reconnect()
		s.Sleep(time.Second)
		response := s.raw(struck, eventual, "XFOLLOW", "chat", f.cursor)
		s.expect(response.Error != nil, "the struck machine gave %q", response.Reply)
		keeper.Start()
		heal()
	})
}

func TestAFollowerGetsNewEntriesThoughItsWholeEpochWasLost(t *testing.T) {
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f, writer := s.subscribe(), s.visit(ap)
		writer.ask(causal, "XADD chat * text old")
		s.Sleep(time.Second)
		heal := s.restartAlone(ap, (*world.Machine).Backup, 5*time.Minute)
		s.trust(ap)
		writer.ask(causal, "XADD chat * text lost")
		f.gets(writer.machine, "old lost")
		s.cutPower(s.in(ap)...)
		s.Sleep(time.Second)
		heal()
		s.destroy(ap, emptyDisks)
		s.settlesOn("XLEN chat", "1")
		s.visit(ap).ask(causal, "XADD chat * text new")
		s.settlesOn("XLEN chat", "2")
		f.startsAgain(s.in(us)[0], "old new")
		f.gets(s.in(ap)[0], "")
	})
}

// The strong log alone has the first entry, and its sweep comes to the other keys first.
func TestAFollowerGetsAnEntryThatComesBackFromTheStrongLog(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		s.Sleep(4 * time.Second)
		f, healAP, writer := s.subscribe(), s.splitRegion(ap), s.visit(us)
		s.Together(20, func(client int) {
			for index := range 100 {
				s.visit(us).ask(strong, fmt.Sprint("INCR other-", client, "-", index))
			}
		})
		writer.ask(causal, "XADD chat * text first")
		writer.gets(strong, "XLEN chat", "1")
		s.Sleep(time.Second)
		s.restartOn(us, emptyDisks)
		s.restartOn(eu, emptyDisks)
		s.Sleep(5 * time.Second) // or ap would publish the entry while the others wait for their earlier disks
		healAP()
		writer = s.visit(us)
		s.Until(recoveryBound, func() bool { return writer.ask(eventual, "INCR probe") == "1" })
		s.visitAt(writer.machine).ask(eventual, "XADD chat * text second")
		writer.machine.Visit(func(n *node.Node) {
			s.expect(n.Replica(0).Regional().Record([]byte("chat")).LiveElements() == 1, "the first entry is back already, so this shows nothing")
		})
		s.Together(2, func(index int) {
			if index == 0 {
				f.gets(writer.machine, "first second")
				return
			}
			got := s.visitAt(writer.machine).ask(eventual, "XFOLLOW chat 0")
			s.expect(strings.Contains(got, "first"), "an eventual follower got %s", got)
		})
	})
}

// An entry depends on a write to another shard of ap, at a time that the chat's shard there has closed only by its lease.
func TestATrueWordRepeatsNoEntryThatDependsOnLeasedTime(t *testing.T) {
	t.Parallel()
	stageWith(t, 3, sized(3, 2), func(s scene) {
		f, writer := s.subscribe(), s.visit(ap)
		other := s.probeKeys[1-s.Map.ShardOf([]byte("chat"))]
		writer.ask(causal, "XADD chat * text first")
		s.Sleep(4 * time.Second)
		writer.ask(causal, "XADD chat * text second") // which renews the lease
		writer.gets(causal, "SET "+other+" v", "OK")
		var hangs []func()
		for _, machine := range s.in(ap) {
			hangs = append(hangs, machine.HangDisk())
		}
		abroad := writer.handTo(us)
		abroad.ask(causal, "XADD chat * text third")
		f.gets(abroad.machine, "first second third")
		heal := s.isolate(s.in(ap)...)
		s.cutPower(s.in(ap)...)
		for _, free := range hangs {
			free()
		}
		s.switchOnLater(s.in(ap)...)
		s.Sleep(4 * time.Second)
		s.trust(ap)
		f.gets(writer.machine, "")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		for _, machine := range s.Machines {
			f.gets(machine, "")
		}
	})
}

func TestAFollowerGetsAnEntryWhoseRemovalAFalseWordGaveUp(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, sized(3, 1), func(s scene) {
		f, moderator := s.subscribe(), s.visit(ap)
		question := moderator.ask(causal, "XADD chat * text question")
		s.Sleep(time.Second)
		backups := backUp(s.in(ap))
		heal := s.isolate(s.in(ap)...)
		s.Sleep(regional.LeaseLength)
		moderator.gets(causal, "XDEL chat "+question, "1")
		f.gets(moderator.machine, "")
		s.destroy(ap, backups)
		s.Sleep(4 * time.Second)
		s.trust(ap)
		f.startsAgain(moderator.machine, "question")
		heal()
	})
}

func TestARecoveryThatLosesNothingRepeatsNoEntry(t *testing.T) {
	stageWith(t, 2, sized(3, 1), func(s scene) {
		f := s.subscribe()
		addAndFollow := func(text string) {
			writer := s.visit(ap)
			writer.ask(causal, "XADD chat * text "+text)
			writer.ask(causal, "XTRIM chat MAXLEN 2")
			f.gets(writer.machine, text)
			for _, machine := range s.Machines {
				f.gets(machine, "")
			}
		}
		addAndFollow("first")
		s.restartOn(ap, (*world.Machine).Backup)
		s.awaitHealthy("stuck: a node does not become ready")
		addAndFollow("rebooted")
		s.expect(s.AnyEpochEnded(0) && !s.cursorsMayBeLost(&inbox{key: "chat"}), "a power cut ends no epoch, or excuses a refusal")
		s.Sleep(time.Second)
		heal := s.restartAlone(ap, (*world.Machine).Backup, 0)
		s.trust(ap)
		addAndFollow("trusted")
		heal()
		s.awaitHealthy("stuck: a node does not become ready")
		addAndFollow("healed")
		s.Sleep(time.Second)
		s.restartOn(ap, emptyDisks)
		s.awaitHealthy("stuck: a node does not become ready")
		addAndFollow("emptied")
	})
}

func TestAStaleNodeGivesNoRemovedEntryAfterALaterOne(t *testing.T) {
	t.Parallel()
	stageWith(t, 1, fullSizeNoGrace, func(s scene) {
		f, writer := s.subscribe(), s.visit(us)
		writer.ask(strong, "XADD chat * text question")
		s.settlesOn("XLEN chat", "1")
		_, _, stale := s.cast(ap)
		heal := s.isolate(stale)
		writer.gets(causal, "DEL chat", "1")
		s.Sleep(20 * time.Second) // for the tombstone to be collected
		writer.ask(causal, "XADD chat * text answer")
		f.gets(writer.machine, "answer")
		reader := s.visitAt(stale)
		reader.gets(eventual, "XLEN chat", "1")
		reader.gets(eventual, "XFOLLOW chat "+f.cursor, "BEHIND")
		s.expect(strings.Contains(reader.ask(eventual, "XFOLLOW chat 0"), "question"), "the node refuses a new follower")
		heal()
	})
}

// A token is answered again after the loss, although its entry is gone. That alone gives a follower nothing to wake for.
func TestAFollowerSleepsThroughTheLossOfTwoRegionsAndWakesForTheNextEntry(t *testing.T) {
	t.Parallel()
	for _, writer := range []hlc.Region{us, eu, ap} {
		stageWith(t, 1, fullSize, func(s scene) {
			s.visit(ap).ask(causal, "XADD chat * text kept")
			s.settlesOn("XLEN chat", "1")
			follower, home := s.subscribe(), s.in(us)[0]
			follower.gets(home, "kept")
			expect := follower.block(home)

			heal := s.isolate(s.in(us)...)
			loser := s.visit(ap)
			loser.ask(causal, "XADD chat * text lost")
			s.restartOn(eu, emptyDisks)
			s.restartOn(ap, emptyDisks)
			heal()
			s.awaitHealthy("stuck: a node does not become ready")
			loser.handTo(us).gets(causal, "XLEN chat", "1")
			s.expectBlocked(1)

			s.visit(writer).ask(causal, "XADD chat * text next")
			expect("next", time.Second)
		})
	}
}
