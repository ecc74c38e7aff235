package evaluate

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/storage/reservation"
	"github.com/quayside/tidemark/internal/storage/table"
)

func init() {
	reads[command.Reserved] = read{answer: func([]byte, *table.Record, *command.Command) []byte { return replyStrongOnly }}
}

var replyTooMuchReserved = errorReply(command.Invalid, "the sum of this key's reservations would overflow")

// Reserved answers RESERVED. A row that is due counts until the log releases it, since the count lacks it until then.
func Reserved(book *reservation.Book, key []byte) []byte {
	amount, fits := book.Total(key)
	if !fits {
		return replyTooMuchReserved
	}
	return integerReply(amount)
}
