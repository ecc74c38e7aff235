package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/hlc"
)

func TestColdKeysAreNotReadInTheCore(t *testing.T) {
	const keys = 1000
	eachKey := func(s scene, format, reply string) {
		writer := s.visit(ap)
		for key := range keys {
			writer.gets(causal, fmt.Sprintf(format, key), reply)
		}
	}
	for name, event := range map[string]func(s scene, watched *world.Machine){
		"writes": func(s scene, _ *world.Machine) { eachKey(s, "SET k%d new", "OK") },
		"a restart": func(s scene, watched *world.Machine) {
			watched.Crash()
			eachKey(s, "SET k%d new", "OK")
			watched.Start()
		},
		"a drain": func(s scene, _ *world.Machine) {
			heal := s.cutOff(ap)
			eachKey(s, "SET k%d new", "OK")
			heal()
		},
		"collection": func(s scene, watched *world.Machine) {
			// The large field has each cart evicted again before its tombstone is due.
			eachKey(s, "HSET cart%d gone 1 kept "+strings.Repeat("x", 4000), "2")
			eachKey(s, "HDEL cart%d gone", "1")
			leader, _, _ := s.cast(us)
			collected := func() bool { return leader.Status().Counters["tombstones collected"] >= keys }
			s.expect(s.Until(time.Minute, collected), "the tombstones stay")
			s.visit(ap).gets(causal, fmt.Sprint("SET k", keys-1, " new"), "OK")
		},
	} {
		t.Run(name, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				usualLimits(shape)
				shape.Limits.CacheBytes = 1 << 20
				shape.Limits.CheckpointInterval = 100 * time.Millisecond
				shape.Limits.TombstoneGrace = 10 * time.Second
			}, func(s scene) {
				eachKey(s, "SET k%d "+strings.Repeat("x", 4000), "OK")
				s.Sleep(time.Second)
				_, watched, _ := s.cast(us)
				event(s, watched)
				s.settlesOn(fmt.Sprint("GET k", keys-1), "new")
				counters := watched.Status().Counters
				read, fetched := counters["keys read by the core"], counters["keys fetched"]+counters["keys borrowed"]
				s.expect(fetched > keys/2 && read <= keys/50, "the core read %d keys, and %d were fetched or borrowed", read, fetched)
			})
		})
	}
}

// The keys are in both of a replica's tables, and have left the cache by the time that their tombstones are due.
func TestStrongDeletionsAreDroppedWithoutReadsInTheCore(t *testing.T) {
	const keys, writers = 600, 20
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes = 1 << 20
		shape.Limits.CheckpointInterval = 100 * time.Millisecond
		shape.Limits.TombstoneGrace = 20 * time.Second
	}, func(s scene) {
		s.Together(writers, func(first int) {
			for key, writer := first, s.visit(us); key < keys; key += writers {
				writer.gets(strong, fmt.Sprintf("HSET cart%d gone 1 kept %s", key, strings.Repeat("x", 2000)), "2")
				writer.gets(strong, fmt.Sprintf("HDEL cart%d gone", key), "1")
			}
		})
		s.Sleep(3 * time.Second)
		readBefore, fetchedBefore := s.counter(us, "keys read by the core"), s.counter(us, "keys fetched")
		s.expect(s.Until(time.Minute, func() bool { return s.counter(us, "tombstones collected") >= keys }), "the tombstones stay")
		read, fetched := s.counter(us, "keys read by the core")-readBefore, s.counter(us, "keys fetched")-fetchedBefore
		s.expect(fetched > keys && read <= fetched/25, "the cores read %d keys, and %d were fetched", read, fetched)
	})
}

// Each read takes less than a heartbeat, but a log's reads queue behind the others' for longer.
func TestAnEntryWaitsForKeysThatQueueBehindAnotherLogs(t *testing.T) {
	const keys, writers = 3000, 20
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Shards, shape.SyncTime = 6, 8*time.Millisecond
		shape.Limits.CacheBytes = 2 << 20
		shape.Limits.CheckpointInterval = time.Second
	}, func(s scene) {
		setAll := func(value string) {
			s.Together(writers, func(first int) {
				for key, writer := first, s.visit(ap); key < keys; key += writers {
					writer.gets(causal, fmt.Sprintf("SET k%d %s", key, value), "OK")
				}
			})
		}
		setAll(strings.Repeat("x", 2000))
		s.Sleep(3 * time.Second)
		heal := s.cutOff(ap)
		setAll("new")
		before := s.counter(us, "keys read by the core")
		heal()
		s.settlesOn(fmt.Sprint("GET k", keys-1), "new")
		read, fetched := s.counter(us, "keys read by the core")-before, s.counter(us, "keys fetched")
		// A fetch that a checkpoint overtakes brings nothing, so a few are left to the cores.
		s.expect(fetched > keys && read <= fetched/10, "the cores read %d keys, and %d were fetched", read, fetched)
	})
}

