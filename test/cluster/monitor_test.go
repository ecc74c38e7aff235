package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// fetch returns a page as its status code, a space and its body, or else an error's text.
func fetch(client *http.Client, url string) string {
	response, err := client.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func awaitPage(t *testing.T, url, pattern string) {
	t.Helper()
	eventually(t, func() error {
		if page := fetch(http.DefaultClient, url); !regexp.MustCompile(pattern).MatchString(page) {
			return fmt.Errorf("%s does not match %s:\n%.20000s", url, pattern, page)
		}
		return nil
	})
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	must(t, err)
	return string(content)
}

func TestMetricsAndReadinessFollowACut(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes, err := cluster.Nodes()
	must(t, err)
	us, ap := nodes[0], nodes[2]
	shows := func(node dev.Node, path, pattern string) {
		t.Helper()
		awaitPage(t, "http://"+node.Debug+path, pattern)
	}
	shows(ap, "/readyz?level=strong", "^200 ready")
	shows(ap, "/debug/pprof/goroutine?debug=1", "^200 goroutine profile")

	expect(t, ap.Addr, "SET k v", "OK")
	expect(t, ap.Addr, "CAUSAL - SET k w", "OK")
	expect(t, ap.Addr, "STRONG - SET k x", "OK")
	shows(ap, "/metrics", `duration_seconds_count{kind="write",level="causal",node="ap-1",region="ap"} 2\n`)
	// Nothing strong can beat the 60 ms round trip to the nearest region.
	shows(ap, "/metrics", `(?s){kind="write",level="strong",[^}]*le="0.05"} 0\n.*{kind="write",level="strong",[^}]*le="\+Inf"} 1\n`)
	documented := readFile(t, "../../deploy/alerts.yml") + readFile(t, "../../docs/monitoring.md")
	for _, name := range regexp.MustCompile(`[^:\w](tidemark_\w+)`).FindAllStringSubmatch(documented, -1) {
		if !strings.Contains(name[1], "certificate") { // only a secure cluster has one
			shows(ap, "/metrics", `\n(# TYPE )?`+name[1]+`\b`)
		}
	}

	must(t, cluster.Fault(t.Context(), "cut", "ap"))
	shows(ap, "/readyz?level=strong", "^503 not ready")
	shows(ap, "/readyz", "^200 ready")
	shows(ap, "/healthz", "^200 running")
	shows(us, "/readyz?level=strong", "^200 ready")
	expect(t, ap.Addr, "STRONG - TIMEOUT 200 GET k", "NOQUORUM")
	expect(t, ap.Addr, "SET k y", "OK")
	shows(ap, "/metrics", `failures_total{error="NOQUORUM",kind="read",level="strong",[^}]*} 1\n`)
	shows(ap, "/metrics", `backlog_bytes{[^}]*} [1-9]`)
	shows(us, "/metrics", `frontier_lag_seconds{node="us-1",origin="ap",region="us"} [1-9]`)

	must(t, cluster.Fault(t.Context(), "heal"))
	shows(ap, "/readyz?level=strong", "^200 ready")
	shows(us, "/metrics", `frontier_lag_seconds{node="us-1",origin="ap",region="us"} 0`)
}

func TestEveryAlertIsTestedAndHasARemedy(t *testing.T) {
	t.Parallel()
	tests, guide := readFile(t, "../../deploy/alerts_test.yml"), readFile(t, "../../docs/monitoring.md")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, "../../deploy/alerts.yml"), -1) {
		if name := alert[1]; !strings.Contains(tests, `"`+name+`"`) || !strings.Contains(guide, "\n| "+name+" | ") {
			t.Errorf("%s needs a case in alerts_test.yml and a row in monitoring.md", name)
		}
	}
}

func TestAJSONLogIsJSONToItsLastLine(t *testing.T) {
	t.Parallel()
	output, err := tidemark(t, "node", "--log-format", "json", "--config", "missing.toml", "--name", "us-1", "--data", t.TempDir())
	var event struct{ Level, Node, Error string }
	if err == nil || json.Unmarshal([]byte(output), &event) != nil || event.Level != "ERROR" || event.Node != "us-1" || !strings.Contains(event.Error, "missing.toml") {
		t.Fatalf("got %v and:\n%s", err, output)
	}
}
