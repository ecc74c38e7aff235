package token

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"hash"

	"github.com/quayside/tidemark/internal/model/topology"
)

// Algorithm is how a token is signed. A node accepts both, and a token's label says which it has.
type Algorithm uint8

const (
	// HMAC is HMAC-SHA256, which every release accepts.
	HMAC Algorithm = iota
	// AES is CBC-MAC with AES-256, and takes a fifth of the time. Releases accept it from version.Fifth on.
	AES
	algorithms
)

// A mac returns at least sumBytes, which last until its next use.
type mac interface{ sum(body []byte) []byte }

func (a Algorithm) newMAC(secret topology.TokenSecret) mac {
	if a == HMAC {
		return &hashMAC{keyed: hmac.New(sha256.New, secret[:])}
	}
	// Neither call fails for a key of this size.
	const keyBytes = 32
	key, _ := hkdf.Expand(sha256.New, secret[:], "tidemark: the AES key of tokens", keyBytes)
	block, _ := aes.NewCipher(key)
	return &blockMAC{block: block}
}

// The macs hold their results, since whatever is passed to an interface escapes to the heap.
type hashMAC struct {
	keyed  hash.Hash
	result [sha256.Size]byte
}

func (m *hashMAC) sum(body []byte) []byte {
	m.keyed.Reset()
	m.keyed.Write(body)
	return m.keyed.Sum(m.result[:0])
}

// blockMAC is CBC-MAC over two blocks, the second padded with zeros. That is sound only because every body has one length.
type blockMAC struct {
	block  cipher.Block
	result [aes.BlockSize]byte
}

func (m *blockMAC) sum(body []byte) []byte {
	if len(body) != bodyBytes {
		panic("token: a body of another length needs another MAC")
	}
	result := m.result[:]
	m.block.Encrypt(result, body[:aes.BlockSize])
	subtle.XORBytes(result, result, body[aes.BlockSize:])
	m.block.Encrypt(result, result)
	return result
}
