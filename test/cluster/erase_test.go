package cluster

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// filesWith searches all of a local cluster's folder.
func filesWith(dir, text string) (paths []string) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// The values are random, so that compression cannot hide them from the search.
func TestEraseLeavesADeletedValueInNoFileOfAnyNode(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Lanes: 2})
	nodes, err := cluster.Nodes()
	must(t, err)
	us, ap, dir := nodes[0].Addr, nodes[6].Addr, cluster.Dir()
	kept := rand.Text()
	await(t, us, "STRONG - SET kept "+kept, "OK")
	gone := map[string]string{}
	for write, reply := range map[string]string{
		"SET deleted ?": "OK", "STRONG - SET strong ?": "OK", "STRONG - HSET cart line ? other 1": "2", "SET expired ? PX 500": "OK",
	} {
		gone[write] = rand.Text()
		await(t, ap, strings.Replace(write, "?", gone[write], 1), reply)
		if len(filesWith(dir, gone[write])) == 0 {
			t.Fatalf("the search does not find the value of %s", write)
		}
	}
	await(t, ap, "CAUSAL - ONCE id DEL deleted", "1")
	await(t, ap, "STRONG - DEL strong", "1")
	await(t, ap, "HSET cart line new", "0")
	await(t, ap, "EXISTS expired", "0")
	must(t, cluster.Fault(t.Context(), "crash", "eu-2"))
	must(t, cluster.Fault(t.Context(), "start", "eu-2"))

	succeeds(t, "erase", "--dir", dir)
	for what, value := range gone {
		if paths := filesWith(dir, value); len(paths) > 0 {
			t.Errorf("the value of %s is still in %v", what, paths)
		}
	}
	if len(filesWith(dir, kept)) < len(nodes)/2 {
		t.Error("the search does not find a value that is kept")
	}
	await(t, us, "STRONG - GET kept", kept)
}
