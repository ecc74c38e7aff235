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
	"github.com/quayside/tidemark/internal/model/version"
)

// newCopy returns a Redis stream whose origins are all in one epoch.
func newCopy(t testing.TB, logVersion version.Number, epoch hlc.Timestamp) *redisStream {
	k := newRedisStream(t, logVersion)
	k.history.Detailed = logVersion >= version.Fourth
	for region := range k.history.Streams {
		k.history.Streams[region].Epochs = []evaluate.Epoch{{}, {Name: epoch, Kept: hlc.Never}}
	}
	return k
}

// show merges a write that a region's stream has at a time.
func (k *redisStream) show(region int, stamp hlc.Timestamp, parts ...cell.Part) {
	var vector hlc.Vector
	vector[region], k.history.Streams[region].Shown = stamp, stamp
	k.record().Merge(parts, vector)
}

func (k *redisStream) add(region int) cell.Part {
	entry := k.entry(cell.Origin(region))
	k.show(region, k.clock, entry)
	return entry
}

func (k *redisStream) recover(region int) {
	k.clock++
	stream := &k.history.Streams[region]
	stream.Epochs[len(stream.Epochs)-1].Kept = stream.Shown
	stream.Epochs = append(stream.Epochs, evaluate.Epoch{Name: k.clock, Kept: hlc.Never})
}

// restore imports entries in the first region, as one write.
func (k *redisStream) restore(entries []cell.Part) {
	k.clock += 300
	var parts []cell.Part
	for _, entry := range entries {
		parts = append(parts, cell.Part{Name: entry.Name, Cell: cell.Cell{}.Set(cell.Author{Stamp: k.clock}, entry.Cell.Value())})
	}
	k.show(0, k.clock, parts...)
}

func (k *redisStream) drain(cursor *string, count int) (all []string) {
	for range 1000 {
		got := k.follow(cursor, fmt.Sprint(" COUNT ", count))
		if len(got) == 0 {
			return all
		}
		all = append(all, got...)
	}
	k.Fatal("the follower never comes to the end")
	return nil
}

func (k *redisStream) expectAll(got []string) {
	k.Helper()
	if want := idsIn(k.read("XRANGE k - +")); !slices.Equal(got, want) {
		k.Fatalf("got %v, want %v", got, want)
	}
}

func TestACursorIsRefusedOnceAfterALoss(t *testing.T) {
	for _, logVersion := range []version.Number{version.Third, version.Fourth} {
		struck, behind, recovered := newCopy(t, logVersion, 1), newCopy(t, logVersion, 1), newCopy(t, logVersion, 1)
		for _, k := range []*redisStream{struck, behind, recovered} {
			k.add(0)
		}
		struck.clock += 2e6
		struck.add(0)
		struck.history.Stale = true
		for range 2 {
			recovered.recover(0)
			recovered.add(0)
		}

		cursor := "0"
		struck.follow(&cursor, "")
		recovered.startAgain(&cursor)
		var got []string
		for range 6 {
			got = slices.Concat(got, recovered.follow(&cursor, " COUNT 1"), behind.follow(&cursor, ""))
		}
		recovered.expectAll(got)
		if reply := struck.answer(struck.record(), struck.parse("XFOLLOW k "+cursor)); !bytes.HasPrefix(reply, []byte("-BEHIND")) {
			t.Errorf("the copy that was given up answers %q", reply)
		}

		// The cursor's own epoch may be given up too.
		behind.clock += 5000
		behind.recover(0)
		behind.add(0)
		behind.startAgain(&cursor)
		behind.expectAll(behind.drain(&cursor, 1))
	}
}

// COUNT stops the follower before the removal's place in its stream, but after the removed entry's in the Redis stream.
func TestAPagingFollowerGetsAnEntryWhoseRemovalWasLost(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		lost, kept := newCopy(t, version.Fourth, 1), newCopy(t, version.Fourth, 1)
		var entries []cell.Part
		for range 12 {
			region := random.IntN(hlc.Regions)
			lost.clock += 1 << random.IntN(36)
			entries = append(entries, lost.add(region))
			kept.show(region, lost.clock, entries[len(entries)-1])
		}
		removed, remover := entries[random.IntN(3)], random.IntN(hlc.Regions)
		removed.Cell = removed.Cell.Retract()
		lost.show(remover, lost.clock+1, removed)
		cursor := "0"
		lost.follow(&cursor, fmt.Sprint(" COUNT ", 1+random.IntN(12)))
		kept.recover(remover)
		kept.startAgain(&cursor)
		kept.expectAll(kept.drain(&cursor, 1+random.IntN(5)))
	}
}

