package backup

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func tidemark(t *testing.T, succeeds bool, want string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), devtest.Binary(t), arguments...).CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(string(output), want) {
		t.Fatalf("tidemark %v should say %q, but gave %v:\n%s", arguments, want, err, output)
	}
}

// patiently runs a command with time enough for a large one on a slow machine, and returns its reply.
func patiently(t *testing.T, address, level string, words ...string) string {
	t.Helper()
	return ask(t, address, append([]string{level, "-", "TIMEOUT", "30000"}, words...)...).Elements[0].String()
}

// fill writes keys of every type, and returns the commands that read them.
func fill(t *testing.T, address string) (reads [][]string) {
	wideCart := []string{"HSET", "wide"}
	for number := range 2500 {
		wideCart = append(wideCart, fmt.Sprint(number), "v")
	}
	for _, words := range [][]string{
		{"SET", "", ""}, {"SET", "\x00\xff\r\n", "\xff"}, {"SET", "deleted", "v"}, {"DEL", "deleted"},
		wideCart, {"HDEL", "wide", "7"}, {"HINCRBY", "wide", "count", "3"},
		{"XADD", "thread", "*", "says", "hello"}, {"XADD", "thread", "*", "says", "goodbye"}, {"INCRBY", "stock", "2"},
	} {
		patiently(t, address, "CAUSAL", words...)
	}
	patiently(t, address, "STRONG", "INCRBY", "stock", "3")
	return [][]string{{"GET", ""}, {"GET", "\x00\xff\r\n"}, {"GET", "deleted"}, {"HGETALL", "wide"}, {"XRANGE", "thread", "-", "+"}, {"GET", "stock"}}
}

// follow returns the next cursor, and the entries.
func follow(t *testing.T, address, cursor string) (next, entries string) {
	t.Helper()
	reply := ask(t, address, "XFOLLOW", "thread", cursor)
	return reply.Elements[0].String(), reply.Elements[1].String()
}

func TestTheProgramRestoresIntoALargerCluster(t *testing.T) {
	t.Parallel()
	source, folder := devtest.Start(t, dev.Options{NodesPerRegion: 1}), filepath.Join(t.TempDir(), "backup")
	original := members(t, source)[2].Address
	reads := fill(t, original)
	token := ask(t, original, "CAUSAL", "-", "GET", "stock").Elements[1].String()
	var want []string
	for _, read := range reads {
		want = append(want, patiently(t, original, "CAUSAL", read...))
	}
	end, entries := follow(t, original, "0")
	var newEnd string
	tidemark(t, true, "Backed up 5 keys", "backup", "--dir", source.Dir(), folder)
	tidemark(t, false, "is not empty", "backup", "--dir", source.Dir(), folder)
	tidemark(t, true, "The backup is whole: 5 keys", "restore", "--check", folder)
	source.Stop()

	target := devtest.Start(t, dev.Options{NodesPerRegion: 4})
	nodes := members(t, target)
	for file, complaint := range map[string]string{"shard-00001.zst": "is damaged", "manifest.json": "never finished"} {
		broken := t.TempDir()
		must(t, os.CopyFS(broken, os.DirFS(folder)))
		must(t, os.Remove(filepath.Join(broken, file)))
		tidemark(t, false, complaint, "restore", "--dir", target.Dir(), broken)
	}
	patiently(t, nodes[0].Address, "CAUSAL", "SET", "stock", "stray")
	tidemark(t, false, `not empty: it has the key "stock"`, "restore", "--dir", target.Dir(), folder)
	patiently(t, nodes[0].Address, "STRONG", "DEL", "stock")

	// This would be refused too, had a broken backup left anything behind.
	tidemark(t, true, "Restored 5 keys", "restore", "--addr", nodes[0].Address, folder)
	for _, node := range nodes {
		for index, read := range reads {
			if got := patiently(t, node.Address, "EVENTUAL", read...); got != want[index] {
				t.Errorf("%q at %s gives %.60q, want %.60q", read, node.Name, got, want[index])
			}
		}
		// The old cluster's cursor may have passed an entry that was removed after the backup.
		if _, err := admin.Call(t.Context(), node.Address, "XFOLLOW", "thread", end); err == nil || !strings.Contains(err.Error(), "LOSTPLACE") {
			t.Errorf("the old cluster's cursor at %s gets %v", node.Name, err)
		}
		cursor, restored := follow(t, node.Address, "0")
		if newEnd = cursor; restored != entries {
			t.Errorf("a follower at %s gets %s, want %s", node.Name, restored, entries)
		}
		if _, again := follow(t, node.Address, cursor); again != "[]" {
			t.Errorf("the cursor %s at %s gives %s again", cursor, node.Name, again)
		}
	}
	added := patiently(t, nodes[0].Address, "CAUSAL", "XADD", "thread", "*", "says", "more")
	if _, got := follow(t, nodes[0].Address, newEnd); got != "[["+added+" [says more]]]" {
		t.Errorf("the cursor that started again gives %s after the entry %s", got, added)
	}
	if got := patiently(t, nodes[11].Address, "STRONG", "INCREX", "stock", "BYINT", "-5", "LBOUND", "0"); got != "[0 -5]" {
		t.Errorf("taking all the stock gave %s", got)
	}
	if _, err := admin.Call(t.Context(), nodes[0].Address, "CAUSAL", token, "GET", "stock"); !strings.HasPrefix(fmt.Sprint(err), "BADTOKEN") {
		t.Errorf("a token from the old cluster got %v", err)
	}
}

