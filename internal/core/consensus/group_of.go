package consensus

import (
	"encoding/binary"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
)

// GroupOf returns the group that has a row of the state store, and the prefix of all of that group's rows.
func GroupOf(rowKey []byte) (prefix []byte, address peers.Address) {
	address = peers.Address{Shard: topology.ShardID(binary.BigEndian.Uint16(rowKey)), Channel: peers.Channel(rowKey[2])}
	return Prefix(address), address
}
