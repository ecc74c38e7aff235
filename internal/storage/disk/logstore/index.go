package logstore

import (
	"github.com/tidwall/btree"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// A commit's payload is its number, and then its changes. Each is an action, two sizes, a key and a value.
const (
	commitHeaderBytes = 8
	keySizeAt         = 1
	valueSizeAt       = keySizeAt + 4
	changeHeaderBytes = valueSizeAt + 4
)

func appendChange(payload []byte, change disk.Change) []byte {
	payload = append(payload, byte(change.Action))
	payload = byteOrder.AppendUint32(payload, uint32(len(change.Key)))
	payload = byteOrder.AppendUint32(payload, uint32(len(change.Value)))
	payload = append(payload, change.Key...)
	return append(payload, change.Value...)
}

// row says where a key's value is.
type row struct {
	key     string
	segment *segment
	// position counts only the payloads of the segment's sectors.
	position, size uint32
	compressed     bool
}

// weight is what the row takes in a payload. It is never zero, so an empty row keeps its segment too.
func (r row) weight() int { return changeHeaderBytes + len(r.key) + int(r.size) }

// extent returns the offsets in the file of the sectors that hold the value.
func (r row) extent() (from, before int) {
	first := int(r.position) / payloadBytes
	end := (int(r.position+r.size) + payloadBytes - 1) / payloadBytes
	return first * sectorBytes, end * sectorBytes
}

// index has the live rows, at about 90 bytes each, and keeps each segment's count of them.
type index struct {
	rows *btree.BTreeG[row]
}

func newIndex() index {
	return index{btree.NewBTreeGOptions(func(a, b row) bool { return a.key < b.key }, btree.Options{NoLocks: true})}
}

// apply takes in the commit that has been written at the end of a segment.
func (x index) apply(in *segment, payload []byte) {
	position := in.usedBytes / sectorBytes * payloadBytes
	in.usedBytes += framedBytes(len(payload))
	for at := commitHeaderBytes; at < len(payload); {
		keyEnd := at + changeHeaderBytes + int(byteOrder.Uint32(payload[at+keySizeAt:]))
		end := keyEnd + int(byteOrder.Uint32(payload[at+valueSizeAt:]))
		key := string(payload[at+changeHeaderBytes : keyEnd])
		switch action := disk.Action(payload[at]); action {
		case disk.Put, putCompressed:
			x.put(row{key, in, uint32(position + keyEnd), uint32(end - keyEnd), action == putCompressed})
		case disk.Delete:
			x.deleteSpan(key, key+"\x00")
		case disk.DeleteSpan:
			x.deleteSpan(key, string(payload[keyEnd:end]))
		default:
			panic("logstore: a sound commit has an unknown action")
		}
		at = end
	}
}

func (x index) put(added row) {
	added.segment.liveBytes += added.weight()
	old, replaced := x.rows.Set(added)
	if replaced {
		old.segment.liveBytes -= old.weight()
	}
}

func (x index) deleteSpan(start, end string) {
	var hint btree.PathHint
	some := make([]row, 0, 128)
	for {
		some = some[:0]
		x.rows.Ascend(row{key: start}, func(next row) bool {
			if next.key >= end {
				return false
			}
			some = append(some, next)
			return len(some) < cap(some)
		})
		for _, gone := range some {
			x.rows.DeleteHint(gone, &hint)
			gone.segment.liveBytes -= gone.weight()
		}
		if len(some) < cap(some) {
			return
		}
	}
}