// move backs up a cluster, stops it, and returns the address of a node of a new one that holds the backup.
func move(t *testing.T, source *dev.Cluster) (address string) {
	folder := t.TempDir()
	tidemark(t, true, "Backed up", "backup", "--dir", source.Dir(), folder)
	source.Stop()
	target := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	tidemark(t, true, "Restored", "restore", "--dir", target.Dir(), folder)
	return members(t, target)[2].Address
}

// The tag puts both keys in one shard, which then takes more than one page.
func TestTheLargestValueAndEntrySurvive(t *testing.T) {
	t.Parallel()
	source := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	original, value, entry := members(t, source)[0].Address, strings.Repeat("v", command.MaxValueBytes), []string{"XADD", "{a}thread", "*"}
	const pairs = 30_000
	for range pairs {
		entry = append(entry, "f", value[:command.MaxCommandBytes/pairs-1])
	}
	patiently(t, original, "CAUSAL", "SET", "{a}value", value)
	patiently(t, original, "CAUSAL", entry...)
	thread := patiently(t, original, "CAUSAL", "XRANGE", "{a}thread", "-", "+")
	restored := move(t, source)
	if patiently(t, restored, "CAUSAL", "GET", "{a}value") != value || patiently(t, restored, "CAUSAL", "XRANGE", "{a}thread", "-", "+") != thread {
		t.Error("the restored keys differ")
	}
}

// skewAll sets every wall clock. A running node does not take its time from that.
func skewAll(t *testing.T, cluster *dev.Cluster, by string) {
	for _, node := range members(t, cluster) {
		must(t, cluster.Fault(t.Context(), "skew", node.Name, by))
	}
}

func startOnFastClocks(t *testing.T) *dev.Cluster {
	return devtest.Start(t, dev.Options{NodesPerRegion: 1, Skew: time.Hour})
}

func TestLifetimesKeepTheirLengthInABackupAfterTheClocksAreSetRight(t *testing.T) {
	t.Parallel()
	source := startOnFastClocks(t)
	address := members(t, source)[0].Address
	awaitEntryFromTheFuture(t, address)
	skewAll(t, source, "0s")
	for _, node := range members(t, source) {
		awaitRightDates(t, node.Address)
	}
	patiently(t, address, "STRONG", "SET", "session", "ann", "EX", "1800")
	left := patiently(t, move(t, source), "STRONG", "TTL", "session")
	if seconds, _ := strconv.Atoi(left); seconds < 900 || seconds > 2700 {
		t.Errorf("a key that had 1800 s to live is restored with %s", left)
	}
}

// awaitRightDates waits until a node no longer takes a date ten minutes from now for past.
func awaitRightDates(t *testing.T, address string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		patiently(t, address, "CAUSAL", "SET", address, "probe", "EXAT", fmt.Sprint(time.Now().Add(10*time.Minute).Unix()))
		if patiently(t, address, "CAUSAL", "EXISTS", address) == "1" {
			return
		}
	}
	t.Fatalf("%s never went by its corrected clock", address)
}

func TestANewEntryFollowsThoseFromAClusterWithFastClocks(t *testing.T) {
	t.Parallel()
	source := startOnFastClocks(t)
	restoredID := awaitEntryFromTheFuture(t, members(t, source)[0].Address)
	if id := patiently(t, move(t, source), "CAUSAL", "XADD", "thread", "*", "a", "reply"); milliseconds(id) < milliseconds(restoredID) {
		t.Errorf("the reply %s comes before %s", id, restoredID)
	}
}

// awaitEntryFromTheFuture adds entries until the nodes believe their clocks.
func awaitEntryFromTheFuture(t *testing.T, address string) (id string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if id = patiently(t, address, "CAUSAL", "XADD", "thread", "*", "a", "question"); milliseconds(id) > deadline.UnixMilli() {
			return id
		}
	}
	t.Fatalf("the clocks never ran fast: the latest id is %s", id)
	return ""
}

func milliseconds(id string) (number int64) {
	fmt.Sscanf(id, "%d-", &number)
	return number
}
