package server

import (
	"bytes"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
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
	if syntax == nil && keyword(name) == watchSyntax.Name && version.Transactions <= version.Newest {
		return &watchSyntax
	}
	return syntax
}

// watch is the first WATCH since the last transaction. The pipeline's mutex guards all but its key.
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
	t, keys := &c.transaction, words[1:]
	if t.watch != nil {
		keys = append([][]byte{t.watch.key}, keys...)
	}
	if err := command.CheckTogether(keys); err != nil {
		return err
	}
	if err := call.request.Parse([][]byte{[]byte("GETWATCH"), keys[0]}); err != nil {
		return err
	}
	call.request.Shape = command.OK
	if t.watch == nil {
		t.watch = &watch{key: bytes.Clone(keys[0])}
		call.watch = t.watch
	}
	return nil
}

// awaitWatch returns what EXEC must compare. The watch's call must have been started.
//
// If the key could not be read for the moment, it counts as changed, so that the client's loop tries again. That is still
// for the log to say: under a ONCE id, this EXEC may be the repeat of one that has run.
func (p *pipeline) awaitWatch(w *watch) (command.Watch, *command.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.await(func() bool { return w.answered })
	if w.failure == nil {
		return command.Watch{Key: w.key, State: w.state}, nil
	}
	switch w.failure.Class {
	case command.NoQuorum, command.Behind, command.Overloaded, command.Unknown:
		return command.Watch{Key: w.key}, nil
	}
	return command.Watch{}, errWatchRefused
}

func (c *connection) unwatch([][]byte) ([]byte, *command.Error) {
	c.endTransaction()
	return replyOK, nil
}

// levelWhileWatching keeps a bare read from showing the key as it was before its WATCH, as an eventual one could.
// The transaction would then be built on an old value, and find nothing changed.
func levelWhileWatching(request *command.Request) command.Level {
	if request.Operation.Writes() {
		return request.Level
	}
	return max(request.Level, command.Causal)
}
