package server

import (
	"github.com/quayside/tidemark/internal/command"
)

// This file refuses commands that a client sent in the belief that an earlier, unsupported or failed,
// command had changed its connection. Running them would do what the client did not ask for.

var (
	errInTransaction = command.Errorf(command.Invalid,
		"transactions are not supported: nothing after MULTI is run, until EXEC or DISCARD")
	errAborted = command.Errorf("EXECABORT",
		"Transaction discarded, and none of it applied: transactions are not supported; use a conditional write")
	errBehindSetting = command.Errorf(command.Invalid,
		"not run, because it was pipelined behind a CONSISTENCY or SESSION that was refused")
	errBehindIdentity = command.Errorf(command.Invalid,
		"not run, because it was pipelined behind an AUTH, HELLO or SELECT that was refused")
	errOtherDatabase = command.Errorf(command.Invalid,
		"not run, because this connection began by selecting a database other than 0, the only one; send SELECT 0")
	errRepliesAlwaysOn = command.Errorf(command.Invalid,
		"replies cannot be turned off; the connection is closed, so that none is taken for another command's")
)

// transaction says whether a connection is between MULTI and its EXEC or DISCARD.
type transaction uint8

const (
	noTransaction transaction = iota
	bareTransaction
	// A prefixedTransaction was opened after a level, by a client that puts one before every command.
	prefixedTransaction
)

// refusals is what a connection remembers of the commands that it has refused.
type refusals struct {
	transaction transaction
	// Each of these lasts while the input in hand does. A client that sends more later can have read the refusal.
	settingRefused, identityRefused bool
	// otherDatabase means that SELECT was refused before any data command. Libraries send
	// that one by themselves and may hide its error, so this lasts until SELECT 0 or RESET.
	otherDatabase bool
	askedForData  bool
}

// noteFailure records that a command was refused. The reason makes no difference, since the client has yet to read it.
func (c *connection) noteFailure(words [][]byte) {
	words = withoutPrefix(words)
	switch keyword(words[0]) {
	case "CONSISTENCY", "SESSION":
		c.refusals.settingRefused = true
	case "RESET":
		c.refusals.settingRefused = true
		fallthrough
	case "AUTH", "HELLO":
		// Only a user who stays logged in could be mistaken for the one that was asked for.
		if c.user != nil && c.policy.Users != nil {
			c.refusals.identityRefused = true
		}
	case "SELECT":
		if len(words) == 2 && string(words[1]) == "0" {
			return // the connection has that database anyway
		}
		c.refusals.identityRefused = true
		c.refusals.otherDatabase = c.refusals.otherDatabase || !c.refusals.askedForData
	}
}

// endBatch is called when no input was left after a command, either in hand or in the socket.
func (r *refusals) endBatch() { r.settingRefused, r.identityRefused = false, false }

// admit returns the reason not to run a data command, if there is one.
func (r *refusals) admit(prefixed bool) *command.Error {
	r.askedForData = true
	switch {
	case r.identityRefused:
		return errBehindIdentity
	case r.otherDatabase:
		return errOtherDatabase
	case r.settingRefused && !prefixed:
		return errBehindSetting
	}
	return nil
}

// executeInTransaction answers a command that follows MULTI, and runs none.
func (c *connection) executeInTransaction(words [][]byte) *command.Error {
	if c.refusals.transaction == prefixedTransaction {
		words = withoutPrefix(words)
	}
	name := keyword(words[0])
	ends := len(words) == 1 && (name == "EXEC" || name == "DISCARD")
	if ends {
		c.refusals.transaction = noTransaction
	}
	switch {
	case c.user == nil:
		return errNotLoggedIn
	case !ends:
		return errInTransaction
	case name == "EXEC":
		return errAborted
	}
	c.answer(replyOK)
	return nil
}

// withoutPrefix returns the command that follows a level, its token and its options, or else all the words.
func withoutPrefix(words [][]byte) [][]byte {
	_, prefixed := levelNamed([]byte(keyword(words[0])))
	if !prefixed || len(words) < 3 {
		return words
	}
	inner, err := parseOptions(new(command.Request), words[2:])
	if err != nil {
		return words
	}
	return inner
}

// noteRefusedMulti opens a transaction if a command that has been refused was a MULTI,
// since the client may have pipelined the rest of it all the same.
func (c *connection) noteRefusedMulti(words [][]byte) {
	switch {
	case keyword(words[0]) == "MULTI":
		c.refusals.transaction = bareTransaction
	case keyword(withoutPrefix(words)[0]) == "MULTI":
		c.refusals.transaction = prefixedTransaction
	}
}

// multi answers OK, as Redis does before a transaction that it will abort. After an error some
// libraries would neither read the replies that follow nor send DISCARD.
func (c *connection) multi([][]byte) ([]byte, *command.Error) {
	c.refusals.transaction = bareTransaction
	return replyOK, nil
}

func (c *connection) exec([][]byte) ([]byte, *command.Error) {
	return nil, command.Errorf(command.Invalid, "EXEC without MULTI")
}

func (c *connection) discard([][]byte) ([]byte, *command.Error) {
	return nil, command.Errorf(command.Invalid, "DISCARD without MULTI")
}
