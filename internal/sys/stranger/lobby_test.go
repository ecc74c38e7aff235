package stranger

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

type socket struct {
	net.Conn
	host   string
	closed bool
}

func (s *socket) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(s.host), 1))
}

func (s *socket) Close() error {
	s.closed = true
	return nil
}

func TestAFloodEvictsOnlyItsOwnSource(t *testing.T) {
	for name, hostOf := range map[string]func(int) string{
		"IPv4":         func(int) string { return "10.0.0.9" },
		"an IPv6 host": func(index int) string { return fmt.Sprintf("2001:db8::%x", index) },
	} {
		lobby := NewLobby(8)
		honest := []*socket{{host: "10.0.0.1"}, {host: "10.0.0.1"}, {host: "2001:db8:0:1::1"}}
		for _, s := range honest {
			lobby.Enter(s)
		}
		var flood []*socket
		for index := range 100 {
			flood = append(flood, &socket{host: hostOf(index)})
			lobby.AwaitRoom()
			lobby.Enter(flood[index])
		}
		for index, s := range append(flood, honest...) {
			if s.closed != (index < 95) {
				t.Errorf("%s: connection %d from %s: closed is %v", name, index, s.host, s.closed)
			}
		}
	}
}

func TestOneWhoHasLeftIsNeitherCountedNorClosed(t *testing.T) {
	lobby := NewLobby(1)
	user, first, second := &socket{host: "10.0.0.1"}, &socket{host: "10.0.0.2"}, &socket{host: "10.0.0.3"}
	lobby.Enter(user).Leave()
	evicted := lobby.Enter(first)
	lobby.Enter(second)
	evicted.Leave()
	if user.closed || !first.closed || second.closed {
		t.Errorf("closed: %v, %v, %v", user.closed, first.closed, second.closed)
	}
	if !lobby.Evict() || !second.closed || lobby.Evict() || len(lobby.sources) != 0 {
		t.Errorf("after evictions the lobby has %v", lobby.sources)
	}
}

func TestNewcomersWaitWhileCallersAreLoggingIn(t *testing.T) {
	lobby := NewLobby(1)
	place := lobby.Enter(&socket{host: "10.0.0.1"})
	place.since = time.Now().Add(-time.Millisecond) // longer than a flood would let it stay
	if lobby.worthWaiting() {
		t.Error("an idle stranger holds up newcomers")
	}
	// The login is ahead of the clock, so that a slow machine cannot age it.
	place.since, lobby.lastLogin = time.Now().Add(-time.Millisecond), time.Now().Add(time.Hour)
	if !lobby.worthWaiting() && time.Since(place.since) < maxStay {
		t.Error("a caller is evicted while others are logging in")
	}
	place.since = time.Now().Add(-maxStay)
	if lobby.worthWaiting() {
		t.Error("others' logins keep a stranger for ever")
	}
}
