package command

import (
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Encode writes the command for a log or a peer.
func (c *Command) Encode(w *wire.Writer) {
	w.Byte(byte(c.Operation))
	w.Blob(c.Key)
	w.Count(len(c.Arguments))
	for _, argument := range c.Arguments {
		w.Blob(argument)
	}
	w.Int(c.Number)
	used := table[c.Operation].operands
	if used&bounds != 0 {
		w.Int(c.Lower)
		w.Int(c.Upper)
	}
	if used&lifetime != 0 {
		c.Lifetime.encode(w)
	}
	if used&wait != 0 {
		w.Int(int64(c.Block))
	}
	if used&cursor != 0 {
		w.Uint(uint64(c.Cursor))
	}
	if used&entryRange != 0 {
		for _, id := range [...]EntryID{c.First, c.Last} {
			w.Uint(id.Milliseconds)
			w.Uint(id.Sequence)
		}
	}
}

// Decode reads what Encode wrote. It reuses the command's list of arguments.
func (c *Command) Decode(r *wire.Reader) {
	arguments := c.Arguments[:0]
	*c = Command{}
	c.Operation = Operation(r.Byte())
	c.Key = r.Blob()
	c.Arguments = arguments
	for range r.Count() {
		c.Arguments = append(c.Arguments, r.Blob())
	}
	c.Number = r.Int()
	used := table[c.Operation].operands
	if used&bounds != 0 {
		c.Lower = r.Int()
		c.Upper = r.Int()
	}
	if used&lifetime != 0 {
		c.Lifetime = decodeLifetime(r)
	}
	if used&wait != 0 {
		c.Block = time.Duration(r.Int())
	}
	if used&cursor != 0 {
		c.Cursor = Cursor(r.Uint())
	}
	if used&entryRange != 0 {
		c.First = EntryID{r.Uint(), r.Uint()}
		c.Last = EntryID{r.Uint(), r.Uint()}
	}
	if !c.Operation.known() || !table[c.Operation].arguments.allows(len(c.Arguments)) {
		r.Fail()
	}
}

// KeyOf reads only as much of an encoded command as gives its key.
func KeyOf(r *wire.Reader) []byte {
	r.Byte()
	return r.Blob()
}

// Size returns about how many bytes Encode writes.
func (c *Command) Size() int {
	const framing = 4
	size := len(c.Key) + 8*framing
	for _, argument := range c.Arguments {
		size += len(argument) + framing
	}
	return size
}

// Encode writes the request for a peer.
func (q *Request) Encode(w *wire.Writer) {
	q.Command.Encode(w)
	q.encodeLevel(w)
	q.Past.encode(w)
	w.Blob(q.Once)
	w.Int(int64(q.Timeout))
	w.Bool(q.Bare)
	w.String(q.User)
}

// Decode reads what Encode wrote.
func (q *Request) Decode(r *wire.Reader) {
	q.Command.Decode(r)
	if q.Operation.IsTransaction() && !q.wellFormed() {
		r.Fail()
	}
	q.decodeLevel(r)
	q.Past = decodePast(r)
	q.Once = r.Blob()
	q.Timeout = time.Duration(r.Int())
	q.Bare = r.Bool()
	if q.User = string(r.Blob()); q.Level > Strong {
		r.Fail()
	}
}

// From the third version on, the byte of a request's level also says which options follow it.
const (
	freshFlag = 0x80
	stepFlag  = 0x40
)

// The kinds of response. A covered one answers only a request with a Step.
const (
	plainResponse byte = iota
	errorResponse
	coveredResponse
	packedResponse
)

func (q *Request) encodeLevel(w *wire.Writer) {
	flagsAt := len(w.Bytes)
	w.Byte(byte(q.Level))
	if q.Fresh != 0 {
		w.Bytes[flagsAt] |= freshFlag
		w.Int(int64(q.Fresh))
	}
	if q.Step != 0 {
		w.Bytes[flagsAt] |= stepFlag
		w.Byte(byte(q.Step))
		q.Pin.encode(w)
	}
}

func (q *Request) decodeLevel(r *wire.Reader) {
	flags := r.Byte()
	q.Level = Level(flags &^ (freshFlag | stepFlag))
	if flags&freshFlag != 0 {
		q.Fresh = time.Duration(r.Int())
		if q.Fresh <= 0 || q.Fresh > MaxFresh || q.CheckFresh() != nil {
			r.Fail()
		}
	}
	if flags&stepFlag != 0 {
		q.Step = SnapshotStep(r.Byte())
		q.Pin = decodePin(r)
		if q.Step < Look || q.Step > ReadPinned || (q.Operation != Get && q.Operation != ValueLength) {
			r.Fail()
		}
	}
}

var errTooLargeToForward = Errorf(Invalid, "this reply is too large to pass between nodes; ask for less at once, as with COUNT")

// FitForFrame returns the response in a form that a frame has room for, which is only to be encoded.
// The bound on frames goes by what a key stores, and a stream of tiny words is six times that in a reply.
func (p Response) FitForFrame() Response {
	if len(p.Reply) > MaxLoggedBytes {
		p.Reply, p.packed = resp.Pack(p.Reply), true
	}
	if len(p.Reply) > MaxLoggedBytes {
		return Response{Error: errTooLargeToForward, Past: p.Past}
	}
	return p
}

// Encode writes the response for a peer.
func (p *Response) Encode(w *wire.Writer) {
	p.Past.encode(w)
	switch {
	case p.Error != nil:
		w.Byte(errorResponse)
		w.String(string(p.Error.Class))
		w.String(p.Error.Message)
		return
	case p.Coverage != nil:
		w.Byte(coveredResponse)
		w.Vector(p.Coverage.Covered)
		p.Coverage.Pin.encode(w)
	case p.packed:
		w.Byte(packedResponse)
	default:
		w.Byte(plainResponse)
	}
	w.Blob(p.Reply)
}

// Decode reads what Encode wrote.
func (p *Response) Decode(r *wire.Reader) {
	*p = Response{Past: decodePast(r)}
	kind := r.Byte()
	switch kind {
	case plainResponse:
	case errorResponse:
		p.Error = &Error{Class(r.Blob()), string(r.Blob())}
		return
	case packedResponse:
		var ok bool
		if p.Reply, ok = resp.Unpack(r.Blob()); !ok {
			r.Fail()
		}
		return
	case coveredResponse:
		p.Coverage = &Coverage{Covered: r.Vector(), Pin: decodePin(r)}
	default:
		r.Fail()
	}
	p.Reply = r.Blob()
}

// eraFollows is a spare bit beside those of Past.Complete.
const eraFollows = 1 << 6

func (p Past) encode(w *wire.Writer) {
	if w.Vector(p.Vector); p.Era == 0 {
		w.Byte(p.Complete)
		return
	}
	w.Byte(p.Complete | eraFollows)
	w.Uint(uint64(p.Era))
}

func decodePast(r *wire.Reader) Past {
	p := Past{Vector: r.Vector(), Complete: r.Byte()}
	if p.Complete&eraFollows != 0 {
		p.Complete &^= eraFollows
		p.Era = Era(min(r.Uint(), uint64(MaxEra)))
	}
	return p
}
