package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
)

// arbiterMemento is what an arbiter leaves in memory for its next process, for one shard. No restore of a disk reaches that, so
// after a mere restart it may excuse for its earlier processes with no operator's word. The slots are in the mementos' second area.
type arbiterMemento struct {
	// lastGranted is as in docket, and covers every process in boots, of which the latest is last.
	lastGranted raftlog.Point
	boots       [mostProcesses]uint64
}

func arbiterSlot(h *Host, shard topology.ShardID) (offset int, slot []byte) {
	shards := len(h.Mementos) / MementoBytes(1)
	offset = logsBytes(shards) + int(shard)*mementoBytes
	return offset, h.Mementos[offset : offset+mementoBytes]
}

func (m *arbiterMemento) fields() []*uint64 {
	fields := []*uint64{&m.lastGranted.Term, &m.lastGranted.Index}
	for index := range m.boots {
		fields = append(fields, &m.boots[index])
	}
	return fields
}

// loadArbiterMemento finds a blank one after a loss of power, or if the last process was killed in the middle of saving it.
func loadArbiterMemento(h *Host, shard topology.ShardID) (m arbiterMemento) {
	_, slot := arbiterSlot(h, shard)
	body := slot[8:]
	if binary.LittleEndian.Uint32(slot[4:]) == mementoLayout && binary.LittleEndian.Uint32(slot) == crc32.ChecksumIEEE(body) {
		for index, field := range m.fields() {
			*field = binary.LittleEndian.Uint64(body[8*index:])
		}
	}
	return m
}

func (m *arbiterMemento) save(h *Host, shard topology.ShardID) {
	offset, slot := arbiterSlot(h, shard)
	body := slot[8:]
	for index, field := range m.fields() {
		binary.LittleEndian.PutUint64(body[8*index:], *field)
	}
	binary.LittleEndian.PutUint32(slot[4:], mementoLayout)
	binary.LittleEndian.PutUint32(slot, crc32.ChecksumIEEE(body))
	if h.SaveMemento != nil {
		h.SaveMemento(offset, slot)
	}
}

// add forgets the oldest process.
func (m *arbiterMemento) add(boot uint64) {
	copy(m.boots[:], m.boots[1:])
	m.boots[len(m.boots)-1] = boot
}

func (m *arbiterMemento) lists(boot uint64) bool {
	return boot != 0 && slices.Contains(m.boots[:], boot)
}
