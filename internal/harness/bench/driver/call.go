package driver

import (
	"bytes"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
)

// Lane names a set of connections. Replies on a connection come in order, so
// requests of different speeds must not share one.
type Lane uint8

// The lanes, fastest first.
const (
	Reads  Lane = iota // answered from a copy in the region
	Writes             // wait for a disk
	Slow               // wait for another region; each gets a connection to itself if it can
	lanes
)

// Call is one request. Its owner may reuse it once Done has been called.
type Call struct {
	Region hlc.Region
	Lane   Lane
	// Done is called exactly once for each Send, on the loop, and never from inside Send.
	Done func(*Reply)

	key  []byte
	wire []byte
	sent time.Time
}

// Guarantee is the part of a request that comes before its command.
type Guarantee struct {
	Level command.Level
	Token []byte        // empty for none
	Once  []byte        // empty for none
	Fresh time.Duration // zero for none
}

var noToken = []byte("-")

// Encode sets what the call asks. It keeps none of its arguments.
func (c *Call) Encode(guarantee Guarantee, verb string, key []byte, arguments ...[]byte) {
	words := 4 + len(arguments)
	if len(guarantee.Once) > 0 {
		words += 2
	}
	if guarantee.Fresh > 0 {
		words += 2
	}
	if len(guarantee.Token) == 0 {
		guarantee.Token = noToken
	}
	wire := resp.AppendArray(c.wire[:0], words)
	wire = resp.AppendBulkString(wire, guarantee.Level.String())
	wire = resp.AppendBulk(wire, guarantee.Token)
	if len(guarantee.Once) > 0 {
		wire = resp.AppendBulk(resp.AppendBulkString(wire, "ONCE"), guarantee.Once)
	}
	if guarantee.Fresh > 0 {
		wire = resp.AppendBulkString(wire, "FRESH")
		wire = resp.AppendBulkString(wire, strconv.FormatInt(guarantee.Fresh.Milliseconds(), 10))
	}
	wire = resp.AppendBulk(resp.AppendBulkString(wire, verb), key)
	keyEnd := len(wire) - len("\r\n")
	for _, argument := range arguments {
		wire = resp.AppendBulk(wire, argument)
	}
	c.wire, c.key = wire, wire[keyEnd-len(key):keyEnd]
}

// Failures that the client notices itself, beside those that a node reports.
const (
	Unreachable  command.Class = "UNREACHABLE"  // no node of the region is up, so nothing was sent
	Disconnected command.Class = "DISCONNECTED" // the connection broke before the reply came
	TimedOut     command.Class = "TIMEDOUT"     // the node stayed silent well past its own time limit
)

// Reply is the outcome of a call. Its bytes last only until Done returns.
type Reply struct {
	Value resp.Value
	Token []byte
	Error *command.Error // nil on success
}

// InDoubt reports whether a write that failed may yet have taken effect.
func (r *Reply) InDoubt() bool {
	class := r.Error.Class
	return class == command.Unknown || class == Disconnected || class == TimedOut
}

// unwrap fills the reply from what a node sent, and reports whether that had the right shape.
func (r *Reply) unwrap(value resp.Value) bool {
	if value.Kind == resp.Error {
		class, message, _ := bytes.Cut(value.Bytes, []byte(" "))
		*r = Reply{Error: &command.Error{Class: command.Class(class), Message: string(message)}}
		return true
	}
	if len(value.Elements) != 2 || len(value.Elements[1].Bytes) == 0 {
		return false
	}
	*r = Reply{Value: value.Elements[0], Token: value.Elements[1].Bytes}
	return true
}
