package evaluate_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

// redisStream is one region's copy of the key k.
type redisStream struct {
	testing.TB
	store   *memory.Store
	table   *table.Table
	version version.Number
	clock   hlc.Timestamp
	writer  evaluate.Writer
	history evaluate.KnownStreams
	scanned int             // by the latest command
	removed map[string]bool // ids, unless nil
}

func newRedisStream(t testing.TB, logVersion version.Number) *redisStream {
	k := &redisStream{TB: t, store: memory.New(), version: logVersion, clock: 1.8e15}
	k.open()
	return k
}

func (k *redisStream) open() {
	k.table = table.Open(disk.Space{Reader: k.store, Prefix: []byte("t")}, table.NewCache(4<<20, table.Secrets{}, nil))
	k.table.IndexRedisStreams(&k.version)
}

func (k *redisStream) record() *table.Record { return k.table.Record([]byte("k")) }

func (k *redisStream) save() {
	var batch disk.Batch
	k.store.Write(&batch, k.table.Checkpoint(&batch))
	k.store.Sync(1)
}

func (k *redisStream) restart() {
	k.save()
	k.open()
}

func (k *redisStream) parse(line string) *command.Command {
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		k.Fatalf("%s: %v", line, err)
	}
	return &parsed
}

func (k *redisStream) write(origin cell.Origin, line string) {
	k.clock += 300
	record := k.record()
	parts, _ := k.writer.Write(record, k.parse(line), cell.Author{Origin: origin, Stamp: k.clock})
	k.scanned = record.Scanned()
	for _, part := range parts {
		if k.removed != nil {
			k.removed[evaluate.EntryID(part.Name)] = !part.Cell.Live()
		}
	}
	record.Merge(parts, hlc.Vector{})
}

// entry returns another origin's next entry. Such entries can take a Redis stream past its limit.
func (k *redisStream) entry(origin cell.Origin) cell.Part {
	k.clock += 300
	by := cell.Author{Origin: origin, Stamp: k.clock}
	parts, _ := k.writer.Write(new(table.Record), k.parse("XADD k * text hello"), by)
	return parts[0]
}

func (k *redisStream) receive(origin cell.Origin, count int) {
	var parts []cell.Part
	for range count {
		parts = append(parts, k.entry(origin))
	}
	k.record().Merge(parts, hlc.Vector{})
}

func (k *redisStream) answer(record *table.Record, c *command.Command) []byte {
	if c.Operation == command.RedisStreamFollow {
		return evaluate.Follow(nil, record, c, &k.history)
	}
	return evaluate.Read(nil, record, c)
}

func (k *redisStream) read(line string) resp.Value {
	record := k.record()
	reply, err := resp.NewReader(bytes.NewReader(k.answer(record, k.parse(line)))).Read()
	if err != nil || reply.Kind == resp.Error {
		k.Fatalf("%s: %v, %v", line, reply, err)
	}
	k.scanned = record.Scanned()
	return reply
}

func idsIn(entries resp.Value) (ids []string) {
	for _, entry := range entries.Elements {
		ids = append(ids, entry.Elements[0].String())
	}
	return ids
}

// refusal returns the class of the error that a call gets, or nothing.
func (k *redisStream) refusal(cursor, options string) command.Class {
	reply := k.answer(k.record(), k.parse("XFOLLOW k "+cursor+options))
	if class, _, _ := bytes.Cut(reply[1:], []byte(" ")); reply[0] == '-' {
		return command.Class(class)
	}
	return ""
}

// startAgain requires a cursor to be refused, and resets it as an application would.
func (k *redisStream) startAgain(cursor *string) {
	k.Helper()
	if got := k.refusal(*cursor, ""); got != command.LostPlace {
		k.Fatalf("the cursor got %q, not LOSTPLACE", got)
	}
	*cursor = "0"
}

func (k *redisStream) follow(cursor *string, options string) []string {
	reply := k.read("XFOLLOW k " + *cursor + options)
	*cursor = reply.Elements[0].String()
	return idsIn(reply.Elements[1])
}

