package once

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// The first byte of a name in a ledger. None begins with zero.
const (
	// Before version.Fourth only the reply was kept. Writes whose replies tell of a value had names of their own, out
	// of the reach of a user who may not read.
	plainWrite byte = iota + 1
	revealingWrite
	// Since then the user and a digest of the command are kept before the reply. The name of an id's first use on a key
	// has only the id, so that every user finds it. That of a use by anyone else has the user too.
	firstUser
	laterUser
)

var (
	replyOtherCommand = []byte("-ERR this ONCE id was used on this key for a different command, so this one did nothing; " +
		"give each write an id of its own\r\n")
	replyOtherUser = []byte("-ERR another user has already sent this command under this ONCE id, so this attempt did nothing; " +
		"if it is a new write, give it another id\r\n")
)

// Attempt is a write in a log, as a ledger sees it. It is a repeat if its user has sent the same command under the same
// id. Its level, token and timeout, and the user's rights, may differ between attempts, and so play no part.
type Attempt struct {
	names   [][]byte
	hasUser bool
	user    []byte
	digest  uint64
	// filedAs is the name that the write takes if it is new.
	filedAs []byte

	later, first, old, scratch, receipt wire.Writer
}

// EncodeUser ends a write's command in a log with its user, if it has an id and the active version allows.
func EncodeUser(w *wire.Writer, request *command.Request, active version.Number) {
	if len(request.Once) > 0 && active >= version.Fourth {
		w.String(request.User)
	}
}

// Decode reads what EncodeUser wrote after an id and a command. It reuses the attempt's memory.
func (a *Attempt) Decode(r *wire.Reader, id []byte, c *command.Command) {
	a.DecodeNames(r, id, c)
	if a.hasUser {
		a.digest = a.hash(c)
	}
}

// DecodeNames is Decode for a caller that wants only Names.
func (a *Attempt) DecodeNames(r *wire.Reader, id []byte, c *command.Command) {
	a.names, a.filedAs, a.hasUser = a.names[:0], nil, false
	if len(id) == 0 || r.Err() != nil {
		return
	}
	oldKind := plainWrite
	if c.Operation.Reveals() {
		oldKind = revealingWrite
	}
	a.old.Bytes = append(append(a.old.Bytes[:0], oldKind), id...)
	a.filedAs = a.old.Bytes
	if a.hasUser = r.More(); a.hasUser {
		a.user = r.Blob()
		a.later.Bytes = append(a.later.Bytes[:0], laterUser)
		a.later.Blob(a.user)
		a.later.Raw(id)
		a.first.Bytes = append(append(a.first.Bytes[:0], firstUser), id...)
		a.names, a.filedAs = append(a.names, a.later.Bytes, a.first.Bytes), a.first.Bytes
	}
	a.names = append(a.names, a.old.Bytes)
}

// hash is stored, so a later release must give the same. A forged match gains nothing, since no user gets another's
// reply. The arguments may be large, and are not copied.
func (a *Attempt) hash(c *command.Command) uint64 {
	w, rest := &a.scratch, *c
	w.Bytes, rest.Key, rest.Arguments = w.Bytes[:0], nil, nil
	rest.Encode(w)
	var sum xxhash.Digest
	sum.Reset()
	sum.Write(w.Bytes)
	for _, argument := range c.Identity() {
		sum.Write(binary.AppendUvarint(w.Bytes[:0], uint64(len(argument))))
		sum.Write(argument)
	}
	return sum.Sum64()
}

// Suits reports whether a log of some version may take the write. One that was encoded before version.Fourth and
// arrives after it names no user, so it would miss an attempt that overtook it. Its node must encode it again.
func (a *Attempt) Suits(log version.Number) bool {
	return len(a.names) == 0 || a.hasUser == (log >= version.Fourth)
}

// Names returns those under which to look for an earlier attempt, in order. A write with no id has none.
func (a *Attempt) Names() [][]byte { return a.names }

// Meet takes what is kept under one of those names, and returns the write's reply if that settles it.
//
// Another user's command leaves the id free, unless it is the same command. That may be a repeat by a service that has
// changed its login, or a write of its own. To answer it could lose a write, and to apply it could double one.
func (a *Attempt) Meet(name, kept []byte) (reply []byte, settled bool) {
	if name[0] < firstUser {
		return kept, true
	}
	r := wire.NewReader(kept)
	sameUser, sameCommand := bytes.Equal(r.Blob(), a.user), r.Fixed() == a.digest
	switch {
	case sameUser && sameCommand:
		return r.Rest(), true
	case sameUser:
		return replyOtherCommand, true
	case sameCommand:
		return replyOtherUser, true
	}
	a.filedAs = a.later.Bytes
	return nil, false
}

// Receipt returns what to keep of a new write's reply, and under which name. A write with no id has neither.
// Both are valid until the next Decode.
func (a *Attempt) Receipt(reply []byte) (name, kept []byte) {
	if a.filedAs == nil {
		return nil, nil
	}
	const framing = 10
	w := &a.receipt
	if len(reply) > mostListedBytes { // which is not worth keeping the memory for
		w = &wire.Writer{Bytes: make([]byte, 0, framing+len(a.user)+len(reply))}
	}
	w.Bytes = w.Bytes[:0]
	if a.hasUser {
		w.Blob(a.user)
		w.Fixed(a.digest)
	}
	w.Raw(reply)
	return a.filedAs, w.Bytes
}
