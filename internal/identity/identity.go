// Package identity owns what makes a set of machines one cluster: its id, the
// secret that signs its tokens, and a shard map to start from.
//
// An identity is made once, by Found, and only its map changes. A node that has none
// never makes one up: it gets it from the founder or from a peer.
package identity

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/quayside/tidemark/internal/durable"
	"github.com/quayside/tidemark/internal/keyed"
	"github.com/quayside/tidemark/internal/topology"
)

// FileName is the name of the file that marks a folder as a cluster's.
const FileName = "identity.json"

// version numbers the format of the file and of the folder around it.
const version = 3

// ErrDamaged means that a stored identity cannot be trusted.
var ErrDamaged = errors.New("the identity file is damaged")

// Identity is the same on every node of a cluster.
type Identity struct {
	ID     string        `json:"id"`
	Secret []byte        `json:"secret"`
	Map    *topology.Map `json:"map"`
	// DigestKey keys the digests in stored rows. It is a secret, and unlike the tokens' it can never change.
	DigestKey keyed.Key `json:"digest_key"`
}

// New makes the identity of a new cluster.
func New(layout *topology.Map) *Identity {
	secret := make([]byte, 32)
	rand.Read(secret)
	var digestKey keyed.Key
	rand.Read(digestKey[:])
	return &Identity{ID: rand.Text(), Secret: secret, Map: layout, DigestKey: digestKey}
}

// envelope is the file. Its checksum covers the record, version included, so
// that a flipped bit is not mistaken for a newer format.
type envelope struct {
	Checksum uint32          `json:"crc32"`
	Record   json.RawMessage `json:"record"`
}

type record struct {
	Version int       `json:"version"`
	Owner   string    `json:"owner"`
	Cluster *Identity `json:"cluster"`
}

// Save durably marks folder as belonging to this cluster and to owner.
func (i *Identity) Save(folder, owner string) error {
	encoded, err := json.Marshal(record{version, owner, i})
	if err != nil {
		return err
	}
	content, err := json.Marshal(envelope{crc32.ChecksumIEEE(encoded), encoded})
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(folder, FileName), append(content, '\n'))
}

// Load returns the identity that owner saved in folder, or nil if there is none.
func Load(folder, owner string) (*Identity, error) {
	path := filepath.Join(folder, FileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file envelope
	if json.Unmarshal(content, &file) != nil || file.Record == nil || crc32.ChecksumIEEE(file.Record) != file.Checksum {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, path)
	}
	var stored record
	if json.Unmarshal(file.Record, &stored) != nil || stored.Version != version {
		return nil, fmt.Errorf("%s has format %d, and this tidemark reads format %d; run the release that wrote it", folder, stored.Version, version)
	}
	if stored.Owner != owner {
		return nil, fmt.Errorf("%s is the folder of %s, not of %s; give this node its own folder or an empty one", folder, stored.Owner, owner)
	}
	return stored.Cluster, nil
}
