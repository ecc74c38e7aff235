package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestAChangeoverOutlastsARestartAndTravelsInACopy(t *testing.T) {
	const changeover table.Changeover = 12345
	source, refilled := servingMachine(t, us), servingMachine(t, ap)
	source.UseVersion(version.Fourth)
	var head wire.Writer
	preamble{}.encode(&head)
	changeover.AppendFooter(&head)
	source.Begin(0, head.Bytes)
	source.do(t, "SET", "k", "v")
	refilled.copyFrom(t, source)
	for name, m := range map[string]*Machine{"source": source, "copy": refilled} {
		if got := m.restarted(t).Table().Changeover(); got != changeover {
			t.Errorf("the %s has the changeover %d", name, got)
		}
	}
}
