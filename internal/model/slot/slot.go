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
	for _, b := range key {
		sum = sum<<8 ^ crcTable[byte(sum>>8)^b]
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

// crcTable is for CRC-16/XMODEM.
var crcTable = func() (table [256]uint16) {
	const polynomial = 0x1021
	for index := range table {
		sum := uint16(index) << 8
		for range 8 {
			sum = sum<<1 ^ polynomial*(sum>>15)
		}
		table[index] = sum
	}
	return table
}()
