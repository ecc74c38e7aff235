package topology

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Every write is compared with the change feed's prefixes, and every checkpoint stores them.
const (
	MaxFeedPrefixes    = 64
	MaxFeedPrefixBytes = 256
)

// AddFeed turns the change feed on for a prefix.
func (m *Map) AddFeed(prefix string) error {
	err := prefixes.Set{prefix}.Check()
	place, present := slices.BinarySearch(m.Feed, prefix)
	switch {
	case err != nil || present:
		return err
	case len(prefix) > MaxFeedPrefixBytes || !utf8.ValidString(prefix):
		return fmt.Errorf("a prefix must be UTF-8 text of at most %d bytes", MaxFeedPrefixBytes)
	case len(m.Feed) == MaxFeedPrefixes:
		return fmt.Errorf("the feed has %d prefixes, which is the limit; use fewer and shorter ones", len(m.Feed))
	}
	m.Feed = slices.Insert(m.Feed, place, prefix)
	return nil
}

// RemoveFeed takes a prefix off the change feed's list, if it is there.
func (m *Map) RemoveFeed(prefix string) {
	m.Feed = slices.DeleteFunc(m.Feed, func(listed string) bool { return listed == prefix })
}

// EncodeFeed writes the change feed's prefixes.
func EncodeFeed(w *wire.Writer, feed prefixes.Set) {
	w.Count(len(feed))
	for _, prefix := range feed {
		w.String(prefix)
	}
}

// DecodeFeed reads what EncodeFeed wrote.
func DecodeFeed(r *wire.Reader) (feed prefixes.Set) {
	for range r.Count() {
		feed = append(feed, string(r.Blob()))
	}
	return feed
}
