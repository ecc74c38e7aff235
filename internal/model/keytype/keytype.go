// Package keytype names the types that a key can have.
package keytype

// Type is what a key holds, as clients see it. The numbers are not stored, and their order means nothing.
type Type uint8

// The types.
const (
	None  Type = iota // of a missing key, or of an operation that takes any
	Value             // a count is a value too
	Hash
	RedisStream
	Set
	SortedSet

	// Count is the length of an array that is indexed by type.
	Count
)

// Collections lists the types whose keys hold elements. If concurrent writes give a key several types, each of these
// hides a value and those before it. Replicas must agree on that, so the order of these never changes.
var Collections = [...]Type{Hash, RedisStream, Set, SortedSet}

var names = [Count]string{None: "none", Value: "string", Hash: "hash", RedisStream: "stream", Set: "set", SortedSet: "zset"}

// String returns what Redis calls the type.
func (t Type) String() string { return names[t] }
