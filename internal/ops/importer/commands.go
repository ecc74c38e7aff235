package importer

import (
	"errors"
	"fmt"
	"iter"
	"strconv"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/storage/table"
)

// dialect has the commands for one type, which are the same in Redis and Tidemark.
type dialect struct {
	// length gives the bytes of a string, or the elements of another type.
	length string
	read   string
	// everything follows the key in a read.
	everything []any
	write      string
	// wordsPerElement is that of the read's reply, unless it is a stream's.
	wordsPerElement int
}

var dialects = map[record.Type]dialect{
	record.String:    {"STRLEN", "GET", nil, "SET", 1},
	record.Hash:      {"HLEN", "HGETALL", nil, "HSET", 2},
	record.Stream:    {"XLEN", "XRANGE", []any{"-", "+"}, "XADD", 0},
	record.Set:       {"SCARD", "SMEMBERS", nil, "SADD", 1},
	record.SortedSet: {"ZCARD", "ZRANGE", []any{"0", "-1", "WITHSCORES"}, "ZADD", 2},
}

// A write ends at about chunkElements or chunkBytes, so that it does not hold up a node's other clients.
const (
	chunkElements = 512
	chunkBytes    = 256 << 10
)

// commands yields the writes that give a key its elements from one on, and then its deadline.
// Each comes with the index of its first element.
func commands(r *record.Record, from int) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		deadline := strconv.FormatInt(r.Deadline, 10)
		if r.Type == record.String {
			words := []string{dialects[r.Type].write, r.Key, r.Elements[0][0]}
			if r.Deadline != 0 {
				words = append(words, "PXAT", deadline)
			}
			yield(0, words)
			return
		}
		for index := from; index < len(r.Elements); {
			words, count := nextChunk(r, index)
			if !yield(index, words) {
				return
			}
			index += count
		}
		if r.Deadline != 0 {
			yield(len(r.Elements), []string{"PEXPIREAT", r.Key, deadline})
		}
	}
}

func nextChunk(r *record.Record, from int) (words []string, count int) {
	words = []string{dialects[r.Type].write, r.Key}
	if r.Type == record.Stream {
		return append(append(words, "*"), r.Elements[from]...), 1
	}
	for size := 0; from+count < len(r.Elements) && count < chunkElements && size < chunkBytes; count++ {
		element := r.Elements[from+count]
		if r.Type == record.SortedSet {
			element = record.Element{element[1], element[0]}
		}
		words = append(words, element...)
		size += bytesOf(element)
	}
	return words, count
}

func bytesOf(words []string) (size int) {
	for _, word := range words {
		size += len(word)
	}
	return size
}

// mostWords leaves room for the level, the token, and the options ONCE and TIMEOUT, which a node of version 5 counts.
const mostWords = command.MaxWords - 6

var errTooLarge = fmt.Errorf("it is too large: a key may hold %d MiB and %d elements",
	command.MaxCollectionBytes>>20, evaluate.MaxCollectionElements)

// checkLimits finds what the cluster would refuse, before any of a key is written or its old content deleted.
func checkLimits(r *record.Record) error {
	size := 0
	for _, element := range r.Elements {
		size += storedBytes(r.Type, element)
	}
	if r.Type != record.String && (len(r.Elements) > evaluate.MaxCollectionElements || size > command.MaxCollectionBytes) {
		return errTooLarge
	}
	for _, words := range commands(r, 0) {
		if len(words) > mostWords {
			return fmt.Errorf("one of its entries has too many fields: a command may have %d words", mostWords)
		}
		raw := make([][]byte, len(words))
		for index, word := range words {
			raw[index] = []byte(word)
		}
		_, refusal := command.Parse(raw)
		if refusal != nil {
			return errors.New(refusal.Message)
		}
	}
	return nil
}

// memberBytes is the size of a new member's cell, which has one tally whether or not it has a score.
var memberBytes = new(cell.Cell{}.Add(cell.Author{}, 0)).Size()

// storedBytes returns what an element counts for in its key's limit. A test holds it to what a node counts.
func storedBytes(of record.Type, element record.Element) int {
	const prefixBytes, idBytes = 1, 16
	if of == record.Set || of == record.SortedSet {
		return table.ElementFraming + prefixBytes + len(element[0]) + memberBytes
	}
	size := table.ElementFraming + prefixBytes + bytesOf(element)
	if of != record.Stream {
		return size
	}
	var lengths wire.Writer
	lengths.Count(len(element))
	for _, word := range element {
		lengths.Count(len(word))
	}
	return size + idBytes + len(lengths.Bytes)
}
