package command

import (
	"fmt"
	"time"

	"github.com/quayside/tidemark/internal/hlc"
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

// Past is what a token says: everything that a client has written or seen.
type Past struct {
	Vector hlc.Vector
	// Complete has bit r set if region r is known to hold all of Vector. There,
	// the token is itself proof of the frontier and never waits for it.
	Complete uint8
}

// CompleteIn reports whether region is known to hold all of the past.
func (p Past) CompleteIn(region hlc.Region) bool {
	return p.Complete&(1<<region) != 0 || p.Vector.Without(region) == hlc.Vector{}
}

// Merge returns the past of a client that holds both tokens.
func (p Past) Merge(other Past) Past {
	merged := Past{Vector: p.Vector.Join(other.Vector)}
	for region := range hlc.Region(hlc.Regions) {
		if p.CompleteIn(region) && other.CompleteIn(region) {
			merged.Complete |= 1 << region
		}
	}
	return merged
}

// Request is a command with all the context that it needs.
type Request struct {
	Command
	Level   Level
	Past    Past
	Once    []byte // empty when the client gave no ONCE id
	Timeout time.Duration
}

// Response is the outcome of a request: an error, or a reply and the client's new past.
type Response struct {
	Reply []byte // the command's usual Redis reply, in RESP2; read-only
	Past  Past
	Error *Error
}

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

	NoAuth        Class = "NOAUTH"
	WrongPassword Class = "WRONGPASS"
	NoPermission  Class = "NOPERM"
)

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
