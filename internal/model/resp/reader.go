package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

// Kind is the type of a reply, named by its first byte on the wire.
type Kind byte

// The kinds of reply. Nil stands for RESP2's two missing values as well as RESP3's.
const (
	Simple  Kind = '+'
	Error   Kind = '-'
	Integer Kind = ':'
	Bulk    Kind = '$'
	Array   Kind = '*'
	Map     Kind = '%'
	Nil     Kind = '_'
)

// Two kinds of RESP3 that are read as RESP2 has them: as a Bulk and an Array.
const (
	double Kind = ','
	set    Kind = '~'
)

// Value is one reply. It shares no memory with the Reader.
type Value struct {
	Kind     Kind
	Bytes    []byte  // of a Simple, Error or Bulk
	Integer  int64   // of an Integer
	Elements []Value // of an Array; of a Map, keys and values in turn
}

// TakeText returns Bytes as a string, without a copy. Nobody may change them afterwards.
func (v Value) TakeText() string { return unsafe.String(unsafe.SliceData(v.Bytes), len(v.Bytes)) }

// String renders the value on one line: text and numbers bare, "(nil)",
// "(error) text", [arrays] and {maps}.
func (v Value) String() string {
	switch v.Kind {
	case Integer:
		return strconv.FormatInt(v.Integer, 10)
	case Nil:
		return "(nil)"
	case Error:
		return "(error) " + string(v.Bytes)
	case Array, Map:
		parts := make([]string, len(v.Elements))
		for index, element := range v.Elements {
			parts[index] = element.String()
		}
		if v.Kind == Map {
			return "{" + strings.Join(parts, " ") + "}"
		}
		return "[" + strings.Join(parts, " ") + "]"
	}
	return string(v.Bytes)
}

// ErrProtocol marks bytes that are not RESP. Nothing after them can be trusted.
//
//lint:ignore ST1005 it is spelt as Redis spells it
var ErrProtocol = errors.New("Protocol error")

func protocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrProtocol, fmt.Sprintf(format, arguments...))
}

const (
	readerBufferBytes = 64 << 10 // also the longest line
	// maxReplyDepth is well over the 32 tables that a script may nest, and the arrays that a transaction and a token add.
	maxReplyDepth = 64
	// A length is only a claim, so no more than this is set aside before it proves true.
	trustedBytes    = 64 << 10
	trustedElements = 128
)

// Reader reads the replies that Tidemark sends, in RESP2 or RESP3.
type Reader struct{ source *bufio.Reader }

// NewReader returns a buffered Reader.
func NewReader(source io.Reader) *Reader {
	return &Reader{bufio.NewReaderSize(source, readerBufferBytes)}
}

// Buffered returns how many bytes have arrived and are not yet read.
func (r *Reader) Buffered() int { return r.source.Buffered() }

// Read returns the next reply. An error reply is a Value; after a Go error the
// stream is of no further use.
func (r *Reader) Read() (Value, error) { return r.read(0) }

func (r *Reader) read(depth int) (Value, error) {
	line, err := r.source.ReadSlice('\n')
	if err != nil {
		return Value{}, err
	}
	if len(line) < 3 || line[len(line)-2] != '\r' {
		return Value{}, protocolError("malformed line %.32q", line)
	}
	kind, text := Kind(line[0]), line[1:len(line)-2]
	switch kind {
	case Simple, Error:
		return Value{Kind: kind, Bytes: bytes.Clone(text)}, nil
	case Nil:
		return Value{Kind: Nil}, nil
	case double:
		return Value{Kind: Bulk, Bytes: bytes.Clone(text)}, nil
	case set:
		kind = Array
	}
	number, err := strconv.ParseInt(string(text), 10, 64)
	switch {
	case err != nil:
	case kind == Integer:
		return Value{Kind: Integer, Integer: number}, nil
	case (kind == Bulk || kind == Array) && number == -1:
		return Value{Kind: Nil}, nil
	case number < 0 || number > 1<<31:
	case kind == Bulk:
		return r.readBulk(int(number))
	case kind == Array:
		return r.readElements(Array, int(number), depth)
	case kind == Map:
		return r.readElements(Map, 2*int(number), depth)
	}
	return Value{}, protocolError("unexpected reply %.32q", line)
}

func (r *Reader) readBulk(size int) (Value, error) {
	var data []byte
	for len(data) < size+2 {
		have := len(data)
		step := min(size+2-have, max(have, trustedBytes))
		data = slices.Grow(data, step)[:have+step]
		if _, err := io.ReadFull(r.source, data[have:]); err != nil {
			return Value{}, err
		}
	}
	if string(data[size:]) != "\r\n" {
		return Value{}, protocolError("a bulk string is longer than it says")
	}
	return Value{Kind: Bulk, Bytes: data[:size:size]}, nil
}

func (r *Reader) readElements(kind Kind, count, depth int) (Value, error) {
	if depth == maxReplyDepth {
		return Value{}, protocolError("reply nested too deeply")
	}
	elements := make([]Value, 0, min(count, trustedElements))
	for range count {
		element, err := r.read(depth + 1)
		if err != nil {
			return Value{}, err
		}
		elements = append(elements, element)
	}
	return Value{Kind: kind, Elements: elements}, nil
}