// A strong read leaves the other regions' copies of its key alone, so nothing but their sweeps needs those.
func TestTheSweepSendsForColdKeys(t *testing.T) {
	const keys, readers = 600, 20
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes = 1 << 20
		shape.Limits.CheckpointInterval = 100 * time.Millisecond
	}, func(s scene) {
		value := strings.Repeat("x", 4000)
		eachKey := func(do func(visitor *visitor, key int)) {
			s.Together(readers, func(first int) {
				for key, visitor := first, s.visit(us); key < keys; key += readers {
					do(visitor, key)
				}
			})
			s.Sleep(3 * time.Second)
		}
		eachKey(func(v *visitor, key int) { v.gets(causal, fmt.Sprintf("SET k%d %s", key, value), "OK") })
		readBefore, fetchedBefore := s.counter(ap, "keys read by the core"), s.counter(ap, "keys fetched")
		eachKey(func(v *visitor, key int) { v.gets(strong, fmt.Sprint("GET k", key), value) })
		read, fetched := s.counter(ap, "keys read by the core")-readBefore, s.counter(ap, "keys fetched")-fetchedBefore
		s.expect(fetched > keys/2 && read <= fetched/10, "the cores read %d keys, and %d were fetched", read, fetched)
	})
}

// The leader's own steps through a backlog are small, but a request's token can name all of it.
func TestATokenThatNamesAWholeBacklogDoesNotHaveItReadInTheCore(t *testing.T) {
	const keys, writers = 12_000, 200
	for _, line := range []string{"SET other 1", "GET k0"} {
		t.Run(line, func(t *testing.T) {
			stageWith(t, 1, func(shape *Shape) {
				usualLimits(shape)
				shape.Shards = 1
				shape.Limits.CacheBytes = 2 << 20
				shape.Limits.CheckpointInterval = time.Second
				shape.Limits.SpanWrites = 10 * keys
			}, func(s scene) {
				setAll := func(value string) {
					s.Together(writers, func(first int) {
						for key, writer := first, s.visit(ap); key < keys; key += writers {
							writer.gets(causal, fmt.Sprintf("SET k%d %s", key, value), "OK")
						}
					})
				}
				setAll(strings.Repeat("x", 600))
				s.Sleep(3 * time.Second)
				rejoin := s.isolate(s.in(ap)...)
				setAll("new")
				last := s.visit(ap)
				last.gets(causal, "SET k0 last", "OK")
				before := s.counter(us, "keys read by the core")
				rejoin()
				for moved := last.handTo(us); !slices.Contains([]string{"OK", "last"}, moved.ask(causal, line)); {
					s.expect(s.Now() < time.Minute, "the token is not served")
					s.Sleep(10 * time.Millisecond)
				}
				s.settlesOn(fmt.Sprint("GET k", keys-1), "new")
				read := s.counter(us, "keys read by the core") - before
				s.expect(read <= keys/10, "the cores read %d keys", read)
			})
		})
	}
}

// No bundle brings a key that a transaction only read, so nothing but their own bundles needs the other regions' copies.
func TestABundleSendsForColdKeys(t *testing.T) {
	const keys, clients = 600, 4
	stageWith(t, 1, func(shape *Shape) {
		usualLimits(shape)
		shape.Limits.CacheBytes = 1 << 20
		shape.Limits.CheckpointInterval = 100 * time.Millisecond
	}, func(s scene) {
		eachKey := func(do func(key int)) {
			s.Together(clients, func(first int) {
				for key := first; key < keys; key += clients {
					do(key)
				}
			})
			s.Sleep(3 * time.Second)
		}
		eachKey(func(key int) {
			s.visit(us).gets(causal, fmt.Sprintf("SET {t}%d %s", key, strings.Repeat("x", 4000)), "OK")
		})
		readBefore, fetchedBefore := s.counter(ap, "keys read by the core"), s.counter(ap, "keys fetched")
		eachKey(func(key int) {
			machine := s.in([]hlc.Region{us, ap}[key%2])[0]
			s.transact(machine, transactionOf("", fmt.Sprint("STRLEN {t}", key), "INCR {t}hot"), "[4000")
		})
		read, fetched := s.counter(ap, "keys read by the core")-readBefore, s.counter(ap, "keys fetched")-fetchedBefore
		s.expect(fetched > keys/2 && read <= keys/20, "the cores read %d keys, and %d were fetched", read, fetched)
	})
}
