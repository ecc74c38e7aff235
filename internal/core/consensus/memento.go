package consensus

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/quayside/tidemark/internal/core/raftlog"
)

// A memento is what a machine has told others that its disk holds. It is kept in memory
// that outlasts the process but not the power, where no restore of a disk reaches it.
// After a restart it tells for certain whether the disk has gone back.
//
// Each change is saved before any message that relies on it is sent.
type memento struct {
	// stored is how far the log must reach to be proven, which is normally how far it is durable.
	// It is zero until the machine has voted since it last lost power.
	stored raftlog.Point
	// promised is the term of the latest recovery that the machine has promised.
	promised uint64
	// mapVersion is that of the latest placement which the machine has acted on.
	mapVersion uint64
	// written is the term of the latest entry or snapshot that the machine has begun to write.
	written uint64
	// life is as in recovery.Answer.
	life uint64
	// promisedWith is PromisedWith in recovery.Answer, followed by zeros. A hung member promises without writing to its disk.
	// It has room for more machines than a strong log has in a move, and past that keeps the latest.
	promisedWith [24]uint64
	// rivalAt is as in recovery.Answer.
	rivalAt uint64
	// promisedTo, which is followed by zeros, and unlistedThrough are as in recovery.Answer. No log has them: only a machine with a memento has proof.
	promisedTo      [7]uint64
	unlistedThrough uint64
}

// Each log has a slot: a checksum, the number of the layout, and the fields.
//
// An upgrade would count as a reboot of each machine unless both releases read what the other leaves. So no field may move, and
// new ones go in a second area, after the last slot. A slot with another number is passed over, as if the power had been cut.
const (
	mementoBytes  = 320
	mementoLayout = 0
	// voidLayout marks the slots of a process that may have been resumed from a snapshot. No row stands in for those (see local_disk.go).
	voidLayout       = math.MaxUint32
	mementoBodyBytes = mementoBytes - 8
)

// VoidMementos returns what such a process leaves, if its disk has been declared local.
func VoidMementos(size int) []byte {
	mementos := make([]byte, size)
	for slot := range slices.Chunk(mementos, mementoBytes) {
		binary.LittleEndian.PutUint32(slot[4:], voidLayout)
	}
	return mementos
}

func (m *memento) encode(body []byte) {
	for index, field := range m.fields() {
		binary.LittleEndian.PutUint64(body[8*index:], *field)
	}
}

func (m *memento) decode(body []byte) {
	for index, field := range m.fields() {
		*field = binary.LittleEndian.Uint64(body[8*index:])
	}
}

// MementoBytes returns the size of Host.Mementos for a cluster with this many shards.
func MementoBytes(shards int) int { return logsBytes(shards) + shards*mementoBytes }

// logsBytes returns the size of the first area. The second has a slot for each shard, which only the release of version.Fifth uses.
func logsBytes(shards int) int { return shards * 2 * mementoBytes }

func (m *memento) fields() [39]*uint64 {
	fields := [39]*uint64{&m.stored.Term, &m.stored.Index, &m.promised, &m.mapVersion, &m.written, &m.life, &m.rivalAt, &m.unlistedThrough}
	for index := range m.promisedWith {
		fields[len(fields)-1-index] = &m.promisedWith[index]
	}
	for index := range m.promisedTo {
		fields[len(fields)-1-len(m.promisedWith)-index] = &m.promisedTo[index]
	}
	return fields
}
