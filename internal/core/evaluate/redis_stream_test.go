package evaluate_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
)

func TestAFullStreamTakesAnEntryForWhichItsTrimMakesRoom(t *testing.T) {
	record, by := newRecord(), cell.Author{}
	do := func(text string) string { by.Stamp++; return run(t, record, by, text) }
	for range evaluate.MaxCollectionElements {
		do("XADD k * f v")
	}
	for _, c := range []struct {
		length  int
		refused bool
	}{{evaluate.MaxCollectionElements + 1, true}, {evaluate.MaxCollectionElements, false}} {
		reply := do(fmt.Sprintf("XADD k MAXLEN %d * f v", c.length))
		if strings.HasPrefix(reply, "(error)") != c.refused || do("XLEN k") != fmt.Sprint(evaluate.MaxCollectionElements) {
			t.Errorf("MAXLEN %d gave %s, and left %s entries", c.length, reply, do("XLEN k"))
		}
	}
}

func TestAnEntryThatIsRefusedTrimsNothing(t *testing.T) {
	record, by := newRecord(), cell.Author{}
	do := func(text string) string { by.Stamp++; return run(t, record, by, text) }
	large := strings.Repeat("x", command.MaxValueBytes)
	do("XADD k * f small")
	for range 15 {
		do("XADD k * f " + large)
	}
	if reply := do("XADD k MAXLEN 16 * f " + large); !strings.HasPrefix(reply, "(error) ERR") || do("XLEN k") != "16" {
		t.Errorf("the reply is %s, and %s entries are left", reply, do("XLEN k"))
	}
}
