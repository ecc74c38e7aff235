package clients

import (
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
)

const feedPrefix = "feed:"

// cluster is nine real nodes, with TLS and users.
type cluster struct {
	*dev.Cluster
	addresses                map[string]string // by the node's name
	password, readerPassword string
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{Cluster: devtest.Start(t, dev.Options{Secure: true}), addresses: map[string]string{}}
	c.readerPassword = tidemark(t, "user", "add", "reader", "--read", "*", "--config", dev.ConfigPath(c.Dir()))
	tidemark(t, "reload", "--dir", c.Dir())
	tidemark(t, "feed", "add", feedPrefix, "--dir", c.Dir())
	entry, err := c.Login()
	must(t, err)
	c.password = entry.Password
	nodes, err := c.Nodes()
	must(t, err)
	for _, node := range nodes {
		c.addresses[node.Name] = node.Addr
		await(t, "the feed is on", func() bool {
			_, err := admin.Call(login.With(t.Context(), entry), node.Addr, "CHANGES", "0", "0")
			return err == nil
		})
	}
	return c
}

func tidemark(t *testing.T, words ...string) string {
	var complaints strings.Builder
	command := exec.Command(devtest.Binary(t), words...)
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", words, err, &complaints)
	}
	return strings.TrimSpace(string(output))
}

func (c *cluster) optionsFor(region string) options {
	return options{
		Addresses: []string{c.addresses[region+"-1"], c.addresses[region+"-2"]},
		CA:        filepath.Join(c.Dir(), "certs", "ca.pem"), Password: c.password,
	}
}

func (c *cluster) connect(t *testing.T, d *driver, region string) handle {
	t.Helper()
	return d.connect(t, c.optionsFor(region))
}

func (c *cluster) fault(t *testing.T, words string) {
	t.Helper()
	if err := c.Fault(t.Context(), strings.Fields(words)...); err != nil {
		t.Error(err)
	}
}

func (c *cluster) logins(t *testing.T, d *driver) {
	settings := c.optionsFor("eu")
	settings.Password = ""
	d.tryToConnect(t, settings).fails("NOAUTH")
	settings.Password = "wrong"
	d.tryToConnect(t, settings).fails("WRONGPASS")
	settings.User = "reader"
	settings.Password = c.readerPassword
	reader := d.connect(t, settings)
	reader.session().call(causal, "get", "missing").is("null")
	reader.session().call(causal, "set", "missing", "value").fails("NOPERM")
	reader.session("junk").call(causal, "get", "missing").fails("BADTOKEN")

	settings.CA = anotherAuthority(t)
	settings.TimeoutMs = briefly.TimeoutMs
	d.tryToConnect(t, settings).fails("UNAVAILABLE")
}

// anotherAuthority returns the path of a certificate that has signed none of the cluster's.
func anotherAuthority(t *testing.T) string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	path := filepath.Join(t.TempDir(), "ca.pem")
	block := pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}
	must(t, os.WriteFile(path, pem.EncodeToMemory(&block), 0o600))
	return path
}

func (c *cluster) hosting(t *testing.T, d *driver) {
	settings := c.optionsFor("eu")
	tests := d.command("test_hosting")
	tests.Env = append(tests.Env,
		"CLUSTER_ADDRESS="+settings.Addresses[0], "CLUSTER_CA="+settings.CA, "CLUSTER_PASSWORD="+settings.Password)
	output, err := tests.CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// A session goes round the regions, and at each step passes to the next client.
func (c *cluster) handsSessionsOn(t *testing.T, drivers []*driver) {
	key := keysOf(t)("count")
	token := ""
	for step := range 2 * len(drivers) {
		s := c.connect(t, drivers[step%len(drivers)], []string{"us", "eu", "ap"}[step%3]).session(token)
		s.call(causal, "incrBy", key, 1).is(fmt.Sprint(step + 1))
		token = s.token()
	}
}
