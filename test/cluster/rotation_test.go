package cluster

import (
	"os"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/login"
)

// tokenOf sends a request with a level, and returns the token in its reply.
func (m *machines) tokenOf(name, request string) string {
	m.t.Helper()
	reply, err := admin.Call(m.t.Context(), m.clients[name], strings.Fields(request)...)
	must(m.t, err)
	return reply.Elements[1].String()
}

// firstAnswerTo returns what a node that is starting says of a token, as soon as it says anything of it.
func (m *machines) firstAnswerTo(name, token string) string {
	eventually(m.t, func() error {
		_, err := admin.Call(m.t.Context(), m.clients[name], "PING")
		return err
	})
	return ask(m.t, m.clients[name], "SESSION "+token)
}

func TestRotatingTheTokenKeyCostsNoError(t *testing.T) {
	t.Parallel()
	m := foundSome(t, "", numbered(1, 2, 3), []string{"us-4"})
	cluster := []string{"--addr", m.clients["eu-1"]}
	idle := m.tokenOf("us-1", "STRONG - SET greeting hello")
	reader := m.tokenOf("us-1", "CAUSAL "+idle+" GET greeting")
	stop := m.shop()
	defer stop()
	for range 2 {
		succeeds(t, append([]string{"token-key", "rotate"}, cluster...)...)
	}
	for _, name := range numbered(1, 2, 3) {
		expect(t, m.clients[name], "STRONG "+idle+" TIMEOUT 10000 GET greeting", "hello")
	}
	// A read that sees nothing new must still bring a token of the new key.
	reader = m.tokenOf("us-1", "CAUSAL "+reader+" GET greeting")
	stop()

	defer m.shop()()
	succeeds(t, append([]string{"token-key", "retire"}, cluster...)...)
	for _, name := range numbered(1, 2, 3) {
		expect(t, m.clients[name], "CAUSAL "+idle+" GET greeting", "BADTOKEN")
		expect(t, m.clients[name], "CAUSAL "+reader+" TIMEOUT 10000 GET greeting", "hello")
	}
}

func TestANodeThatMissedARotationHasTheNewKeyBeforeItServes(t *testing.T) {
	t.Parallel()
	m := foundMachines(t)
	old := m.tokenOf("us-1", "STRONG - SET greeting hello")
	folder, copied := m.folder("ap-1"), m.folder("copy")
	m.stop("ap-1")
	must(t, os.CopyFS(copied, os.DirFS(folder)))
	if output := succeeds(t, "token-key", "rotate", "--config", m.config); !strings.Contains(output, "ap-1") {
		t.Errorf("the node that is down went unmentioned:\n%s", output)
	}
	succeeds(t, "token-key", "retire", "--config", m.config)
	renewed := m.tokenOf("us-1", "STRONG - GET greeting")

	for _, disk := range []string{"its own", "old", "empty"} {
		if disk != "its own" {
			must(t, os.RemoveAll(folder))
		}
		if disk == "old" {
			must(t, os.Rename(copied, folder))
		}
		m.start("ap-1")
		if got := m.firstAnswerTo("ap-1", renewed); got != "OK" {
			t.Errorf("on %s disk, a token of the new key got %q", disk, got)
		}
		expect(t, m.clients["ap-1"], "SESSION "+old, "BADTOKEN")
		if disk != "its own" { // it has its region's only disk
			strikeLostDisks(t, "--config", m.config)
		}
		awaitStatus(t, "--config", m.config, healthy)
		m.stop("ap-1")
	}
}

func TestOnlyMembersLearnTheTokenKey(t *testing.T) {
	t.Parallel()
	m := foundWithASpare(t)
	forged := string(m.stealSigner("us-4").Append(nil, command.Past{}))
	m.await(m.login("shop"), "SESSION "+forged, "OK")
	succeeds(t, m.as("ann", "remove", "us-4")...)
	fails(t, "NOPERM", m.as("shop", "token-key", "rotate")...)
	shown := succeeds(t, m.as("ann", "token-key", "rotate")...) + succeeds(t, m.as("ann", "token-key", "retire")...)
	m.await(m.login("shop"), "SESSION "+forged, "BADTOKEN")

	// The removed machine was running throughout, and starts again with its certificate still good.
	m.stop("us-4")
	m.start("us-4")
	m.awaitAt("us-4", m.login("shop"), "CAUSAL - GET cart:ann", "was removed")
	m.awaitAt("us-4", m.login("shop"), "GET cart:ann", "MOVED")
	m.stop("us-4")
	for _, content := range contents(t, m.folder("us-4")) {
		shown += content
	}
	toOperator, err := m.askIdentity(m.holding(certificate.Operator), "us-1")
	must(t, err)
	shown += string(toOperator) + m.askAt("us-1", m.login("ann"), "TIDEMARK MAP")
	layout, err := admin.Call(login.With(t.Context(), m.login("ann")), m.clients["us-1"],
		"TIDEMARK", "BACKUP", string(service.Layout), service.Message{}.Encode())
	must(t, err)
	shown += string(layout.Bytes)

	toMember, err := m.askIdentity(m.holding(certificate.Node("eu-1")), "us-1")
	must(t, err)
	secrets := m.tokenSecrets()
	if !strings.Contains(string(toMember), secrets[0]) {
		t.Error("a member was not given the key")
	}
	for _, secret := range secrets {
		if strings.Contains(shown, secret) {
			t.Errorf("the operator or the removed machine has seen the secret %q", secret)
		}
	}
	m.expectNoSecretInLogs()
}

// The supervisor gives an empty node the identity of the founding, whose key is long out of date.
func TestAnEmptyNodeOfALocalClusterHasTheNewKeyBeforeItServes(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), 1)
	succeeds(t, "token-key", "rotate", "--dir", cluster.dir)
	renewed := ask(t, cluster.node("us-1").Addr, "SESSION")
	cluster.fault("kill ap-1")
	must(t, os.RemoveAll(cluster.node("ap-1").Data))
	cluster.fault("lag ap-1 1m") // so that no frame brings the map
	cluster.fault("start ap-1")
	expect(t, cluster.node("ap-1").Addr, "SESSION "+renewed, "OK")
}
