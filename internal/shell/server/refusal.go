package server

import (
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
)

// This file refuses commands that a client sent in the belief that an earlier, unsupported or failed,
// command had changed its connection. Running them would do what the client did not ask for.

var (
	errInTransaction = command.Errorf(command.Invalid,
		"transactions are not supported: nothing after MULTI is run, until EXEC or DISCARD")
	errAborted = command.Errorf("EXECABORT",
		"Transaction discarded, and none of it applied: transactions are not supported; use a conditional write")
	errBehindLevel = command.Errorf(command.Invalid,
		"not run, because this connection's latest CONSISTENCY was refused; send one that is accepted, or RESET")
	errBehindSession = command.Errorf(command.Invalid,
		"not run, because this connection's latest SESSION was refused; send a good token, SESSION - to go on without that one, or RESET")
	errBehindLogin = command.Errorf(command.Invalid,
		"not run, because this connection's latest login was refused; log in again")
	errOtherDatabase = command.Errorf(command.Invalid,
		"not run, because this connection selected a database other than 0, the only one; send SELECT 0")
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
	// Each of these means that the latest attempt at a setting was refused. It lasts until one is accepted, or until RESET.
	// No timing shows whether the client has read the refusal, so none is looked at.
	level, session, login, database bool
}

// noteFailure records that a command was refused. The reason makes no difference, since the client may never read it.
func (c *connection) noteFailure(words [][]byte) {
	words = withoutPrefix(words)
	// Only a login that stays in force could be mistaken for the one that was asked for.
	loggedIn := c.user != nil && (c.policy.Users != nil || c.named.asked)
	switch r := &c.refusals; keyword(words[0]) {
	case "CONSISTENCY":
		r.level = true
	case "SESSION":
		r.session = true
	case "RESET":
		r.level, r.session, r.login = true, true, r.login || loggedIn
	case "AUTH":
		r.login = r.login || loggedIn || mayNameLevel(words[1:])
	case "HELLO":
		// Libraries probe with HELLO for a protocol, and go on without it. Of one that was too large only the name is known.
		auth := slices.IndexFunc(words, func(word []byte) bool { return keyword(word) == "AUTH" })
		if auth >= 0 || len(words) == 1 {
			r.login = r.login || loggedIn || mayNameLevel(words[max(auth, 0)+1:])
		}
	case "SELECT":
		r.database = r.database || len(words) != 2 || string(words[1]) != "0" // the connection has that database anyway
	}
}

// mayNameLevel reports whether the words after a refused AUTH may have asked for a level. Where no password
// is needed, a library that only logs the refusal would otherwise go on at a weaker one.
func mayNameLevel(login [][]byte) bool {
	if len(login) == 0 { // the command may have been too large to read
		return true
	}
	_, level, err := splitLogin(string(login[0]))
	// A word that stands alone is a password, unless it looks just like a login.
	return level.asked || (err != nil && len(login) > 1)
}

// admit returns the reason not to run a data command, if there is one.
func (r *refusals) admit(prefixed bool) *command.Error {
	switch {
	case r.login:
		return errBehindLogin
	case r.database:
		return errOtherDatabase
	case r.level && !prefixed:
		return errBehindLevel
	case r.session && !prefixed:
		return errBehindSession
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
