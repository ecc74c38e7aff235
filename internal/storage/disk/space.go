package disk

import "slices"

// Space is the rows of a store that share a prefix.
type Space struct {
	Reader
	Prefix []byte
}

// Sub returns the part of the space whose keys go on with name.
func (s Space) Sub(name ...byte) Space { return Space{s.Reader, s.Key(name)} }

// Key returns the store's key for a row of the space.
func (s Space) Key(name []byte) []byte { return slices.Concat(s.Prefix, name) }

// Span returns all of the space.
func (s Space) Span() Span { return Prefixed(s.Prefix) }
