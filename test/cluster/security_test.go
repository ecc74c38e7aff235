package cluster

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/quayside/tidemark/client"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/identity"
)

const secureSettings = "certificates = 'certs'\nusers = 'users.toml'"

// secureMachines is a cluster set up as docs/security.md says.
type secureMachines struct {
	*machines
	passwords map[string]string
}

func newSecureMachines(t *testing.T) *secureMachines {
	m := &secureMachines{newMachines(t), map[string]string{}}
	m.configure(secureSettings)
	succeeds(t, "certs", "--config", m.config)
	m.addUser("ann", "--admin")
	m.addUser("shop", "--read", "*", "--write", "cart:")
	return m
}

func (m *secureMachines) addUser(name string, rights ...string) {
	printed := succeeds(m.t, append([]string{"user", "add", name, "--config", m.config}, rights...)...)
	m.passwords[name] = strings.TrimSpace(printed)
	must(m.t, os.WriteFile(m.folder(name+".password"), []byte(printed), 0o600))
}

// as returns a command line that logs in as a user.
func (m *secureMachines) as(user string, words ...string) []string {
	return append(words, "--config", m.config, "--user", user, "--password-file", m.folder(user+".password"))
}

func (m *secureMachines) login(user string) login.Login {
	trusted, err := certificate.LoadTrust(m.folder("certs/ca.pem"))
	must(m.t, err)
	return login.Login{TLS: &tls.Config{RootCAs: trusted}, User: user, Password: m.passwords[user]}
}

// askAt sends a command to a node, and returns its reply and its error as text.
func (m *secureMachines) askAt(name string, entry login.Login, command string) string {
	return fmt.Sprint(admin.Call(login.With(m.t.Context(), entry), m.clients[name], strings.Fields(command)...))
}

// await sends a command to us-1 until its reply or error contains want as whole words, so that BADTOKEN is not OK.
func (m *secureMachines) await(entry login.Login, command, want string) {
	m.t.Helper()
	m.awaitAt("us-1", entry, command, want)
}

func (m *secureMachines) awaitAt(name string, entry login.Login, command, want string) {
	m.t.Helper()
	words := regexp.MustCompile(`(^|\W)` + regexp.QuoteMeta(want) + `(\W|$)`)
	eventually(m.t, func() error {
		if got := m.askAt(name, entry, command); !words.MatchString(got) {
			return fmt.Errorf("%s at %s gives %q, want %q", command, name, got, want)
		}
		return nil
	})
}

func (m *secureMachines) found() {
	m.plantIdentity()
	m.start(machineNames...)
	m.await(m.login("shop"), "STRONG - SET cart:ann teapot", "OK")
}

func (m *secureMachines) dial(user string) (*client.Client, error) {
	entry := m.login(user)
	dialled, err := client.Dial(m.t.Context(), client.Options{Addresses: []string{m.clients["us-1"]}, TLS: entry.TLS, User: user, Password: entry.Password})
	if err == nil {
		m.t.Cleanup(func() { dialled.Close() })
	}
	return dialled, err
}

func rewrite(t *testing.T, path, from, to string) {
	t.Helper()
	content, err := os.ReadFile(path)
	if !strings.Contains(string(content), from) {
		t.Fatalf("%s does not hold %q (%v)", path, from, err)
	}
	must(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), from, to)), 0o600))
}

