package server

import (
	"bufio"
	"bytes"
	"slices"
	"strings"
	"sync"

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
	recent, older map[string][]byte
	recentBytes   int
}

// find returns nil if the shelf lacks the script. Nobody may change the result.
func (s *scriptShelf) find(digest string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := s.recent[digest]
	if source == nil && s.older[digest] != nil {
		source = s.older[digest]
		s.put(digest, source)
	}
	return source
}

func (s *scriptShelf) keep(source []byte) (digest string) {
	digest = script.Digest(source)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recent[digest] == nil {
		s.put(digest, append([]byte{}, source...))
	}
	return digest
}

func (s *scriptShelf) put(digest string, source []byte) {
	const entryBytes = 128
	size := entryBytes + len(source)
	if s.recent == nil || s.recentBytes+size > shelfBytes {
		s.older = s.recent
		s.recent = map[string][]byte{}
		s.recentBytes = 0
	}
	s.recent[digest] = source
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
		if err := script.Check(arguments[1]); err != nil {
			return nil, command.Errorf(command.Invalid, "%v", err)
		}
		return resp.AppendBulkString(nil, shelf.keep(arguments[1])), nil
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
			_, elements := cutHeader(reply)
			value, reply = reply[:len(reply)-len(elements)], elements
		} else {
			value, reply = cutValue(reply)
		}
		if bytes.Equal(value, []byte("$-1\r\n")) {
			value = resp.AppendNull(writer.AvailableBuffer())
		}
		writer.Write(value)
	}
}
