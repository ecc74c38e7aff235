package scan

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestMatches(t *testing.T) {
	for _, test := range []struct{ pattern, matching, others string }{
		{"*", "a a/b \xff", ""},
		{"h?llo", "hello h\xffllo", "hllo héllo"},
		{"a*b*c", "abc aXbYbZc abcc", "ab abcd"},
		{"h[ae]y", "hay hey", "hy hoy haey"},
		{"h[^e]y", "hay", "hey hy"},
		{"[c-a0-1]", "a b c 1", "d - 2"},
		{`\*[\]]\`, `*]\`, `a]\ *]`},
		{"a[bc", "ab", "a a[bc"},
		{strings.Repeat("a*", 400) + "b", "", strings.Repeat("a", 1000)},
	} {
		for want, keys := range map[bool]string{true: test.matching, false: test.others} {
			for key := range strings.FieldsSeq(keys) {
				if matched, _ := Matches([]byte(test.pattern), []byte(key)); matched != want {
					t.Errorf("%q against %q should be %v", test.pattern, key, want)
				}
			}
		}
	}
}

func TestAQuickScanLeavesASlowOneItsBookmark(t *testing.T) {
	var bookmarks Bookmarks
	random := rand.New(rand.NewPCG(1, 1))
	slow := bookmarks.Advance(Bookmark{Place: "slow"}, 2, random)
	var quick Bookmark
	for range 2 * mostBookmarks {
		previous, number := quick.number, bookmarks.Advance(quick, 2, random)
		if _, repeatable := bookmarks.Find(previous); previous != 0 && !repeatable || RegionOf(number) != 2 || number >= command.Bookmarks {
			t.Fatalf("bookmark %d followed %d", number, previous)
		}
		quick, _ = bookmarks.Find(number)
	}
	if found, _ := bookmarks.Find(slow); found.Place != "slow" {
		t.Error("the slow scan's bookmark is gone")
	}
	for range 2 * mostBookmarks {
		bookmarks.Advance(Bookmark{}, 2, random)
	}
	if len(bookmarks.byAge) > mostBookmarks {
		t.Errorf("abandoned scans left %d bookmarks", len(bookmarks.byAge))
	}
}

func TestOneUsersAbandonedScansLeaveAnotherItsBookmark(t *testing.T) {
	var bookmarks Bookmarks
	random := rand.New(rand.NewPCG(1, 1))
	other := bookmarks.Advance(Bookmark{User: "other"}, 0, random)
	for range 2 * mostBookmarks {
		bookmarks.Advance(Bookmark{User: "flooder"}, 0, random)
	}
	if _, found := bookmarks.Find(other); !found {
		t.Error("the other user's bookmark is gone")
	}
}

func TestTwoScansNeverShareABookmark(t *testing.T) {
	var bookmarks Bookmarks
	first := bookmarks.Advance(Bookmark{Place: "first"}, 0, rand.New(rand.NewPCG(1, 1)))
	second := bookmarks.Advance(Bookmark{Place: "second"}, 0, rand.New(rand.NewPCG(1, 1)))
	if first == second {
		t.Errorf("both have the number %d", first)
	}
}

// storedKeys returns a table of numbered keys that each have one cell.
func storedKeys(count int, prefix, name string, value []byte) table.Stored {
	var keys []string
	for number := range count {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, number))
	}
	return storedWith(keys, name, value)
}

func storedWith(names []string, name string, value []byte) table.Stored {
	store, batch := memory.New(), new(disk.Batch)
	space := disk.Space{Reader: store, Prefix: []byte("t")}
	keys := table.Open(space, table.NewCache(1<<20, table.Secrets{}, nil))
	parts := []cell.Part{{Name: name, Cell: cell.Cell{}.Set(cell.Author{Stamp: 1}, value)}}
	for _, key := range names {
		keys.Record([]byte(key)).Merge(parts, hlc.Vector{1})
	}
	store.Write(batch, keys.Checkpoint(batch))
	store.Sync(store.Unsynced())
	return table.Stored{Space: space}
}

func TestACostlyStepEndsEarlyAndTheScanMissesNothing(t *testing.T) {
	long := "cart:" + strings.Repeat("a", 1000)
	for name, test := range map[string]struct {
		keys, minSteps        int
		prefix, cell, pattern string
		valueBytes            int
	}{
		"backtracking": {keys: 100, minSteps: 5, prefix: long, pattern: "cart:*" + strings.Repeat("a", 500) + "00??"},
		"long class":   {keys: 20, minSteps: 5, prefix: long, pattern: "cart:*[" + strings.Repeat("0", 1000) + "]???"},
		"large values": {keys: 30, minSteps: 3, pattern: "*", valueBytes: command.MaxValueBytes},
		"collections":  {keys: 2000, minSteps: 4, cell: table.Fields + "f", pattern: "*"},
	} {
		stored := storedKeys(test.keys, test.prefix, test.cell, make([]byte, test.valueBytes))
		request := &command.Command{Number: mostExamined, Arguments: [][]byte{[]byte(test.pattern), nil}}
		steps, found := 0, 0
		for place := ""; steps == 0 || place != ""; steps++ {
			step := NewStep(request)
			step.Take(stored, place)
			place = step.Next
			found += step.found
		}
		if steps < test.minSteps || found != test.keys {
			t.Errorf("%s: %d steps found %d of %d keys", name, steps, found, test.keys)
		}
	}
}

func TestAnOrdinaryStepExaminesAllThatItIsAskedTo(t *testing.T) {
	step := NewStep(&command.Command{Number: mostExamined, Arguments: [][]byte{[]byte("cart:*7"), nil}})
	step.Take(storedKeys(mostExamined, "cart:", "", make([]byte, 200)), "")
	if step.Next != "" || step.found != mostExamined/10 {
		t.Errorf("the step found %d keys, and stopped at %q", step.found, step.Next)
	}
}

func TestAScanMissesNoKeyWithItsPrefixAndCountsNoOther(t *testing.T) {
	keys := []string{""}
	for index := 0; len(keys[index]) < 5; index++ {
		keys = append(keys, keys[index]+"\x00", keys[index]+"m", keys[index]+"\xff")
	}
	stored := storedWith(keys, "", []byte("v"))
	for _, prefix := range keys[:40] {
		want, steps, found := 0, 0, 0
		for _, key := range keys {
			if strings.HasPrefix(key, prefix) {
				want++
			}
		}
		for place := ""; steps == 0 || place != ""; steps++ {
			step := NewStep(&command.Command{Number: 1, Arguments: [][]byte{[]byte(prefix + "*"), nil}})
			step.Take(stored, place)
			place, found = step.Next, found+step.found
		}
		if found != want || steps != want {
			t.Errorf("%d steps found %d of the %d keys that start %q", steps, found, want, prefix)
		}
	}
}

// Rights are judged by a pattern's start, so that must be true of every match, and must not stop at a quoted byte.
func TestEveryMatchBeginsWithItsPatternsStart(t *testing.T) {
	if start := prefixes.OfPattern([]byte(`shop\[7\]:*`)); string(start) != "shop[7]:" {
		t.Errorf("the start is %q", start)
	}
	random := rand.New(rand.NewPCG(1, 0))
	word := func() (drawn []byte) {
		for range random.IntN(5) {
			drawn = append(drawn, `a*?[]\`[random.IntN(6)])
		}
		return drawn
	}
	for range 200_000 {
		pattern, key := word(), word()
		if matched, _ := Matches(pattern, key); matched && !bytes.HasPrefix(key, prefixes.OfPattern(pattern)) {
			t.Fatalf("%q matches %q, whose start is %q", key, pattern, prefixes.OfPattern(pattern))
		}
	}
}