func TestAStrangerCannotReadWriteAdministerOrJoin(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	m.found()
	if _, err := admin.Call(t.Context(), m.clients["us-1"], "GET", "cart:ann"); err == nil {
		t.Error("a client without TLS was served")
	}
	guess := m.login("shop")
	guess.Password = m.passwords["ann"]
	for _, command := range []string{"GET cart:ann", "STRONG - SET cart:ann x", "TIDEMARK STATUS", "TIDEMARK STRIKE ap-1"} {
		m.await(m.login(""), command, "NOAUTH")
		m.await(guess, command, "WRONGPASS")
	}
	m.await(m.login("shop"), "SET stock:teapot 0", "NOPERM")
	m.await(m.login("ann"), "GET cart:ann", "NOPERM")
	fails(t, "turned you away: NOAUTH", "status", "--config", m.config)
	fails(t, "NOPERM", m.as("shop", "reload")...)
	fails(t, "turned you away: NOPERM", m.as("shop", "strike", "ap-1")...)
	fails(t, "turned you away: NOPERM", m.as("shop", "trust-disks", "--yes", "ap")...)
	m.await(m.login("shop"), "TIDEMARK TRUST-DISKS 1", "NOPERM")
	fails(t, "ap-1 is running; ", m.as("ann", "strike", "ap-1")...)

	// The impostor trusts the real authority too, so only the real nodes stand in its way.
	m.stop("ap-1")
	impostor := newSecureMachines(t)
	must(t, os.WriteFile(impostor.config, []byte(contents(t, m.config)[m.config]), 0o600))
	theirs := impostor.folder("certs/ca.pem")
	must(t, os.WriteFile(theirs, []byte(contents(t, theirs)[theirs]+contents(t, m.dir)[m.folder("certs/ca.pem")]), 0o600))
	// init refuses a list with one node in each region before it calls any, so this one has each address twice.
	longer := impostor.folder("longer.toml")
	text := contents(t, m.config)[m.config]
	twins := strings.NewReplacer("-1", "-2", "127.0.0.1", "localhost").Replace(text[strings.Index(text, "[[nodes]]"):])
	must(t, os.WriteFile(longer, []byte(text+twins), 0o600))
	fails(t, "bad certificate", "init", "--wait=0", "--config", longer)
	impostor.start("ap-1")
	eventually(t, func() error {
		if log := m.folder("us-1") + ".log"; !strings.Contains(contents(t, log)[log], "unknown authority") {
			return errors.New("us-1 has not turned the impostor down")
		}
		return nil
	})
	impostor.stop("ap-1")
	if joined, _ := identity.Load(impostor.folder("ap-1"), "ap-1"); joined != nil {
		t.Error("a node with another authority's certificate joined")
	}
	must(t, os.RemoveAll(m.folder("ap-1")))
	m.start("ap-1")
	eventually(t, func() error {
		tidemark(t, m.as("ann", "strike", "ap-1", "--accept-loss")...) // of its earlier disk, once it has started
		_, err := tidemark(t, m.as("ann", "strong-only")...)
		return err
	})
	m.expectNoSecretInLogs()
}

// tokenSecrets returns the secrets that us-1 has, in each form in which one might be printed.
func (m *secureMachines) tokenSecrets() (secrets []string) {
	cluster, err := identity.Load(m.folder("us-1"), "us-1")
	must(m.t, err)
	for _, key := range cluster.Map.TokenKeys.Accepted {
		secret := key.Secret[:]
		asJSON, _ := json.Marshal(key.Secret)
		secrets = append(secrets, base64.StdEncoding.EncodeToString(secret), fmt.Sprintf("%x", secret))
		secrets = append(secrets, fmt.Sprint(secret), string(asJSON), string(secret))
	}
	return secrets
}

func (m *secureMachines) expectNoSecretInLogs() {
	secrets := m.tokenSecrets()
	for _, password := range m.passwords {
		secrets = append(secrets, password)
	}
	files := contents(m.t, m.dir)
	for path, content := range files {
		if extension := filepath.Ext(path); extension == ".pem" || extension == ".key" || path == m.folder("users.toml") {
			for word := range strings.FieldsSeq(strings.ReplaceAll(content, `"`, " ")) {
				if len(word) == 64 { // a line of a key, or a hash
					secrets = append(secrets, word)
				}
			}
		}
	}
	for _, name := range machineNames {
		for _, secret := range secrets {
			if log := files[m.folder(name)+".log"]; log == "" || strings.Contains(log, secret) {
				m.t.Errorf("the log of %s is empty, or holds %s", name, secret)
			}
		}
	}
}

func TestUsersAndCertificatesChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	m.found()
	ctx := t.Context()
	if _, err := m.dial("nobody"); !errors.Is(err, client.ErrNoAuth) {
		t.Errorf("the Go client without a password got %v", err)
	}
	shop, err := m.dial("shop")
	must(t, err)
	session := shop.Session()
	must(t, session.Set(ctx, client.Strong, "cart:ann", "cups"))
	if err := session.Set(ctx, client.Causal, "stock:cups", "0"); !errors.Is(err, client.ErrNoPermission) {
		t.Errorf("a write outside the user's prefixes got %v", err)
	}

	// The authority is replaced in three steps, and a connected client notices none.
	before, trust := m.login("shop"), m.folder("certs/ca.pem")
	oldAuthority := contents(t, trust)[trust]
	for _, step := range []func(){
		func() { succeeds(t, "certs", "--config", m.config, "--new-authority") },
		func() { succeeds(t, "certs", "--config", m.config, "--renew") },
		func() { rewrite(t, trust, oldAuthority, "") },
	} {
		step()
		succeeds(t, m.as("ann", "reload")...)
		eventually(t, func() error { return session.Set(ctx, client.Strong, "cart:ann", "tray") })
	}
	m.await(before, "PING", "unknown authority")

	// A mistake anywhere changes nothing.
	m.addUser("audit", "--read", "cart:")
	rewrite(t, m.folder("certs/nodes/us-1.pem"), "PRIVATE KEY", "PRIVET KEY")
	fails(t, "us-1.pem cannot be used", m.as("ann", "reload")...)
	if _, err := m.dial("audit"); !errors.Is(err, client.ErrWrongPassword) {
		t.Errorf("a user from a failed reload got %v", err)
	}
	rewrite(t, m.folder("certs/nodes/us-1.pem"), "PRIVET KEY", "PRIVATE KEY")
	rewrite(t, m.config, "users =", "#users =")
	fails(t, "takes a restart", m.as("ann", "reload")...)
	rewrite(t, m.config, "#users =", "users =")

	succeeds(t, "user", "remove", "shop", "--config", m.config)
	must(t, m.running["us-1"].Process.Signal(syscall.SIGHUP))
	m.await(m.login("audit"), "STRONG - GET cart:ann", "tray")
	if err := session.Set(ctx, client.Strong, "cart:ann", "x"); !errors.Is(err, client.ErrNoAuth) {
		t.Errorf("a removed user's open connection got %v", err)
	}
	m.expectNoSecretInLogs()
}

// A write that was made, and one that was refused for its used id, are sent again once their user may not read.
func TestAWriteThatWasTakenForARepeatStaysOneAfterAChangeOfRights(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	m.addUser("app", "--read", "cart:app:", "--write", "cart:")
	m.found()
	app, shop, levels := m.login("app"), m.login("shop"), []string{"CAUSAL", "STRONG"}
	expectKept := func(level string) {
		t.Helper()
		m.await(shop, "STRONG - GET cart:app:"+level, "the-later-write")
	}
	for _, level := range levels {
		key := " cart:app:" + level
		for _, command := range []string{"used INCR" + key, "a SET" + key + " 1", "b DEL" + key, "c SET" + key + " the-later-write"} {
			m.await(app, level+" - ONCE "+command, "<nil>")
		}
		m.await(app, level+" - ONCE used SET"+key+" 1", "for a different command")
		m.await(app, level+" - ONCE b DEL"+key+" cart:unreadable", "<nil>")
		expectKept(level)
	}
	rewrite(t, m.folder("users.toml"), `"cart:app:"`, `"other:"`)
	succeeds(t, m.as("ann", "reload")...)
	m.await(app, "GET cart:app:CAUSAL", "NOPERM")
	for _, level := range levels {
		m.await(app, level+" - ONCE a SET cart:app:"+level+" 1", "OK")
		m.await(app, level+" - ONCE used SET cart:app:"+level+" 1", "for a different command")
		expectKept(level)
	}
}

func TestANodeStaysOnLoopbackUnlessSecuredOrTold(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	// An address kept for documentation is no machine's, so a node that is allowed it fails to listen.
	const allowed = "cannot listen"
	for settings, want := range map[string]string{
		"": "no certificates or users", "users = 'users.toml'": "no certificates;", "certificates = 'certs'": "no users;", secureSettings: allowed,
	} {
		m.configure(settings)
		rewrite(t, m.config, m.clients["us-1"], "192.0.2.1:7000")
		fails(t, want, m.nodeCommand("us-1", m.folder("us-1"))...)
		fails(t, allowed, append(m.nodeCommand("us-1", m.folder("us-1")), "--insecure")...)
	}
	m.configure("")
	rewrite(t, m.config, "peer = '127.0.0.1", "peer = '0.0.0.0")
	fails(t, "--insecure", m.nodeCommand("us-1", m.folder("us-1"))...)
}

