package runs

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

var queueJobs = flag.Int("queue-jobs", 150_000, "how many pass through each queue in the tests of weeding")

// rowsPassed counts what a scan must go through, live or not.
func rowsPassed(s *Store, span disk.Span) (count int) {
	for _, each := range s.current.Load().tables {
		wanted, overlaps := each.namesIn(span)
		for position := 0; overlaps && position < len(each.runs); position++ {
			rows := newCursor(each.runs[position].overlapping(wanted), query{names: wanted, access: sweeping})
			for rows.next() {
				count++
			}
			rows.close()
		}
	}
	return count
}

func scattered(number int) uint64 { return uint64(number) * 0x9e3779b97f4a7c15 }

// queueShapes name the row of a job.
var queueShapes = map[string]func(job int) []byte{
	"members in order":  func(job int) []byte { return fmt.Appendf(familyOf([]byte("t0"), "queue"), "e%09d", job) },
	"members at random": func(job int) []byte { return fmt.Appendf(familyOf([]byte("t0"), "queue"), "e%016x", scattered(job)) },
	"ten queues": func(job int) []byte {
		return fmt.Appendf(familyOf([]byte("t0"), fmt.Sprint("list", job%10)), "e%09d", job)
	},
	"keys": func(job int) []byte { return familyOf([]byte("t0"), fmt.Sprintf("j%016x", scattered(job))) },
}

const waitingJobs, jobsPerCheckpoint = 1000, 2500

// passJobs keeps the latest jobs waiting. It stops the clock, so no merge of the whole table comes of patience.
func passJobs(t *testing.T, s *Store, rowOf func(int) []byte, after func()) {
	for first := 0; first < *queueJobs; first += jobsPerCheckpoint {
		batch := new(disk.Batch)
		for job := first; job < first+jobsPerCheckpoint; job++ {
			batch.Put(rowOf(job), []byte("a job"))
			if job >= waitingJobs {
				batch.Delete(rowOf(job - waitingJobs))
			}
		}
		writeAndWait(s, batch)
		mergeAll(t, s, time.Time{})
		after()
	}
}

const otherKeys = 4000

func openBesideOtherKeys(t *testing.T) *Store {
	s := openRoomy(t, vfs.NewMem())
	writeAndWait(s, filled("t0", otherKeys, 2000))
	return s
}

// mostDeadRows is what one place may have without being weeded, with room for the luck of the draw.
const mostDeadRows = 16_000

func TestAQueueCostsWhatItHoldsNow(t *testing.T) {
	for shape, rowOf := range queueShapes {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			s, most := openBesideOtherKeys(t), 0
			span := disk.Prefixed(rowOf(0)[:7])
			if shape == "keys" {
				span = disk.Prefixed(rowOf(0)[:4])
			}
			s.addedBytes.Store(0)
			passJobs(t, s, rowOf, func() { most = max(most, rowsPassed(s, span)) })
			live := 0
			s.Scan(everything, disk.Ascending, func(_, _ []byte) bool { live++; return true })
			if most > mostDeadRows || live != otherKeys+waitingJobs {
				t.Errorf("a scan of the queue had to pass up to %d rows, and the table has %d live ones", most, live)
			}
			written := 1 + float64(s.rewrittenBytes.Load())/float64(s.addedBytes.Load())
			if t.Logf("passed up to %d rows, and wrote %.2f bytes for each", most, written); written > 4 {
				t.Error("that is too much writing")
			}
			expectNoLeak(t, s)
		})
	}
}

// That is how a store finds those that an earlier release left, or that came in another store's files.
func TestAScanHasTheDeadRowsThatItPassesWeeded(t *testing.T) {
	for _, order := range []disk.Order{disk.Ascending, disk.Descending} {
		s, rowOf := openBesideOtherKeys(t), queueShapes["members at random"]
		span := disk.Prefixed(rowOf(0)[:7])
		s.tuning.leastWeeded = 1 << 60
		passJobs(t, s, rowOf, func() {})
		s.tuning.leastWeeded = usualTuning.leastWeeded
		before, rows := rowsPassed(s, span), listing(s, span, order, 1<<30)
		mergeAll(t, s, time.Time{})
		if after := rowsPassed(s, span); before < *queueJobs/2 || after > mostDeadRows || listing(s, span, order, 1<<30) != rows {
			t.Errorf("a scan passed %d rows and then %d, or found others", before, after)
		}
	}
}