func TestAFollowerGetsALostEntryThatComesBackBehindIt(t *testing.T) {
	k, cursor := newCopy(t, version.Fourth, 1), "0"
	stray := k.entry(0)
	k.recover(0)
	k.add(0)
	k.follow(&cursor, "")
	k.record().Merge([]cell.Part{stray}, hlc.Vector{})
	k.history.Strays++
	k.startAgain(&cursor)
	k.expectAll(k.drain(&cursor, 1))
}

func TestACursorFromVersion3GoesOnWhereItWas(t *testing.T) {
	k, cursor := newCopy(t, version.Third, 0x123456), "0"
	k.add(0)
	k.recover(0)
	k.add(1)
	got := k.follow(&cursor, "")
	if want := "AQAZlFyiYgSwABmUXKJiCWUAAAAAAAAAAAAAAAAAAAAAEjRWEjRWAAAAd0DY8g"; cursor != want {
		t.Errorf("the cursor is %s, where version 3 gave %s", cursor, want)
	}
	k.version, k.history.Detailed, k.history.Strays = version.Fourth, true, 3
	k.add(0)
	k.expectAll(append(got, k.drain(&cursor, 1)...))
}

func TestACursorThatIsKeptAcrossARestoreIsRefused(t *testing.T) {
	old, restored, cursor := newCopy(t, version.Fourth, 1), newCopy(t, version.Fourth, 2), "0"
	backup := []cell.Part{old.add(1), old.add(2)}
	old.show(1, old.clock+1, cell.Part{Name: backup[0].Name, Cell: backup[0].Cell.Retract()})
	old.follow(&cursor, "")
	restored.clock += 1e6
	restored.restore(backup)
	restored.startAgain(&cursor)
	restored.expectAll(restored.drain(&cursor, 1))
}

func TestAFollowerMissesAndRepeatsNothingWhileARestoreRuns(t *testing.T) {
	refusals := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		k, cursor := newCopy(t, version.Fourth, 1), "0"
		var backup []cell.Part
		for range 20 {
			backup = append(backup, k.entry(cell.Origin(random.IntN(4))))
		}
		hasWriter, count := seed%3 > 0, []int{1, 3, 1000}[random.IntN(3)]
		for region := range k.history.Streams { // the new cluster's time is beyond the backup's
			k.history.Streams[region].Shown = k.clock
		}
		var got []string
		option := fmt.Sprint(" COUNT ", count)
		startAgainIfTold := func() {
			if hasWriter && count < 1000 && k.refusal(cursor, option) == command.LostPlace {
				cursor, got = "0", nil
				refusals++
			}
		}
		for page := range slices.Chunk(backup, 1+random.IntN(6)) {
			k.restore(page)
			for range random.IntN(8) {
				if hasWriter && random.IntN(4) == 0 {
					k.add(random.IntN(hlc.Regions))
				}
				startAgainIfTold()
				got = append(got, k.follow(&cursor, option)...)
			}
		}
		startAgainIfTold()
		got = append(got, k.drain(&cursor, count)...)
		if hasWriter {
			slices.SortFunc(got, func(a, b string) int {
				all := idsIn(k.read("XRANGE k - +"))
				return slices.Index(all, a) - slices.Index(all, b)
			})
		}
		k.expectAll(got)
		k.expectAll(k.drain(new("0"), count))
	}
	if refusals == 0 {
		t.Error("no restore overtook a follower that had a later entry")
	}
}

// The copy is behind the cursor in time, but has had as many epochs.
func TestACursorFromARivalEpochWithAFastClockIsRefused(t *testing.T) {
	lost, rival, cursor := newCopy(t, version.Fourth, 1), newCopy(t, version.Fourth, 1), "0"
	lost.clock += 3e8
	for _, k := range []*redisStream{lost, rival} {
		k.recover(0)
		k.add(0)
		if k == rival {
			k.startAgain(&cursor)
		}
		k.expectAll(k.drain(&cursor, 1))
	}
}