func expectPagesToNeedRights(t *testing.T, cluster *dev.Cluster, entry login.Login) {
	nodes, _ := cluster.Nodes()
	printed := succeeds(t, "user", "add", "scraper", "--config", filepath.Join(cluster.Dir(), "tidemark.toml"))
	watchers := succeeds(t, "user", "add", "watcher", "--monitor", "--config", filepath.Join(cluster.Dir(), "tidemark.toml"))
	succeeds(t, "reload", "--dir", cluster.Dir())
	passwords := map[string]string{"stranger": "guess", "scraper": strings.TrimSpace(printed), "watcher": strings.TrimSpace(watchers), "default": entry.Password}
	watcher := login.With(t.Context(), login.Login{TLS: entry.TLS, User: "watcher", Password: passwords["watcher"]})
	for _, words := range []string{"TIDEMARK TOP", "TIDEMARK FENCE", "TIDEMARK BACKUP STATUS", "TIDEMARK STATUS ALL", "GET cart:1", "SCAN 0"} {
		if _, err := admin.Call(watcher, nodes[0].Addr, strings.Fields(words)...); err == nil || !strings.HasPrefix(err.Error(), "NOPERM") {
			t.Errorf("a user who may only monitor sent %s, and got %v", words, err)
		}
	}
	t.Run("status for a monitor", func(t *testing.T) {
		passwordFile := filepath.Join(t.TempDir(), "password")
		must(t, os.WriteFile(passwordFile, []byte(watchers), 0o600))
		succeeds(t, "status", "--config", filepath.Join(cluster.Dir(), "tidemark.toml"), "--user", "watcher", "--password-file", passwordFile)
		// None may repeat what was refused.
		for _, words := range [][]string{{"erase"}, {"strong-only", "--wait", "1h"}, {"export"}} {
			words = append(words, "--config", filepath.Join(cluster.Dir(), "tidemark.toml"), "--password-file", passwordFile)
			fails(t, "NOPERM", append(words, "--user", "watcher")...)
			fails(t, "WRONGPASS", append(words, "--user", "stranger")...)
		}
	})
	scraper := login.With(t.Context(), login.Login{TLS: entry.TLS, User: "scraper", Password: passwords["scraper"]})
	_, err := admin.Call(scraper, nodes[0].Addr, "TIDEMARK", "TOP")
	if err == nil || !strings.HasPrefix(err.Error(), "NOPERM") {
		t.Errorf("a user who is no admin asked for the hottest keys, and got %v", err)
	}
	succeeds(t, "top", "--dir", cluster.Dir())
	browser, node := http.Client{Transport: &http.Transport{TLSClientConfig: entry.TLS}}, "https://"+nodes[0].Debug
	defer browser.CloseIdleConnections()
	for _, visit := range []struct{ user, url, want string }{
		{"stranger", node + "/healthz", "200"},
		{"stranger", node + "/metrics", "401"},
		{"scraper", node + "/metrics", "tidemark_certificate_expiry"},
		{"stranger", node + "/debug/pprof/heap", "401"},
		{"scraper", node + "/debug/pprof/heap", "403"},
		{"scraper", node + "/api/cluster", "403"},
		{"scraper", node + "/api/shards", "403"},
		{"default", node + "/debug/pprof/", "goroutine"},
		{"default", node + "/api/cluster", `"state":"ready"`},
		{"watcher", node + "/debug/pprof/heap", "403"},
		{"watcher", node + "/api/cluster", `"state":"ready"`},
		{"watcher", node + "/api/cluster", `"keyless":true`},
		{"watcher", node + "/api/cluster", `"keys":[],"shards":[],"slow":[]`},
		{"stranger", cluster.ConsoleURL() + "/api/cluster", "401"},
		{"default", cluster.ConsoleURL() + "/api/cluster", `"state":"ready"`},
	} {
		eventually(t, func() error {
			request, _ := http.NewRequest(http.MethodGet, visit.url, nil)
			request.SetBasicAuth(visit.user, passwords[visit.user])
			response, err := browser.Do(request)
			must(t, err)
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); !strings.HasPrefix(response.Status, visit.want) && !strings.Contains(string(body), visit.want) {
				return fmt.Errorf("%+v gives %s: %.300s", visit, response.Status, body)
			}
			return nil
		})
	}
}

