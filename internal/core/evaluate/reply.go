package evaluate

import (
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

var (
	replyOK        = resp.AppendSimple(nil, "OK")
	replyNil       = resp.AppendNil(nil)
	replyWrongType = errorReply(command.WrongType, "Operation against a key holding the wrong kind of value")
)

// bulkFraming is room for the bytes that RESP puts around a value.
const bulkFraming = 16

func errorReply(class command.Class, message string) []byte {
	return []byte("-" + string(class) + " " + message + "\r\n")
}

func isError(reply []byte) bool { return reply[0] == '-' }

func integerReply[Number int | int64](number Number) []byte {
	return resp.AppendInteger(make([]byte, 0, 16), int64(number))
}

func booleanReply(truth bool) []byte {
	if truth {
		return integerReply(1)
	}
	return integerReply(0)
}

func appendCell(reply []byte, found *cell.Cell) []byte {
	if !found.Live() {
		return resp.AppendNil(reply)
	}
	return resp.AppendBulk(reply, found.Value())
}
