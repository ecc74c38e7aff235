package sim

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// Each is admitted while the thread is empty, and then compares and copies all that the others have added.
// The simulator's events take no time, so this counts the memory that the copies take.
func TestABurstOfStrongWritesToOneRedisStreamIsNotQuadratic(t *testing.T) {
	stageAlone(t, 1, fullSize, func(s scene) {
		machine, _, _ := s.cast(us)
		bytesForEach := func(key string, count int) uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			s.Together(count, func(int) {
				request := parse(command.Strong, "XADD", key, "*", "f", "v")
				request.Timeout = time.Minute
				failure := machine.Call(&request).Error
				s.expect(failure == nil, "a write got %v", failure)
			})
			runtime.ReadMemStats(&after)
			return (after.TotalAlloc - before.TotalAlloc) / uint64(count)
		}
		few, many := bytesForEach("short", 300), bytesForEach("long", 3000)
		s.expect(many < 3*few, "each of 300 writes allocated %d bytes, and each of 3,000 allocated %d", few, many)
	})
}

// Such a read builds 32 MiB of its reply before it gives up, and is then charged for the error alone.
func TestAnHMGETThatIsTooLargeIsRationed(t *testing.T) {
	stageWith(t, 1, fullSize, func(s scene) {
		machine, _, _ := s.cast(us)
		s.raw(machine, command.Causal, "HSET", "k", "f", strings.Repeat("v", 1_000_000))
		s.Sleep(time.Second)
		run := 0
		s.Together(60, func(int) {
			request := parse(command.Eventual, append([]string{"HMGET", "k"}, strings.Fields(strings.Repeat("f ", 34))...)...)
			request.Timeout = 2 * time.Second
			if machine.Call(&request).Error.Class == command.Invalid {
				run++
			}
		})
		s.expect(run <= 15, "%d of 60 were run, where about 8 of the same size that succeed would be", run)
	})
}

// Each reads a megabyte on every replica, and then fails. Small counts in a cart that is as large must not pay for that.
func TestWritesThatFailOnALargeValueAreRationed(t *testing.T) {
	stageWith(t, 1, sized(1, 1), func(s scene) {
		machine, large := s.in(us)[0], strings.Repeat("v", 1_000_000)
		s.raw(machine, command.Causal, "HSET", "bulky", "f", large)
		s.raw(machine, command.Causal, "SET", "value", large)
		counts := []string{"HSET", "counts"}
		for field := range 2000 {
			counts = append(counts, fmt.Sprintf("%01000d", field), "0")
		}
		s.raw(machine, command.Causal, counts...)
		putOff := func(words ...string) uint64 {
			s.Sleep(2 * time.Second)
			before := s.counter(us, "costly requests put off")
			s.Together(100, func(int) {
				request := parse(command.Eventual, words...)
				request.Timeout = 2 * time.Second
				machine.Call(&request)
			})
			return s.counter(us, "costly requests put off") - before
		}
		s.expect(putOff("HINCRBY", "bulky", "f", "1") >= 80, "HINCRBY of a large field is not rationed")
		s.expect(putOff("INCR", "value") >= 80, "INCR of a large value is not rationed")
		s.expect(putOff("HINCRBY", "counts", "f", "1") == 0, "HINCRBY of a small field is rationed")
	})
}

// More of them come at once than are fetched in the background, so the core reads the rest itself.
func TestRequestsForLargeValuesThatAreNotCachedAreRationed(t *testing.T) {
	const keys = 1600
	stageWith(t, 1, func(shape *Shape) { sized(1, 1)(shape); shape.Limits.CacheBytes = 1 << 20 }, func(s scene) {
		machine, large := s.in(us)[0], strings.Repeat("v", 30_000)
		for key := range keys {
			s.raw(machine, command.Causal, "SET", fmt.Sprint(key), large)
		}
		s.Sleep(20 * time.Second)
		answered := 0
		machine.Visit(func(n *node.Node) {
			before := n.Cache.Loaded()
			for key := range keys {
				request := parse(command.Eventual, "EXISTS", fmt.Sprint(key))
				request.Timeout = 5 * time.Second
				n.Serve(&request, func(response command.Response) {
					if string(response.Reply) == ":1\r\n" {
						answered++
					}
				})
			}
			loaded := n.Cache.Loaded() - before
			s.expect(0 < loaded && loaded < 6<<20, "the core read %d KiB from the disk in one event", loaded>>10)
		})
		s.expect(s.Until(5*time.Second, func() bool { return answered == keys }), "%d of %d were answered", answered, keys)
	})
}

func TestAFloodOfColdLargeKeysRefusesNoSmallOne(t *testing.T) {
	stageColdFlood(t, "flooder", "other", nil)
}

// So it is for all clients of a cluster without passwords.
func TestAFloodOfColdLargeKeysRefusesNoSmallOneOfTheSameUser(t *testing.T) {
	stageColdFlood(t, "", "", nil)
}

// A node that has restarted has read few of its keys' rows, and knows which are large only from its list of them.
func TestAFloodOfColdLargeKeysJustAfterARestartRefusesNoSmallOne(t *testing.T) {
	stageColdFlood(t, "flooder", "other", restartsCold)
}

