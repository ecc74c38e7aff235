// Package devtest gives tests a local cluster of real processes.
package devtest

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/testport"
)

const (
	readyTimeout = 2 * time.Minute
	logTailLines = 25
	// A cluster that is starved misses its deadlines, so each gets two cores, and a package leaves room for others.
	coresPerCluster, mostClusters = 2, 4
)

// Main is TestMain for a package whose parallel tests each start a cluster.
// It lowers the default of -parallel to as many clusters as the machine can carry.
// If test processes share their programs, it first builds those that this package declares.
func Main(m *testing.M) {
	if err := buildSharedPrograms(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	clusters := min(max(runtime.GOMAXPROCS(0)/coresPerCluster, 1), mostClusters)
	if err := flag.Set("test.parallel", strconv.Itoa(clusters)); err != nil {
		panic(err)
	}
	m.Run()
}

// Start starts a cluster that ends with the test. It fills in the binary, the
// folder and the port unless options has them. If the test fails, the end of
// each node's log is shown.
func Start(t testing.TB, options dev.Options) *dev.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	if options.NodesPerRegion == 0 {
		options.NodesPerRegion = 3
	}
	if options.Port == 0 {
		options.Port = Ports(t, options.PortCount())
	}
	ShowLogsOnFailure(t, options.Dir)
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	cluster, err := dev.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}

// ShowLogsOnFailure shows the end of each log in dir if the test fails.
func ShowLogsOnFailure(t testing.TB, dir string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			lines := strings.SplitAfter(string(content), "\n")
			fmt.Fprintf(t.Output(), "%s ends:\n%s\n", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logTailLines):], ""))
		}
	})
}

// Ports returns the first of count free loopback ports in a row, which no other
// test, in any process, will be given until this one ends.
func Ports(t testing.TB, count int) int {
	t.Helper()
	listeners := Listeners(t, count)
	for _, listener := range listeners {
		listener.Close()
	}
	return listeners[0].Addr().(*net.TCPAddr).Port
}

// Listeners is Ports for a test that listens itself. It must close them.
func Listeners(t testing.TB, count int) []net.Listener {
	t.Helper()
	return testport.Listeners(t, count)
}
