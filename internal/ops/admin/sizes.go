package admin

import (
	"context"
	"errors"

	"github.com/quayside/tidemark/internal/model/topology"
)

// Sizes is the reply to TIDEMARK SIZES, by shard.
type Sizes map[int]ShardSize

// ShardSize is about how much of the disk each log's state takes, or the snapshot that is coming to replace it.
type ShardSize struct {
	RegionalBytes uint64 `json:"regional_bytes"`
	StrongBytes   uint64 `json:"strong_bytes"`
}

// SizesAt asks one node for the sizes of its replicas.
func SizesAt(ctx context.Context, address string) (sizes Sizes, err error) {
	err = ask(ctx, address, "SIZES", &sizes)
	return sizes, err
}

// MapAt asks one node for its shard map.
func MapAt(ctx context.Context, address string) (*topology.Map, error) {
	layout := new(topology.Map)
	err := ask(ctx, address, "MAP", layout)
	if err == nil && !layout.WellFormed() {
		err = errors.New("the shard map is malformed")
	}
	return layout, err
}
