package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/meter"
	"github.com/quayside/tidemark/internal/ops/admin"
)

type countedCuts struct{ count int }

func (c *countedCuts) Cut(string) error  { c.count++; return nil }
func (c *countedCuts) Heal()             {}
func (c *countedCuts) Cuts() [][2]string { return nil }

func TestOnlyThePageItselfMayAct(t *testing.T) {
	for _, c := range []struct {
		name, host, header, value string
		allowed                   bool
	}{
		{"the page", "127.0.0.1:80", "Sec-Fetch-Site", "same-origin", true},
		{"the page, by its configured name", "node.example:80", "Origin", "http://node.example:80", true},
		{"the page, through a tunnel", "localhost:9000", "Origin", "http://localhost:9000", true},
		{"another site", "127.0.0.1:80", "Sec-Fetch-Site", "cross-site", false},
		{"another port", "127.0.0.1:80", "Sec-Fetch-Site", "same-site", false},
		{"another site, in an old browser", "127.0.0.1:80", "Origin", "http://evil.example", false},
		{"a site that points its name here", "evil.example:80", "Sec-Fetch-Site", "same-origin", false},
	} {
		var cuts countedCuts
		request := httptest.NewRequest(http.MethodPost, "http://"+c.host+"/api/cut/ap", nil)
		request.Header.Set(c.header, c.value)
		Guard("node.example:80", New(Config{Sandbox: &cuts})).ServeHTTP(httptest.NewRecorder(), request)
		if (cuts.count == 1) != c.allowed {
			t.Errorf("%s made %d cuts", c.name, cuts.count)
		}
	}
}

func TestAnotherSiteMayOnlyLinkToTheFrontPage(t *testing.T) {
	for path, want := range map[string]int{"/": http.StatusOK, "/console.js": http.StatusForbidden} {
		request, reply := httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil), httptest.NewRecorder()
		request.Header.Set("Sec-Fetch-Site", "cross-site")
		if Guard("localhost:80", New(Config{})).ServeHTTP(reply, request); reply.Code != want {
			t.Errorf("%s gave %d, want %d", path, reply.Code, want)
		}
	}
}

func TestWithoutASandboxThereAreNoActions(t *testing.T) {
	for _, path := range []string{"/api/cut/ap", "/api/heal", "/api/requests"} {
		reply := httptest.NewRecorder()
		New(Config{}).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, path, strings.NewReader("[]")))
		if reply.Code != http.StatusMethodNotAllowed {
			t.Errorf("%s gave %d", path, reply.Code)
		}
	}
}

func TestTheSandboxSendsOnlyDataCommands(t *testing.T) {
	got := trial{Region: "us", Level: "TIDEMARK", Token: "STRIKE", Words: []string{"us-1"}}.run(t.Context(), nil)
	if !strings.HasPrefix(got.Error, "ERR the level") {
		t.Fatalf("got %+v", got)
	}
}

// answerAfter is that of a node which has served this many eventual reads, at a CPU-second for each hundred.
func answerAfter(name string, reads int) admin.Answer {
	var m meter.Meter
	for range reads {
		m.Count(&command.Request{Command: command.Command{Operation: command.Get}}, time.Millisecond, nil)
	}
	return admin.Answer{
		Member: admin.Member{Name: name, Region: name[:2]},
		Report: &admin.Report{Phase: admin.Running, CPUSeconds: float64(reads) / 100, Requests: m.Read()},
	}
}

func TestRatesSpanTheWindowAndSkipARestart(t *testing.T) {
	var w watcher
	for second := range 21 {
		w.add(survey{at: time.Unix(int64(second), 0), answers: []admin.Answer{
			answerAfter("us-1", 10*second),
			answerAfter("us-2", 30*max(0, second-10)),
			answerAfter("eu-1", 50*(second%18)),
		}})
	}
	seen := w.latest
	if all, us, cores := seen.Traffic[0].Rate, seen.Regions[0].Traffic[0].Rate, seen.Nodes[1].Cores; all != 40 || us != 40 || cores != 0.3 {
		t.Errorf("rate %v, of which us has %v; us-2 uses %v cores", all, us, cores)
	}
	if restarted := seen.Nodes[2]; restarted.Rate != 0 || restarted.Cores != 0 {
		t.Errorf("a node that restarted shows %+v", restarted)
	}
	if len(w.surveys) != 6 {
		t.Errorf("kept %d surveys", len(w.surveys))
	}
}
