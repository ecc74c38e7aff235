package interop

import (
	"bufio"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func TestRedisCLIsModesGiveTrueFigures(t *testing.T) {
	t.Parallel()
	address := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"]
	send := plain(t, address)
	eventually(t, "a first count", func() bool { return send("DBSIZE") == "0" })
	for size := 1; size <= 40; size++ {
		expect(t, send, fmt.Sprintf("SET note:%d %s", size, strings.Repeat("x", size)), "OK")
	}
	for _, line := range []string{
		"HSET cart a 1 b 2", "SADD tags a b c", "ZADD ranks 1 a", "XADD thread * text hello", "INCR views", "SET gone v", "DEL gone", "SET brief v PX 1",
	} {
		send(line)
	}
	eventually(t, "a key to expire", func() bool { return send("EXISTS brief") == "0" })
	expect(t, send, "DBSIZE", "45")
	expect(t, send, "MEMORY USAGE gone", "(nil)")

	host, port, _ := net.SplitHostPort(address)
	for mode, wants := range map[string][]string{
		"--bigkeys": {"Sampled 45 keys", `note:40"' has 40 bytes`, `cart"' has 2 fields`, `tags"' has 3 members`, `ranks"' has 1 members`, `thread"' has 1 entries`},
		"--memkeys": {`note:40"' has 54 bytes`, `cart"' has 36 bytes`, `tags"' has 29 bytes`, `ranks"' has 23 bytes`, "1 streams with"},
		"--scan":    {"note:40", "thread"},
	} {
		output, err := exec.CommandContext(t.Context(), "redis-cli", "-h", host, "-p", port, mode).CombinedOutput()
		for _, want := range wants {
			// Releases differ in whether they put single quotes around the double ones.
			if !strings.Contains(strings.ReplaceAll(string(output), "'", ""), strings.ReplaceAll(want, "'", "")) || err != nil {
				t.Fatalf("%s ended with %v, and without %q:\n%s", mode, err, want, output)
			}
		}
	}

	// It writes its lines in blocks to a pipe, so it is made to write many.
	stat := exec.CommandContext(t.Context(), "redis-cli", "-h", host, "-p", port, "--stat", "-i", "0.005")
	output, _ := stat.StdoutPipe()
	if err := stat.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stat.Wait() })
	lines, want := bufio.NewScanner(output), regexp.MustCompile(`^45 +[1-9][0-9.]*[MG] +[1-9] +0 +[1-9][0-9]+ \(\+0\) +[1-9][0-9]* *$`)
	eventually(t, "--stat to show 45 keys and sound figures", func() bool {
		for range 20 {
			if lines.Scan() && want.MatchString(lines.Text()) {
				return true
			}
		}
		return false
	})
}

func TestRedisCLICountsEachKeyOfAClusterOnce(t *testing.T) {
	t.Parallel()
	address := startCluster(t, dev.Options{NodesPerRegion: 3, RoundTrips: nearby}).addresses["us-1"]
	send := plain(t, address)
	for number := range 40 {
		eventually(t, "a write", func() bool { return send(fmt.Sprintf("SET note:%d x", number)) == "OK" })
	}
	eventually(t, "--cluster info to count 40 keys", func() bool {
		output, _ := exec.CommandContext(t.Context(), "redis-cli", "--cluster", "info", address).CombinedOutput()
		return strings.Contains(string(output), "] 40 keys in 3 ")
	})
	send("CLUSTER NODES")
	send("PING")
	expect(t, send, "DBSIZE", "40")
}
