package server

import (
	"bytes"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/sys/reactor"
)

// takeAll logs in as one user until that is refused, and stays idle.
func (g *guarded) takeAll(name string) (held int) {
	for ; held <= g.config.Limits.Connections; held++ {
		p := g.dial()
		if p.send("AUTH " + name + " " + g.passwords[name]); p.read() != "OK" {
			p.Close()
			break
		}
	}
	return held
}

func TestOneUserCannotLockOutTheOthers(t *testing.T) {
	g := startGuarded(t, Limits{Connections: 64})
	g.takeAll("default")
	g.dialAs("operator").script("TIDEMARK STATUS", "STATUS")
	g.dialAs("shop").script("GET cart:1", "CAUSAL cart:1…")
}

func TestSeveralUsersCannotLockOutAnAdmin(t *testing.T) {
	g := startGuarded(t, Limits{Connections: 64})
	users := maps.Clone(g.config.Guard.Policy().Users)
	names := []string{"a", "b", "c", "d", "e"}
	for _, name := range names {
		g.passwords[name], _ = users.Add(name, access.Rights{})
	}
	g.config.Guard.Enforce(&access.Policy{Users: users})
	for _, name := range names {
		g.takeAll(name)
	}
	g.dialAs("operator").script("TIDEMARK STATUS", "STATUS")
}

func TestLoggingOutFreesNoSeat(t *testing.T) {
	g := startGuarded(t, Limits{Connections: 64, Stall: patience})
	for range 32 {
		g.dialAs("shop").script("RESET", "RESET")
	}
	if held := g.takeAll("shop"); 32+held > 56 {
		t.Errorf("one user has %d of 64 connections", 32+held)
	}
}

func TestARemovedUsersIdleConnectionsGiveWay(t *testing.T) {
	g := startGuarded(t, Limits{Connections: 64})
	g.takeAll("default")
	users := maps.Clone(g.config.Guard.Policy().Users)
	delete(users, "default")
	g.config.Guard.Enforce(&access.Policy{Users: users})
	if held := g.takeAll("shop"); held < 32 {
		t.Errorf("a user got %d of 64 connections, after the one who had the rest was removed", held)
	}
}

// Empty lines are no commands, but are read in the rounds that serve every client.
func TestAStrangerCannotSendEmptyLinesWithoutEnd(t *testing.T) {
	const most = 32 << 20 // far more than the system buffers
	p, lines := startGuarded(t, Limits{Stall: patience}).dial(), bytes.Repeat([]byte("\n"), 64<<10)
	for sent := 0; sent < most; sent += len(lines) {
		if _, err := p.Write(lines); err != nil {
			return
		}
	}
	t.Errorf("the node took %d MiB from a client that had not logged in", most>>20)
}

// The test takes the desk, as a stranger would whose input was slow to parse.
func TestStrangersExcessWaitsItsTurnAndHoldsUpNobodyElse(t *testing.T) {
	const strangers = 8
	g := startGuarded(t, Limits{Stall: patience})
	user := g.dialAs("shop")
	g.desk.await(1)
	var floods []*peer
	for range strangers {
		p := g.dial()
		p.Write(append(bytes.Repeat([]byte("\n"), 8<<10), "PING\r\n"...))
		floods = append(floods, p)
	}
	for deadline := time.Now().Add(patience); g.desk.waiting.Load() < strangers; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("only %d of %d strangers wait their turn", g.desk.waiting.Load(), strangers)
			break
		}
	}
	user.script("GET cart:1", "CAUSAL cart:1…")
	g.dialAs("operator").script("PING", "PONG")
	g.desk.mutex.Unlock()
	for _, p := range floods {
		p.expect("(error) NOAUTH…")
	}
}

func TestARequestNamesItsUser(t *testing.T) {
	g := guard(start(t, Limits{}, func(call Call) { call.Done(command.Response{Reply: []byte("+" + call.Request.User + "\r\n")}) }))
	g.dialAs("shop").script("GET cart:1", "shop", "MGET cart:1 cart:2", "[shop shop]")
}

// turnTaker answers reads at once, but takes a whole turn's time over that of one key.
type turnTaker struct {
	backend
	turns *atomic.Int64
}

func (t turnTaker) TryRead(request *command.Request, _ time.Time, _ []byte) (command.Response, bool) {
	if string(request.Key) == "item:slow" {
		time.Sleep(roundTime + time.Microsecond)
		t.turns.Add(1)
	}
	return command.Response{Reply: []byte(":1\r\n")}, true
}

// Another user's request waits for the round under way, so this counts the turns in each.
func TestOneUsersBusyConnectionsDoNotLengthenEveryRound(t *testing.T) {
	const connections, turnsEach = 16 * turnsPerUser, 8
	var turns atomic.Int64
	g := guard(startOn(t, Limits{}, turnTaker{describe, &turns}))
	var flooders []*peer
	for range connections {
		flooders = append(flooders, g.dialAs("shop"))
	}
	turn := append([]string{"EVENTUAL - HLEN item:slow"}, slices.Repeat([]string{"EVENTUAL - HLEN item:quick"}, commandsPerLook-1)...)

	var seen, inLongRounds atomic.Int64
	var watch func()
	watch = func() {
		now := turns.Load()
		if inRound := now - seen.Load(); inRound > connections/2 {
			inLongRounds.Add(inRound)
		}
		if seen.Store(now); now < connections*turnsEach && t.Context().Err() == nil {
			g.reactors.all[0].Post(watch)
		}
	}
	g.reactors.all[0].Post(func() { // so that they all begin in one round
		for _, flooder := range flooders {
			flooder.send(slices.Repeat(turn, turnsEach)...)
		}
		watch()
	})
	g.eventually("every read has been answered", func() bool { return seen.Load() == connections*turnsEach })
	if inLongRounds.Load() > connections*turnsEach/2 {
		t.Errorf("%d of %d turns shared their round with over %d others", inLongRounds.Load(), connections*turnsEach, connections/2)
	}
}

// swallowingSocket works on some input without ever yielding it, as TLS does on a long handshake message in records of one byte.
type swallowingSocket struct {
	net.Conn
	turns *atomic.Uint64
}

func (s swallowingSocket) NetConn() net.Conn { return s.Conn }

func (s swallowingSocket) Read(buffer []byte) (int, error) {
	for before := reactor.Beneath(s).Turns(); ; time.Sleep(roundTime) {
		if count, err := s.Conn.Read(buffer[:1]); err != nil || buffer[0] != 0 {
			s.turns.Store(max(s.turns.Load(), reactor.Beneath(s).Turns()-before))
			return count, err
		}
	}
}

func TestInputThatNeverBecomesACommandSitsOutRoundsToo(t *testing.T) {
	const swallowed = 40
	var turns atomic.Uint64
	g := startGuarded(t, Limits{})
	p := g.dialWrapped(func(socket net.Conn) net.Conn { return swallowingSocket{socket, &turns} })
	p.script("AUTH shop "+g.passwords["shop"], "OK")
	p.Write(append(make([]byte, swallowed), "PING\r\n"...))
	if p.expect("PONG"); turns.Load() < swallowed/2 {
		t.Errorf("%d turns' work was done in %d rounds", swallowed, turns.Load())
	}
}
