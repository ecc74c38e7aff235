package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
)

// fetcher reads whole keys from a Redis, a Valkey or Tidemark. It asks for their sizes first, to bound its memory.
type fetcher struct {
	server redis.UniversalClient
	// These say whether the server answers PEXPIRETIME and MEMORY USAGE.
	tellsDeadlines, tellsMemory bool
	// clockLead is how far the server's clock is ahead of this machine's.
	clockLead time.Duration
}

// fetched is what a server has of a key. It has no type if the key is missing.
type fetched struct {
	record.Record
	// refusal is why the key cannot be carried. If it has elements all the same, then those can.
	refusal error
	// mostBytes is about the most that reading it can bring.
	mostBytes int64
	// first and second are its commands in the current pipeline.
	first, second *redis.Cmd
}

func (f *fetched) exists() bool { return f.Type != "" }

func (f *fetched) readable() bool { return f.exists() && f.refusal == nil }

func (f *fetcher) readClock(ctx context.Context) error {
	clock := redis.NewTimeCmd(ctx, "TIME")
	err := f.send(ctx, clock)
	if err == nil && clock.Err() == nil {
		f.clockLead = time.Until(clock.Val())
	}
	return err
}

func (f *fetcher) now() time.Time { return time.Now().Add(f.clockLead) }

// send repeats a pipeline of reads until each has a reply, or an error that is its key's fault.
func (f *fetcher) send(ctx context.Context, commands ...redis.Cmder) error {
	return persist(ctx, func() (bool, error) {
		pipeline := f.server.Pipeline()
		for _, each := range commands {
			each.SetErr(nil)
			_ = pipeline.Process(ctx, each) // it only queues
		}
		_, err := pipeline.Exec(ctx)
		for index := 0; index < len(commands) && isAnswer(err); index++ {
			err = commands[index].Err()
		}
		if isAnswer(err) {
			return false, nil
		}
		return mayPass(classOf(err)), err
	})
}

func isAnswer(err error) bool { return err == nil || err == redis.Nil || faultsKey(classOf(err)) }

func classOf(err error) string {
	class, _, _ := strings.Cut(err.Error(), " ")
	return class
}

// exchange has ask give each key its commands, sends them all, and has take look at those that it gave some.
func (f *fetcher) exchange(ctx context.Context, keys []fetched, ask func(context.Context, *fetched),
	take func(*fetched)) error {
	commands := make([]redis.Cmder, 0, 2*len(keys))
	for index := range keys {
		key := &keys[index]
		ask(ctx, key)
		if key.first != nil {
			commands = append(commands, key.first)
		}
		if key.second != nil {
			commands = append(commands, key.second)
		}
	}
	err := f.send(ctx, commands...)
	if err != nil {
		return err
	}
	for index := range keys {
		key := &keys[index]
		if key.first != nil {
			take(key)
		}
		key.first = nil
		key.second = nil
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
		count := 1
		for size := keys[0].mostBytes; count < len(keys) && size+keys[count].mostBytes <= readBytes; count++ {
			size += keys[count].mostBytes
		}
		err = f.exchange(ctx, keys[:count], f.askContent, f.takeContent)
		if err == nil {
			err = visit(keys[:count])
		}
		clear(keys[:count])
		keys = keys[count:]
	}
	return err
}

func askType(ctx context.Context, key *fetched) { key.first = redis.NewCmd(ctx, "type", key.Key) }

func takeType(key *fetched) {
	name, err := key.first.Text()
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
		key.first = redis.NewCmd(ctx, dialects[key.Type].length, key.Key)
	}
}

func takeSize(key *fetched) {
	length, err := key.first.Int64()
	switch {
	case err != nil:
		key.refuseIf(err)
	case key.Type == record.String && length > command.MaxValueBytes:
		key.refusal = fmt.Errorf("it is too large: %d bytes, and the limit is %d", length, command.MaxValueBytes)
	case key.Type == record.String:
		key.mostBytes = length
	case length > evaluate.MaxCollectionElements:
		key.refusal = errTooLarge
	default:
		key.mostBytes = min(length*command.MaxValueBytes, command.MaxCollectionBytes)
	}
}

// askMemory comes after the length is known, since Redis visits every element for it and serves nobody meanwhile.
func askMemory(ctx context.Context, key *fetched) {
	if key.readable() && key.Type != record.String {
		key.first = redis.NewCmd(ctx, "memory", "usage", key.Key, "samples", "0")
		key.first.SetFirstKeyPos(2)
	}
}

func takeMemory(key *fetched) {
	size, err := key.first.Int64()
	if size > mostMemoryBytes {
		key.refusal = errTooLarge
	} else if err == nil {
		key.mostBytes = size
	}
}

func (f *fetcher) askContent(ctx context.Context, key *fetched) {
	if !key.readable() {
		return
	}
	spoken := dialects[key.Type]
	key.first = redis.NewCmd(ctx, append([]any{spoken.read, key.Key}, spoken.everything...)...)
	if f.tellsDeadlines {
		key.second = redis.NewCmd(ctx, "pexpiretime", key.Key)
	} else {
		key.second = redis.NewCmd(ctx, "pttl", key.Key)
	}
}

var (
	errEmptyStream = errors.New("it is a stream with no entries, which Tidemark cannot hold")
	errMalformed   = errors.New("the server's reply is malformed")
)

func (f *fetcher) takeContent(key *fetched) {
	const missing, endless = -2, -1
	deadline, deadlineErr := key.second.Int64()
	content, err := key.first.Result()
	if deadline == missing || err == redis.Nil { // it has gone since its type was read
		key.Type = ""
		return
	}
	key.refuseIf(cmp.Or(err, deadlineErr))
	if key.refusal != nil {
		return
	}
	if deadline != endless {
		key.Deadline = deadline
		if !f.tellsDeadlines {
			key.Deadline += f.now().UnixMilli()
		}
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
