package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// Each region begins the keys anew in a cut, and adds the largest integer. So two regions that share a deadline, or none, make a part past 64 bits.
func TestCountsPast64BitsGoThroughABackupAndAnExport(t *testing.T) {
	t.Parallel()
	const one, two, three = "9223372036854775807", "18446744073709551614", "27670116110564327421"
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes := members(t, source)
	must(t, source.Fault(t.Context(), "cut", nodes[0].Region))
	must(t, source.Fault(t.Context(), "cut", nodes[1].Region))
	deadline := fmt.Sprint(time.Now().Add(30 * time.Minute).UnixMilli())
	counts := []struct {
		add, read []string
		expiring  int // how many regions give it the deadline
	}{
		{[]string{"INCRBY", "late", one}, []string{"GET", "late"}, 1},
		{[]string{"INCRBY", "early", one}, []string{"GET", "early"}, 2},
		{[]string{"HINCRBY", "field", "f", one}, []string{"HGET", "field", "f"}, 2},
		{[]string{"INCRBY", "whole", one}, []string{"GET", "whole"}, 0},
	}
	for _, count := range counts {
		key := count.add[1]
		for index, node := range nodes {
			for _, step := range [][]string{count.add, {"EXPIRE", key, "7200"}, {"DEL", key}, count.add} {
				patiently(t, node.Address, "EVENTUAL", step...)
			}
			if index < count.expiring {
				patiently(t, node.Address, "EVENTUAL", "PEXPIREAT", key, deadline)
			}
		}
	}
	must(t, source.Fault(t.Context(), "heal"))
	for _, count := range counts {
		for _, node := range nodes {
			await(t, "the heal", func() bool { return patiently(t, node.Address, "EVENTUAL", count.read...) == three })
		}
	}

	file := filepath.Join(t.TempDir(), "keys.jsonl")
	tidemark(t, false, "only the part that has none", "export", "--dir", source.Dir(), file)
	exported, err := os.ReadFile(file)
	must(t, err)
	if lines := string(exported); !strings.Contains(lines, two) || !strings.Contains(lines, three) {
		t.Errorf("the export lacks a count:\n%s", lines)
	}

	ends := deadline + " 0"
	want := []string{
		"early +=" + two, "early >+=" + one, "early @=" + ends,
		"field +ff=" + two, "field >+ff=" + one, "field @=" + ends,
		"late =" + one, "late >+=" + two, "late @=" + ends,
		"whole =" + three,
	}
	folder := backUpParts(t, source, want)
	source.Stop()
	target := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	tidemark(t, true, "Restored 4 keys", "restore", "--dir", target.Dir(), folder)
	address := members(t, target)[1].Address
	for _, count := range counts {
		if got := patiently(t, address, "STRONG", count.read...); got != three {
			t.Errorf("after the restore %s gives %s", count.read, got)
		}
	}
	backUpParts(t, target, want)

	for _, count := range counts {
		patiently(t, address, "STRONG", "DEL", count.add[1])
	}
	tidemark(t, true, "imported 4 keys", "import", "--dir", target.Dir(), file)
	for key, count := range map[string]string{"late": two, "early": one, "whole": three} {
		await(t, "the imported "+key, func() bool { return patiently(t, address, "STRONG", "GET", key) == count })
	}
}
