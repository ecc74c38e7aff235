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
func (c *connection) timeAfterLevel(call *call, words [][]byte) *command.Error {
	if len(words) != 1 {
		return command.WrongArity("TIME")
	}
	reply, _ := c.time(nil)
	call.prefixed = true
	call.sent = call.request.Past
	call.response = command.Response{Reply: reply, Past: call.sent}
	call.progress = finished
	if !c.pipeline.enqueue(call, replyBytes(call.response)) {
		return errNoMemory
	}
	return nil
}