func TestScatteredDeletionsHaveNothingRewritten(t *testing.T) {
	const keys = 100_000
	s := openRoomy(t, vfs.NewMem())
	writeAndWait(s, filled("t0", keys, 100))
	batch := new(disk.Batch)
	for number := 0; number < keys; number += 5 {
		batch.Delete(numbered("t0", number))
	}
	writeAndWait(s, batch)
	contentOf(s)
	mergeAll(t, s, time.Time{})
	if rewritten := s.rewrittenBytes.Load(); rewritten > 0 {
		t.Errorf("%d bytes were rewritten", rewritten)
	}
}

// churn fills and empties ranges of rows, as queues do, and leaves some behind.
func (r *traffic) churn() (changes []disk.Change) {
	for range 1 + r.IntN(3) {
		family, first := familyOf([]byte{'t', "001"[r.IntN(3)]}, fmt.Sprint(r.IntN(4))), r.IntN(150)
		deletes := r.IntN(2) == 0
		if span := disk.Prefixed(family); r.IntN(12) == 0 {
			changes = append(changes, disk.Change{Action: disk.DeleteSpan, Key: span.Start, Value: span.End})
		}
		for number := range r.IntN(60) {
			change := disk.Change{Action: disk.Delete, Key: fmt.Appendf(family[:len(family):len(family)], "e%03d", first+number)}
			if deletes == (r.IntN(8) == 0) {
				change.Action, change.Value = disk.Put, r.value()
			}
			changes = append(changes, change)
		}
	}
	return changes
}

// Writes, deleted spans and power cuts come between a step's reading and its commit, and in the midst of longer merges.
func TestWeedingChangesNoRow(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, model, files := newTraffic(seed), memory.New(), newCrashableFS()
			s := openConverted(t, files)
			var commit func()
			finish := func() {
				if commit != nil {
					commit()
					commit = nil
				}
			}
			weeded := 0
			for number := range 1000 / thinning {
				switch choice := random.IntN(100); {
				case choice < 25:
					changes := random.churn()
					if choice < 5 {
						changes = random.changes(3)
					} else if choice < 10 {
						s.purges.Add(1)
					}
					model.Write(batchOf(changes), nil)
					writeAndWait(s, batchOf(changes))
				case choice < 98 && commit != nil:
					finish()
				case choice < 98:
					for _, own := range s.planner.notes {
						own.weeded = random.IntN(3) > 0 // so that merges often begin while there is something to weed
					}
					next, found := s.planner.choose(s.hold, s.purges.Load(), time.Time{})
					if !found {
						continue
					}
					apply, err := s.writePiece(next)
					check(t, err)
					commit = func() {
						before := s.current.Load()
						if apply(); next.suspects != nil && s.current.Load() != before {
							weeded++
						}
						s.planner.finish(next)
					}
				default:
					left := &crashableFS{MemFS: files.crash(50 * rand.IntN(3))}
					finish()
					check(t, s.Close())
					s, files = mustOpen(t, left), left
					expectNoLeak(t, s)
				}
				check(t, s.removeUnused())
				span, order, key := random.span(), disk.Order(number%2 == 0), random.key()
				if number%4 == 0 {
					span = everything
				}
				got, found := s.Get(key)
				wanted, exists := model.Get(key)
				if listing(s, span, order, 1<<30) != listing(model, span, order, 1<<30) || found != exists || string(got) != string(wanted) {
					t.Fatalf("after step %d, %q or %q differs from the model", number, span, key)
				}
			}
			finish()
			if contentOf(s) != contentOf(model) || weeded < 20/thinning {
				t.Errorf("the store ends with the wrong rows, or has weeded only %d times", weeded)
			}
			check(t, s.Close())
		})
	}
}

