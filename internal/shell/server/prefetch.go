package server

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// KeysPrefetched is the most that a backend is told of at once. A processor can await about so many lines of memory.
const KeysPrefetched = 16

// lookAhead tells the backend the keys of the next few commands in hand, unless it has already.
// Each would otherwise wait for memory by itself.
func (c *connection) lookAhead(parser *resp.Parser) {
	c.foreseen--
	if c.foreseen > 0 || c.user == nil {
		return
	}
	c.foreseen = 0
	for words := range parser.Ahead {
		if key := likelyKey(words); key != nil {
			c.keys = append(c.keys, key)
		}
		c.foreseen++
		if c.foreseen == KeysPrefetched {
			break
		}
	}
	if len(c.keys) > 1 {
		c.server.config.Backend.Prefetch(c.keys)
	}
	c.keys = c.keys[:0]
}

// likelyKey returns the word after a command's name. A wrong guess only wastes a prefetch.
func likelyKey(words [][]byte) []byte {
	var upper command.Keyword
	for ; len(words) >= 2; words = words[2:] {
		switch string(upper.Of(words[0])) {
		case "STRONG":
			return nil
		case "EVENTUAL", "CAUSAL", "ONCE", "TIMEOUT":
		default:
			return words[1]
		}
	}
	return nil
}
