package interop

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func TestStockClientsLogInOverTLS(t *testing.T) {
	c := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby, Secure: true})
	entry, err := c.Login()
	if err != nil {
		t.Fatal(err)
	}
	for _, protocol := range []int{2, 3} {
		stock := redis.NewClient(&redis.Options{Addr: c.addresses["us-1"], Protocol: protocol, TLSConfig: entry.TLS, Password: entry.Password})
		defer stock.Close()
		if err := stock.Set(t.Context(), "greeting", "hello", 0).Err(); err != nil {
			t.Errorf("go-redis with RESP%d: %v", protocol, err)
		}
	}
	host, port, _ := net.SplitHostPort(c.addresses["us-1"])
	ask := converse(t, "redis-cli", "-h", host, "-p", port, "-2", "--json", "--tls", "--cacert", filepath.Join(c.Dir(), "certs", "ca.pem"))
	if got := []string{ask("GET greeting"), ask("AUTH " + entry.Password), ask("GET greeting")}; !strings.Contains(got[0], "NOAUTH") || got[2] != "hello" {
		t.Errorf("redis-cli got %q", got)
	}
}
