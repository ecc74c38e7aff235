package command

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/quayside/tidemark/internal/model/slot"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

const defaultChangesCount = 100

var errFeedCursor = Errorf(Invalid, "invalid cursor; send 0, or one that CHANGES gave")

// FeedPhase is the first letter of a FeedCursor, which clients may read.
type FeedPhase byte

// The phases.
const (
	FeedListing   FeedPhase = 'l' // more of the keys that exist are to come
	FeedBehind    FeedPhase = 'b' // more changes wait
	FeedFollowing FeedPhase = 'f' // the reader has had everything so far
)

// FeedCursor is all that is known of a reader of one shard's change feed. The zero one is the client's "0".
type FeedCursor struct {
	Phase FeedPhase
	Shard topology.ShardID
	// History names one unbroken record of changes, in one region. The reader needs none of those up to Position.
	History, Position uint64
	// NextKey is where a listing goes on.
	NextKey string
}

// Text returns the cursor as clients have it. It has a checksum, since one that was cut or mistyped could skip keys.
func (c FeedCursor) Text() []byte {
	w := wire.Writer{Bytes: []byte{byte(c.Phase)}}
	w.Uint(uint64(c.Shard))
	w.Fixed(c.History)
	w.Uint(c.Position)
	w.Raw([]byte(c.NextKey))
	checked := binary.BigEndian.AppendUint32(w.Bytes, crc32.ChecksumIEEE(w.Bytes))
	return base64.RawURLEncoding.AppendEncode([]byte{byte(c.Phase)}, checked[1:])
}

// ParseFeedCursor reads "0", or what Text wrote.
func ParseFeedCursor(text []byte) (FeedCursor, *Error) {
	if string(text) == "0" {
		return FeedCursor{}, nil
	}
	if len(text) == 0 || len(text) > 2*MaxKeyBytes {
		return FeedCursor{}, errFeedCursor
	}
	checked, err := base64.RawURLEncoding.AppendDecode([]byte{text[0]}, text[1:])
	end := len(checked) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(checked[:end]) != binary.BigEndian.Uint32(checked[end:]) {
		return FeedCursor{}, errFeedCursor
	}
	r := wire.NewReader(checked[:end])
	c := FeedCursor{FeedPhase(r.Byte()), topology.ShardID(r.Uint()), r.Fixed(), r.Uint(), string(r.Rest())}
	if r.Err() != nil {
		return FeedCursor{}, errFeedCursor
	}
	return c, nil
}

// parseChanges reads "CHANGES shard cursor [MATCH pattern] [COUNT n] [BLOCK ms]". ChooseShard must follow.
func parseChanges(c *Command, words [][]byte) *Error {
	shard, err := ParseInteger(c.Key)
	if err != nil {
		return err
	}
	from, err := ParseFeedCursor(words[0])
	if err != nil {
		return err
	}
	if from != (FeedCursor{}) && int64(from.Shard) != shard {
		return Errorf(Invalid, "this cursor is for shard %d", from.Shard)
	}
	c.Cursor = Cursor(shard)
	c.Number = defaultChangesCount
	c.Arguments = [][]byte{words[0], []byte("*")}
	for words = words[1:]; len(words) > 1 && err == nil; words = words[2:] {
		err = c.takeChangesOption(words[0], words[1])
	}
	if err == nil && (len(words) > 0 || c.Number < 1) {
		return ErrSyntax
	}
	return err
}

func (c *Command) takeChangesOption(name, value []byte) (err *Error) {
	var upper Keyword
	switch string(upper.Of(name)) {
	case "MATCH":
		c.Arguments[1] = value
		err = checkPattern(value)
	case "COUNT":
		c.Number, err = ParseInteger(value)
	case "BLOCK":
		err = c.takeBlock(value)
	default:
		err = ErrSyntax
	}
	return err
}

// ChooseShard gives a command that names a shard by its number a key that leads there. Others are left as they are.
func (c *Command) ChooseShard(layout func() *topology.Map) *Error {
	if c.Operation != Changes {
		return nil
	}
	return c.chooseShard(layout())
}

func (c *Command) chooseShard(layout *topology.Map) *Error {
	if c.Cursor >= Cursor(len(layout.Shards)) {
		return Errorf(Invalid, "there is no shard %d; they are numbered 0 to %d", int64(c.Cursor), len(layout.Shards)-1)
	}
	first, _ := layout.Slots(topology.ShardID(c.Cursor))
	c.Key = slot.Key(first)
	return nil
}
