package server

import (
	"bufio"
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/core/script"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// A log's entry always has the script's source. Digests mean something only to the node that a client speaks to, which
// remembers the scripts that it has been sent lately. For any other it answers NOSCRIPT, and the client sends the source.

// shelfBytes bounds each of a scriptShelf's two generations.
const shelfBytes = 8 << 20

// scriptShelf keeps sources by their digests. A script stays for as long as it is used in every generation.
type scriptShelf struct {
	mutex         sync.Mutex
	recent, older map[string]shelved
	recentBytes   int
	// compiling is held by the one connection that is checking a script, and loading counts those that want it too.
	compiling sync.Mutex
	loading   atomic.Int32
}

type shelved struct {
	source []byte
	// compiles is true once SCRIPT LOAD has found that.
	compiles bool
}

// find returns nil if the shelf lacks the script. Nobody may change the result.
func (s *scriptShelf) find(digest string) []byte { return s.use(digest).source }

func (s *scriptShelf) use(digest string) shelved {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.recent[digest]
	if found.source == nil && s.older[digest].source != nil {
		found = s.older[digest]
		s.put(digest, found)
	}
	return found
}

func (s *scriptShelf) keep(source []byte) (digest string) {
	digest = script.Digest(source)
	if s.find(digest) == nil {
		s.add(digest, source, false)
	}
	return digest
}

func (s *scriptShelf) add(digest string, source []byte, compiles bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.put(digest, shelved{append([]byte{}, source...), compiles})
}

// load keeps a script if it compiles. That can take milliseconds, so it is done once for each script, and for one at a
// time. Otherwise the node's lanes would wait their turn among thousands of connections.
func (s *scriptShelf) load(source []byte, check func(source []byte) error) (digest string, _ *command.Error) {
	const mostLoading, patience = 4096, 2 * time.Second
	digest = script.Digest(source)
	if s.use(digest).compiles {
		return digest, nil
	}
	defer s.loading.Add(-1)
	if s.loading.Add(1) > mostLoading {
		return "", errManyLoads
	}
	began := time.Now()
	s.compiling.Lock()
	defer s.compiling.Unlock()
	if s.use(digest).compiles {
		return digest, nil
	}
	if time.Since(began) > patience {
		return "", errManyLoads
	}
	if err := check(source); err != nil {
		return "", command.Errorf(command.Invalid, "%v", err)
	}
	s.add(digest, source, true)
	return digest, nil
}

var errManyLoads = command.Errorf(command.Overloaded, "this node has too many new scripts waiting to be compiled; retry later")

func (s *scriptShelf) put(digest string, kept shelved) {
	const entryBytes = 128
	size := entryBytes + len(kept.source)
	if s.recent == nil || s.recentBytes+size > shelfBytes {
		s.older = s.recent
		s.recent = map[string]shelved{}
		s.recentBytes = 0
	}
	s.recent[digest] = kept
	s.recentBytes += size
}

func (s *scriptShelf) clear() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent = nil
	s.older = nil
}

func digestIn(word []byte) string {
	const digestBytes = 40
	return strings.ToLower(string(word[:min(len(word), digestBytes+1)]))
}

// withSources is withSource for a command that is a whole transaction, as ATOMIC is.
func (s *Server) withSources(syntax *command.Syntax, words [][]byte) (_ [][]byte, _ *command.Error) {
	if syntax.Name != "ATOMIC" {
		return s.withSource(syntax, words)
	}
	words = slices.Clone(words)
	for _, step := range command.AtomicSteps(words[1:]) {
		resolved, err := s.withSource(command.SyntaxNamed(step[0]), step)
		if err != nil {
			return nil, err
		}
		copy(step, resolved)
	}
	return words, nil
}

// withSource returns the words of an EVALSHA as those of an EVAL, if the node has the script. It remembers that of an EVAL.
func (s *Server) withSource(syntax *command.Syntax, words [][]byte) (_ [][]byte, _ *command.Error) {
	if syntax == nil || !syntax.RunsScript() {
		return words, nil
	}
	if !command.FitsArity(len(words), syntax.Arity) {
		return nil, command.WrongArity(syntax.Name)
	}
	name := strings.Replace(syntax.Name, "SHA", "", 1)
	if name == syntax.Name {
		err := command.CheckScriptSize(words[1])
		if err == nil {
			s.scripts.keep(words[1])
		}
		return words, err
	}
	source := s.scripts.find(digestIn(words[1]))
	if source == nil {
		return nil, command.ErrNoScript
	}
	return slices.Concat([][]byte{[]byte(name), source}, words[2:]), nil
}

func (c *connection) script(arguments [][]byte) ([]byte, *command.Error) {
	shelf := &c.server.scripts
	switch subcommand := keyword(arguments[0]); {
	case subcommand == "LOAD" && len(arguments) == 2:
		if err := command.CheckScriptSize(arguments[1]); err != nil {
			return nil, err
		}
		active := c.server.config.Map().Gate.Active
		digest, err := shelf.load(arguments[1], func(source []byte) error { return script.Check(source, active) })
		return resp.AppendBulkString(nil, digest), err
	case subcommand == "EXISTS" && len(arguments) > 1:
		reply := resp.AppendArray(nil, len(arguments)-1)
		for _, digest := range arguments[1:] {
			found := int64(0)
			if shelf.find(digestIn(digest)) != nil {
				found = 1
			}
			reply = resp.AppendInteger(reply, found)
		}
		return reply, nil
	case subcommand == "FLUSH" && len(arguments) <= 2:
		if err := c.user.CheckAdmin(); err != nil {
			return nil, err
		}
		shelf.clear()
		return replyOK, nil
	case subcommand == "KILL" && len(arguments) == 1:
		return nil, command.Errorf("NOTBUSY", "No scripts in execution right now.")
	}
	return nil, unknownSubcommand("SCRIPT", arguments[0], "LOAD, EXISTS, FLUSH and KILL")
}

// writeNullsAsRESP3 converts a script's reply, which may have nil at any depth.
func writeNullsAsRESP3(writer *bufio.Writer, reply []byte) {
	for len(reply) > 0 {
		var value []byte
		if reply[0] == '*' {
			_, elements := resp.CutHeader(reply)
			value, reply = reply[:len(reply)-len(elements)], elements
		} else {
			value, reply = resp.CutValue(reply)
		}
		if bytes.Equal(value, []byte("$-1\r\n")) {
			value = resp.AppendNull(writer.AvailableBuffer())
		}
		writer.Write(value)
	}
}
