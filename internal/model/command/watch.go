package command

import (
	"encoding/base64"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Watch is a transaction's condition that a key has not changed.
type Watch struct {
	Key []byte
	// State is the text of a WatchState. It is empty if the key could not be read, and then counts as changed.
	State []byte
}

// WatchState is what GETWATCH saw of a key. agreed/watch.go says how it is compared.
// A client may hold it, and can mislead only its own transaction by changing it.
type WatchState struct {
	// History names the strong log's latest recovery that may have lost entries.
	History uint64
	// Settled is the time up to which the region had every write, and Shown the past of its copy of the key.
	Settled hlc.Timestamp
	Shown   hlc.Vector
	// Written has a time for each region's log and for the strong one. Any later write to the key is stamped above it.
	Written [hlc.Regions + 1]hlc.Timestamp
	// Content is a hash of all that a reader could find in the key.
	Content [16]byte
}

// Text returns the state in a form that is printable and URL-safe.
func (s *WatchState) Text() []byte {
	var w wire.Writer
	w.Uint(s.History)
	w.Stamp(s.Settled)
	w.Vector(s.Shown)
	for _, stamp := range s.Written {
		w.Stamp(stamp)
	}
	w.Raw(s.Content[:])
	return base64.RawURLEncoding.AppendEncode(nil, w.Bytes)
}

// ParseWatchState is the reverse of Text.
func ParseWatchState(text []byte) (s WatchState, ok bool) {
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	r := wire.NewReader(encoded)
	s.History = r.Uint()
	s.Settled = r.Stamp()
	s.Shown = r.Vector()
	for origin := range s.Written {
		s.Written[origin] = r.Stamp()
	}
	copy(s.Content[:], r.Take(len(s.Content)))
	return s, err == nil && r.Err() == nil && !r.More()
}