// pageThroughRecoveries ends each region's epoch at its very last write, after a follower's first page.
func (k *redisStream) pageThroughRecoveries(count int) {
	cursor := "0"
	got := k.follow(&cursor, fmt.Sprint(" COUNT ", count))
	for region := range hlc.Regions {
		k.recover(region)
	}
	k.expectAll(append(got, k.drain(&cursor, count)...))
}

func TestAPagingFollowerRepeatsNothingAfterARecoveryThatLosesNothing(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		k := newCopy(t, version.Fourth, 1)
		for range 12 {
			k.clock += hlc.Timestamp(random.Int64N(1 << random.IntN(41)))
			k.add(random.IntN(hlc.Regions))
		}
		k.pageThroughRecoveries(1 + random.IntN(6))
	}
}

// addOverYears ends with every stream shown nearly up to the present, as when all regions are in touch.
func (k *redisStream) addOverYears(random *rand.Rand) {
	for range 12 {
		k.clock += hlc.Timestamp(random.Int64N(1 << 46))
		if origin := random.IntN(hlc.Regions + 1); origin < hlc.Regions {
			k.add(origin)
		} else {
			agreed := k.entry(cell.Strong)
			k.show(0, k.clock, agreed)
		}
	}
	for region := range k.history.Streams {
		stream := &k.history.Streams[region]
		stream.Shown = max(stream.Shown, k.clock-hlc.Timestamp(random.IntN(1e6)))
	}
}

func TestAFollowerThatPagesYearsBehindRepeatsNothingAfterARecovery(t *testing.T) {
	for seed := range uint64(300) {
		random, k := rand.New(rand.NewPCG(seed, 1)), newCopy(t, version.Fourth, 1)
		k.addOverYears(random)
		k.pageThroughRecoveries(1 + random.IntN(12))
	}
}

// One region's entries arrive years late, behind positions that have been raised to fit the text.
func TestAFollowerThatPagesYearsBehindGetsLateEntries(t *testing.T) {
	for seed := range uint64(300) {
		random, k, cursor := rand.New(rand.NewPCG(seed, 2)), newCopy(t, version.Fourth, 1), "0"
		k.addOverYears(random)
		k.clock += hlc.Timestamp(random.Int64N(1 << random.IntN(46)))
		late := k.entry(2)
		lateAt := k.clock
		for range 6 {
			k.clock += hlc.Timestamp(random.Int64N(1 << 46))
			k.add(random.IntN(2))
		}
		got := k.follow(&cursor, fmt.Sprint(" COUNT ", 10+random.IntN(8)))
		k.show(2, lateAt, late)
		got = append(got, k.drain(&cursor, 1+random.IntN(3))...)
		all := idsIn(k.read("XRANGE k - +"))
		slices.SortFunc(got, func(a, b string) int { return slices.Index(all, a) - slices.Index(all, b) })
		k.expectAll(got)
	}
}

// Two of the regions have been out of touch for as long. The cursor's text must round its reach, which then passes the epoch's end.
func TestAFollowerWhoseTimesAreYearsApartIsRefusedAfterARecovery(t *testing.T) {
	const year = 365 * 24 * 60 * 60 * 1e6
	k := newCopy(t, version.Fourth, 1)
	agreed := k.entry(cell.Strong)
	k.show(0, k.clock, agreed)
	for _, region := range []int{0, 0, 1, 2} {
		k.clock += year
		k.add(region)
	}
	cursor := "0"
	k.follow(&cursor, " COUNT 2")
	for region := range hlc.Regions {
		k.recover(region)
	}
	k.startAgain(&cursor)
	k.expectAll(k.drain(&cursor, 2))
}

func TestACursorOfAQuietStreamOutlastsAnyNumberOfRecoveries(t *testing.T) {
	const remembered = 33
	k, cursor := newCopy(t, version.Fourth, 1), "0"
	k.add(0)
	var got []string
	for range 300 {
		got = append(got, k.follow(&cursor, "")...)
		k.recover(0)
		if stream := &k.history.Streams[0]; len(stream.Epochs) > remembered {
			stream.Epochs, stream.Forgotten = stream.Epochs[1:], stream.Forgotten+1
		}
	}
	k.expectAll(got)
}
