// Package prefixes names sets of keys by how they begin, for rights, strong-only keys and the change feed.
package prefixes

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// EveryKey is the prefix that all keys have.
const EveryKey = "*"

// Set is the keys that begin with any of its strings.
type Set []string

// Cover reports whether key is in the set.
func (s Set) Cover(key []byte) bool {
	for _, prefix := range s {
		if prefix == EveryKey || (len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix) {
			return true
		}
	}
	return false
}

// Check refuses what was probably meant as a pattern, and would match nothing.
func (s Set) Check() error {
	index := slices.IndexFunc(s, func(prefix string) bool {
		return prefix == "" || (prefix != EveryKey && strings.HasSuffix(prefix, "*"))
	})
	if index >= 0 {
		return fmt.Errorf(`%q is not a prefix; write the start of a key, such as "cart:", or "*" for every key`,
			s[index])
	}
	return nil
}

// Within returns the beginnings of those of the set's keys that begin with start. No byte in them is special.
func (s Set) Within(start []byte) (beginnings [][]byte) {
	if s.Cover(start) {
		return [][]byte{start}
	}
	for _, prefix := range s {
		if strings.HasPrefix(prefix, string(start)) {
			beginnings = append(beginnings, []byte(prefix))
		}
	}
	return beginnings
}

// OfPattern returns what all the keys that match a pattern of Redis's begin with.
func OfPattern(pattern []byte) []byte {
	var start []byte
	for ; len(pattern) > 0 && !bytes.ContainsAny(pattern[:1], "*?["); pattern = pattern[1:] {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		}
		start = append(start, pattern[0])
	}
	return start
}
