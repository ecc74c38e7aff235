package token

import (
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
)

// A key is replaced because it may have been stolen. So the new key never vouches for what only an old one has
// said: otherwise a forged token could be exchanged for one that outlives the retirement of its key.

// unheardOf allows for the honest timestamps that have been issued since a node last heard of any.
const unheardOf = time.Second

var errRetired = command.Errorf(command.BadToken,
	"this connection's session has a token from the future, whose key was retired; go on after RESET, or on a new connection")

// Origin is the key on whose word a past rests. The zero Origin is that of a past which came from no token.
type Origin struct {
	keys  *keySet
	index int
}

func (o Origin) number() uint64 { return o.keys.numbers[o.index] }

// older returns the origin of a past that has been merged from two.
func (o Origin) older(other Origin) Origin {
	if o.keys == nil || other.keys != nil && other.number() < o.number() {
		return other
	}
	return o
}

// Trust says how to learn the latest timestamp that the cluster is known to have reached.
// Until it is called, which must be before any other use, the signer goes by the wall clock.
func (s *Signer) Trust(reached func() hlc.Timestamp) { s.reached = reached }

// vet frees a past of an origin that no longer signs, if the node can vouch for its timestamps.
// It cannot vouch for what other regions hold, which each will then check for itself.
func (s *Signer) vet(keys *keySet, past command.Past, origin Origin) (_ command.Past, _ Origin, doubted bool) {
	switch {
	case origin.keys == nil || origin.number() >= keys.numbers[keys.signing]:
		return past, origin, false
	case past.Vector.Latest() > s.reached().Add(unheardOf):
		return past, origin, true
	}
	return command.Past{Vector: past.Vector, Era: past.Era}, Origin{}, false
}

// Merge merges two pasts that clients have sent. Each is vetted by itself, or an
// old key would be blamed for the timestamps of a newer one's token, and take that with it when it is retired.
func (s *Signer) Merge(past command.Past, origin Origin, other command.Past, otherOrigin Origin) (command.Past, Origin) {
	keys := s.keys.Load()
	past, origin, _ = s.vet(keys, past, origin)
	other, otherOrigin, _ = s.vet(keys, other, otherOrigin)
	merged := past.Merge(other)
	for region, earlier := range past.Vector.Meet(other.Vector) {
		if s.missing != nil && earlier != 0 && earlier != merged.Vector[region] && s.missing(hlc.Region(region), earlier) {
			merged.Vector[region] = earlier
		}
	}
	return merged, origin.older(otherOrigin)
}

// KeepMissing says how to learn that a time is that of a write which its region has lost. Merge keeps such a time,
// so that the merged token is refused as that one would be. It must be called before any other use, if at all.
func (s *Signer) KeepMissing(missing func(hlc.Region, hlc.Timestamp) bool) { s.missing = missing }

// Reissue is Append for a past that includes what a client sent. While the node
// cannot vouch for it, the token is of its origin's key, and is retired with that.
func (s *Signer) Reissue(dst []byte, past command.Past, origin Origin) []byte {
	return s.reissue(dst, past, origin, 0)
}

func (s *Signer) reissue(dst []byte, past command.Past, origin Origin, mark uint8) []byte {
	keys := s.keys.Load()
	past, origin, doubted := s.vet(keys, past, origin)
	if !doubted {
		origin = Origin{keys, keys.signing}
	}
	return origin.append(dst, past, mark)
}

// Renew brings a past that a connection has been keeping up to date with the keys.
// It fails if the node cannot vouch for it, and its origin has been retired.
func (s *Signer) Renew(past *command.Past, origin *Origin) *command.Error {
	keys, doubted := s.keys.Load(), false
	if *past, *origin, doubted = s.vet(keys, *past, *origin); doubted && !slices.Contains(keys.numbers, origin.number()) {
		return errRetired
	}
	return nil
}
