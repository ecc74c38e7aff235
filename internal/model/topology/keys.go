package topology

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/wire"
)

// MaxTokenKeys bounds the keys that are accepted at once. At the bound, Add fails until old ones are retired.
const MaxTokenKeys = 8

// TokenSecret is what signs a token. It must be random.
type TokenSecret [32]byte

// TokenKey is a secret and its number, which no other key of the cluster has had.
type TokenKey struct {
	Number uint64 `json:"number"`
	// Secret is left out of JSON, which is the form in which operators see a map. Only members get the Encode form.
	Secret TokenSecret `json:"-"`
}

// TokenKeys are the keys that sign clients' tokens. They are part of the map so that they are agreed on,
// stored and spread as it is, and so that a node which has a key also has every removal that came before it.
type TokenKeys struct {
	// Accepted is in the order of the keys' numbers. The last may be one that does not sign yet.
	Accepted []TokenKey `json:"accepted"`
	// Signing is the number of the key that signs new tokens.
	Signing uint64 `json:"signing"`
}

// FirstTokenKeys returns the keys of a new cluster.
func FirstTokenKeys(secret TokenSecret) TokenKeys {
	return TokenKeys{Accepted: []TokenKey{{Number: 1, Secret: secret}}, Signing: 1}
}

// Usable reports whether there is a key to sign with, and every key has its secret.
func (k TokenKeys) Usable() bool {
	canSign := slices.ContainsFunc(k.Accepted, func(key TokenKey) bool { return key.Number == k.Signing })
	return canSign && !slices.ContainsFunc(k.Accepted, func(key TokenKey) bool { return key.Secret == TokenSecret{} })
}

// Newest returns the highest number that a key has had.
func (k TokenKeys) Newest() uint64 {
	if len(k.Accepted) == 0 {
		return 0
	}
	return k.Accepted[len(k.Accepted)-1].Number
}

// Add makes a new key the Newest, to be accepted but not yet to sign. It drops
// any other that does not sign yet, since that may have leaked while it waited.
func (k *TokenKeys) Add(secret TokenSecret) error {
	added := TokenKey{Number: k.Newest() + 1, Secret: secret}
	kept := slices.DeleteFunc(slices.Clone(k.Accepted), func(key TokenKey) bool { return key.Number > k.Signing })
	if len(kept) >= MaxTokenKeys {
		return fmt.Errorf("%d keys are accepted, which is the limit; run `tidemark token-key retire` first", len(kept))
	}
	k.Accepted = append(kept, added)
	return nil
}

// Use has the Newest key sign. The caller names it, as the one that it has seen reach the nodes.
func (k *TokenKeys) Use(number uint64) error {
	if number != k.Newest() {
		return fmt.Errorf("the newest key is now %d and not %d; run this again", k.Newest(), number)
	}
	k.Signing = number
	return nil
}

// Retire drops the keys before the one that signs.
// The caller names it, as the one that it has seen the nodes sign with.
func (k *TokenKeys) Retire(signing uint64) error {
	if signing != k.Signing {
		return fmt.Errorf("the key that signs is now %d and not %d; run this again", k.Signing, signing)
	}
	k.Accepted = slices.DeleteFunc(slices.Clone(k.Accepted), func(key TokenKey) bool { return key.Number < signing })
	return nil
}

func (k TokenKeys) encode(w *wire.Writer) {
	w.Uint(k.Signing)
	w.Count(len(k.Accepted))
	for _, key := range k.Accepted {
		w.Uint(key.Number)
		w.Raw(key.Secret[:])
	}
}

func decodeTokenKeys(r *wire.Reader) TokenKeys {
	keys := TokenKeys{Signing: r.Uint()}
	for count := r.Count(); count > 0 && r.Err() == nil; count-- {
		key := TokenKey{Number: r.Uint()}
		copy(key.Secret[:], r.Take(len(key.Secret)))
		keys.Accepted = append(keys.Accepted, key)
	}
	return keys
}
