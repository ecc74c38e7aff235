package interop

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

func (c cluster) testScan(t *testing.T) {
	address := c.addresses["eu-2"]
	send := plain(t, address)
	var values, all []string
	for number := range 40 {
		value, cart := fmt.Sprintf("scan:value:%02d", number), fmt.Sprintf("scan:cart:%02d", number)
		expect(t, send, "SET "+value+" v", "OK")
		expect(t, send, "HSET "+cart+" a 1 b 2", "2")
		values, all = append(values, value), append(all, value, cart)
	}
	expect(t, send, "SET scan:deleted v", "OK")
	expect(t, send, "DEL scan:deleted", "1")
	slices.Sort(all)
	same := func(client string, got, want []string) {
		if got = slices.Compact(slices.Sorted(slices.Values(got))); !slices.Equal(got, want) {
			t.Errorf("%s listed %v, want %v", client, got, want)
		}
	}

	host, port, _ := net.SplitHostPort(address)
	output, err := exec.CommandContext(t.Context(), "redis-cli", "-h", host, "-p", port, "--scan", "--pattern", "scan:*").Output()
	if err != nil {
		t.Fatal(err)
	}
	same("redis-cli", strings.Fields(string(output)), all)

	client := redis.NewClient(&redis.Options{Addr: address})
	defer client.Close()
	found := slices.Collect(client.ScanType(t.Context(), 0, "scan:*", 7, "string").Iterator().Vals(t.Context()))
	same("go-redis", found, values)

	expect(t, send, "STRONG - SCAN 0", "(error) LEVEL …")
	expect(t, send, "SCAN -1", "(error) ERR invalid cursor")
	expect(t, send, "SCAN 0 COUNT 0", "(error) ERR syntax error")
	expect(t, send, "SCAN 0 MATCH", "(error) ERR syntax error")
}
