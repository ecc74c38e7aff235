package cluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

const wellPastARestart = 6 * time.Second

func TestARegionRestoredFromCopiesInACutRefuses(t *testing.T) {
	cluster, copies := startDev(t, t.TempDir(), 3), t.TempDir()
	region := []string{"ap-1", "ap-2", "ap-3"}
	us, ap := cluster.node("us-1").Addr, cluster.node("ap-1").Addr
	each := func(verb string) {
		for _, name := range region {
			cluster.fault(verb + " " + name)
		}
	}
	expect(t, ap, "CAUSAL - SET note old", "OK")
	for _, name := range region {
		eventually(t, func() error {
			_, err := os.Stat(filepath.Join(cluster.node(name).Data, "stores", "log", "seal"))
			return err
		})
	}
	each("crash")
	for _, name := range region {
		must(t, os.CopyFS(filepath.Join(copies, name), os.DirFS(cluster.node(name).Data)))
	}
	each("start")
	await(t, ap, "CAUSAL - SET note new", "OK")
	await(t, us, "CAUSAL - GET note", "new")
	cluster.awaitHealthy()

	// On its own folders it serves, so the cut is not the reason for the refusals below.
	cluster.fault("cut ap")
	each("crash")
	each("start")
	await(t, ap, "CAUSAL - GET note", "new")

	each("crash")
	for _, name := range region {
		folder := cluster.node(name).Data
		must(t, os.RemoveAll(folder))
		must(t, os.CopyFS(folder, os.DirFS(filepath.Join(copies, name))))
	}
	// The second start finds the folders sealed anew, and must refuse all the same.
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
	for _, name := range region {
		await(t, cluster.node(name).Addr, "CAUSAL - GET note", "new")
	}
}

// A folder that has not moved is all that a node sees of a volume snapshot, too.
func TestWithVolumeSnapshotsARegionThatRestartsInACutRefuses(t *testing.T) {
	dir := t.TempDir()
	cluster, settings := startDev(t, dir, 3), filepath.Join(dir, "tidemark.toml")
	ap := cluster.node("ap-1").Addr
	expect(t, ap, "CAUSAL - SET note kept", "OK")
	content, err := os.ReadFile(settings)
	must(t, err)
	must(t, os.WriteFile(settings, append([]byte("volume_snapshots = true\n"), content...), 0o600))
	for _, name := range []string{"ap-1", "ap-2", "ap-3"} {
		eventually(t, func() error {
			_, err := os.Stat(filepath.Join(cluster.node(name).Data, "stores", "log", "seal"))
			return err
		})
	}
	for _, fault := range []string{"cut ap", "kill ap-1", "kill ap-2", "kill ap-3", "start ap-1", "start ap-2", "start ap-3"} {
		cluster.fault(fault)
	}
	for end := time.Now().Add(wellPastARestart); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		expect(t, ap, "CAUSAL - TIMEOUT 200 GET note", "NOQUORUM")
	}
	cluster.fault("heal")
	await(t, ap, "CAUSAL - GET note", "kept")
}