func TestAFloodOfColdLargeKeysJustAfterARestartRefusesNoSmallOneOfTheSameUser(t *testing.T) {
	stageColdFlood(t, "", "", restartsCold)
}

// The list must also keep the large keys from passing for small ones.
func TestLargeValuesAreRationedJustAfterARestart(t *testing.T) {
	stageColdFlood(t, "", "", func(s scene, machine *world.Machine) {
		restartsCold(s, machine)
		machine.Visit(func(n *node.Node) {
			before := n.Cache.Loaded()
			floodColdKeys(n, "")
			loaded := n.Cache.Loaded() - before
			s.expect(0 < loaded && loaded < 6<<20, "the core read %d KiB from the disk in one event", loaded>>10)
		})
	})
}

// The first flood sets off the census.
func TestALastingFloodOfColdLargeKeysAfterARestartRefusesNoSmallOneOfTheSameUser(t *testing.T) {
	stageColdFlood(t, "", "", func(s scene, machine *world.Machine) {
		restartsCold(s, machine)
		machine.Visit(func(n *node.Node) { floodColdKeys(n, "") })
		s.Sleep(5 * time.Second)
	})
}

func restartsCold(s scene, machine *world.Machine) {
	machine.Kill()
	machine.Start()
	s.Sleep(10 * time.Second)
}

const coldKeys = 2400

func askExists(n *node.Node, user, key string, done func(command.Response)) {
	request := parse(command.Eventual, "EXISTS", key)
	request.Timeout, request.User = 5*time.Second, user
	n.Serve(&request, done)
}

func floodColdKeys(n *node.Node, user string) {
	for key := range coldKeys {
		askExists(n, user, fmt.Sprint(key), func(command.Response) {})
	}
}

func stageColdFlood(t *testing.T, flooder, other string, beforehand func(scene, *world.Machine)) {
	stageWith(t, 1, func(shape *Shape) { sized(1, 1)(shape); shape.Limits.CacheBytes = 1 << 20 }, func(s scene) {
		machine, large := s.in(us)[0], strings.Repeat("v", 30_000)
		defer s.isolate(machine)()
		for key := range coldKeys {
			s.raw(machine, command.Causal, "SET", fmt.Sprint(key), large)
			s.raw(machine, command.Causal, "SET", fmt.Sprint("small", key), large[:1000])
		}
		s.Sleep(20 * time.Second)
		if beforehand != nil {
			beforehand(s, machine)
		}
		answered := false
		machine.Visit(func(n *node.Node) {
			floodColdKeys(n, flooder)
			for key := range coldKeys {
				if small := fmt.Sprint("small", key); !n.Replica(0).Regional().Table().Knows([]byte(small)) {
					askExists(n, other, small, func(response command.Response) {
						answered = true
						s.expect(response.Error == nil, "another client got %v", response.Error)
					})
					return
				}
			}
			s.expect(false, "the script evicted no small key")
		})
		s.expect(answered, "another client had to wait behind the flood")
		s.Sleep(5 * time.Second)
	})
}

// Each is priced while the key is empty, and ends just after another request has filled it.
func TestStrongRequestsThatRaceALargeWritePayForWhatTheyFind(t *testing.T) {
	const count, mostBytes = 1000, 300 << 20
	large := strings.Repeat("v", command.MaxValueBytes)
	for name, race := range map[string]struct {
		level       command.Level
		fill, burst []string
	}{
		"reads of a value":           {command.Strong, []string{"SET", "k", large}, []string{"GET", "k"}},
		"reads of a cart":            {command.Strong, withFields(10_000, "HSET", "k"), []string{"HGETALL", "k"}},
		"small reads of a value":     {command.Strong, []string{"SET", "k", large}, []string{"EXISTS", "k"}},
		"small reads of a field":     {command.Strong, []string{"HSET", "k", "f", large}, []string{"HLEN", "k"}},
		"writes beside a weaker one": {command.Causal, withFields(10_000, "HSET", "k"), []string{"HINCRBY", "k", "n", "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			stageAlone(t, 1, sized(1, 1), func(s scene) {
				machine := s.in(us)[0]
				s.raw(machine, command.Strong, "SET", "other", "v")
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				pending, served := count+1, 0
				start := func(times int, level command.Level, words []string) {
					machine.Visit(func(n *node.Node) {
						for range times {
							request := parse(level, words...)
							request.Timeout = 600 * time.Millisecond
							n.Serve(&request, func(response command.Response) {
								if pending--; response.Error == nil {
									served++
								} else {
									s.expect(response.Error.Class == command.Overloaded, "a request got %v", response.Error)
								}
							})
						}
					})
				}
				if race.level == command.Strong {
					start(1, race.level, race.fill)
					s.Sleep(time.Millisecond)
					start(count, command.Strong, race.burst)
				} else {
					start(count, command.Strong, race.burst)
					start(1, race.level, race.fill)
				}
				s.expect(s.Until(5*time.Second, func() bool { return pending == 0 }) && served > 1, "%d were served, and %d never answered", served, pending)
				runtime.ReadMemStats(&after)
				s.expect(after.TotalAlloc-before.TotalAlloc < mostBytes, "%d requests allocated %d MiB", count, (after.TotalAlloc-before.TotalAlloc)>>20)
			})
		})
	}
}
