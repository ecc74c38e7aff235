package client

import (
	"strings"

	"github.com/quayside/tidemark/internal/security/token"
)

// Error is a failed call. Test for its class with errors.Is and the values below.
type Error struct {
	Class   string // the first word of the server's error
	Message string
	// Once is set on ErrUnknown. Repeat the write with Session.Once and this
	// id, within 15 minutes of the call, to settle it.
	Once string

	// token is set if the error tells of a key's state. The session takes it as it would a reply's.
	token string
	// loggedOut marks the ErrUnavailable of a connection that got NOAUTH, which stands if no other can be opened.
	loggedOut bool
}

// Only ErrUnknown leaves open whether a write took effect. After any error that
// is not ErrUnknown or ErrScript, a context's included, it did not and never will. A refused repeat
// of a write that is in doubt is both ErrUnknown and its refusal; see Session.Once.
var (
	// ErrUnknown means that a write may have taken effect, or may yet.
	ErrUnknown = &Error{Class: "UNKNOWN"}
	// ErrNoQuorum means that the machines or regions needed cannot be reached.
	ErrNoQuorum = &Error{Class: "NOQUORUM"}
	// ErrBehind means that this region does not yet have all that the session has seen. If the rest is
	// in a region that has been out of reach for seconds, the call fails at once; see Session.Partial.
	ErrBehind = &Error{Class: "BEHIND"}
	// ErrOverloaded means that the call was shed.
	ErrOverloaded = &Error{Class: "OVERLOADED"}
	// ErrUnavailable means that no node answered.
	ErrUnavailable = &Error{Class: "UNAVAILABLE"}
	// ErrBadToken means that the session holds a token that this cluster did
	// not issue. The session keeps it, so all its calls will fail.
	ErrBadToken = &Error{Class: "BADTOKEN"}
	// ErrLevel means that the write needs a stronger level.
	ErrLevel = &Error{Class: "LEVEL"}
	// ErrNoAuth means that the cluster wants a password, or has since removed this user.
	ErrNoAuth = &Error{Class: "NOAUTH"}
	// ErrWrongPassword means that the cluster knows no such user and password.
	ErrWrongPassword = &Error{Class: "WRONGPASS"}
	// ErrNoPermission means that the user lacks the right to read or write the key.
	ErrNoPermission = &Error{Class: "NOPERM"}
	// ErrWrongType means that the key holds another type.
	ErrWrongType = &Error{Class: "WRONGTYPE"}
	// ErrLostPlace means that a restore, or a recovery that lost writes, may have put entries behind a stream's cursor.
	// Follow the stream again from the empty cursor, and pass over the ids that you have had.
	ErrLostPlace = &Error{Class: "LOSTPLACE"}
	// ErrCrossSlot means that a transaction names keys of different slots.
	ErrCrossSlot = &Error{Class: "CROSSSLOT"}
	// ErrScript means that a script ran, and ended with an error. The writes that it had made by then stay.
	ErrScript = &Error{Class: "SCRIPT"}
	// ErrInvalid means that the request is at fault in some other way.
	ErrInvalid = &Error{Class: "ERR"}
	// ErrClosed means that the Client was closed.
	ErrClosed = &Error{Class: "CLOSED", Message: "the client is closed"}
)

func (e *Error) Error() string { return strings.TrimSpace("tidemark: " + e.Class + " " + e.Message) }

// Is reports whether target is an Error of the same class.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Class == e.Class
}

func (e *Error) saying(message string) *Error { return &Error{Class: e.Class, Message: message} }

func errCutOff() *Error {
	return ErrNoQuorum.saying(
		"this region is cut off from the majority, and the call did nothing; retry later, or use a weaker level")
}

func errShed() *Error {
	return ErrOverloaded.saying("the nodes are shedding load, so the call was not sent; retry later")
}

func parseError(reply []byte) *Error {
	class, message, _ := strings.Cut(string(reply), " ")
	// An error that quotes a caller's words closes the quotation, so those never pass for a token.
	if at := strings.LastIndex(message, token.InError); at >= 0 {
		if last := message[at+len(token.InError):]; last != "" && strings.Trim(last, tokenAlphabet+",") == "" {
			return &Error{Class: class, Message: message[:at], token: last}
		}
	}
	return &Error{Class: class, Message: message}
}

const tokenAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"

// saysCutOff reports whether a node has refused a strong request for want of the other regions, and not of its own.
// The wire has one class for both, so this goes by the message. A test on real nodes holds it to theirs.
func (e *Error) saysCutOff() bool {
	return e.Is(ErrNoQuorum) && strings.Contains(e.Message, "across regions cannot be reached")
}

// saysStranded reports whether a token names writes that only a region out of reach has. No retry can mend that.
func (e *Error) saysStranded() bool {
	return e.Is(ErrBehind) && strings.Contains(e.Message, "stranded")
}

// blamesKey reports whether a node has shed a request for its key's size or deletions, which says nothing of other keys.
func (e *Error) blamesKey() bool {
	return e.Is(ErrOverloaded) && (strings.Contains(e.Message, "large key") || strings.Contains(e.Message, "this key has too many"))
}

// saysOtherUserSent reports whether a write was refused because another user has sent it under the same id.
// That may have been its own first attempt, before a change of login.
func (e *Error) saysOtherUserSent() bool {
	return e.Is(ErrInvalid) && strings.HasPrefix(e.Message, "another user has already sent this command")
}

// Passing reports whether the same call might succeed later. That includes ErrUnknown, after which a write
// must be repeated under its id; see Session.Once.
func (e *Error) Passing() bool {
	return e.Is(ErrUnknown) || e.Is(ErrNoQuorum) || e.Is(ErrBehind) || e.Is(ErrOverloaded) || e.Is(ErrUnavailable)
}
