package server

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/security/access"
)

// setLevel reloads the users with another level for one of them.
func (g *guarded) setLevel(name, level string) {
	users := access.Users{}
	for other, user := range g.config.Guard.Policy().Users {
		changed := *user
		users[other] = &changed
	}
	users[name].Level = level
	g.config.Guard.Enforce(&access.Policy{Users: users})
}

func TestTheLoginSetsTheLevel(t *testing.T) {
	g := startGuarded(t, Limits{})
	password := " " + g.passwords["shop"]
	g.dial().script(
		"AUTH shop+strong guess", "(error) WRONGPASS…",
		"AUTH +strong"+password, "(error) WRONGPASS…",
		"AUTH shop+strnog"+password, "(error) ERR a login is…",
		"AUTH shop+"+password, "(error) ERR a login is…",
		"AUTH shop+causal+strong"+password, "(error) ERR a login is…",
		"GET cart:1", "(error) NOAUTH…",
		"AUTH shop+strong"+password, "OK",
		"GET cart:1", "STRONG cart:1…",
		"GET hold:1", "(error) NOPERM…",
		"EVENTUAL - GET cart:1", "[EVENTUAL cart:1…",
		"HELLO 2", "[server…",
		"CONSISTENCY", "STRONG",
		"HELLO 2 AUTH shop+EVENTUAL"+password, "[server…",
		"GET cart:1", "EVENTUAL cart:1…",
		"SET cart:1 a NX", "STRONG cart:1…",
		"AUTH shop"+password, "OK",
		"GET cart:1", "CAUSAL cart:1…",
	)
}

func TestConsistencyOnlyWeakensTheLoginsLevel(t *testing.T) {
	g := startGuarded(t, Limits{})
	login := "AUTH shop+strong " + g.passwords["shop"]
	client := g.dialAs("shop")
	client.send("CONSISTENCY STRONG")
	if refusal := client.read(); !strings.HasPrefix(refusal, "(error) ERR ") || !strings.HasSuffix(refusal, " shop+strong") {
		t.Errorf("the refusal does not show the login: %s", refusal)
	}
	client.script(
		"GET cart:1", "(error) ERR not run…",
		login, "OK",
		"GET cart:1", "(error) ERR not run…",
		"CONSISTENCY EVENTUAL", "OK",
		"GET cart:1", "EVENTUAL cart:1…",
		"CONSISTENCY CAUSAL", "OK",
		"GET cart:1", "CAUSAL cart:1…",
		"CONSISTENCY STRONG", "OK",
		"GET cart:1", "STRONG cart:1…",
		"CONSISTENCY EVENTUAL", "OK",
		login, "OK",
		"GET cart:1", "STRONG cart:1…",
	)
}

func TestAClusterWithNoUsersTakesALevelFromTheDefaultUser(t *testing.T) {
	const refused = "(error) ERR not run…"
	h := start(t, Limits{}, describe)
	h.dial().script(
		"AUTH default+strong anything", "OK",
		"GET k", "STRONG k…",
		"HELLO 2 AUTH default+eventual ", "[server…",
		"GET k", "EVENTUAL k…",
		"CONSISTENCY CAUSAL", "(error) ERR CONSISTENCY can only weaken…",
		"RESET", "RESET",
		"GET k", "CAUSAL k…",
	)
	// Some libraries only log a refused login, and go on.
	for _, login := range []string{
		"AUTH ann+strong x", "AUTH default+strnog x", "AUTH default+strong", "HELLO 2 AUTH ann+strong x", "HELLO 4 AUTH default+strong x",
	} {
		h.dial().script(login, "(error) …", "GET k", refused, "AUTH default+strong x", "OK", "GET k", "STRONG k…")
	}
	h.dial().script("AUTH default+eventual x", "OK", "AUTH x", "(error) ERR…", "GET k", refused)
	// A password that is not needed asks for nothing that the connection lacks.
	for _, login := range []string{"AUTH a+b", "AUTH default a+b", "HELLO 2 AUTH default a+b"} {
		h.dial().script(login, "(error) ERR AUTH called without any password…", "GET k", "CAUSAL k…")
	}
}

func TestAUsersLevelIsThatOfALoginThatNamesNone(t *testing.T) {
	g := startGuarded(t, Limits{})
	g.setLevel("shop", "strong")
	plain, named, chosen := g.dialAs("shop"), g.dial(), g.dialAs("shop")
	plain.script("GET cart:1", "STRONG cart:1…")
	named.script("AUTH shop+causal "+g.passwords["shop"], "OK", "GET cart:1", "CAUSAL cart:1…")
	chosen.script("CONSISTENCY STRONG", "OK")

	g.setLevel("shop", "eventual")
	plain.script("GET cart:1", "EVENTUAL cart:1…")
	named.script("GET cart:1", "CAUSAL cart:1…")
	chosen.script("GET cart:1", "STRONG cart:1…")
	named.script("RESET", "RESET", "AUTH shop "+g.passwords["shop"], "OK", "GET cart:1", "EVENTUAL cart:1…")
}

func TestSessionReplaceForgetsTheEarlierToken(t *testing.T) {
	start(t, Limits{}, describe).dial().script(
		"SESSION "+tokenAt(40), "OK",
		"SET k v", "CAUSAL k[v] past=40 …",
		"SESSION replace "+tokenAt(5), "OK",
		"GET k", "CAUSAL k[] past=5 …",
		"SESSION REPLACE nonsense", "(error) BADTOKEN…",
		"GET k", "(error) ERR not run…",
		"SESSION REPLACE", "(error) ERR…",
		"SESSION REPLACE "+tokenAt(7)+","+tokenAt(3), "OK",
		"GET k", "CAUSAL k[] past=7 …",
		"SESSION REPLACE -", "OK",
		"SESSION", tokenAt(0),
	)
}

func TestAClusterClientGetsNoRoutesWithALevelThatItCouldLose(t *testing.T) {
	const refused, routes = "(error) LEVEL a cluster client cannot log in as default+…", "[[0 …"
	start(t, Limits{}, describe).dial().script(
		"CLUSTER SLOTS", routes,
		"AUTH default+strong any", "OK",
		"CLUSTER SLOTS", refused,
		"CONSISTENCY EVENTUAL", "OK",
		"CLUSTER SLOTS", refused,
		"AUTH default+eventual any", "OK",
		"CLUSTER SLOTS", routes,
	)
	g := startGuarded(t, Limits{})
	expectAs := func(user, level, want string) {
		t.Helper()
		g.dial().script("AUTH "+user+level+" "+g.passwords[user], "OK", "CLUSTER SLOTS", want)
	}
	expectAs("shop", "+strong", routes)
	expectAs("default", "+causal", routes)
	expectAs("default", "+strong", refused)
	g.setLevel("default", "strong")
	expectAs("default", "+strong", routes)
	g.setLevel("default", "eventual")
	expectAs("default", "+causal", refused)
}
