package scan

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/command"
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
				if Matches([]byte(test.pattern), []byte(key)) != want {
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
