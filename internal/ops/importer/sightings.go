package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quayside/tidemark/internal/sys/durable"
)

// sighting says when the source last gave a key: in which run, by its random number, and in which of that run's groups.
type sighting struct{ run, group uint64 }

// sightings has every key that any run may have written, so that a later one can find those that have left the source.
// They are on disk, since a source may have more keys than this machine has memory.
type sightings struct{ store *pebble.DB }

// errorsOnly keeps Pebble's news out of the import's report.
type errorsOnly struct{ pebble.Logger }

func (errorsOnly) Infof(string, ...any) {}

func openSightings(folder string) (s sightings, err error) {
	if err = durable.MakePrivateFolder(folder); err == nil {
		s.store, err = pebble.Open(folder, &pebble.Options{Logger: errorsOnly{pebble.DefaultLogger}})
	}
	if err != nil {
		return s, fmt.Errorf("opening the list of keys in %s: %w", folder, err)
	}
	return s, nil
}

// note returns once the keys are on disk.
func (s sightings) note(keys []string, at sighting) error {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.run), at.group)
	batch := s.store.NewBatch()
	defer batch.Close()
	for _, key := range keys {
		if err := batch.Set([]byte(key), value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

// chosen yields some of the keys, in order, and at most batchKeys at a time.
func (s sightings) chosen(choose func(key string, at sighting) bool) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		rows, err := s.store.NewIter(nil)
		if err != nil {
			yield(nil, err)
			return
		}
		var keys []string
		for rows.First(); rows.Valid(); rows.Next() {
			at := sighting{binary.BigEndian.Uint64(rows.Value()), binary.BigEndian.Uint64(rows.Value()[8:])}
			if key := string(rows.Key()); choose(key, at) {
				keys = append(keys, key)
			}
			if len(keys) == batchKeys {
				if !yield(keys, nil) {
					rows.Close()
					return
				}
				keys = nil
			}
		}
		yield(keys, errors.Join(rows.Error(), rows.Close()))
	}
}

// close may be repeated.
func (s *sightings) close() (err error) {
	if s.store != nil {
		err = s.store.Close()
	}
	s.store = nil
	return err
}
