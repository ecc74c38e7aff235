package interop

import (
	"errors"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// Stock clients pipeline a transaction, and report one outcome for all of it.
func (c cluster) testRefusedTransactions(t *testing.T) {
	const key = "refused:count"
	ctx, address := t.Context(), c.addresses["us-1"]
	client := redis.NewClient(&redis.Options{Addr: address, PoolSize: 1, ReadTimeout: patience})
	defer client.Close()
	transaction := client.TxPipeline()
	transaction.Incr(ctx, key)
	transaction.Do(ctx, "STRONG", "-", "INCR", key)
	if _, err := transaction.Exec(ctx); err == nil || !strings.HasPrefix(err.Error(), "EXECABORT") {
		t.Errorf("go-redis: the transaction ended with %v", err)
	}
	if count, err := client.Get(ctx, key).Result(); !errors.Is(err, redis.Nil) {
		t.Errorf("go-redis: the count is %q, %v", count, err)
	}

	host, port, _ := net.SplitHostPort(address)
	output, err := exec.CommandContext(ctx, "node", "refusals.js", host, port, key).CombinedOutput()
	if string(output) != "EXECABORT ERR null\n" {
		t.Errorf("ioredis: %s, %v", output, err)
	}
	expect(t, plain(t, address), "STRONG - TIMEOUT 20000 GET "+key, "[(nil) …")
}
