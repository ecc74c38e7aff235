//go:build prometheus

// The tag prometheus has a real Prometheus read the metrics; there is no gain to measure. It is off because it needs
// that program. scripts/test-monitoring turns it on, as you should after a change to a metric. See journal/seeing.md.

package cluster

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// startPrometheus runs the files in deploy/, with every wait in them cut to a second, and returns its address.
func startPrometheus(t *testing.T, cluster *dev.Cluster, nodes []dev.Node, password string) string {
	var targets []string
	for _, node := range nodes {
		targets = append(targets, node.Debug)
	}
	hurry := func(name string) string {
		return regexp.MustCompile(`(for|_interval): \w+\n`).ReplaceAllString(readFile(t, "../../deploy/"+name), "$1: 1s\n")
	}
	dir := t.TempDir()
	for name, content := range map[string]string{
		"prometheus.yml":     hurry("prometheus.yml"),
		"alerts.yml":         hurry("alerts.yml"),
		"ca.pem":             readFile(t, filepath.Join(cluster.Dir(), "certs", "ca.pem")),
		"tidemark.password":  password,
		"tidemark-nodes.yml": fmt.Sprintf("- targets: [%s]", strings.Join(targets, ", ")),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	address := fmt.Sprint("127.0.0.1:", devtest.Ports(t, 1))
	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	prometheus.Dir, prometheus.Stderr = dir, t.Output()
	must(t, prometheus.Start())
	t.Cleanup(func() { prometheus.Wait() })
	return address
}

func TestPrometheusScrapesASecureClusterAndAlerts(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1, Secure: true})
	nodes, err := cluster.Nodes()
	must(t, err)
	password := strings.TrimSpace(succeeds(t, "user", "add", "prometheus", "--config", filepath.Join(cluster.Dir(), "tidemark.toml")))
	succeeds(t, "reload", "--dir", cluster.Dir())
	address := startPrometheus(t, cluster, nodes, password)
	holds := func(query string) {
		t.Helper()
		awaitPage(t, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query), `"value"`)
	}
	const (
		firing     = `ALERTS{alertstate="firing",alertname="Tidemark`
		noneFiring = `absent(ALERTS{severity="page"}) and on () sum(up) == 3`
	)
	holds(noneFiring)
	holds(`count(tidemark_certificate_expiry_timestamp_seconds > time()) == 3`)

	entry, err := cluster.Login()
	must(t, err)
	page := fetch(&http.Client{Transport: &http.Transport{TLSClientConfig: entry.TLS}}, "https://prometheus:"+password+"@"+nodes[0].Debug+"/metrics")
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(strings.TrimPrefix(page, "200 "))
	if output, err := lint.CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}

	must(t, cluster.Fault(t.Context(), "cut", "ap"))
	holds(firing + `RegionBehind",region="us",origin="ap"}`)
	holds(firing + `NoLeader",region="ap",log="strong"}`)
	must(t, cluster.Fault(t.Context(), "heal"))
	holds(noneFiring)

	must(t, cluster.Fault(t.Context(), "skew", "eu-1", "-5s"))
	holds(firing + `ClockWrong",node="eu-1"}`)
	must(t, cluster.Fault(t.Context(), "kill", "us-1"))
	holds(firing + `NodeDown",instance="` + nodes[0].Debug + `"}`)
}
