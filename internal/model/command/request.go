package command

import (
	"bytes"
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/timeline"
)

// Level is the guarantee that a request asks for.
type Level uint8

// The levels, weakest first.
const (
	Eventual Level = iota
	Causal
	Strong
)

func (l Level) String() string { return [...]string{"EVENTUAL", "CAUSAL", "STRONG"}[l] }

// Request is a command with all the context that it needs.
type Request struct {
	Command
	Level   Level
	Past    Past
	Once    []byte // empty when the client gave no ONCE id
	Timeout time.Duration
	// User sent the request, and pays for it out of their own share of each node. It is empty where no password is needed.
	User string
	// CallerGone, if not nil, reports whether nobody will read the answer. It does not travel to other nodes.
	CallerGone func() bool
	// WhenCallerGone may be set beside it. It is like context.AfterFunc, so notify may run on any goroutine.
	WhenCallerGone func(notify func()) (stop func() bool)
	// Timeline, if not nil, is told what the request waits for until it is answered. It does not travel to other nodes.
	Timeline *timeline.Timeline

	// Bare means that the client named no level and no token.
	Bare bool
	// Pipelined means that more commands came along with a bare one. It is a hint, and does not travel to other nodes.
	Pipelined bool
	// Ticket is what Node.Ticket returned at some time after a bare request had arrived, or zero.
	// It means nothing at another node, and does not travel.
	Ticket uint64
	// InRun means that a strong read may take effect as early as its Ticket. See JoinRun. It does not travel.
	InRun bool
	// Chain has writes that follow a bare one, and may share its commit. See chain.go.
	Chain []Command

	// Fresh, unless zero, is how long before it was sent a read may miss an acknowledged write.
	Fresh time.Duration
	// Proof, once a replica has found one, includes all the earlier writes. It does not travel to other nodes.
	Proof *hlc.Vector

	// Step, unless zero, makes the request a part of a causal MGET. Pin is for a ReadPinned.
	Step SnapshotStep
	Pin  Pin
}

// SeesRegion reports whether the request must include every write to its key that
// the region had acknowledged or shown before it was sent.
func (q *Request) SeesRegion() bool { return q.Bare && q.Level == Causal }

// NeedsPast reports whether the request must act on a state that includes all of its past.
//
// An eventual read need not. A write must, even one that only adds: it meets its key's type and deadline, and could not
// make up for what it had missed when that came, since a count keeps running totals and not each increment.
// The past of a restore's step is another cluster's, and only says how to stamp it.
func (q *Request) NeedsPast() bool {
	return q.Level != Eventual || q.Operation.Writes() && !q.Operation.ImportsCells() && !q.Operation.ImportsDeadlines()
}

// KeepsBytes reports whether the request's words belong to the node for good. A write's become stored data, and a strong
// request's key goes into work that outlasts its answer. Any other's are only lent until then, as the Request itself always is.
func (q *Request) KeepsBytes() bool { return q.Operation.Writes() || q.Level == Strong }

// LongestWait caps a request's timeout, so that one whose client has gone does not keep its place.
const LongestWait = time.Minute

// Abandoned reports whether the request is known to be no longer wanted.
func (q *Request) Abandoned() bool { return q.CallerGone != nil && q.CallerGone() }

// Response is the outcome of a request: an error, or a reply and the client's new past.
type Response struct {
	Reply []byte // the command's usual Redis reply, in RESP2; read-only
	// Past is set beside an error too, if that tells of a key's state, as WRONGTYPE does.
	// The client has then seen that state, and must not be shown an older one.
	Past  Past
	Error *Error
	// Chain answers the first so many of the request's. DoubtsChain says what became of the rest.
	Chain []Response
	// TrueAt, unless zero, is the ticket at which a read that was InRun took effect. It is not encoded.
	TrueAt uint64
	// Drained means that a read with BLOCK has found nothing new, and should wait. If another node said so, it
	// is the Watcher, and WatchID is not zero. None of the three is encoded.
	Drained bool
	Watcher int32
	WatchID uint64
	// Coverage is set if a Look or a PinKey succeeds.
	Coverage *Coverage
	packed   bool // see FitForFrame
}

// HasPast reports whether the client should go on with the response's past, in place of the one that it sent.
func (p *Response) HasPast() bool { return p.Error == nil || p.Past != Past{} }

// Class is the first word of an error, which tells a client what it may assume.
type Class string

// Only Unknown leaves open whether a write took effect. After any other class
// it did not, and never will.
const (
	NoQuorum   Class = "NOQUORUM"
	Behind     Class = "BEHIND"
	Overloaded Class = "OVERLOADED"
	Unknown    Class = "UNKNOWN"
	BadToken   Class = "BADTOKEN"
	WrongLevel Class = "LEVEL"
	WrongType  Class = "WRONGTYPE"
	Invalid    Class = "ERR"

	// LostPlace refuses an XFOLLOW cursor from which to go on could skip or repeat an entry.
	LostPlace Class = "LOSTPLACE"

	// Moved stands for a refusal by a node that clients should leave. Its message is a slot and another node's address.
	Moved Class = "MOVED"

	NoAuth        Class = "NOAUTH"
	WrongPassword Class = "WRONGPASS"
	NoPermission  Class = "NOPERM"
)

// Public returns the class as others than the client may be shown it. A script's own is its user's text, and may be a stored value.
func (c Class) Public() Class {
	switch c {
	case NoQuorum, Behind, Overloaded, Unknown, BadToken, WrongLevel, WrongType, LostPlace, Moved, NoAuth, WrongPassword, NoPermission,
		CrossSlot, NoScript:
		return c
	}
	return Invalid
}

// Error is a failure as a client sees it.
type Error struct {
	Class   Class
	Message string
}

// Errorf builds an Error.
func Errorf(class Class, format string, arguments ...any) *Error {
	return &Error{class, fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Class) + " " + e.Message }

// ErrorIn returns the error that a reply holds, which must begin with a minus sign.
// It trims only the spaces that package script looks past, or a script's own error could pass for a refusal.
func ErrorIn(reply []byte) *Error {
	class, message, _ := bytes.Cut(bytes.Trim(reply[1:], " \t\n\v\f\r"), []byte(" "))
	return &Error{Class: Class(class), Message: string(message)}
}
