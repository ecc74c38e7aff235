package agreed

import (
	"encoding/binary"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A strong request brings only its own key's weaker writes. So the agreed state can have a price, and lack the listing
// that was written before it. A transaction on both would show an effect without its cause, unless its offers bring the listing.
//
// From version.Sixth, a transaction on several keys therefore says how far its offers reach, and runs only if each key
// is covered up to the pasts of the others. replica/coverage.go sees to it that this is usually so, and always comes to be.

// Coverage says which weaker writes to a transaction's keys are in its offers, or else in the agreed state.
type Coverage struct {
	// Shown is a past. Every write whose vector is within it is covered.
	Shown hlc.Vector
	Keys  []CoveredKey
	Retry Retry
}

// Retry tells the leader what a transaction will do if it falls short. The log takes no notice of it.
type Retry struct {
	// Call is the same in all of the transaction's attempts, and seldom in another's.
	Call uint64
	// Within is for how long it may still be offered again.
	Within time.Duration
	// Repeated means that it has fallen short before.
	Repeated bool
}

func (retry Retry) encode(w *wire.Writer) {
	w.Uint(retry.Call)
	w.Uint(uint64(max(retry.Within, 0).Milliseconds()))
	w.Bool(retry.Repeated)
}

func decodeRetry(r *wire.Reader) Retry {
	return Retry{r.Uint(), time.Duration(r.Uint()) * time.Millisecond, r.Bool()}
}

// CoveredKey adds that all of a key's writes are covered which each origin stamped up to Through, whatever they depend on.
type CoveredKey struct {
	Key     []byte
	Through hlc.Vector
}

// Covers reports whether one of its keys has every write that some past depends on.
func (c *Coverage) Covers(covered CoveredKey, past hlc.Vector) bool {
	return past.Within(c.Shown) || past.Within(covered.Through)
}

// Before returns the command that runs one from OtherOffers.Before, if its keys are covered.
func (c *Coverage) Before(several []byte) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, c.Size()+len(several))}
	w.Byte(coveredCommand)
	w.Vector(c.Shown)
	c.Retry.encode(&w)
	w.Count(len(c.Keys))
	for _, covered := range c.Keys {
		w.Blob(covered.Key)
		encodeThrough(&w, covered.Through)
	}
	w.Raw(several[1:])
	return w.Bytes
}

// Size bounds what Before adds to a command.
func (c *Coverage) Size() int {
	const mostNumberBytes = binary.MaxVarintLen64
	size := (hlc.Regions + 4) * mostNumberBytes
	for _, covered := range c.Keys {
		size += len(covered.Key) + mostNumberBytes + throughBytes
	}
	return size
}

// A Through has a fixed size, so that it can be raised in place.
const throughBytes = hlc.Regions * 8

func encodeThrough(w *wire.Writer, through hlc.Vector) {
	for _, stamp := range through {
		w.Stamp(stamp)
	}
}

func decodeThrough(r *wire.Reader) hlc.Vector { return hlc.Vector{r.Stamp(), r.Stamp(), r.Stamp()} }

// eachCovered reads a coverage, and returns all of it but its keys. It visits each with the bytes of its Through.
func eachCovered(r *wire.Reader, visit func(key, through []byte)) (shown hlc.Vector, retry Retry) {
	shown, retry = r.Vector(), decodeRetry(r)
	for keys := r.Count(); keys > 0 && r.Err() == nil; keys-- {
		if key, through := r.Blob(), r.Take(throughBytes); r.Err() == nil {
			visit(key, through)
		}
	}
	return shown, retry
}

func skipCoverage(r *wire.Reader) { eachCovered(r, func(_, _ []byte) {}) }

// RaiseCoverage replaces each Through in an encoded command, if it has a coverage.
func RaiseCoverage(encoded []byte, raise func(CoveredKey) hlc.Vector) {
	if r := wire.NewReader(encoded); r.Byte() == coveredCommand {
		eachCovered(r, func(key, through []byte) {
			raised := raise(CoveredKey{key, decodeThrough(wire.NewReader(through))})
			encodeThrough(&wire.Writer{Bytes: through[:0]}, raised)
		})
	}
}

// KeysOf visits those of an encoded strong operation, and reports whether it has fallen short before.
func KeysOf(encoded []byte, visit func(key []byte)) (repeated bool) {
	switch r := wire.NewReader(encoded); r.Byte() {
	case coveredCommand:
		_, retry := eachCovered(r, func(key, _ []byte) { visit(key) })
		return retry.Repeated
	case executeCommand:
		skipToOffered(r)
		visit(cell.KeyOf(r))
	}
	return false
}

// Owed returns, for each key of a coverage, the join of the others' agreed pasts.
func (m *Machine) Owed(c *Coverage) []hlc.Vector {
	pasts := make([]hlc.Vector, len(c.Keys))
	for index, covered := range c.Keys {
		pasts[index] = m.table.Record(covered.Key).Vector()
	}
	return hlc.JoinOthers(pasts)
}

// applyCovered judges the coverage before any offer is merged, so that a transaction which falls short raises no past
// for another to fall short of. The offers cover each other's pasts, since a region took them all at one moment.
func (m *Machine) applyCovered(r *wire.Reader) error {
	if m.outcome.Deferred = m.effort.Spent(); m.outcome.Deferred {
		r.Rest()
		return nil
	}
	var c Coverage
	c.Shown, c.Retry = eachCovered(r, func(key, through []byte) {
		c.Keys = append(c.Keys, CoveredKey{key, decodeThrough(wire.NewReader(through))})
	})
	others := r.Blob()
	var read hlc.Vector
	for index, owed := range m.Owed(&c) {
		read.Raise(&owed)
		if !c.Covers(m.WithKept(c.Keys[index]), owed) {
			m.outcome.Uncovered = true
			m.kept.begin(c.Keys[index].Key, m.clock)
		}
	}
	if m.OnCoverage != nil {
		operation := *r
		m.OnCoverage(decodeBarrier(&operation).Region, &c, !m.outcome.Uncovered)
	}
	if m.outcome.Uncovered {
		r.Rest()
		return nil
	}
	err := m.applyExecute(r, others, &read)
	if m.outcome.merged() {
		m.kept.raise(c.Keys, read, m.clock)
	}
	return err
}
