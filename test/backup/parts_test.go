package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
)

// Each region begins the keys anew in a cut, after a DEL that ends their last life. So each keeps its own deadline, or none.
func TestEachPartOfAKeyKeepsItsDeadlineThroughABackupAndAnExport(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes := members(t, source)
	must(t, source.Fault(t.Context(), "cut", nodes[0].Region))
	must(t, source.Fault(t.Context(), "cut", nodes[1].Region))
	soon := time.Now().Add(30 * time.Minute)
	deadlines := []time.Time{soon, soon.Add(time.Hour), {}}
	for index, node := range nodes {
		name := fmt.Sprint("f", index)
		for _, words := range [][]string{{"HSET", "cart", name, "1"}, {"SADD", "tags", name}, {"INCRBY", "count", fmt.Sprint(1 << index)}, {"ZINCRBY", "board", fmt.Sprint(1<<index, ".5"), "ann"}} {
			key := words[1]
			for _, step := range [][]string{words, {"EXPIRE", key, "7200"}, {"DEL", key}, words} {
				patiently(t, node.Address, "EVENTUAL", step...)
			}
			if !deadlines[index].IsZero() {
				patiently(t, node.Address, "EVENTUAL", "PEXPIREAT", key, fmt.Sprint(deadlines[index].UnixMilli()))
			}
		}
	}
	must(t, source.Fault(t.Context(), "heal"))
	await(t, "the heal", func() bool { return patiently(t, nodes[0].Address, "EVENTUAL", "GET", "count") == "7" })
	await(t, "the last key", func() bool { return patiently(t, nodes[0].Address, "EVENTUAL", "ZSCORE", "board", "ann") == "8.5" })

	file := filepath.Join(t.TempDir(), "keys.jsonl")
	tidemark(t, false, "only the part that has none", "export", "--dir", source.Dir(), file)
	exported, err := os.ReadFile(file)
	must(t, err)
	if lines := string(exported); strings.Contains(lines, "f0") || strings.Contains(lines, "f1") || !strings.Contains(lines, `"value":"4"`) {
		t.Errorf("the export has a part that expires, or lacks one that does not:\n%s", lines)
	}

	ends := fmt.Sprint(deadlines[0].UnixMilli(), " ", deadlines[1].UnixMilli(), " 0")
	want := []string{
		"board >+nann=2.5", "board >>+nann=4.5", "board @=" + ends, "board nann=1.5",
		"cart >>ff2=1", "cart >ff1=1", "cart @=" + ends, "cart ff0=1",
		"count =1", "count >+=2", "count >>+=4", "count @=" + ends,
		"tags >>mf2=0", "tags >mf1=0", "tags @=" + ends, "tags mf0=0",
	}
	folder := backUpParts(t, source, want)
	source.Stop()
	target := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	tidemark(t, true, "Restored 4 keys", "restore", "--dir", target.Dir(), folder)
	address := members(t, target)[1].Address
	for read, whole := range map[string]string{"HLEN cart": "3", "SCARD tags": "3", "GET count": "7", "ZSCORE board ann": "8.5"} {
		words := strings.Fields(read)
		left, _ := strconv.Atoi(patiently(t, address, "STRONG", "TTL", words[1]))
		if got := patiently(t, address, "STRONG", words...); got != whole || left <= 0 || left > 1801 {
			t.Errorf("after the restore %s gives %s, and the key's first part goes in %d s", read, got, left)
		}
	}
	backUpParts(t, target, want)
}

// backUpParts takes a backup, and expects its items.
func backUpParts(t *testing.T, cluster *dev.Cluster, want []string) (folder string) {
	t.Helper()
	folder = t.TempDir()
	tidemark(t, true, "Backed up", "backup", "--dir", cluster.Dir(), folder)
	manifest, err := archive.Verify(folder)
	must(t, err)
	var got []string
	for _, part := range manifest.Parts {
		must(t, part.Read(folder, func(items []archive.Item) error {
			for _, item := range items {
				got = append(got, fmt.Sprintf("%s %s=%s", item.Key, item.Name, item.Value))
			}
			return nil
		}))
	}
	if slices.Sort(got); !slices.Equal(got, want) || manifest.Format != archive.Format {
		t.Errorf("the backup has the format %d and the items\n%q, and not\n%q", manifest.Format, got, want)
	}
	return folder
}
