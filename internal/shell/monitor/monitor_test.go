package monitor

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/access"
)

func TestANodeWhoseCoreDoesNotAnswerStillSaysWhy(t *testing.T) {
	for _, c := range []struct {
		phase      admin.Phase
		path, want string
	}{
		{admin.Starting, "/healthz", "^200 starting"},
		{admin.Starting, "/readyz", "^503 not ready: starting"},
		{admin.Stalled, "/healthz", "^503 stalled"},
		{admin.Stalled, "/metrics", `tidemark_stalled{.*} 1\n`},
		{admin.Stalled, "/metrics", `tidemark_disk_full{.*} 1\n`},
		{admin.Running, "/readyz?level=stong", "^400"},
	} {
		config := Config{
			Report:  func() admin.Report { return admin.Report{Phase: c.phase, DiskFull: true} },
			Console: http.NotFoundHandler(), Gate: Gate{Guard: new(access.Guard)},
		}
		reply := httptest.NewRecorder()
		config.routes().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, c.path, nil))
		if got := fmt.Sprint(reply.Code, " ", reply.Body); !regexp.MustCompile(c.want).MatchString(got) {
			t.Errorf("%s, while %s, does not match %s:\n%s", c.path, c.phase, c.want, got)
		}
	}
}

func TestAWrongPasswordIsLoggedButNotShown(t *testing.T) {
	var log strings.Builder
	gate := Gate{Guard: new(access.Guard), Logger: slog.New(slog.NewTextHandler(&log, nil))}
	gate.Guard.Enforce(&access.Policy{Users: access.Users{}})
	request := httptest.NewRequest(http.MethodGet, "/metrics", nil)
	request.SetBasicAuth("SECRET", "SECRET")
	gate.Users(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), request)
	if !strings.Contains(log.String(), "failed to log in") || strings.Contains(log.String(), "SECRET") {
		t.Errorf("the log has %q", log.String())
	}
}
