package cluster

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestARegionThatMissedTheReplacementOfAllOtherMachinesRejoins(t *testing.T) {
	t.Parallel()
	inAP := func(name string) bool { return strings.HasPrefix(name, "ap") }
	late := []string{"ap-1", "ap-2", "ap-3"}
	replaced, successors := slices.DeleteFunc(numbered(1, 2, 3), inAP), slices.DeleteFunc(numbered(4, 5, 6), inAP)
	m := foundSome(t, "shards = 1", numbered(1, 2, 3), successors)
	await(t, m.clients["ap-1"], "STRONG - SET k old", "OK")
	m.stop(late...)
	m.start(successors...)
	for index, name := range replaced {
		succeeds(t, "replace", "--config", m.config, name, successors[index])
		m.stop(name)
	}
	await(t, m.clients["us-4"], "STRONG - SET k new", "OK")

	whole, err := os.ReadFile(m.config)
	must(t, err)
	old, _, _ := strings.Cut(string(whole), fmt.Sprintf("[[nodes]]\nname = %q", successors[0]))
	must(t, os.WriteFile(m.config, []byte(old), 0o644))
	m.start(late...)
	await(t, m.clients["ap-1"], "STRONG - GET k", "new")
	awaitStatus(t, "--addr", m.clients["us-4"], healthy)
}

// Two regions replace two machines each, and then lose their disks. One machine of each gets a snapshot from before all that.
func TestEmptyMachinesJoinBesideTwoOldSnapshots(t *testing.T) {
	t.Parallel()
	replaced, successors := []string{"eu-1", "eu-2", "ap-1", "ap-2"}, []string{"eu-4", "eu-5", "ap-4", "ap-5"}
	restored, snapshots := []string{"eu-3", "ap-3"}, t.TempDir()
	m := foundSome(t, "shards = 1", numbered(1, 2, 3), successors)
	m.stop(restored...)
	m.copyFolders(m.dir, snapshots, restored...)
	m.start(slices.Concat(restored, successors)...)
	for index, name := range replaced {
		succeeds(t, "replace", "--config", m.config, name, successors[index])
		m.stop(name)
	}
	await(t, m.clients["us-1"], "STRONG - SET k new", "OK")

	m.powerOff(slices.Concat(restored, successors)...)
	m.wipe(successors...)
	m.copyFolders(snapshots, m.dir, restored...)
	m.start(restored...)
	for _, name := range restored {
		await(t, m.clients[name], "PING", "PONG")
	}
	m.start(successors...)
	for _, name := range successors {
		await(t, m.clients[name], "PING", "PONG")
	}
	for _, name := range replaced { // the strong log has no proof, and waits for them
		m.strikeAsAdvised(name)
	}
	strikeLostDisks(t, "--config", m.config)
	for _, name := range slices.Concat(restored, successors) {
		await(t, m.clients[name], "STRONG - GET k", "new")
	}
}
