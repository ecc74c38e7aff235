package topology

import "github.com/quayside/tidemark/internal/model/wire"

// Encode returns the map as logs, stores and peers have it. That includes its secrets.
func (m *Map) Encode() []byte {
	var w wire.Writer
	m.encodeOpening(&w)
	for _, region := range m.Regions {
		w.String(region)
	}
	w.Byte(byte(m.Home))
	m.TokenKeys.encode(&w)
	w.Count(len(m.Recoveries))
	for _, term := range m.Recoveries {
		w.Uint(term)
	}
	w.Count(len(m.Nodes))
	for _, node := range m.Nodes {
		for _, text := range [...]string{node.Name, node.Rack, node.ClientAddress, node.PeerAddress, string(node.State)} {
			w.String(text)
		}
		w.Byte(byte(node.Region))
		w.Bool(node.Dead)
	}
	for _, shard := range m.Shards {
		for _, roster := range shard.Rosters {
			EncodeIDs(&w, roster)
		}
		EncodeIDs(&w, shard.Leaving)
		w.Uint(shard.Since)
	}
	return w.Bytes
}

// Decode reads what Encode wrote. It returns nil unless that is WellFormed.
func Decode(encoded []byte) *Map {
	r := wire.NewReader(encoded)
	text := func() string { return string(r.Blob()) }
	ids := func() []NodeID { return DecodeIDs[NodeID](r) }
	m := decodeOpening(r)
	m.Regions = [...]string{text(), text(), text()}
	m.Home = r.Region()
	m.TokenKeys = decodeTokenKeys(r)
	for count := r.Count(); count > 0 && r.More(); count-- {
		m.Recoveries = append(m.Recoveries, r.Uint())
	}
	for count := r.Count(); count > 0 && r.More(); count-- {
		m.Nodes = append(m.Nodes, Node{
			Name: text(), Rack: text(), ClientAddress: text(), PeerAddress: text(), State: State(text()), Region: r.Region(), Dead: r.Bool(),
		})
	}
	for r.More() {
		m.Shards = append(m.Shards, Shard{[...][]NodeID{ids(), ids(), ids()}, ids(), r.Uint()})
	}
	if r.Err() != nil || !m.WellFormed() {
		return nil
	}
	return m
}

// EncodeIDs writes a list of nodes or shards.
func EncodeIDs[ID NodeID | ShardID](w *wire.Writer, ids []ID) {
	w.Count(len(ids))
	for _, id := range ids {
		w.Uint(uint64(id))
	}
}

// DecodeIDs reads what EncodeIDs wrote.
func DecodeIDs[ID NodeID | ShardID](r *wire.Reader) (ids []ID) {
	for count := r.Count(); count > 0; count-- {
		ids = append(ids, ID(r.Uint()))
	}
	return ids
}
