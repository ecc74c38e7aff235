// Package record owns a key as export and import see it, and the line of JSON that stands for one.
package record

import (
	"slices"
	"strings"
)

// Type is what Redis's TYPE calls a key.
type Type string

// The types that can be carried.
const (
	String    Type = "string"
	Hash      Type = "hash"
	Stream    Type = "stream"
	Set       Type = "set"
	SortedSet Type = "zset"
)

// Record is all of one key.
type Record struct {
	Key  string
	Type Type
	// Elements is never empty, and a string has just one. Their order matters only in a stream.
	Elements []Element
	// IDs has the id of each of a stream's entries. Only an export sets it.
	IDs []string
	// Deadline is in milliseconds from 1970, or zero for none.
	Deadline int64
}

// Element is, by its key's type: the value; a field and its value; an entry's fields and values in turn; a member;
// or a member and its score.
type Element []string

// wordBytes is about what a word takes in memory, besides its text.
const wordBytes = 48

// Size returns about how much memory the record takes.
func (r *Record) Size() int64 {
	size := len(r.Key)
	for _, element := range r.Elements {
		for _, word := range element {
			size += wordBytes + len(word)
		}
	}
	return int64(size)
}

// Selection is the prefixes of the keys to carry. An empty one takes every key.
type Selection []string

// Includes reports whether a key is to be carried.
func (s Selection) Includes(key string) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}
