package server

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

// wholeReads gives, for each reply of TYPE, the command that reads all of such a key. The key goes after its first word.
var wholeReads = map[string][]string{
	"string": {"GET"},
	"hash":   {"HGETALL"},
	"set":    {"SMEMBERS"},
	"zset":   {"ZRANGE", "0", "-1", "WITHSCORES"},
	"stream": {"XRANGE", "-", "+"},
}

// memoryUsage answers "MEMORY USAGE key [SAMPLES n]" with the size of the key's name and of the reply to a read of all of it.
// What a key takes in memory would depend on what one node has cached. The size is exact, so SAMPLES changes nothing.
func (c *connection) memoryUsage(arguments [][]byte) ([]byte, *command.Error) {
	sampled := len(arguments) == 4 && keyword(arguments[2]) == "SAMPLES"
	if keyword(arguments[0]) != "USAGE" || (len(arguments) != 2 && !sampled) {
		return nil, unknownSubcommand("MEMORY", arguments[0], "USAGE")
	}
	key := string(arguments[1])
	typeReply, err := c.readInSession("TYPE", key)
	if err != nil {
		return nil, err
	}
	read, exists := wholeReads[strings.Trim(string(typeReply), "+\r\n")]
	if !exists {
		return c.appendNil(nil), nil
	}
	contents, err := c.readInSession(append([]string{read[0], key}, read[1:]...)...)
	if err != nil {
		return nil, err
	}
	return resp.AppendInteger(nil, int64(len(key)+len(contents))), nil
}

// readInSession makes a read as if it were the connection's next bare command.
func (c *connection) readInSession(words ...string) ([]byte, *command.Error) {
	if refusal := c.refusals.admit(false); refusal != nil {
		return nil, refusal
	}
	request := command.Request{Level: c.bareLevel()}
	if err := parseOwn(&request, words...); err != nil {
		return nil, err
	}
	if refusal := c.authorize(&request); refusal != nil {
		return nil, refusal
	}
	session, err := c.sessionForOwnReads()
	if err != nil {
		return nil, err
	}
	request.Past = session.past
	response := c.server.ask(request)
	session.follow(&response)
	if response.Error != nil {
		return nil, response.Error
	}
	return response.Reply, c.recheckRights(&request)
}
