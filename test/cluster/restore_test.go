package cluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

const wellPastARestart = 6 * time.Second

func TestARegionRestoredFromCopiesInACutRefuses(t *testing.T) {
	t.Parallel()
	cluster, copies := startDev(t, t.TempDir(), 3), t.TempDir()
	region := []string{"ap-1", "ap-2", "ap-3"}
	us, ap := cluster.node("us-1").Addr, cluster.node("ap-1").Addr
	each := func(verb string) {
		for _, name := range region {
			cluster.fault(verb + " " + name)
		}
	}
	expect(t, ap, "CAUSAL - SET note old", "OK")
	each("crash")
	for _, name := range region {
		must(t, os.CopyFS(filepath.Join(copies, name), os.DirFS(cluster.node(name).Data)))
	}
	each("start")
	await(t, ap, "CAUSAL - SET note new", "OK")
	await(t, us, "CAUSAL - GET note", "new")
	cluster.awaitHealthy()

	// After a restart of its processes it serves, so the cut is not the reason for the refusals below.
	cluster.fault("cut ap")
	each("kill")
	each("start")
	await(t, ap, "CAUSAL - GET note", "new")

	each("crash")
	for _, name := range region {
		folder := cluster.node(name).Data
		must(t, os.RemoveAll(folder))
		must(t, os.CopyFS(folder, os.DirFS(filepath.Join(copies, name))))
	}
	// A second start must not make the folders look sound.
	for start := range 2 {
		if start > 0 {
			each("crash")
		}
		each("start")
		for end := time.Now().Add(wellPastARestart); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			for _, name := range region {
				expect(t, cluster.node(name).Addr, "CAUSAL - TIMEOUT 200 GET note", "NOQUORUM")
			}
		}
	}

	cluster.fault("heal")
	strikeLostDisks(t, "--dir", cluster.dir)
	for _, name := range region {
		await(t, cluster.node(name).Addr, "CAUSAL - GET note", "new")
	}
}
