package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/record"
)

const (
	// readBytes bounds the keys that one pipeline reads, but for a single larger one.
	readBytes = 2 * command.MaxCollectionBytes
	// mostMemoryBytes is more than Redis needs for any key that fits in Tidemark. A larger one is not even read.
	mostMemoryBytes = 4 * command.MaxCollectionBytes
	// framingBytes is the most that a reply adds to a key or an element, whose numbers Redis may keep in a byte or two.
	framingBytes = 64
)

// fetcher reads whole keys from a Redis, a Valkey or Tidemark. It asks for their sizes first, to bound its memory.
type fetcher struct {
	server redis.UniversalClient
	// These say whether the server answers PEXPIRETIME and MEMORY USAGE.
	tellsDeadlines, tellsMemory bool
	// clock is the cluster's, and turns the time that a key has left into a deadline, unless it is doubted.
	clock       clock
	doubtsClock bool
	// limits is nil for Tidemark.
	limits limits
	// standIn is nil for Redis.
	standIn *standIn
}

// fetched is what a server has of a key. It has no type if the key is missing.
type fetched struct {
	record.Record
	// refusal is why the key cannot be carried. If it has elements all the same, then those can.
	refusal error
	// mostBytes is about the most that reading it can bring.
	mostBytes int64
	// length counts a collection's elements.
	length int64
	// entryBytes is what each of a stream's entries counts for in mostBytes. pageEntries is zero if it is read whole.
	entryBytes, pageEntries int64
	// asked is its command in the current pipeline.
	asked *redis.Cmd
}

func (f *fetched) exists() bool { return f.Type != "" }

func (f *fetched) readable() bool { return f.exists() && f.refusal == nil }

// exchange has ask give each key its command, sends them all, and has take look at those that it gave one.
func (f *fetcher) exchange(ctx context.Context, keys []fetched, ask func(context.Context, *fetched),
	take func(*fetched)) error {
	commands := make([]redis.Cmder, 0, len(keys))
	for index := range keys {
		key := &keys[index]
		ask(ctx, key)
		if key.asked != nil {
			commands = append(commands, key.asked)
		}
	}
	err := f.send(ctx, commands...)
	if err != nil {
		return err
	}
	for index := range keys {
		key := &keys[index]
		if key.asked != nil {
			take(key)
		}
		key.asked = nil
	}
	return nil
}

// fetch visits every key in order, some at a time. What it visits is cleared afterwards.
func (f *fetcher) fetch(ctx context.Context, names []string, visit func([]fetched) error) error {
	keys := make([]fetched, len(names))
	for index, name := range names {
		keys[index].Key = name
	}
	err := f.exchange(ctx, keys, askType, takeType)
	if err == nil {
		err = f.exchange(ctx, keys, askSize, takeSize)
	}
	if err == nil && f.tellsMemory {
		err = f.exchange(ctx, keys, askMemory, takeMemory)
	}
	for err == nil && len(keys) > 0 {
		var count int
		count, err = f.countThatFit(ctx, keys)
		if err == nil {
			err = f.readContent(ctx, keys[:count])
		}
		if err == nil {
			err = visit(keys[:count])
		}
		clear(keys[:count])
		keys = keys[count:]
	}
	return err
}

// countThatFit returns how many of the keys to read together. It refuses the first, if that does not fit by itself.
func (f *fetcher) countThatFit(ctx context.Context, keys []fetched) (count int, err error) {
	left := ampleRoom
	if f.limits != nil {
		if left, err = f.limits.room(ctx); err != nil {
			return 0, err
		}
	}
	if keys[0].readable() && keys[0].mostBytes > left.forOne {
		if keys[0].pageEntries = keys[0].entriesThatFit(left.forOne); keys[0].pageEntries < 2 { // pages overlap by one
			keys[0].refusal = errNoRoom
		}
		return 1, nil
	}
	count = 1
	for size := keys[0].mostBytes; count < len(keys) && size+keys[count].mostBytes <= left.forSeveral; count++ {
		size += keys[count].mostBytes
	}
	return count, nil
}

func askType(ctx context.Context, key *fetched) { key.asked = redis.NewCmd(ctx, "type", key.Key) }