// The copy's other half will name the whole file.
func TestAFileThatIsHeldForACopyIsNotWeeded(t *testing.T) {
	s, batch := openConverted(t, vfs.NewMem()), new(disk.Batch)
	defer s.Close()
	for number := range 100 {
		batch.Delete(numbered("t0", number))
	}
	writeAndWait(s, batch)
	s.commit(func(e *edit) {
		held := e.tables[0]
		e.replace(held, []run{{pieces: held.runs[0].pieces, tier: heldTier}}, e.newLineage())
	})
	contentOf(s)
	mergeAll(t, s, time.Now())
	if rows := rowsPassed(s, everything); rows != 100 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestTheScrubMissesNoFileThatWasDeletedWhileOpen(t *testing.T) {
	files := vfs.NewMem()
	s := openRoomy(t, files)
	writeAndWait(s, filled("t0", 100, 100))
	contentOf(s)
	f := s.folder.all()[0]
	check(t, files.Remove(s.folder.pathOf(f.number)))
	if err := f.blame(f.verify(func(int) error { return nil })); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("the scrub gave %v", err)
	}
}

func TestAPurgeDoesNotWaitForALaterMerge(t *testing.T) {
	s := openRoomy(t, vfs.NewMem())
	writeAndWait(s, filled("t0", 1000, 2000))
	first := s.purges.Add(1)
	step := func() *table {
		_, err := s.mergeOne(time.Now())
		check(t, err)
		return s.current.Load().tables[0]
	}
	if step().purges() >= first {
		t.Error("a table counts as purged after one step of many")
	}
	mergeAll(t, s, time.Now())
	s.purges.Add(1)
	if now := step(); now.runs[0].inputs == 0 || now.purges() != first {
		t.Errorf("amid a later merge, the table counts %d purges", now.purges())
	}
}

// BenchmarkWritesOfWeeding gives the bytes that are written for each that is added, with weeding and without.
// So many rows are live, and each new one has the oldest deleted. A checkpoint stands for ten seconds.
func BenchmarkWritesOfWeeding(b *testing.B) {
	const live, rows, perCheckpoint = 200_000, 2_000_000, 5000
	entryOf := func(streams int) func(int) []byte {
		return func(n int) []byte { return fmt.Appendf(familyOf([]byte("t0"), fmt.Sprint(n%streams)), "e%09d", n) }
	}
	for shape, rowOf := range map[string]func(int) []byte{
		"sessions": queueShapes["keys"], "1 stream": entryOf(1), "20 streams": entryOf(20), "2000 streams": entryOf(2000),
	} {
		for name, leastWeeded := range map[string]int64{"with": usualTuning.leastWeeded, "without": 1 << 60} {
			b.Run(shape+"/"+name, func(b *testing.B) {
				tuned := usualTuning
				tuned.leastWeeded = leastWeeded
				s, err := tryOpen(vfs.NewMem(), testFolder, tuned, panicAt)
				check(b, err)
				defer s.Close()
				convertAll(b, s)
				now, value, filler := time.Now(), make([]byte, 100), rand.NewChaCha8([32]byte{})
				for first := 0; first < rows; first += perCheckpoint {
					batch := new(disk.Batch)
					for number := first; number < first+perCheckpoint; number++ {
						filler.Read(value)
						if batch.Put(rowOf(number), value); number >= live {
							batch.Delete(rowOf(number - live))
						}
					}
					writeAndWait(s, batch)
					now = now.Add(10 * time.Second)
					_, err := s.surveyOne(now)
					check(b, err)
					mergeAll(b, s, now)
				}
				b.ReportMetric(1+float64(s.rewrittenBytes.Load())/float64(s.addedBytes.Load()), "written/added")
			})
		}
	}
}
