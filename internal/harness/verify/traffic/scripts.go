package traffic

import (
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// Scripts stand in for a share of the other traffic, and give the same replies. So every check that holds a command or
// a transaction to its promises holds them too.

// forwardingScript runs its arguments as a command.
const forwardingScript = "return redis.pcall(unpack(ARGV))"

// ledgerScript takes a ledger's next turn by reading it and writing it back, so anything that came between would be lost.
var ledgerScript = fmt.Sprintf(`local function add(field, change)
  redis.call('HSET', KEYS[1], field, (redis.call('HGET', KEYS[1], field) or 0) + change)
end
add('%s', -ARGV[2]) add('%s', 1) redis.call('HSET', KEYS[1], '%s', ARGV[1]) add('%s', ARGV[2])`,
	history.DebitField, history.TurnField, history.AuthorField, history.CreditField)

// transferScript does the same to each of some accounts.
const transferScript = `for i, key in ipairs(KEYS) do redis.call('SET', key, (redis.call('GET', key) or 0) + ARGV[i]) end`

// AsScript returns the words of a script that does what a command on one key does.
func AsScript(words []string) []string {
	return append([]string{"EVAL", forwardingScript, "1", words[1]}, words...)
}

// StepOf returns the step for an operation that SuitsTransaction. For half of those it is a script.
func StepOf(operation history.Operation) []string {
	if crc32.ChecksumIEEE(fmt.Append(nil, operation.Words, operation.Once))%2 == 0 {
		return AsScript(operation.Words)
	}
	return operation.Words
}

func addByScript(transaction history.Transaction, amount int) []string {
	return Atomic([]string{"EVAL", ledgerScript, "1", transaction.Key, transaction.Name, strconv.Itoa(amount)},
		[]string{"HGETALL", transaction.Key})
}
