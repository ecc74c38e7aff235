// Package slot hashes keys as Redis Cluster does, so that stock clients and
// nodes agree on where a key lives.
package slot

import "bytes"

// Count is the number of slots.
const Count = 16384

// Of returns the slot of key. If the key has a {tag}, only the tag counts.
func Of(key []byte) int {
	if _, afterBrace, opened := bytes.Cut(key, []byte("{")); opened {
		if tag, _, closed := bytes.Cut(afterBrace, []byte("}")); closed && len(tag) > 0 {
			key = tag
		}
	}
	var sum uint16
	for ; len(key) >= 4; key = key[4:] { // four lookups that need not wait for each other
		sum = crcTables[3][byte(sum>>8)^key[0]] ^ crcTables[2][byte(sum)^key[1]] ^ crcTables[1][key[2]] ^ crcTables[0][key[3]]
	}
	for _, b := range key {
		sum = sum<<8 ^ crcTables[0][byte(sum>>8)^b]
	}
	return int(sum % Count)
}

// Key returns a key that lies in a slot, which routes a request to the slot's shard.
func Key(slot int) []byte { return bytes.Clone(keys[slot][:]) }

// Two bytes give every sum, and are too few to hold a tag.
var keys = func() (keys [Count][2]byte) {
	for number := range 1 << 16 {
		key := [2]byte{byte(number >> 8), byte(number)}
		keys[Of(key[:])] = key
	}
	return keys
}()

// crcTables is for CRC-16/XMODEM. Each has the sums of a byte that is followed by so many zeros.
var crcTables = func() (tables [4][256]uint16) {
	const polynomial = 0x1021
	for index := range 256 {
		sum := uint16(index) << 8
		for zeros := range tables {
			for range 8 {
				sum = sum<<1 ^ polynomial*(sum>>15)
			}
			tables[zeros][index] = sum
		}
	}
	return tables
}()
