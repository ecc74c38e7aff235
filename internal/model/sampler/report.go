package sampler

import (
	"strconv"
	"strings"
)

// Report is the reply to TIDEMARK TOP. It counts only the node's own clients, so nodes' counts can be added up.
type Report struct {
	Seconds    float64         `json:"seconds"` // that it covers
	ShardCount int             `json:"shard_count"`
	Shards     map[int]float64 `json:"shards"` // requests, as estimated
	Keys       []KeyTally      `json:"keys"`   // hottest first
	Slow       []Slow          `json:"slow"`
}

// Tally is an estimate of some requests. It is exact if they were all sampled.
type Tally struct {
	Requests float64 `json:"requests"`
	Samples  int     `json:"samples"`
}

// Add takes in another tally.
func (t *Tally) Add(other Tally) {
	t.Requests += other.Requests
	t.Samples += other.Samples
}

// KeyTally is the requests for one key.
type KeyTally struct {
	Key Key `json:"key"`
	Tally
}

// Slow describes a slow request.
type Slow struct {
	Level   string `json:"level"`
	Command string `json:"command"`
	// Key is nil for a command on a whole shard. Both are nil if the node no longer had the key when it replied.
	Key       *Key   `json:"key,omitempty"`
	Shard     *int   `json:"shard,omitempty"`
	OtherKeys int    `json:"other_keys,omitempty"`
	User      string `json:"user,omitempty"`
	Error     string `json:"error,omitempty"` // only its class, since a message may quote a value
	// A forwarded request may be listed by both nodes. The second knows what it waited for.
	ForwardedTo  string      `json:"forwarded_to,omitempty"`
	ForwardedBy  string      `json:"forwarded_by,omitempty"`
	SecondsAgo   float64     `json:"seconds_ago"`
	Milliseconds float64     `json:"ms"`
	Stages       []StageTime `json:"stages"` // longest first
}

// StageTime is a part of a request's time.
type StageTime struct {
	Stage        string  `json:"stage"`
	Milliseconds float64 `json:"ms"`
}

// Key holds any bytes, and prints as text that can do nothing to a terminal.
type Key string

// String returns the key as it is if that is plain to see, and otherwise as a Go string literal.
func (k Key) String() string {
	text := string(k)
	quoted := strconv.Quote(text)
	if text != "" && quoted[1:len(quoted)-1] == text && !strings.Contains(text, " ") {
		return text
	}
	return quoted
}

// MarshalText gives JSON the same form, since that cannot carry bytes which are not UTF-8.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *Key) UnmarshalText(written []byte) (err error) {
	text := string(written)
	if strings.HasPrefix(text, `"`) {
		text, err = strconv.Unquote(text)
	}
	*k = Key(text)
	return err
}
