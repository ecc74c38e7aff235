package topology

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Release is an operator's word that the other regions are not to wait for a shard that has stopped in one.
// It ends by itself, once the shard's stream from that region has come as far as At.
type Release struct {
	Shard  ShardID       `json:"shard"`
	Region hlc.Region    `json:"region"`
	At     hlc.Timestamp `json:"at"`
}

// Release records a release in place of any earlier one of the same stream, which bounds them.
func (m *Map) Release(release Release) {
	m.Releases = slices.DeleteFunc(m.Releases, func(earlier Release) bool {
		return earlier.Shard == release.Shard && earlier.Region == release.Region
	})
	m.Releases = append(m.Releases, release)
}

// ReleasedAt returns when a shard's stream from a region was last released, or zero.
func (m *Map) ReleasedAt(shard ShardID, region hlc.Region) hlc.Timestamp {
	for _, release := range m.Releases {
		if release.Shard == shard && release.Region == region {
			return release.At
		}
	}
	return 0
}

func encodeReleases(w *wire.Writer, releases []Release) {
	w.Count(len(releases))
	for _, release := range releases {
		w.Uint(uint64(release.Shard))
		w.Byte(byte(release.Region))
		w.Stamp(release.At)
	}
}

func decodeReleases(r *wire.Reader) (releases []Release) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		releases = append(releases, Release{ShardID(r.Uint()), r.Region(), r.Stamp()})
	}
	return releases
}