// Each copy gets each origin's entries in order, but at a pace of its own. A follower goes from copy to copy.
func TestAFollowerGetsExactlyTheEntriesThatItHasNotHad(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		copies := []*redisStream{newRedisStream(t, version.Purges), newRedisStream(t, version.Third), newRedisStream(t, version.Third)}
		var written [table.Origins][]cell.Part
		var received [3][table.Origins]int
		cursor, given, removed := "0", map[string]bool{}, map[string]bool{}
		for _, k := range copies {
			k.removed = removed
		}
		for step := range 300 {
			place, origin := random.IntN(len(copies)), random.IntN(len(written))
			k := copies[place]
			switch choice := random.IntN(20); {
			case choice < 3:
				copies[0].clock -= hlc.Timestamp(random.IntN(2) * 299)
				for range 1 << random.IntN(7) {
					written[origin] = append(written[origin], copies[0].entry(cell.Origin(origin)))
				}
			case choice < 10:
				waiting := written[origin][received[place][origin]:]
				waiting = waiting[:min(len(waiting), 1<<random.IntN(8))]
				k.record().Merge(waiting, hlc.Vector{})
				received[place][origin] += len(waiting)
			case choice == 10:
				k.write(0, fmt.Sprint("XTRIM k MAXLEN ", random.IntN(3)*random.IntN(100)))
			case choice == 11:
				isLive := func(part cell.Part) bool { return part.Cell.Live() }
				k.record().Drop(slices.DeleteFunc(k.record().CopyElements(), isLive)...)
			case choice == 12:
				k.restart()
			default:
				count := 1 << random.IntN(8)
				for region := range k.history.Streams { // its vector is blank, so say that it lacks nothing but entries
					k.history.Streams[region].Shown = hlc.Max
				}
				want := slices.DeleteFunc(idsIn(k.read("XRANGE k - +")), func(id string) bool { return given[id] })
				got := k.follow(&cursor, fmt.Sprint(" COUNT ", count))
				// It may pass over what another copy has removed.
				want = slices.DeleteFunc(want, func(id string) bool { return removed[id] && !slices.Contains(got, id) })
				if !slices.Equal(got, want[:min(count, len(want))]) || len(cursor) > 64 {
					t.Fatalf("seed %d, step %d: got %v, want the first %d of %v", seed, step, got, count, want)
				}
				for _, id := range got {
					given[id] = true
				}
			}
		}
	}
}

// A span or a copied table can bring an entry's tombstone without the entry.
func TestAnEntryThatWasPassedAsATombstoneDoesNotComeLate(t *testing.T) {
	for index := range 4 {
		logVersion, primed := []version.Number{version.Purges, version.Third}[index%2], index >= 2
		ahead, behind := newRedisStream(t, logVersion), newRedisStream(t, logVersion)
		cursor := "0"
		if primed {
			ahead.receive(2, 1) // so that the Redis stream has stored trails
			ahead.follow(&cursor, "")
		}
		question, answer := ahead.entry(0), ahead.entry(1)
		behind.record().Merge([]cell.Part{question, answer}, hlc.Vector{})
		question.Cell = question.Cell.Retract()
		ahead.record().Merge([]cell.Part{question, answer}, hlc.Vector{})
		if got := append(ahead.follow(&cursor, ""), behind.follow(&cursor, "")...); len(got) != 1 {
			t.Errorf("the question came after its answer: %v", got)
		}
	}
}

func TestAFollowerOfALongRedisStreamPaysForWhatItGets(t *testing.T) {
	for _, logVersion := range []version.Number{version.Purges, version.Third} {
		k, cursor := newRedisStream(t, logVersion), "0"
		k.receive(1, 1)
		k.receive(0, 100_000)
		k.restart()
		k.version = version.Third
		k.follow(&cursor, "")
		// One origin has been silent since the start, and two have never written.
		for origin := range cell.Origin(table.Origins) {
			k.receive(origin, 3)
			k.save()
			if logVersion == version.Third {
				k.restart()
			}
			estimate := evaluate.ReadCost(k.table.Known([]byte("k")), k.parse("XFOLLOW k "+cursor))
			got := k.follow(&cursor, "")
			if len(got) != 3 || k.scanned != 3 || estimate >= evaluate.Negligible {
				t.Errorf("version %d: %d entries took a scan of %d, priced at %v", logVersion, len(got), k.scanned, estimate)
			}
		}
	}
}

