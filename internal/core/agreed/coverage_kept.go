package agreed

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Where transactions from several regions share a busy weaker key, each raises the pasts beyond what the next one's
// region has received. But it has also merged that key's writes up to there. So the log keeps how far the offers
// have reached, and a later transaction need not bring those writes again.
//
//   - Only Through is kept. It speaks of each origin by itself, so the join of two is as true as each.
//   - It is kept only once the offers have been merged.
//   - It is kept only as far as the keys' agreed pasts, which the barrier has seen to be in two regions. A region that
//     loses writes therefore stamps its next above it. All is forgotten, too, at any sign of such a loss.

// mostKeptKeys bounds what a checkpoint's header has of them. A key that is left out only falls short more often.
const mostKeptKeys = 128

// keptCoverage has the keys on which transactions have lately fallen short, in order.
type keptCoverage []keptKey

// keptKey says that the agreed state has all of a key's weaker writes that each origin stamped up to Through.
type keptKey struct {
	CoveredKey
	usedAt hlc.Timestamp
}

func (k keptCoverage) find(key []byte) (place int, found bool) {
	return slices.BinarySearchFunc(k, key, func(kept keptKey, key []byte) int { return bytes.Compare(kept.Key, key) })
}

// begin keeps a key's coverage from now on, if need be in place of the one that was used longest ago.
func (k *keptCoverage) begin(key []byte, now hlc.Timestamp) {
	if _, found := k.find(key); found {
		return
	}
	if len(*k) == mostKeptKeys {
		oldest, _ := k.find(slices.MinFunc(*k, func(a, b keptKey) int { return cmp.Compare(a.usedAt, b.usedAt) }).Key)
		*k = slices.Delete(*k, oldest, oldest+1)
	}
	place, _ := k.find(key)
	*k = slices.Insert(*k, place, keptKey{CoveredKey{Key: bytes.Clone(key)}, now})
}

// raise takes the coverage of offers that have been merged, as far as their keys' pasts.
func (k keptCoverage) raise(merged []CoveredKey, pasts hlc.Vector, now hlc.Timestamp) {
	for _, covered := range merged {
		if place, found := k.find(covered.Key); found {
			k[place].Through = k[place].Through.Join(covered.Through.Meet(pasts))
			k[place].usedAt = now
		}
	}
}

// WithKept adds to a key's coverage what the agreed state is known to have already.
func (m *Machine) WithKept(covered CoveredKey) CoveredKey {
	if place, found := m.kept.find(covered.Key); found {
		covered.Through = covered.Through.Join(m.kept[place].Through)
	}
	return covered
}

func (k keptCoverage) encode(w *wire.Writer) {
	w.Count(len(k))
	for _, kept := range k {
		w.Blob(kept.Key)
		w.Vector(kept.Through)
		w.Stamp(kept.usedAt)
	}
}

func decodeKeptCoverage(r *wire.Reader) (k keptCoverage) {
	for count := r.Count(); count > 0 && r.Err() == nil; count-- {
		k = append(k, keptKey{CoveredKey{bytes.Clone(r.Blob()), r.Vector()}, r.Stamp()})
	}
	return k
}
