package client

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"sync"
)

// ownOnceMark starts the ids that a client makes up. A caller can have one only from an ErrUnknown.
const ownOnceMark = "~once~"

const doubtBits = 8 << 20

// doubts remembers the ids of callers' own making with which a write has ended in ErrUnknown. Time settles no write,
// so it forgets none. It is a Bloom filter of one MiB, and errs only by taking another id for one of them, which makes
// a refusal an ErrUnknown. That is one id in 20,000 after 100,000 doubts, and one in 40 after a million.
type doubts struct {
	mutex sync.Mutex
	bits  []byte // nil until the first
}

func bitsOf(id string) [3]uint32 {
	sum := sha256.Sum256([]byte(id))
	bit := func(at int) uint32 { return binary.LittleEndian.Uint32(sum[at:]) % doubtBits }
	return [...]uint32{bit(0), bit(4), bit(8)}
}

func (d *doubts) add(id string) {
	if strings.HasPrefix(id, ownOnceMark) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bits == nil {
		d.bits = make([]byte, doubtBits/8)
	}
	for _, bit := range bitsOf(id) {
		d.bits[bit/8] |= 1 << (bit % 8)
	}
}

func (d *doubts) include(id string) bool {
	if strings.HasPrefix(id, ownOnceMark) {
		return true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, bit := range bitsOf(id) {
		if d.bits == nil || d.bits[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}
