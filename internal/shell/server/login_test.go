package server

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/security/access"
)

// guarded is a server with users, and their passwords.
type guarded struct {
	*harness
	passwords map[string]string
}

var someRights = map[string]access.Rights{
	"default":  {Read: access.Prefixes{"item:"}},
	"shop":     {Read: access.Prefixes{"cart:", "item:"}, Write: access.Prefixes{"cart:", "log:"}},
	"operator": {Admin: true},
}

func startGuarded(t *testing.T, limits Limits) *guarded { return guard(start(t, limits, describe)) }

func guard(h *harness) *guarded {
	g := &guarded{harness: h, passwords: map[string]string{}}
	users := access.Users{}
	for name, rights := range someRights {
		g.passwords[name], _ = users.Add(name, rights)
	}
	g.config.Guard.Enforce(&access.Policy{Users: users})
	return g
}

func (g *guarded) dialAs(name string) *peer {
	p := g.dial()
	p.script("AUTH "+name+" "+g.passwords[name], "OK")
	return p
}

// Going through the catalog covers commands that are added later.
func TestAStrangerCanOnlyLogIn(t *testing.T) {
	g := startGuarded(t, Limits{})
	for _, described := range catalog() {
		if name := described.name; name != "AUTH" && name != "HELLO" && name != "QUIT" {
			g.dial().script(name, "(error) NOAUTH…", name+" - GET item:1", "(error) NOAUTH…")
		}
	}
	g.dial().script(
		"HELLO 3", "(error) NOAUTH…",
		"AUTH shop "+g.passwords["operator"], "(error) WRONGPASS…",
		"AUTH nobody "+g.passwords["shop"], "(error) WRONGPASS…",
		"AUTH nobody ", "(error) WRONGPASS…",
		"HELLO 3 AUTH shop guess", "(error) WRONGPASS…",
		"GET item:1", "(error) NOAUTH…",
		"AUTH "+g.passwords["default"], "OK",
		"GET item:1", "CAUSAL item:1…",
		"RESET", "RESET",
		"GET item:1", "(error) NOAUTH…",
		"HELLO 2 AUTH shop "+g.passwords["shop"]+" SETNAME till", "[server…",
		"GET cart:1", "CAUSAL cart:1…",
	)
}

func TestRightsGoByPrefix(t *testing.T) {
	g := startGuarded(t, Limits{})
	g.dialAs("shop").script(
		"HSET cart:1 a b", "CAUSAL cart:1…",
		"GET item:1", "CAUSAL item:1…",
		"SET item:1 x", "(error) NOPERM…",
		"STRONG - DEL item:1", "(error) NOPERM…",
		"GET cart", "(error) NOPERM…",
		"EVENTUAL - GET hold:1", "(error) NOPERM…",
		"MGET cart:1 hold:1", "(error) NOPERM…",
		"CAUSAL - EXISTS cart:1 hold:1", "(error) NOPERM…",
		"DEL cart:1 item:1", "(error) NOPERM…",
		"SCAN 0", "(error) NOPERM…",
		"CHANGES 0 0", "(error) NOPERM…",
		"CAUSAL - CHANGES 0 0 MATCH cart:* MATCH car*", "(error) NOPERM…",
		"CAUSAL - SCAN 0 MATCH cart:* MATCH *", "(error) NOPERM…",
		"TIDEMARK BACKUP BEGIN", "(error) NOPERM…",
		"SET log:1 x", "CAUSAL log:1…",
		"GET log:1", "(error) NOPERM…",
		"INCRBY log:1 0", "(error) NOPERM…",
		"SET log:1 x IFEQ guess", "(error) NOPERM…",
		"TIDEMARK STATUS", "(error) NOPERM…",
	)
	g.dialAs("operator").script("TIDEMARK STATUS", "STATUS", "GET item:1", "(error) NOPERM…")
}

// Rights decide only whether a write is let in. The backend gets the same request whatever they are, so they cannot decide whether it is a repeat.
func TestAnIDIsTheSameWhateverItsUserMayRead(t *testing.T) {
	var mutex sync.Mutex
	forms := map[string]bool{}
	g := guard(start(t, Limits{}, func(call Call) {
		var w wire.Writer
		call.Request.Encode(&w)
		mutex.Lock()
		forms[string(w.Bytes)] = true
		mutex.Unlock()
		call.Done(command.Response{Reply: fmt.Appendf(nil, "+%s\r\n", call.Request.Once)})
	}))
	shop := g.dialAs("shop")
	send := func() {
		shop.script(
			"CAUSAL - ONCE order-1 DEL cart:1", "[order-1 …",
			"CAUSAL - ONCE order-1 DEL log:1", "[order-1 …",
			"CAUSAL - ONCE order-1 DEL cart:1 log:1", "[…",
		)
	}
	send()
	swapped := *g.config.Guard.Policy().Users["shop"]
	swapped.Read = access.Prefixes{"log:"}
	g.config.Guard.Enforce(&access.Policy{Users: access.Users{"shop": &swapped}})
	send()
	mutex.Lock()
	defer mutex.Unlock()
	if len(forms) != 2 {
		t.Errorf("the deletions of two keys reached the backend in %d forms", len(forms))
	}
}

