package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// The example needs a cluster, so it is run from here and not by an Output comment.
func TestTheExample(t *testing.T) {
	nodes, err := devtest.Start(t, dev.Options{NodesPerRegion: 1}).Nodes()
	if err != nil {
		t.Fatal(err)
	}
	usAddress, euAddress = nodes[0].Addr, nodes[1].Addr
	capture, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer capture.Close()
	stdout := os.Stdout
	os.Stdout = capture
	Example()
	os.Stdout = stdout

	const want = "cart: map[lamp:1]\ntaken: true left: 0\ntaken: false left: 0\n"
	if got, _ := os.ReadFile(capture.Name()); string(got) != want {
		t.Errorf("got:\n%swant:\n%s", got, want)
	}
}
