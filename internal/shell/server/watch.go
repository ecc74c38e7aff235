package server

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/command"
)

// WATCH is a GETWATCH whose reply the connection keeps for its EXEC.

var (
	errWatchInMulti = command.Errorf(command.Invalid, "WATCH inside MULTI is not allowed")
	errWatchRefused = command.Errorf(execAbort, "Transaction discarded because its WATCH was refused.")
)

var watchSyntax = command.Syntax{
	Name: "WATCH", Arity: -2, Keys: command.EveryWord, Operation: command.GetWatch,
	Usage: "key", Summary: "Have the next EXEC do nothing if this key changes",
}

// syntaxNamed is command.SyntaxNamed, but knows WATCH too.
func syntaxNamed(name []byte) *command.Syntax {
	syntax := command.SyntaxNamed(name)
	if syntax == nil && keyword(name) == watchSyntax.Name {
		return &watchSyntax
	}
	return syntax
}

// watch is the first WATCH since the last transaction, unless that failed and another followed it.
// The pipeline's mutex guards all but its key, until it is answered.
type watch struct {
	key      []byte
	answered bool
	state    []byte
	failure  *command.Error
}

func (w *watch) conclude(response command.Response) {
	w.answered = true
	w.failure = response.Error
	if response.Error == nil {
		size, rest := cutHeader(response.Reply)
		w.state = bytes.Clone(rest[:size])
	}
}

// parseWatch reads a WATCH. A second one on the key changes nothing, since a write after the first must still count.
func (c *connection) parseWatch(call *call, words [][]byte) *command.Error {
	if !command.FitsArity(len(words), watchSyntax.Arity) {
		return command.WrongArity(watchSyntax.Name)
	}
	keys, watching := words[1:], c.isWatching()
	if watching {
		keys = append([][]byte{c.transaction.watch.key}, keys...)
	}
	if err := command.CheckTogether(keys); err != nil {
		return err
	}
	if err := call.request.Parse([][]byte{[]byte("GETWATCH"), keys[0]}); err != nil {
		return err
	}
	call.request.Shape = command.OK
	if !watching {
		call.watch = &watch{key: bytes.Clone(keys[0])}
	}
	return nil
}

// start hands a call to the pipeline. A WATCH that gets so far takes the place of any that failed or was refused.
// Some libraries send no UNWATCH after those, and give the connection to their next caller.
func (c *connection) start(call *call) (err *command.Error) {
	begun := call.watch // the call may be recycled as soon as it is queued
	if call.prefixed {
		err = c.pipeline.add(call)
	} else {
		err = c.pipeline.addBare(call)
	}
	if begun != nil && err == nil {
		c.transaction.watch, c.transaction.watchRefused = begun, false
	}
	return err
}

// isWatching reports whether the connection has a watch that did not fail. It waits for the answer to its WATCH.
func (c *connection) isWatching() bool {
	w := c.transaction.watch
	return w != nil && c.pipeline.awaitAnswer(w) == nil
}

// awaitAnswer also returns if the connection is aborted, after which the watch is never answered.
func (p *pipeline) awaitAnswer(w *watch) (failure *command.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.await(func() bool { return w.answered })
	return w.failure
}

// followWatch keeps a request from finding the key as it was before the connection's WATCH. The transaction would be
// built on that old value, and find nothing changed.
//
// A request could overtake a WATCH that is in the same pipeline, so it waits for the answer. By then the region has all
// that the WATCH saw, and so do its leaders, which judge the writes. A read must ask for all that the region has, whatever
// its level and token, and no confirmation from before that answer will do.
func (c *connection) followWatch(call *call) {
	request := &call.request
	call.behindWatch = c.isWatching()
	if !call.behindWatch || request.Operation.Writes() || request.Level == command.Strong {
		return
	}
	request.Level = command.Causal
	request.Bare = true
	request.Ticket = 0
}

// watchesFor returns what a transaction on a key must compare.
//
// If the key could not be read for the moment, it counts as changed, so that the client's loop tries again. That is still
// for the log to say: under a ONCE id, this EXEC may be the repeat of one that has run.
func (c *connection) watchesFor(key []byte) ([]command.Watch, *command.Error) {
	w := c.transaction.watch
	switch {
	case c.isWatching():
		return []command.Watch{{Key: w.key, State: w.state}}, nil
	case w == nil, !bytes.Equal(w.key, key): // it could never have guarded this transaction, so it was an earlier caller's
		return nil, nil
	}
	switch w.failure.Class {
	case command.NoQuorum, command.Behind, command.Overloaded, command.Unknown:
		return []command.Watch{{Key: w.key}}, nil
	}
	return nil, errWatchRefused
}

func (c *connection) unwatch([][]byte) ([]byte, *command.Error) {
	c.endTransaction()
	return replyOK, nil
}
