package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

const fewRequests = 96

func fewPlaces(nodes, shards int) func(*Shape) {
	return func(shape *Shape) {
		sized(nodes, shards)(shape)
		shape.Limits.Requests = fewRequests
	}
}

// swamp sends twice as many requests as a node has places for. Each may wait for a minute.
func (s scene) swamp(machine *world.Machine, build func(index int) command.Request) {
	for index := range 2 * fewRequests {
		s.Go(func() {
			request := build(index)
			request.Timeout = time.Minute
			machine.Call(&request)
		})
	}
}

func (s scene) inProgressAt(machine *world.Machine) (count int) {
	machine.Visit(func(n *node.Node) { count = n.Status().InProgress })
	return count
}

func TestStrongRequestsInACutLeaveRoomForCausalOnes(t *testing.T) {
	stageWith(t, 4, fewPlaces(3, 4), func(s scene) {
		machine := s.in(us)[0]
		heal := s.isolate(s.in(us)...)
		s.swamp(machine, func(index int) command.Request { return parse(strong, "GET", fmt.Sprint("report:", index)) })
		s.Sleep(3 * time.Second)
		s.expect(s.inProgressAt(machine) > fewRequests/4, "the strong reads do not wait")
		s.expect(s.raw(machine, causal, "SET", "cart", "x").Error == nil, "a causal write was refused")
		heal()
	})
}

func TestWritesToAStoppedShardLeaveRoomForOtherShards(t *testing.T) {
	stageWith(t, 6, fewPlaces(5, 6), func(s scene) {
		machine := s.roster(0, us)[2]
		dead, healthy := s.stopShard(0)
		s.swamp(machine, func(index int) command.Request { return parse(causal, "DEL", s.keyIn(0, fmt.Sprint(index))) })
		s.Sleep(5 * time.Second)
		s.expect(s.inProgressAt(machine) > fewRequests/4, "the writes do not wait")
		s.expect(s.raw(machine, causal, "SET", s.keyIn(healthy[0], "cart"), "x").Error == nil, "a write to a healthy shard was refused")
		s.switchOnLater(dead...)
	})
}

func TestTokensFromAcrossACutLeaveRoomInTheirShard(t *testing.T) {
	stageWith(t, 4, fewPlaces(3, 4), func(s scene) {
		heal := s.isolate(s.in(ap)...)
		far, machine := s.raw(s.in(us)[0], causal, "SET", "{sale}hot", "1"), s.in(ap)[0]
		s.swamp(machine, func(int) command.Request {
			read := parse(causal, "GET", "{sale}hot")
			read.Past = far.Past
			return read
		})
		s.Sleep(time.Second)
		s.expect(s.inProgressAt(machine) > 0, "the reads do not wait")
		write := parse(causal, "SET", "{sale}mine", "x")
		write.Timeout = 2 * time.Second
		s.expect(machine.Call(&write).Error == nil, "a write with no token was refused")
		heal()
	})
}

func TestOneUserLeavesRoomForAnother(t *testing.T) {
	stageWith(t, 4, fewPlaces(3, 12), func(s scene) {
		machine := s.in(us)[0]
		for _, slow := range s.in(us) {
			slow.DiskDelay = 200 * time.Millisecond
		}
		s.swamp(machine, func(index int) command.Request {
			write := parse(command.Level(index%2), "SET", fmt.Sprint("report:", index), "x")
			write.User = "batch"
			return write
		})
		s.Sleep(50 * time.Millisecond)
		s.expect(s.raw(machine, causal, "SET", "cart", "x").Error == nil, "another user's write was refused")
		for _, slow := range s.in(us) {
			slow.DiskDelay = 0
		}
	})
}

func TestALongTimeoutEndsWhenItsCallerLeaves(t *testing.T) {
	stageWith(t, 6, fewPlaces(5, 6), func(s scene) {
		machine, gone := s.roster(0, us)[2], false
		dead, _ := s.stopShard(0)
		s.Sleep(time.Second)
		s.swamp(machine, func(index int) command.Request {
			read := parse(causal, "GET", s.keyIn(0, fmt.Sprint(index)))
			read.Bare = true
			read.CallerGone = func() bool { return gone }
			return read
		})
		s.Sleep(5 * time.Second)
		s.expect(s.inProgressAt(machine) > 0, "the reads ended while their callers waited")
		gone = true
		s.Sleep(time.Second)
		s.expect(s.inProgressAt(machine) == 0, "%d reads still wait", s.inProgressAt(machine))
		s.switchOnLater(dead...)
	})
}

func TestAStrongReadEndsWhenItsCallerLeaves(t *testing.T) {
	stageWith(t, 4, fewPlaces(3, 4), func(s scene) {
		machine, gone := s.in(us)[0], false
		heal := s.isolate(s.in(us)...)
		s.swamp(machine, func(index int) command.Request {
			read := parse(strong, "GET", fmt.Sprint("report:", index))
			read.CallerGone = func() bool { return gone }
			return read
		})
		s.Sleep(5 * time.Second)
		s.expect(s.inProgressAt(machine) > 0, "the reads ended while their callers waited")
		gone = true
		s.Sleep(6 * time.Second)
		s.expect(s.inProgressAt(machine) == 0, "%d reads still wait", s.inProgressAt(machine))
		heal()
	})
}

// The disks' delay closes the throttle, and the writes then outnumber its places.
func TestPatientWritesWaitForAPlaceAndAreAllServed(t *testing.T) {
	stageWith(t, 2, usualLimits, func(s scene) {
		leader, _, _ := s.cast(us)
		for _, machine := range s.in(us) {
			machine.DiskDelay = 300 * time.Millisecond
		}
		s.Together(600, func(int) {
			for range 5 {
				s.Sleep(s.Between(0, 10*time.Millisecond))
				write := parse(command.Eventual, "INCR", "crowded")
				write.Timeout = time.Minute
				failure := leader.Call(&write).Error
				s.expect(failure == nil, "a write got %v", failure)
			}
		})
		s.expect(s.counter(us, "requests that waited for a place") > 0, "none had to wait")
		for _, machine := range s.in(us) {
			machine.DiskDelay = 0
		}
		s.settlesOn("GET crowded", "3000")
	})
}
