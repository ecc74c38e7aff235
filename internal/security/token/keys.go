package token

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// A token's MAC is a truncated sum of its body, and then the label of the key and algorithm that made it.
const (
	// labelBytes makes the label exactly the token's last four characters.
	labelBytes = 3
	// sumBytes is 80 bits. They can be guessed only by asking a node, once for each guess.
	sumBytes = macBytes - labelBytes
	// maxKeysBehind is how many rotations a node can miss, and still know a new token from a damaged one.
	maxKeysBehind = 64
)

var (
	errForged = command.Errorf(command.BadToken,
		"this token was altered, is from another cluster, or has a key that was retired; go on with - for none")
	errNewKey = command.Errorf(command.Behind,
		"this node does not yet have the key that signed the token; retry, here or at another node")
)

// label stands for one key of one cluster, with one algorithm. It needs no secret, so a node can know the labels of keys that it lacks.
type label [labelBytes]byte

func labelOf(cluster string, number uint64, algorithm Algorithm) label {
	name := binary.BigEndian.AppendUint64([]byte(cluster), number)
	if algorithm != HMAC {
		name = append(name, byte(algorithm))
	}
	sum := sha256.Sum256(name)
	return label(sum[:labelBytes])
}

// Signer makes and checks one cluster's tokens. It is safe for concurrent use,
// and does not allocate once warm.
type Signer struct {
	cluster string
	keys    atomic.Pointer[keySet]
	reached func() hlc.Timestamp
	missing func(hlc.Region, hlc.Timestamp) bool
}

// keySet is one version of a cluster's keys. It never changes.
type keySet struct {
	accepted    []label  // of each key, with each algorithm
	numbers     []uint64 // of those accepted
	signing     int      // an index of accepted
	signingText []byte   // how the tokens that it signs end
	coming      []label
	workspaces  sync.Pool
}

// workspace holds a buffer too, since whatever is passed to a mac escapes to the heap.
type workspace struct {
	keys *keySet
	macs []mac // one for each accepted label
	raw  [maxRawBytes]byte
	// sum is that of this body by this mac. The requests of a pipeline often have one token.
	sum        [sumBytes]byte
	summedBody [bodyBytes]byte
	summedBy   mac
	signature  [macBytes]byte
}

// maxRawBytes is what the longest token that the protocol allows would hold.
const maxRawBytes = 64 / 4 * 3

// NewSigner returns the signer for the cluster with this id, which signs by HMAC. The keys must be Usable.
func NewSigner(cluster string, keys topology.TokenKeys) *Signer {
	s := &Signer{cluster: cluster, reached: func() hlc.Timestamp { return hlc.At(time.Now()) }}
	s.SetKeys(keys)
	return s
}

// SetKeys replaces the keys, with others that are Usable.
func (s *Signer) SetKeys(keys topology.TokenKeys) { s.SignWith(keys, HMAC) }

// SignWith is SetKeys with a choice of algorithm. Every node must be able to check that one.
func (s *Signer) SignWith(keys topology.TokenKeys, signing Algorithm) {
	set, accepted := new(keySet), slices.Clone(keys.Accepted)
	for algorithm := range algorithms {
		for _, key := range accepted {
			if key.Number == keys.Signing && algorithm == signing {
				set.signing = len(set.accepted)
			}
			set.accepted = append(set.accepted, labelOf(s.cluster, key.Number, algorithm))
			set.numbers = append(set.numbers, key.Number)
		}
		for ahead := range uint64(maxKeysBehind) {
			set.coming = append(set.coming, labelOf(s.cluster, keys.Newest()+1+ahead, algorithm))
		}
	}
	set.signingText = base64.RawURLEncoding.AppendEncode(nil, set.accepted[set.signing][:])
	set.workspaces.New = func() any {
		w := &workspace{keys: set}
		for algorithm := range algorithms {
			for _, key := range accepted {
				w.macs = append(w.macs, algorithm.newMAC(key.Secret))
			}
		}
		return w
	}
	s.keys.Store(set)
}

// Fresh reports whether text, which Parse has accepted, is a single token of the key that now signs. Only
// such a token may be handed back as it came, or a client that only reads would never get one of a new key.
func (s *Signer) Fresh(text []byte) bool {
	return len(text) == Length && bytes.HasSuffix(text, s.keys.Load().signingText)
}

func (k *keySet) takeWorkspace() *workspace { return k.workspaces.Get().(*workspace) }

func (w *workspace) release() { w.keys.workspaces.Put(w) }

// sign returns one key's MAC of a body, which lasts until the workspace is next used.
func (w *workspace) sign(index int, body []byte) []byte {
	return append(append(w.signature[:0], w.sumOf(index, body)...), w.keys.accepted[index][:]...)
}

// check returns the accepted key that made the MAC for this body, and fails if none did.
func (w *workspace) check(body, mac []byte) (Origin, *command.Error) {
	named := label(mac[sumBytes:])
	for index, accepted := range w.keys.accepted {
		if accepted == named && hmac.Equal(mac[:sumBytes], w.sumOf(index, body)) {
			return Origin{w.keys, index}, nil
		}
	}
	// BADTOKEN would have the client drop a good token, and with it the order of what it has seen.
	if slices.Contains(w.keys.coming, named) {
		return Origin{}, errNewKey
	}
	return Origin{}, errForged
}

func (w *workspace) sumOf(index int, body []byte) []byte {
	if keyed := w.macs[index]; keyed != w.summedBy || [bodyBytes]byte(body) != w.summedBody {
		w.sum = [sumBytes]byte(keyed.sum(body))
		w.summedBy = keyed
		w.summedBody = [bodyBytes]byte(body)
	}
	return w.sum[:]
}
