package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/storage/disk"
)

func withWindow(window time.Duration) func(*Shape) {
	return func(shape *Shape) {
		erasingLimits(shape)
		shape.Limits.OnceWindow = window
	}
}

func TestAnErasureDoesNotWaitForTheRepliesOfXADD(t *testing.T) {
	stageWith(t, 2, withWindow(20*time.Minute), func(s scene) {
		writer := s.visit(ap)
		writer.writes("ONCE a XADD weak * f 1")
		writer.writes("STRONG ONCE b XADD strong * f 1")
		obstacle := eraseAt(s.Machines[0]).await(s, 2*time.Minute, func() {})
		s.expect(obstacle == "", "it waits for %s", obstacle)
	})
}

// The strong request comes when the erasure has already found no such reply in the agreed ledger.
func TestAnErasureWaitsForAReplyThatAStrongRequestCopies(t *testing.T) {
	stageWith(t, 2, withWindow(90*time.Second), func(s scene) {
		writer, machine := s.visit(ap), s.in(ap)[0]
		s.Sleep(45 * time.Second) // so that the copy falls in the agreed ledger's next generation
		writer.writes("SET k secret")
		writer.writes("ONCE id GETDEL k")
		erasing := eraseAt(machine)
		s.expect(erasing.await(s, 65*time.Second, func() {}) != "", "it did not wait for the reply")
		writer.writes("SET k other")
		writer.writes("STRONG GET k")
		obstacle := erasing.await(s, 6*time.Minute, func() {})
		row := rowWith(machine, "secret")
		s.expect(obstacle == "" && row == nil, "it waits for %q, and the value is in %q", obstacle, row)
	})
}

func TestAnErasureGoesOnWhereARestartLeftIt(t *testing.T) {
	stageWith(t, 2, withWindow(90*time.Second), func(s scene) {
		writer, machine := s.visit(ap), s.in(us)[0]
		writer.writes("SET k secret")
		writer.writes("ONCE id GETDEL k")
		erasing := eraseAt(machine)
		obstacle := erasing.await(s, time.Minute, func() {})
		for life := 0; life < 5 && obstacle != ""; life++ {
			writer.writes("SET other value")
			writer.writes(fmt.Sprint("ONCE id", life, " GETDEL other"))
			machine.Kill()
			machine.Start()
			s.Sleep(time.Second)
			obstacle = erasing.await(s, time.Minute, func() {})
		}
		s.expect(obstacle == "" && rowWith(machine, "secret") == nil, "it still waits for %q, or the value is left", obstacle)
	})
}

// No leader lasts for the eighth of a window, after which a quiet log would get an entry anyway.
func TestAQuietShardForgetsRepliesThoughItsLeadersRestart(t *testing.T) {
	const window = 6 * time.Minute
	stageWith(t, 1, withWindow(window), func(s scene) {
		writer := s.visit(ap)
		writer.writes("STRONG SET k secret")
		writer.writes("STRONG ONCE id GETDEL k")
		for end := s.Now() + 3*window; s.Now() < end; s.Sleep(40 * time.Second) {
			restart(s.Machines...)
		}
		obstacle := eraseAt(s.Machines[0]).await(s, time.Minute, func() {})
		s.expect(obstacle == "", "it waits for %s", obstacle)
	})
}

// The row stands for one of a download's, whose deletion a power cut has undone or a slow disk has yet to make.
func TestAStateThatIsGivenUpTakesNoRowOfADownload(t *testing.T) {
	stageWith(t, 2, briefCheckpoints, func(s scene) {
		keeper, stale, emptied, heal := s.lastCopy()
		prefix, generation := consensus.Prefix(peers.Address{Channel: peers.RegionalLog}), uint32(0)
		keeper.State().Scan(disk.Prefixed(prefix), disk.Descending, func(key, _ []byte) bool {
			generation = binary.BigEndian.Uint32(key[len(prefix):])
			return false
		})
		keeper.DamageState()
		stale.ReplaceDisk(world.EmptyImage())
		restart(keeper, stale, emptied)
		heal()
		s.expectWaitFor(keeper, stale)
		batch := new(disk.Batch)
		batch.Put(append(binary.BigEndian.AppendUint32(prefix, generation+1), "\xffstray"...), nil)
		keeper.State().(disk.Store).Write(batch, nil)
		s.Sleep(time.Second)
		s.expect(rowWith(keeper, "stray") != nil, "the script has put no row")
		s.giveUpDamaged(keeper)
		s.Sleep(5 * time.Second)
		s.expect(rowWith(keeper, "stray") == nil, "the new state has the row")
	})
}

// ap gets the reply when us has long forgotten it, and a strong request there copies it to every replica.
func TestAnErasureWaitsForAReplyThatReachedAnotherRegionLate(t *testing.T) {
	const window = time.Minute
	stageWith(t, 1, withWindow(window), func(s scene) {
		writer, machine := s.visit(us), s.in(us)[0]
		heal := s.cutOff(ap)
		writer.writes("SET k secret")
		writer.writes("ONCE id GETDEL k")
		s.Sleep(2*window + 20*time.Second)
		heal()
		erasing := eraseAt(machine)
		erasing.await(s, 45*time.Second, func() {})
		late := s.visit(ap)
		late.writes("SET k other")
		late.writes("STRONG GET k")
		s.Sleep(5 * time.Second)
		s.expect(rowWith(machine, "secret") != nil, "the reply was not copied")
		obstacle := erasing.await(s, 5*window, func() {})
		row := rowWith(machine, "secret")
		s.expect(obstacle == "" && row == nil, "it waits for %q, and the value is in %q", obstacle, row)
	})
}