func TestTheToolsWorkOnASecureLocalCluster(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Secure: true})
	nodes, err := cluster.Nodes()
	must(t, err)
	entry, err := cluster.Login()
	must(t, err)
	if _, err := admin.Call(login.With(context.Background(), login.Login{TLS: entry.TLS}), nodes[0].Addr, "PING"); err == nil {
		t.Error("no password was needed")
	}
	expectPagesToNeedRights(t, cluster, entry)
	eventuallySucceeds(t, "status", "--dir", cluster.Dir())
	succeeds(t, "bench", "--dir", cluster.Dir(), "--rate", "200", "--duration", "1s", "--warm-up", "0s", "--items", "100", "--users", "100", "--listing-bytes", "40000")

	t.Setenv("TIDEMARK_PASSWORD", entry.Password)
	trust := filepath.Join(cluster.Dir(), "certs", "ca.pem")
	eventuallySucceeds(t, "status", nodes[0].Addr, "--ca", trust)
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Addr)
	}
	succeeds(t, "verify", "--addresses", strings.Join(addresses, ","), "--ca", trust, "--duration", "3s", "--clients", "24")
}

func TestOnlyAnAdminBacksUpAndARestoreFillsStrongOnlyKeys(t *testing.T) {
	t.Parallel()
	from, to := newSecureMachines(t), newSecureMachines(t)
	from.found()
	backup := from.folder("backup")
	fails(t, "NOPERM", from.as("shop", "backup", backup)...)
	succeeds(t, from.as("ann", "backup", backup)...)

	to.configure(secureSettings + "\nstrong_only = ['cart:']")
	to.plantIdentity()
	to.start(machineNames...)
	to.await(to.login("shop"), "STRONG - EXISTS cart:ann", "[0")
	fails(t, "NOPERM", to.as("shop", "restore", backup)...)
	succeeds(t, to.as("ann", "restore", backup)...)
	to.await(to.login("shop"), "GET cart:ann", "teapot")
}

func TestAReloadThatWouldLeaveNoAdminChangesNothing(t *testing.T) {
	t.Parallel()
	m := newSecureMachines(t)
	m.found()
	must(t, os.WriteFile(m.folder("users.toml"), nil, 0o600))
	if got := m.askAt("us-1", m.login("ann"), "TIDEMARK RELOAD"); !strings.Contains(got, "has no admin") {
		t.Fatalf("reloading an empty users file gave %q", got)
	}
	m.await(m.login("ann"), "TIDEMARK NODES", "us-1")
	m.await(m.login("shop"), "GET cart:ann", "teapot")
}

func TestCommandsThatEditTheSameFilesAtOnceLoseNoChange(t *testing.T) {
	t.Parallel()
	const count = 12
	m := newSecureMachines(t)
	var editing sync.WaitGroup
	start := func(words ...string) {
		editing.Go(func() {
			if output, err := tidemark(t, append(words, "--config", m.config)...); err != nil {
				t.Errorf("tidemark %v: %v\n%s", words, err, output)
			}
		})
	}
	for number := range count {
		start("user", "add", fmt.Sprint("user", number))
		start("certs", "--revoke-operator")
		if number == count/2 {
			start("user", "remove", "shop")
		}
	}
	editing.Wait()
	users, err := access.LoadUsers(m.folder("users.toml"))
	must(t, err)
	if len(users) != count+1 || users["shop"] != nil {
		t.Errorf("%d users of %d are left, and shop is %v", len(users), count+1, users["shop"])
	}
	revoked, err := os.ReadFile(m.folder("certs/revoked.toml"))
	must(t, err)
	if !strings.Contains(string(revoked), fmt.Sprint("operator = ", count)) {
		t.Errorf("after %d revocations:\n%s", count, revoked)
	}
}
