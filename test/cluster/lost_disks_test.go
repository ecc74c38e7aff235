package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
)

var lostDisksAdvice = regexp.MustCompile("If they are gone, run `tidemark (strike [^`]*)`")

// adviceForLostDisks waits until status asks for some machines' earlier disks, and returns the command that it offers.
func adviceForLostDisks(t *testing.T, flag, value string) (words []string) {
	t.Helper()
	eventually(t, func() error {
		output, _ := tidemark(t, "status", flag, value)
		match := lostDisksAdvice.FindStringSubmatch(output)
		if match == nil {
			return fmt.Errorf("status asks for no earlier disks:\n%s", output)
		}
		words = append(strings.Fields(match[1]), flag, value)
		return nil
	})
	return words
}

// strikeLostDisks follows that advice until the cluster is healthy.
func strikeLostDisks(t *testing.T, flag, value string) {
	t.Helper()
	adviceForLostDisks(t, flag, value)
	// The logs come to wait one after another, so status may at first name only some of the machines.
	eventually(t, func() error {
		output, err := tidemark(t, "status", flag, value)
		if match := lostDisksAdvice.FindStringSubmatch(output); match != nil {
			tidemark(t, append(strings.Fields(match[1]), flag, value, "--accept-loss")...)
		}
		if err != nil {
			return fmt.Errorf("status is not healthy:\n%s", output)
		}
		return nil
	})
}

func TestARegionOnEmptyDisksWaitsForItsOwnOrForAnOperator(t *testing.T) {
	t.Parallel()
	cluster, shelf := startDev(t, t.TempDir(), 3), t.TempDir()
	region := []string{"ap-1", "ap-2", "ap-3"}
	ap, us := cluster.node("ap-1").Addr, cluster.node("us-1").Addr
	restartAfter := func(change func(data, shelved string) error) {
		for _, name := range region {
			cluster.fault("crash " + name)
		}
		for _, name := range region {
			must(t, change(cluster.node(name).Data, filepath.Join(shelf, name)))
		}
		cluster.fault("heal")
		for _, name := range region {
			cluster.fault("start " + name)
		}
	}
	cluster.fault("cut ap")
	await(t, ap, "CAUSAL - SET note unsent", "OK")
	restartAfter(os.Rename)
	advice := adviceForLostDisks(t, "--dir", cluster.dir)
	fails(t, "Writes that only such disks hold are given up", advice...)
	expect(t, ap, "CAUSAL - TIMEOUT 500 GET note", "NOQUORUM")

	restartAfter(func(data, shelved string) error {
		must(t, os.RemoveAll(data))
		return os.Rename(shelved, data)
	})
	await(t, us, "CAUSAL - GET note", "unsent")
	cluster.awaitHealthy()

	restartAfter(os.Rename)
	strikeLostDisks(t, "--dir", cluster.dir)
	await(t, ap, "CAUSAL - GET note", "unsent")
	cluster.awaitHealthy()
	fails(t, "ap-1 is running", "strike", "ap-1", "--dir", cluster.dir, "--accept-loss")
}

func TestARegionOnLocalDisksServesAfterAPowerCutInACutButNotOnCopies(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3, "--local-disks")
	region, ap := []string{"ap-1", "ap-2", "ap-3"}, cluster.node("ap-1").Addr
	rebootAfter := func(change func(data string)) {
		for _, name := range region {
			cluster.fault("crash " + name)
		}
		for _, name := range region {
			change(cluster.node(name).Data)
			cluster.fault("start " + name)
		}
	}
	cluster.fault("cut ap")
	await(t, ap, "CAUSAL - SET note unsent", "OK")
	rebootAfter(func(string) {})
	await(t, ap, "CAUSAL - GET note", "unsent")
	await(t, ap, "CAUSAL - SET note later", "OK")

	rebootAfter(func(data string) {
		must(t, os.Rename(data, data+".original"))
		must(t, os.CopyFS(data, os.DirFS(data+".original")))
	})
	awaitStatus(t, "--dir", cluster.dir, func(overview admin.Overview) bool {
		return slices.ContainsFunc(overview.Blocked, func(b admin.Blockage) bool { return b.Region == "ap" && b.AwaitsRegions })
	})
	expect(t, ap, "CAUSAL - TIMEOUT 500 GET note", "NOQUORUM")
	cluster.fault("heal")
	await(t, cluster.node("us-1").Addr, "CAUSAL - GET note", "later")
}

func TestARegionOnSnapshotsWaitsUntilItsOwnDisksReturnOneAtATime(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 3)
	region := []string{"ap-1", "ap-2", "ap-3"}
	ap, us := cluster.node("ap-1").Addr, cluster.node("us-1").Addr
	reboot := func(names []string, stop string, change func(data string)) {
		for _, name := range names {
			cluster.fault(stop + " " + name)
		}
		for _, name := range names {
			change(cluster.node(name).Data)
			cluster.fault("start " + name)
		}
	}
	exchange := func(data string) {
		must(t, os.Rename(data, data+".out"))
		must(t, os.Rename(data+".other", data))
		must(t, os.Rename(data+".out", data+".other"))
	}
	reboot(region, "kill", func(data string) { must(t, os.CopyFS(data+".other", os.DirFS(data))) })
	await(t, ap, "CAUSAL - SET sent yes", "OK")
	await(t, us, "CAUSAL - GET sent", "yes")
	cluster.fault("cut ap")
	await(t, ap, "CAUSAL - SET note unsent", "OK")
	reboot(region, "crash", exchange)
	cluster.fault("heal")
	adviceForLostDisks(t, "--dir", cluster.dir)

	reboot(region[2:], "crash", func(string) {})
	for _, name := range region[:2] {
		adviceForLostDisks(t, "--dir", cluster.dir)
		reboot([]string{name}, "crash", exchange)
	}
	await(t, us, "CAUSAL - GET note", "unsent")
	cluster.awaitHealthy()
}
