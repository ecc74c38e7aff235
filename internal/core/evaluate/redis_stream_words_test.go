package evaluate_test

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

func TestARangeIsPricedByItsWordsAsWellAsItsBytes(t *testing.T) {
	costOf := func(words [][]byte) int64 {
		record, read := newRecord(), new(command.Command)
		parts, _ := new(evaluate.Writer).Write(record, &command.Command{Operation: command.RedisStreamAdd, Arguments: words}, cell.Author{Stamp: 1})
		record.Merge(parts, record.Vector())
		read.Parse([][]byte{[]byte("XRANGE"), []byte("k"), []byte("-"), []byte("+")})
		reply, want := evaluate.Read(nil, record, read), resp.AppendArray(nil, len(words))
		for _, word := range words {
			want = resp.AppendBulk(want, word)
		}
		if !strings.HasSuffix(string(reply), string(want)) {
			t.Errorf("the reply is %.100q", reply)
		}
		return evaluate.ReplyCost(record, read, reply).Nanoseconds() / int64(len(reply))
	}
	small, large := make([][]byte, 4000), [][]byte{make([]byte, 127), make([]byte, 128), nil, make([]byte, 24_000)}
	if each, least := costOf(small), 2*costOf(large); each < least {
		t.Errorf("a byte of empty words costs %d ns, and must cost %d", each, least)
	}
}
