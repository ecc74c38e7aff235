// Package ties keeps weaker readers from seeing half of a transaction on several keys.
//
// Anyone may publish any agreed key at any time, and what they publish is its present state. So such a transaction
// leaves a tie between its keys, those that it only read included, and these rules hold:
//
//  1. Whoever publishes a key also publishes all that are joined to it by ties which its region may not show yet. They
//     go as a bundle: one record of the stream, with one vector, which no frontier, span, copy or purge can part.
//     The bundle depends on the region's copies of the keys that it leaves out for lacking nothing. Until the ties
//     end, every later publication of any of the keys depends on the bundle, and so does every strong reply.
//  2. A region that shows every tie up to a point ends them, by a command that passes the barrier and adds the region's
//     past to their keys' vectors. A region that is behind then waits for that past before it publishes any of them.
//  3. Tied keys together stay small enough for one record. A command that could pass that waits for ties to end.
//
// So every record that has any of a transaction's effects either has them all, or depends on one that has.
// The agreed state holds the Graph (agreed/ties.go), and replicas act on it (replica/bundle.go, replica/untie.go).
package ties

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Bounds for rule 3. One command adds little more than command.MaxKeptBytes, which leaves a bundle within command.MaxDeltaBytes.
const (
	// mostBytesInOne bounds what the keys of one transaction may hold together, tombstones included.
	mostBytesInOne = command.MaxCollectionBytes
	// No tie is made past mostBytesToTie or mostLinks, which leaves room for the commands on single keys.
	mostBytesToTie = 24 << 20
	mostLinks      = 1 << 16
	mostBytes      = 40 << 20
	// keyBytes is counted for each key, beside its name and its cells.
	keyBytes = 64
)

// Graph is a shard's ties that have not ended. Its zero value has none.
type Graph struct {
	inOrder []*tie
	byName  map[string]*key
	// links counts the keys of all ties, and bytes what the distinct ones hold.
	links, bytes int
}

type tie struct {
	made hlc.Timestamp
	keys []*key
}

type key struct {
	name  []byte
	ties  []*tie // in order
	bytes int
	// These are no part of the agreed state. This replica's region shows the key's ties up to shown, within shownIn.
	shown   hlc.Timestamp
	shownIn hlc.Vector
}

// Member is a key, with the size of its cells.
type Member struct {
	Name  []byte
	Bytes int
}

func (m Member) weight() int { return keyBytes + len(m.Name) + m.Bytes }

// Empty reports whether there are no ties.
func (g *Graph) Empty() bool { return len(g.inOrder) == 0 }

// Len returns how many ties there are.
func (g *Graph) Len() int { return len(g.inOrder) }

// Has reports whether a key is tied.
func (g *Graph) Has(name []byte) bool { return !g.Empty() && g.byName[string(name)] != nil }

// TooLarge reports whether some keys cannot be tied at their present sizes, however few other ties there are.
func TooLarge(members []Member) bool {
	bytes := 0
	for _, member := range members {
		bytes += member.Bytes
	}
	return bytes > mostBytesInOne
}

// Admits reports whether there is room to tie some keys.
func (g *Graph) Admits(members []Member) bool {
	bytes := g.bytes
	for _, member := range members {
		if !g.Has(member.Name) {
			bytes += member.weight()
		}
	}
	return bytes <= mostBytesToTie && g.links+len(members) <= mostLinks
}

// MayGrow reports whether a key may gain so many bytes, and then be written once.
func (g *Graph) MayGrow(name []byte, bytes int) bool {
	return g.bytes+bytes <= mostBytes || !g.Has(name)
}

// Resize notes the size that a key has now, if it is tied.
func (g *Graph) Resize(member Member) {
	if g.Has(member.Name) {
		tied := g.byName[string(member.Name)]
		g.bytes += member.weight() - tied.bytes
		tied.bytes = member.weight()
	}
}

// Tie joins distinct keys, at a time later than that of any other tie.
func (g *Graph) Tie(made hlc.Timestamp, members []Member) {
	if g.byName == nil {
		g.byName = map[string]*key{}
	}
	added := &tie{made: made, keys: make([]*key, len(members))}
	g.inOrder = append(g.inOrder, added)
	g.links += len(members)
	for index, member := range members {
		tied := g.byName[string(member.Name)]
		if tied == nil {
			tied = &key{name: slices.Clone(member.Name)}
			g.byName[string(member.Name)] = tied
		}
		tied.ties = append(tied.ties, added)
		added.keys[index] = tied
		g.Resize(member)
	}
}

// End ends the ties up to a time, in order, while more says so. It first visits each of their keys once.
func (g *Graph) End(through hlc.Timestamp, more func() bool, visit func(name []byte)) {
	visited := map[*key]bool{}
	for !g.Empty() && g.inOrder[0].made <= through && more() {
		ended := g.inOrder[0]
		g.inOrder[0] = nil
		g.inOrder = g.inOrder[1:]
		g.links -= len(ended.keys)
		for _, tied := range ended.keys {
			if !visited[tied] {
				visited[tied] = true
				visit(tied.name)
			}
			g.release(tied)
		}
	}
	if g.Empty() {
		*g = Graph{} // a map never shrinks
	}
}

// release takes a key's first tie from it.
func (g *Graph) release(tied *key) {
	tied.ties[0] = nil
	if tied.ties = tied.ties[1:]; len(tied.ties) == 0 {
		g.bytes -= tied.bytes
		delete(g.byName, string(tied.name))
	}
}

// Keys visits those of the ties up to a time, some more than once, until visit returns false.
func (g *Graph) Keys(through hlc.Timestamp, visit func(name []byte) bool) {
	for _, each := range g.inOrder {
		if each.made > through || slices.ContainsFunc(each.keys, func(tied *key) bool { return !visit(tied.name) }) {
			return
		}
	}
}

// Encode writes the graph. Each key's name and size come at its first use, and its number at any other.
func (g *Graph) Encode(w *wire.Writer) {
	numbers := make(map[*key]uint64, len(g.byName))
	w.Count(len(g.inOrder))
	for _, each := range g.inOrder {
		w.Stamp(each.made)
		w.Count(len(each.keys))
		for _, tied := range each.keys {
			if w.Uint(numbers[tied]); numbers[tied] == 0 {
				numbers[tied] = uint64(len(numbers) + 1)
				w.Blob(tied.name)
				w.Uint(uint64(tied.bytes - keyBytes - len(tied.name)))
			}
		}
	}
}

// Decode reads what Encode wrote.
func Decode(r *wire.Reader) (g Graph) {
	var known, members []Member
	for ties := r.Count(); ties > 0 && r.Err() == nil; ties-- {
		made := r.Stamp()
		members = members[:0]
		for keys := r.Count(); keys > 0 && r.Err() == nil; keys-- {
			number := r.Uint()
			if number == 0 {
				known = append(known, Member{r.Blob(), int(r.Uint())})
				number = uint64(len(known))
			}
			if number > uint64(len(known)) {
				r.Fail()
				return Graph{}
			}
			members = append(members, known[number-1])
		}
		g.Tie(made, members)
	}
	return g
}
