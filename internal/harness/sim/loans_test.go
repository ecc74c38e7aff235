package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// These rely on the world, which compares each key that is borrowed with the borrower's disk.

func TestOneMemberOfEachRegionFetchesAKeyThatIsWritten(t *testing.T) {
	const keys, writers = 2000, 20
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Shards = 6
		shape.Limits.CacheBytes = 1 << 20
		shape.Limits.CheckpointInterval = time.Second
	}, func(s scene) {
		eachKey := func(line, reply string) {
			s.Together(writers, func(first int) {
				for key, writer := first, s.visit(ap); key < keys; key += writers {
					writer.gets(causal, fmt.Sprintf(line, key), reply)
				}
			})
			s.Sleep(3 * time.Second)
		}
		eachKey("SET k%d "+strings.Repeat("x", 3000), "OK")
		var before [hlc.Regions]uint64
		for region := range hlc.Region(hlc.Regions) {
			before[region] = s.counter(region, "keys fetched")
		}
		eachKey("SET k%d new", "OK")
		for region := range hlc.Region(hlc.Regions) {
			fetched := s.counter(region, "keys fetched") - before[region]
			s.expect(fetched > keys/2 && fetched < keys*3/2, "region %d fetched %d keys for %d writes", region, fetched, keys)
		}
	})
}

// The members are seldom at one place in the log, and each key is written again soon after it has been saved and evicted.
func TestLoansChangeNoRowWhileMembersLagAndRestart(t *testing.T) {
	const keys, writers, writes = 60, 12, 250
	lines := []string{
		"SET value%d %s", "INCR count%d %.0s", "HSET cart%d line%d %s", "HDEL cart%d line%d %.0s", "ZADD board%d 1 player%d %.0s",
		"XADD thread%d * n%d %s", "SADD set%d member%d %.0s", "PEXPIRE cart%d 30%d %.0s", "DEL cart%d %.0s",
	}
	stageWith(t, 4, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes = 8 << 10
		shape.Limits.CheckpointInterval = 30 * time.Millisecond
		shape.Limits.TombstoneGrace = 0
	}, func(s scene) {
		random := s.Random
		s.Together(writers, func(number int) {
			region := hlc.Region(number % hlc.Regions)
			for turn := range writes {
				if number == 0 && turn%10 == 0 {
					s.unsettleAMachine(random)
				}
				line := lines[random.IntN(len(lines))]
				words := []any{random.IntN(keys), random.IntN(3), strings.Repeat("x", 100)}
				if strings.Count(line, "%") == 2 {
					words = append(words[:1], words[2])
				}
				level := []command.Level{causal, causal, causal, eventual, strong}[random.IntN(5)]
				s.visit(region).ask(level, strings.TrimSpace(fmt.Sprintf(line, words...)))
			}
		})
		var borrowed uint64
		for region := range hlc.Region(hlc.Regions) {
			borrowed += s.counter(region, "keys borrowed")
		}
		for _, machine := range s.Machines {
			machine.Lag = 0
		}
		s.expect(borrowed > writers*writes/4, "only %d keys were borrowed", borrowed)
	})
}

func (s scene) unsettleAMachine(random *rand.Rand) {
	machine := s.Machines[random.IntN(len(s.Machines))]
	machine.Lag = time.Duration(random.IntN(60)) * time.Millisecond
	if random.IntN(8) == 0 {
		machine.Crash()
		machine.Start()
	}
}
