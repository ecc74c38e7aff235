package topology

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// ShardRelease is an operator's word that the other regions are not to wait for a shard that has stopped in one.
// It ends by itself, once the shard's stream from that region has come as far as At.
type ShardRelease struct {
	Shard  ShardID       `json:"shard"`
	Region hlc.Region    `json:"region"`
	At     hlc.Timestamp `json:"at"`
}

// ReleaseShard records a release in place of any earlier one of the same stream, which bounds them.
func (m *Map) ReleaseShard(release ShardRelease) {
	m.ShardReleases = slices.DeleteFunc(m.ShardReleases, func(earlier ShardRelease) bool {
		return earlier.Shard == release.Shard && earlier.Region == release.Region
	})
	m.ShardReleases = append(m.ShardReleases, release)
}

// ShardReleasedAt returns when a shard's stream from a region was last released, or zero.
func (m *Map) ShardReleasedAt(shard ShardID, region hlc.Region) hlc.Timestamp {
	for _, release := range m.ShardReleases {
		if release.Shard == shard && release.Region == region {
			return release.At
		}
	}
	return 0
}

func encodeShardReleases(w *wire.Writer, releases []ShardRelease) {
	w.Count(len(releases))
	for _, release := range releases {
		w.Uint(uint64(release.Shard))
		w.Byte(byte(release.Region))
		w.Stamp(release.At)
	}
}

func decodeShardReleases(r *wire.Reader) (releases []ShardRelease) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		releases = append(releases, ShardRelease{ShardID(r.Uint()), r.Region(), r.Stamp()})
	}
	return releases
}
