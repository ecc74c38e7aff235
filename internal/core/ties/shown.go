package ties

import (
	"slices"
	"sort"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// A replica notes which ties its region shows, or each bundle of a busy key would go through all that have not ended.
// Those notes are its own, and no command's outcome depends on them.
//
// A note has the past in which the tie shows. The vector of the region's copy of a key cannot stand for that: a
// concurrent weaker write may have covered the transaction's, and the key is then in no bundle.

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

// BindsThrough is Binds for the ties that were made up to a time.
func (g *Graph) BindsThrough(name []byte, through hlc.Timestamp) bool {
	if !g.Binds(name) {
		return false
	}
	tied := g.byName[string(name)]
	unshown := sort.Search(len(tied.ties), func(index int) bool { return tied.ties[index].made > tied.shown })
	return tied.ties[unshown].made <= through
}

// ShownIn returns a past in which the region shows the whole of each of a key's ties that it is noted to show.
func (g *Graph) ShownIn(name []byte) hlc.Vector {
	if !g.Has(name) {
		return hlc.Vector{}
	}
	return g.byName[string(name)].shownIn
}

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

// NoteShown says that the region shows, within a past, all that the group's keys held when it was found.
func (g Group) NoteShown(past hlc.Vector) {
	for _, tied := range g.keys {
		tied.shown = max(tied.shown, g.through)
		tied.shownIn.Raise(&past)
	}
}

// ForgetShown is for when the region's copy may have gone back.
func (g *Graph) ForgetShown() {
	for _, tied := range g.byName {
		tied.shown = 0
		tied.shownIn = hlc.Vector{}
	}
}

// ShownThrough returns the last of the leading ties that the region shows, or zero, and a past in which it shows them.
func (g *Graph) ShownThrough() (through hlc.Timestamp, past hlc.Vector) {
	for _, each := range g.inOrder {
		if !each.shown() {
			break
		}
		through = each.made
		past.Raise(&each.keys[0].shownIn)
	}
	return through, past
}

// Unshown visits one key of each tie up to a time that the region may not show, until visit returns false.
func (g *Graph) Unshown(through hlc.Timestamp, visit func(name []byte) bool) {
	for _, each := range g.inOrder {
		if each.made > through || !each.shown() && !visit(each.keys[0].name) {
			return
		}
	}
}