// Replicas must have the same rows, whichever of them were read. And a release of version 2 must find its own format.
func TestAReaderOfAnOldRedisStreamChangesNoRow(t *testing.T) {
	var sizes []int
	for _, follows := range []bool{false, true} {
		k := newRedisStream(t, version.Purges)
		k.receive(0, 3)
		if follows {
			k.version = version.Third
			k.follow(new("0"), "")
		}
		k.receive(1, 1)
		k.save()
		sizes = append(sizes, k.store.Size())
	}
	if sizes[0] != sizes[1] {
		t.Errorf("the rows have %v bytes", sizes)
	}
}

func TestATrimmedRedisStreamPassesItsTombstonesOnce(t *testing.T) {
	k := newRedisStream(t, version.Third)
	k.receive(0, 30_000)
	k.write(0, "XTRIM k MAXLEN 100")
	k.restart()
	k.read("XRANGE k - + COUNT 1")
	for range 3 {
		k.write(0, "XADD k * text hello")
		estimate := evaluate.HeldCost(k.record(), k.parse("XTRIM k MAXLEN 100"))
		k.write(0, "XTRIM k MAXLEN 100")
		if k.scanned > 2 || estimate >= evaluate.Negligible {
			t.Errorf("XTRIM looked at %d entries, and was priced at %v", k.scanned, estimate)
		}
		for _, line := range []string{"XFOLLOW k 0", "XRANGE k - +", "XREVRANGE k + -"} {
			k.read(line)
			if k.scanned > 101 {
				t.Errorf("%s looked at %d entries", line, k.scanned)
			}
		}
	}
}

func TestATrimThatFindsNothingPassesTheTombstonesOnce(t *testing.T) {
	k := newRedisStream(t, version.Third)
	k.receive(0, 3000)
	trim := "XTRIM k MINID " + idsIn(k.read("XREVRANGE k + - COUNT 1"))[0]
	for range 3 {
		k.write(0, trim)
	}
	if k.scanned > 0 {
		t.Errorf("XTRIM looked at %d entries", k.scanned)
	}
	if left := idsIn(k.read("XRANGE k - +")); len(left) != 1 {
		t.Errorf("it left %v", left)
	}
}

// One replica may still have an emptied key in memory, when another has read it again.
func TestAnEmptiedRedisStreamLeavesNothingInItsKeysRow(t *testing.T) {
	var sizes []int
	for _, restarts := range []bool{false, true} {
		k := newRedisStream(t, version.Third)
		k.receive(0, 3000)
		k.write(0, "XTRIM k MAXLEN 0")
		k.record().Drop(k.record().CopyElements()...)
		if restarts {
			k.restart()
		}
		for _, line := range []string{"SADD k a", "SREM k a", "XADD k * text hello"} {
			k.write(0, line)
		}
		k.save()
		row, _ := k.store.Get([]byte("t" + table.Place([]byte("k"), "")))
		sizes = append(sizes, len(row))
	}
	if sizes[0] != sizes[1] || sizes[0] == 0 {
		t.Errorf("the rows have %v bytes", sizes)
	}
}

func BenchmarkRedisStreams(b *testing.B) {
	for _, length := range []int{20, 60_000} {
		k, cursor := newRedisStream(b, version.Third), "0"
		k.receive(0, length-1)
		k.follow(&cursor, "")
		k.receive(1, 1)
		k.save()
		follow := k.parse("XFOLLOW k " + cursor)
		b.Run(fmt.Sprint("XFOLLOW/", length), func(b *testing.B) {
			buffer := make([]byte, 0, 1024)
			for b.Loop() {
				record := k.table.Peek(follow.Key)
				evaluate.ReadCost(record, follow)
				evaluate.Follow(buffer, record, follow, &k.history)
			}
		})
		b.Run(fmt.Sprint("XADD+XTRIM/", length), func(b *testing.B) {
			trim := fmt.Sprint("XTRIM k MAXLEN ", length)
			for count := 0; b.Loop(); count++ {
				if count%50_000 == 0 { // or its tombstones would fill it
					b.StopTimer()
					k = newRedisStream(b, version.Third)
					k.receive(0, length)
					b.StartTimer()
				}
				k.write(0, "XADD k * text hello")
				k.write(0, trim)
			}
		})
	}
}
