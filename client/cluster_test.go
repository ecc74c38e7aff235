package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/client"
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

func TestACutOffRegionFailsFastAndASlowOneIsWaitedFor(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{})
	nodes, err := cluster.Nodes()
	if err != nil {
		t.Fatal(err)
	}
	fault := func(words ...string) {
		t.Helper()
		if err := cluster.Fault(t.Context(), words...); err != nil {
			t.Fatal(err)
		}
	}
	us, ap := dialPatiently(t, nodes[0].Addr), dialPatiently(t, nodes[6].Addr)

	fault("cut", "ap")
	// A read cannot be in doubt, so it may fail fast even if the nodes had yet to notice the cut when it was sent.
	_, _, err = ap.Get(t.Context(), client.Strong, "stock")
	if !errors.Is(err, client.ErrNoQuorum) || !strings.Contains(err.Error(), "cut off") {
		t.Errorf("a strong read in the cut gave %v", err)
	}
	_, err = ap.IncrBy(t.Context(), client.Strong, "stock", 100)
	if !errors.Is(err, client.ErrNoQuorum) || !strings.Contains(err.Error(), "cut off") {
		t.Errorf("a strong write in the cut gave %v", err)
	}
	fault("heal")
	count, err := ap.IncrBy(t.Context(), client.Strong, "stock", 1)
	for limit := within(t, time.Minute); errors.Is(err, client.ErrNoQuorum) && limit.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
		count, err = ap.IncrBy(t.Context(), client.Strong, "stock", 1)
	}
	if count != 1 || err != nil {
		t.Errorf("after the heal the count is %d: %v", count, err)
	}

	fault("kill", "us-3")
	fault("lag", "us-2", "2s")
	for want := int64(1); want <= 2; want++ {
		if got, err := us.IncrBy(t.Context(), client.Causal, "views", 1); got != want || err != nil {
			t.Fatalf("beside a dead node and a lagging one, increment %d gave %d: %v", want, got, err)
		}
	}
}

func dialPatiently(t *testing.T, address string) *client.Session {
	c, err := client.Dial(t.Context(), client.Options{Addresses: []string{address}, Timeout: 45 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c.Session()
}
