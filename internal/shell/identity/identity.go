// Package identity owns what makes a set of machines one cluster: its id, its
// secrets, and a shard map to start from.
//
// An identity is made once, by the node that Found asks, and only its map changes. A
// node that has none never makes one up unasked: it gets it from a peer. Only members
// are given the secrets, and the operator never sees them.
package identity

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/sys/durable"
)

// FileName is the name of the file that marks a folder as a cluster's.
const FileName = "identity.json"

// ErrDamaged means that a stored identity cannot be trusted.
var ErrDamaged = errors.New("the identity file is damaged")

// Identity is the same on every node of a cluster. Whoever is no member gets only its ID.
type Identity struct {
	ID string `json:"id"`
	// Map includes the keys that sign tokens.
	Map *topology.Map `json:"map,omitempty"`
	// DigestKey keys the digests in stored rows. It is a secret, and unlike the tokens' it can never change.
	DigestKey keyed.Key `json:"digest_key,omitzero"`

	// savedFloor is that of the folder from which it was loaded, if that is not the one that the map needs.
	savedFloor version.Number
	// changedOver means that the folder has the mark of Keeper.needsChangeoverMark.
	changedOver bool
}

// New makes the identity of a new cluster.
func New(layout *topology.Map) *Identity {
	made := &Identity{ID: rand.Text(), Map: layout.Clone()}
	made.Map.TokenKeys = topology.FirstTokenKeys(NewTokenSecret())
	made.Map.Gate = topology.Gate{Floor: version.Newest, Active: version.Newest}
	rand.Read(made.DigestKey[:])
	return made
}

// NewTokenSecret makes a secret that owes nothing to any earlier one.
func NewTokenSecret() (secret topology.TokenSecret) {
	rand.Read(secret[:])
	return secret
}

func (i *Identity) complete() bool {
	return i.ID != "" && i.DigestKey != keyed.Key{} && i.Map.WellFormed() && i.Map.TokenKeys.Usable()
}

// stateOf says what the map has of a node. The identity may be nil, or have no map.
func (i *Identity) stateOf(name string) (state topology.State, listed bool) {
	if i == nil || i.Map == nil {
		return state, false
	}
	id := i.Map.Find(name)
	if id == topology.Nobody {
		return state, false
	}
	return i.Map.Nodes[id].State, true
}

// jsonForm is an identity as JSON, with the secrets that a map's own JSON leaves out.
type jsonForm struct {
	*fields
	TokenSecrets map[uint64][]byte `json:"token_secrets,omitempty"`
}

// fields is Identity without its methods.
type fields Identity

// MarshalJSON includes the secrets.
func (i *Identity) MarshalJSON() ([]byte, error) {
	whole := jsonForm{(*fields)(i), map[uint64][]byte{}}
	for _, key := range i.tokenKeys() {
		whole.TokenSecrets[key.Number] = key.Secret[:]
	}
	return json.Marshal(whole)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (i *Identity) UnmarshalJSON(content []byte) error {
	whole := jsonForm{fields: (*fields)(i)}
	if err := json.Unmarshal(content, &whole); err != nil {
		return err
	}
	keys := i.tokenKeys()
	for index := range keys {
		copy(keys[index].Secret[:], whole.TokenSecrets[keys[index].Number])
	}
	return nil
}

func (i *Identity) tokenKeys() []topology.TokenKey {
	if i.Map == nil {
		return nil
	}
	return i.Map.TokenKeys.Accepted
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
	// Floor, unless it is zero, is the folder's. Version is then a later one's, only to keep the previous release out.
	Floor version.Number `json:"floor,omitempty"`
}

// Save durably marks folder as belonging to this cluster and to owner.
func (i *Identity) Save(folder, owner string) error {
	saved := record{Version: Format.In(i.neededFloor()), Owner: owner, Cluster: i}
	if i.changedOver {
		saved.Version, saved.Floor = Format.In(version.Fifth), i.neededFloor()
	}
	encoded, err := json.Marshal(saved)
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
	stored, err := loadRecord(folder)
	if stored == nil {
		return nil, err
	}
	if stored.Owner != owner {
		return nil, fmt.Errorf("%s is the folder of %s, not of %s; give this node its own folder or an empty one", folder, stored.Owner, owner)
	}
	return stored.Cluster, nil
}

// ClusterOf returns the ID in the first of some folders that has a sound identity, whoever saved it. It is empty if none has.
func ClusterOf(folders ...string) string {
	for _, folder := range folders {
		if stored, _ := loadRecord(folder); stored != nil {
			return stored.Cluster.ID
		}
	}
	return ""
}

func loadRecord(folder string) (*record, error) {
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
	unreadable := json.Unmarshal(file.Record, &stored) // which still gives the version, if only other fields have changed
	floor, err := floorOf(folder, stored.Version)
	if err != nil {
		return nil, err
	}
	if unreadable != nil || stored.Cluster == nil {
		return nil, fmt.Errorf("%s says that it has format %d, but does not; nothing was changed", path, stored.Version)
	}
	if stored.Floor != 0 {
		floor = stored.Floor
		stored.Cluster.changedOver = true
	}
	if floor != stored.Cluster.neededFloor() {
		stored.Cluster.savedFloor = floor
	}
	return &stored, nil
}
