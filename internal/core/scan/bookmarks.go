package scan

import (
	"math/rand/v2"
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// mostBookmarks bounds one replica's. Past it, whichever user has the most loses their oldest.
const mostBookmarks = 1024

// Bookmark is how far one scan has come in a shard.
type Bookmark struct {
	Table []byte // the prefix of the rows that it is reading
	Place string
	User  string
	// Folding means that spans lay over those rows when the scan began.
	Folding bool

	number, previous uint64
}

// Bookmarks holds the latest two of each scan, so that a client whose reply was
// lost can ask again, and a quick scan does not push out a slow one's.
type Bookmarks struct{ byAge []Bookmark }

// Find returns the bookmark with a number.
func (b *Bookmarks) Find(number uint64) (Bookmark, bool) {
	if index := slices.IndexFunc(b.byAge, func(kept Bookmark) bool { return kept.number == number }); index >= 0 {
		return b.byAge[index], true
	}
	return Bookmark{}, false
}

// Advance keeps a bookmark that has moved on, and returns its new number. That is
// random, so that one from before a restart or from another leader finds nothing.
func (b *Bookmarks) Advance(moved Bookmark, region hlc.Region, random *rand.Rand) uint64 {
	b.byAge = slices.DeleteFunc(b.byAge, func(kept Bookmark) bool { return kept.number == moved.previous })
	if len(b.byAge) == mostBookmarks {
		b.forgetOne()
	}
	moved.previous = moved.number
	moved.number = b.unusedNumber(region, random)
	b.byAge = append(b.byAge, moved)
	return moved.number
}

// forgetOne goes by user, or one who abandoned scans could send everyone else's back to the start of the shard for ever.
func (b *Bookmarks) forgetOne() {
	held, most := map[string]int{}, 0
	for _, kept := range b.byAge {
		held[kept.User]++
		most = max(most, held[kept.User])
	}
	oldest := slices.IndexFunc(b.byAge, func(kept Bookmark) bool { return held[kept.User] == most })
	b.byAge = slices.Delete(b.byAge, oldest, oldest+1)
}

// unusedNumber never gives two scans the same number, or one would go on from the other's place and miss keys.
func (b *Bookmarks) unusedNumber(region hlc.Region, random *rand.Rand) uint64 {
	for {
		number := (1+random.Uint64N(command.Bookmarks/hlc.Regions-1))*hlc.Regions + uint64(region)
		if _, taken := b.Find(number); !taken {
			return number
		}
	}
}

// RegionOf returns the region that gave out a bookmark's number.
func RegionOf(number uint64) hlc.Region { return hlc.Region(number % hlc.Regions) }
