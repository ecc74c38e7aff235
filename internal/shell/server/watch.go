package server

import (
	"bytes"
	"slices"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
)

// WATCH is a GETWATCH of each key, whose replies the connection keeps for its EXEC.

var (
	errWatchInMulti = command.Errorf(command.Invalid, "WATCH inside MULTI is not allowed")
	errWatchRefused = command.Errorf(execAbort, "Transaction discarded because its WATCH was refused.")
)

var watchSyntax = command.Syntax{
	Name: "WATCH", Arity: -2, Keys: command.EveryWord, Operation: command.GetWatch,
	Usage: "key...", Summary: "Have the next EXEC do nothing if any of these keys changes",
}

// syntaxNamed is command.SyntaxNamed, but knows WATCH too.
func syntaxNamed(name []byte) *command.Syntax {
	syntax := command.SyntaxNamed(name)
	if syntax == nil && keyword(name) == watchSyntax.Name {
		return &watchSyntax
	}
	return syntax
}

// watch is the first WATCH of a key since the last transaction, unless that failed and another followed it.
// The pipeline's mutex guards all but its key, until it is answered.
type watch struct {
	key      []byte
	answered bool
	state    []byte
	failure  *command.Error
}

// failedForNow reports whether the key could not be read for the moment.
func (w *watch) failedForNow() bool {
	passing := []command.Class{command.NoQuorum, command.Behind, command.Overloaded, command.Unknown}
	return w.failure != nil && slices.Contains(passing, w.failure.Class)
}

func concludeWatches(watches []*watch, response command.Response) {
	states := response.Reply
	if len(watches) > 1 && response.Error == nil {
		_, states = resp.CutHeader(states)
	}
	for _, w := range watches {
		w.answered = true
		if w.failure = response.Error; w.failure == nil {
			size, rest := resp.CutHeader(states)
			w.state = bytes.Clone(rest[:size])
			_, states = resp.CutValue(states)
		}
	}
}

// parseWatch reads a WATCH. A second one on a key changes nothing, since a write after the first must still count.
func (c *connection) parseWatch(call *call, words [][]byte) (err *command.Error) {
	if !command.FitsArity(len(words), watchSyntax.Arity) {
		return command.WrongArity(watchSyntax.Name)
	}
	named := words[1:]
	c.beginLooseWatch(named)
	var all, fresh [][]byte
	for _, w := range c.watchesBeside(named) {
		all = append(all, w.key)
	}
	if err := command.CheckTogether(slices.Concat(all, named)); err != nil {
		return err
	}
	for _, key := range named {
		if !slices.ContainsFunc(all, func(held []byte) bool { return bytes.Equal(held, key) }) {
			all, fresh = append(all, key), append(fresh, key)
		}
	}
	for _, key := range fresh {
		call.watches = append(call.watches, &watch{key: bytes.Clone(key)})
	}
	if len(fresh) == 0 {
		fresh = named[:1]
	}
	err = call.request.Parse(append([][]byte{[]byte("GETWATCH")}, fresh...))
	call.request.Shape = command.OK
	return err
}

// watchesBeside returns those that stay when some more keys are watched.
//
// Some libraries send no UNWATCH after a failure, and give the connection to their next caller. So a failed watch stays only
// if the same transaction may count on it. If the connection was watching nothing, that takes a failure that will pass.
func (c *connection) watchesBeside(keys [][]byte) []*watch {
	watching := c.isWatching()
	return slices.DeleteFunc(slices.Clone(c.transaction.watches), func(w *watch) bool {
		again := slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, w.key) })
		counts := watching || w.failedForNow() && slot.Of(w.key) == slot.Of(keys[0])
		return w.failure != nil && (again || !counts)
	})
}

// start hands a call to the pipeline. A WATCH that gets so far, on a connection that was watching nothing, takes the place of any that was refused.
func (c *connection) start(call *call) (err *command.Error) {
	begun, kept := call.watches, c.transaction.watches // the call may be recycled as soon as it is queued
	if len(begun) > 0 {
		keys := make([][]byte, len(begun))
		for index, w := range begun {
			keys[index] = w.key
		}
		kept = c.watchesBeside(keys)
		if err := c.chargeWatches(slices.Concat(kept, begun)); err != nil {
			return err
		}
	}
	wasWatching := call.behindWatch
	if call.prefixed {
		err = c.pipeline.add(call)
	} else {
		err = c.pipeline.addBare(call)
	}
	if len(begun) > 0 && err == nil {
		c.transaction.watches = append(kept, begun...)
		c.transaction.watchRefused = c.transaction.watchRefused && wasWatching
	}
	return err
}

// chargeWatches takes memory for all of a connection's watches. They may last for as long as it does, so past its
// allowance they leave a quarter of the node's memory for requests and replies.
func (c *connection) chargeWatches(all []*watch) *command.Error {
	const watchBytes = 224 // for a watch and its state
	owed := -c.watchBytes
	for _, w := range all {
		owed += watchBytes + len(w.key)
	}
	if owed <= 0 {
		return nil
	}
	scarce := c.server.memory.free.Load() < int64(c.server.config.Limits.TotalBytes/4+owed)
	if (scarce && c.watchBytes+owed > allowanceBytes/2) || !c.pipeline.reserve(owed) {
		return errNoMemory
	}
	c.watchBytes += owed
	return nil
}

// releaseWatches gives that memory back once the connection has no watch.
func (c *connection) releaseWatches() {
	if c.watchBytes > 0 && len(c.transaction.watches) == 0 {
		c.pipeline.release(c.watchBytes)
		c.watchBytes = 0
	}
}

// isWatching reports whether the connection has a watch that did not fail. It waits for the answer to every WATCH.
func (c *connection) isWatching() (watching bool) {
	for _, w := range c.transaction.watches {
		if c.pipeline.awaitAnswer(w) == nil {
			watching = true
		}
	}
	return watching
}

// awaitAnswer also returns if the connection is aborted, after which the watch is never answered.
func (p *pipeline) awaitAnswer(w *watch) (failure *command.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.await(func() bool { return w.answered })
	return w.failure
}

// seeWatched keeps a read from finding the key as it was before the connection's WATCH. The transaction would be
// built on that old value, and find nothing changed.
//
// Once the WATCH is answered, the region has all that it saw, and so do its leaders, which judge the writes. A read must
// ask for all that the region has, whatever its level and token, and no confirmation from before that answer will do.
func seeWatched(read *command.Request) {
	read.Level = command.Causal
	read.Bare = true
	read.Ticket = 0
}

// watchesFor returns what a transaction must compare, given its first key, which is nil if it has none.
//
// If a key could not be read for the moment, it counts as changed, so that the client's loop tries again. That is still
// for the log to say: under a ONCE id, this EXEC may be the repeat of one that has run.
func (c *connection) watchesFor(key []byte) (watches []command.Watch, _ *command.Error) {
	watching := c.isWatching()
	for _, w := range c.transaction.watches {
		switch {
		case w.failure == nil:
			watches = append(watches, command.Watch{Key: w.key, State: w.state})
		case !watching && key != nil && slot.Of(w.key) != slot.Of(key):
			// It could never have guarded this transaction, so it was an earlier caller's.
		case w.failedForNow():
			watches = append(watches, command.Watch{Key: w.key})
		default:
			return nil, errWatchRefused
		}
	}
	return watches, nil
}

func (c *connection) unwatch([][]byte) ([]byte, *command.Error) {
	c.endTransaction()
	return replyOK, nil
}