func TestAChangeOfUsersReachesOpenConnections(t *testing.T) {
	g := startGuarded(t, Limits{})
	narrowed, removed, rekeyed := g.dialAs("shop"), g.dialAs("operator"), g.dialAs("default")
	shop := *g.config.Guard.Policy().Users["shop"]
	shop.Write = nil
	users := access.Users{"shop": &shop}
	users.Add("default", someRights["default"])
	g.config.Guard.Enforce(&access.Policy{Users: users})
	narrowed.script("GET cart:1", "CAUSAL cart:1…", "SET cart:1 x", "(error) NOPERM…")
	removed.script("TIDEMARK STATUS", "(error) NOAUTH…")
	rekeyed.script("GET item:1", "(error) NOAUTH…")
}

func TestStrangersCannotHoldPlacesOrMemory(t *testing.T) {
	g := startGuarded(t, Limits{Connections: 3, Stall: time.Hour})
	user := g.dialAs("shop")
	oldest := g.dial()
	oldest.script("PING", "(error) NOAUTH…")
	large := g.dial()
	large.script("AUTH shop "+strings.Repeat("x", command.MaxValueBytes), "(error) OVERLOADED…")
	g.dialAs("operator")
	oldest.expect("(closed) EOF")
	user.script("PING", "PONG")
	for range maxStrangerCommands - 1 {
		large.script("AUTH guess", "(error) WRONGPASS…")
	}
	large.expect("(closed) EOF")
}

func TestAPoolMayResetAConnectionForEver(t *testing.T) {
	g := startGuarded(t, Limits{})
	pooled := g.dialAs("shop")
	for range 2 * maxStrangerCommands {
		pooled.script("RESET", "RESET", "AUTH shop "+g.passwords["shop"], "OK")
	}
}

func TestARefusedHelloChangesNothing(t *testing.T) {
	g := startGuarded(t, Limits{})
	login := "HELLO 2 AUTH shop " + g.passwords["shop"]
	g.dial().script(
		login+" SETNAME "+strings.Repeat("x", maxNameBytes+1), "(error) ERR…",
		login+" NONSENSE", "(error) ERR…",
		"GET cart:1", "(error) NOAUTH…",
		login+" SETNAME till", "[server…",
		"HELLO 2 SETNAME other AUTH shop guess", "(error) WRONGPASS…",
		"CLIENT GETNAME", "till",
	)
}

func TestOnlyAStrangerIsDisconnectedForSilence(t *testing.T) {
	g := startGuarded(t, Limits{Stall: time.Second})
	user := g.dialAs("shop")
	g.dial().expect("(closed) EOF")
	user.script("PING", "PONG")
}

func TestAFloodOfWrongPasswordsLeavesLittleInTheLog(t *testing.T) {
	g := startGuarded(t, Limits{})
	var log bytes.Buffer
	g.mutex.Lock()
	g.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	g.mutex.Unlock()
	for range 100 {
		g.dial().script("AUTH "+g.passwords["shop"]+" shop", "(error) WRONGPASS…")
	}
	g.Close()
	if text := log.String(); strings.Count(text, "\n") != 7 || strings.Contains(text, g.passwords["shop"]) {
		t.Errorf("100 failures should give 7 lines without the password:\n%s", text)
	}
}

func TestStrongOnlyKeysRefuseWeakerWrites(t *testing.T) {
	h := start(t, Limits{}, describe)
	h.config.Guard.Enforce(&access.Policy{StrongOnly: access.Prefixes{"stock:"}})
	h.dial().script(
		"SET stock:1 5", "(error) LEVEL…",
		"CAUSAL - DEL stock:1", "(error) LEVEL…",
		"EVENTUAL - DECR stock:1", "(error) LEVEL…",
		"DEL cart:1 stock:1", "(error) LEVEL…",
		"GET stock:1", "CAUSAL stock:1…",
		"SET stocking 5", "CAUSAL stocking…",
		"SET stock:1 5 NX", "STRONG stock:1…",
		"AUTH default+strong any", "OK",
		"SET stock:1 5", "STRONG stock:1…",
	)
}

func TestAUserWhoMayOnlyWriteCannotTestASetForAMember(t *testing.T) {
	g := guard(start(t, Limits{}, func(call Call) { call.Done(command.Response{Reply: []byte(":0\r\n")}) }))
	g.dialAs("shop").script(
		"SADD log:1 a b", "2", "SREM log:1 a", "1", "ZADD log:1 1 a 2 b", "2", "CAUSAL - ZREM log:1 a", "[1 …",
		"SADD cart:1 a b", "0", "ZREM cart:1 a", "0",
	)
}

// A read can end long after it was let in: it may wait for its token, or be run again when a slow client makes room.
func TestAReadThatEndsAfterItsUserWasRemovedTellsNothing(t *testing.T) {
	for _, line := range []string{"EVENTUAL - GET cart:1", "EVENTUAL - MGET cart:1", "GET cart:1"} {
		held := make(chan Call, 1)
		g := guard(start(t, Limits{}, func(call Call) { held <- call }))
		shop := g.dialAs("shop")
		shop.send(line)
		call := <-held
		g.config.Guard.Enforce(&access.Policy{Users: access.Users{}})
		describe(call)
		shop.expect("(error) NOAUTH…")
	}
}
