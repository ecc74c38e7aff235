package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// withFields appends the words that give a cart some fields.
func withFields(count int, words ...string) []string {
	for field := range count {
		words = append(words, fmt.Sprint(field), "v")
	}
	return words
}

// flood sends requests all at once, and returns how many were served. The rest must
// be refused clearly, while small requests and those of middling size are served.
func (s scene) flood(machine *world.Machine, count int, request func(index int) command.Request) (served int) {
	s.raw(machine, command.Causal, withFields(300, "HSET", "middling")...)
	s.Sleep(time.Second)
	s.Together(count+1, func(index int) {
		if index < count {
			costly := request(index)
			costly.Timeout = 2 * time.Second
			if failure := machine.Call(&costly).Error; failure == nil {
				served++
			} else {
				s.expect(failure.Class == command.Overloaded, "a costly request got %v", failure)
			}
			return
		}
		for range 5 {
			s.Sleep(10 * time.Millisecond)
			for _, other := range []command.Request{parse(command.Causal, "SET", "small", "v"), parse(command.Strong, "HGETALL", "middling")} {
				other.Timeout = 2 * time.Second
				failure := machine.Call(&other).Error
				s.expect(failure == nil, "%s got %v during the flood", other.Key, failure)
			}
		}
	})
	return served
}

// The simulator's events take no time, so all of a flood would be served at one instant.
func TestCostlyRequestsAreRationed(t *testing.T) {
	t.Parallel()
	const fields, carts = 10000, 12
	large := strings.Repeat("v", command.MaxValueBytes)
	names := strings.Fields(strings.Repeat("1 ", 2000))
	cart := func(s scene, machine *world.Machine) {
		s.raw(machine, command.Strong, withFields(fields, "HSET", "k")...)
	}
	for name, test := range map[string]struct {
		prepare     func(scene, *world.Machine)
		request     command.Request
		count, most int
	}{
		"HGETALL":        {cart, parse(command.Causal, "HGETALL", "k"), 2000, 50},
		"HMGET":          {cart, parse(command.Eventual, append([]string{"HMGET", "k"}, names...)...), 200, 50},
		"strong HGETALL": {cart, parse(command.Strong, "HGETALL", "k"), 2000, 50},
		"strong HSET":    {cart, parse(command.Strong, "HSET", "k", "1", "w"), 200, 20},
		"wide HSET":      {cart, parse(command.Causal, withFields(fields, "HSET", "k")...), 50, 10},
		"large SET":      {func(scene, *world.Machine) {}, parse(command.Causal, "SET", "k", large), 200, 40},
		"XRANGE": {func(s scene, machine *world.Machine) {
			s.Together(fields, func(int) { s.raw(machine, command.Causal, "XADD", "k", "*", "f", "v") })
		}, parse(command.Causal, "XRANGE", "k", "-", "+"), 2000, 50},
		"a few entries far above the average": {func(s scene, machine *world.Machine) {
			s.Together(fields, func(int) { s.raw(machine, command.Causal, "XADD", "k", "*", "f", "v") })
			s.raw(machine, command.Causal, "XADD", "k", "*", "f", large)
		}, parse(command.Causal, "XREVRANGE", "k", "+", "-", "COUNT", "1"), 900, 300},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, fullSize, func(s scene) {
				machine, _, _ := s.cast(us)
				test.prepare(s, machine)
				served := s.flood(machine, test.count, func(int) command.Request { return test.request })
				s.expect(0 < served && served <= test.most, "%d of %d were served", served, test.count)
				for range 3 {
					alone := test.request
					alone.Timeout = 2 * time.Second
					failure := machine.Call(&alone).Error
					s.expect(failure == nil, "one at a time got %v", failure)
				}
			})
		})
	}
	t.Run("clearing many carts", func(t *testing.T) {
		stageWith(t, 1, fullSize, func(s scene) {
			machine, _, _ := s.cast(us)
			for index := range carts {
				s.raw(machine, command.Causal, withFields(fields, "HSET", fmt.Sprint(index))...)
			}
			served := s.flood(machine, carts, func(index int) command.Request {
				if index%2 == 0 {
					return parse(command.Causal, "DEL", fmt.Sprint(index))
				}
				return parse(command.Causal, "SET", fmt.Sprint(index), "v")
			})
			s.expect(0 < served && served <= carts*2/3, "%d of %d were served", served, carts)
		})
	})
}

func TestForwardedRequestsAreRationedAndRefusedClearly(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		for _, machine := range s.in(us) {
			if len(machine.Status().Replicas) == 0 {
				s.raw(machine, command.Causal, withFields(10000, "HSET", "k")...)
				served := s.flood(machine, 500, func(int) command.Request { return parse(command.Causal, "HGETALL", "k") })
				s.expect(30 < served && served < 250, "%d were served", served)
				return
			}
		}
		s.expect(false, "every node holds the shard")
	})
}

// The node that takes the requests holds no replica, so it must say whose they are when it forwards them.
func TestOneUsersFloodHoldsUpNoLikeRequestOfAnother(t *testing.T) {
	stageWith(t, 2, func(shape *Shape) { fullSize(shape); shape.NodesPerRegion = 4 }, func(s scene) {
		machines := s.in(us)
		machine := machines[slices.IndexFunc(machines, func(m *world.Machine) bool { return len(m.Status().Replicas) == 0 })]
		s.raw(machine, command.Causal, withFields(10000, "HSET", "k")...)
		s.Sleep(time.Second)
		read := func(user string) *command.Error {
			request := parse(command.Causal, "HGETALL", "k")
			request.Timeout, request.User = 2*time.Second, user
			return machine.Call(&request).Error
		}
		refused := 0
		s.Together(800, func(index int) {
			if index > 0 {
				if read("flooder") != nil {
					refused++
				}
				return
			}
			for range 5 {
				s.Sleep(100 * time.Millisecond)
				began := s.Now()
				failure := read("other")
				s.expect(failure == nil && s.Now()-began < 50*time.Millisecond, "another user got %v after %v", failure, s.Now()-began)
			}
		})
		s.expect(refused > 400, "only %d of the flood were refused", refused)
	})
}
