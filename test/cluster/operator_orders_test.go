package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
)

func TestReloadConfirmsOnlyFilesThatHaveArrived(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	m.found()
	own := t.TempDir()
	must(t, os.CopyFS(filepath.Join(own, "certs"), os.DirFS(m.folder("certs"))))
	settings := filepath.Join(own, filepath.Base(m.config))
	for _, path := range []string{m.config, m.folder("users.toml")} {
		must(t, os.WriteFile(filepath.Join(own, filepath.Base(path)), []byte(readFile(t, path)), 0o600))
	}
	reload := []string{"reload", "--config", settings, "--user", "ann", "--password-file", m.folder("ann.password")}
	succeeds(t, reload...)
	for _, c := range []struct{ file, named, change string }{
		{"users.toml", "the users file", "user remove shop"},
		{"certs/revoked.toml", "revoked.toml", "certs --revoke-operator"},
		{"certs/ca.pem", "ca.pem", "certs --new-authority"},
	} {
		succeeds(t, append(strings.Fields(c.change), "--config", settings)...)
		fails(t, "us-1: "+c.named+" differs from yours", reload...)
		must(t, os.WriteFile(m.folder(c.file), []byte(readFile(t, filepath.Join(own, c.file))), 0o600))
		succeeds(t, reload...)
	}
	succeeds(t, "certs", "--renew", "--config", settings)
	fails(t, "us-1.pem differs from yours", reload...)

	must(t, os.Remove(m.folder("certs/revoked.toml")))
	fails(t, "would make a revoked certificate good again", reload...)
}

func TestNoKeyIsRetiredWhileANodeMayStillSignWithIt(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	old := m.tokenOf("us-1", "STRONG - SET greeting hello")
	succeeds(t, "token-key", "rotate", "--config", m.config)
	must(t, m.running["ap-1"].Process.Signal(syscall.SIGSTOP))
	defer m.running["ap-1"].Process.Signal(syscall.SIGCONT)
	fails(t, "nothing was retired, since ap-1", "token-key", "retire", "--config", m.config)
	expect(t, m.clients["us-1"], "SESSION "+old, "OK")
	succeeds(t, "token-key", "retire", "--force", "--config", m.config)
	expect(t, m.clients["us-1"], "SESSION "+old, "BADTOKEN")
}

func TestAnOperatorsOrdersAreTakenWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	m := foundWithASpare(t)
	hasState := func(name string, want topology.State) error {
		reply, err := admin.Call(login.With(t.Context(), m.login("ann")), m.clients["us-1"], "TIDEMARK", "MAP")
		var layout topology.Map
		if err := cmp.Or(err, json.Unmarshal(reply.Bytes, &layout)); err != nil {
			return err
		}
		if got := layout.Nodes[layout.Find(name)].State; got != want {
			return fmt.Errorf("%s is %q, and not %q", name, got, want)
		}
		return nil
	}
	fails(t, "nothing was changed", m.as("ann", "remove", "us-2", "us-3")...)
	must(t, hasState("us-2", topology.Active))
	succeeds(t, m.as("ann", "replace", "us-2", "us-2")...)
	must(t, hasState("us-2", topology.Active))

	removing := launch(t, m.folder("remove.log"), m.as("ann", "remove", "us-2")...)
	if !removing.lines.Scan() { // its first line comes once the order has been taken
		t.Fatal("remove has said nothing")
	}
	_ = removing.end(syscall.SIGKILL)
	eventually(t, func() error { return hasState("us-2", topology.Removed) })
}