func takeType(key *fetched) {
	name, err := key.asked.Text()
	if err != nil || name == "none" {
		key.refuseIf(err)
		return
	}
	key.Type = record.Type(name)
	_, known := dialects[key.Type]
	if !known {
		key.refusal = record.NoSuchType(key.Type)
	}
}

func (f *fetched) refuseIf(err error) {
	if err != nil {
		f.refusal = fmt.Errorf("a read was refused: %q", err)
	}
}

func askSize(ctx context.Context, key *fetched) {
	if key.readable() {
		key.asked = redis.NewCmd(ctx, dialects[key.Type].length, key.Key)
	}
}

func takeSize(key *fetched) {
	length, err := key.asked.Int64()
	switch {
	case err != nil:
		key.refuseIf(err)
	case key.Type == record.String && length > command.MaxValueBytes:
		key.refusal = fmt.Errorf("it is too large: %d bytes, and the limit is %d", length, command.MaxValueBytes)
	case key.Type == record.String:
		key.mostBytes = length + framingBytes
	case length > evaluate.MaxCollectionElements:
		key.refusal = errTooLarge
	default:
		key.length = length
		key.mostBytes = min(length*command.MaxValueBytes, command.MaxCollectionBytes)
	}
}

// askMemory comes after the length is known, since Redis visits every element for it and serves nobody meanwhile.
func askMemory(ctx context.Context, key *fetched) {
	if key.readable() && key.Type != record.String {
		key.asked = redis.NewCmd(ctx, "memory", "usage", key.Key, "samples", "0")
		key.asked.SetFirstKeyPos(2)
	}
}

func takeMemory(key *fetched) {
	size, err := key.asked.Int64()
	if size > mostMemoryBytes {
		key.refusal = errTooLarge
	} else if err == nil && key.Type == record.Stream {
		key.estimateStream(size)
	} else if err == nil {
		key.mostBytes = size + key.length*framingBytes
	}
}

// readContent reads the deadlines after the content, so a key that expires meanwhile is found to have gone.
func (f *fetcher) readContent(ctx context.Context, keys []fetched) error {
	var err error
	if keys[0].readable() && keys[0].pageEntries > 0 { // such a key is read alone
		err = f.readPages(ctx, &keys[0])
	} else {
		err = f.exchange(ctx, keys, askContent, takeContent)
	}
	if err != nil {
		return err
	}
	return f.readDeadlines(ctx, keys)
}

func askContent(ctx context.Context, key *fetched) {
	if key.readable() {
		spoken := dialects[key.Type]
		key.asked = redis.NewCmd(ctx, append([]any{spoken.read, key.Key}, spoken.everything...)...)
	}
}

var (
	errEmptyStream = errors.New("it is a stream with no entries, which Tidemark cannot hold")
	errMalformed   = errors.New("the server's reply is malformed")
)

func takeContent(key *fetched) {
	content, err := key.asked.Result()
	if err == redis.Nil { // it has gone since its type was read
		key.Type = ""
		return
	}
	if key.refuseIf(err); err != nil {
		return
	}
	key.Elements, key.refusal = elementsOf(key.Type, content)
	switch {
	case key.refusal != nil || len(key.Elements) > 0:
	case key.Type == record.Stream:
		key.refusal = errEmptyStream
	default:
		key.Type = ""
	}
}

func elementsOf(of record.Type, reply any) (elements []record.Element, _ error) {
	if of == record.String {
		reply = []any{reply}
	}
	if of != record.Stream {
		words, ok := wordsOf(reply)
		if !ok || len(words)%dialects[of].wordsPerElement != 0 {
			return nil, errMalformed
		}
		return slices.Collect(slices.Chunk(words, dialects[of].wordsPerElement)), nil
	}
	entries, _ := reply.([]any)
	for _, entry := range entries {
		idAndWords, _ := entry.([]any)
		if len(idAndWords) != 2 {
			return nil, errMalformed
		}
		words, ok := wordsOf(idAndWords[1])
		if !ok {
			return nil, errMalformed
		}
		elements = append(elements, words)
	}
	return elements, nil
}

func wordsOf(reply any) (_ record.Element, ok bool) {
	list, ok := reply.([]any)
	words := make(record.Element, len(list))
	for index := 0; ok && index < len(list); index++ {
		words[index], ok = list[index].(string)
	}
	return words, ok
}
