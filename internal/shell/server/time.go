package server

import (
	"strconv"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

func (c *connection) time([][]byte) ([]byte, *command.Error) {
	now := c.server.config.Now()
	seconds := strconv.FormatInt(now.Unix(), 10)
	microseconds := strconv.Itoa(now.Nanosecond() / 1000)
	return appendStrings(resp.AppendArray(nil, 2), seconds, microseconds), nil
}

// timeAfterLevel serves a client that puts a level before every command. It has seen no data, so its past is unchanged.
func (c *connection) timeAfterLevel(call *call, words [][]byte, tokens []byte, partial bool) *command.Error {
	if len(words) != 1 {
		return command.WrongArity("TIME")
	}
	call.sent = call.request.Past
	if err := c.server.keepApart(call, tokens, partial); err != nil {
		return err
	}
	reply, _ := c.time(nil)
	call.prefixed = true
	call.response = command.Response{Reply: reply, Past: call.sent}
	call.progress = finished
	if !c.pipeline.enqueue(call, replyBytes(call.response)) {
		return errNoMemory
	}
	return nil
}
