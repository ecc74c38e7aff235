package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
)

func TestIncrementsThatOverflowOnlyTogetherDoNotWrapRound(t *testing.T) {
	p := newPlay(keytype.Value)
	near, far := &p.copies[us], &p.copies[ap]
	near.write(1, "INCRBY k 9223372036854775807")
	far.write(2, "INCR k")
	near.merge(far.takeWritten()[0])
	if count := near.read(3, "GET k").Text; count != "9223372036854775808" {
		t.Errorf("the count is %s", count)
	}
	parts, reply := new(evaluate.Writer).Write(near.record, parse("INCR k"), cell.Author{Stamp: moment(4).stamp()})
	if len(parts) > 0 || reply[0] != '-' {
		t.Errorf("another increment gives %q", reply)
	}
}
