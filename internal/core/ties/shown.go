package ties

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A replica notes which ties its region shows, or each bundle of a busy key would go through all that have not ended.
// Those notes are its own, and no command's outcome depends on them. Once a tie shows, the vectors of the region's
// copies of its keys stand for it.

// Group is some keys that must be published together.
type Group struct {
	keys []*key
	// through is the latest tie that there was when it was found.
	through hlc.Timestamp
}

func (k *key) hasUnshown() bool { return k.ties[len(k.ties)-1].made > k.shown }

// shown may ask any of the keys, since they were all in the first group that had the tie.
func (t *tie) shown() bool { return t.made <= t.keys[0].shown }

// Binds reports whether a key has a tie that the region may not show.
func (g *Graph) Binds(name []byte) bool { return g.Has(name) && g.byName[string(name)].hasUnshown() }

// GroupOf returns a key that Binds, and all that are joined to it by such ties.
func (g *Graph) GroupOf(name []byte) Group {
	first := g.byName[string(name)]
	keys, found := []*key{first}, map[*key]bool{first: true}
	passed := map[*tie]bool{}
	for index := 0; index < len(keys); index++ {
		for _, each := range slices.Backward(keys[index].ties) {
			if each.made <= keys[index].shown {
				break
			}
			if passed[each] {
				continue
			}
			passed[each] = true
			for _, other := range each.keys {
				if !found[other] {
					found[other] = true
					keys = append(keys, other)
				}
			}
		}
	}
	return Group{keys, g.inOrder[len(g.inOrder)-1].made}
}

// Names visits the group's keys.
func (g Group) Names(visit func(name []byte) bool) {
	for _, tied := range g.keys {
		if !visit(tied.name) {
			return
		}
	}
}

// NoteShown says that the region shows all that the group's keys held when it was found.
func (g Group) NoteShown() {
	for _, tied := range g.keys {
		tied.shown = max(tied.shown, g.through)
	}
}

// ForgetShown is for when the region's copy may have gone back.
func (g *Graph) ForgetShown() {
	for _, tied := range g.byName {
		tied.shown = 0
	}
}

// ShownThrough returns the last of the leading ties that the region shows, or zero.
func (g *Graph) ShownThrough() (through hlc.Timestamp) {
	for _, each := range g.inOrder {
		if !each.shown() {
			break
		}
		through = each.made
	}
	return through
}

// Unshown visits one key of each tie up to a time that the region may not show, until visit returns false.
func (g *Graph) Unshown(through hlc.Timestamp, visit func(name []byte) bool) {
	for _, each := range g.inOrder {
		if each.made > through || !each.shown() && !visit(each.keys[0].name) {
			return
		}
	}
}
