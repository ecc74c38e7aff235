// Package stranger bounds what callers cost before they have proved who they are: their number,
// with a Lobby, and the bytes that TLS may hold for each, with a Meter.
//
// A newcomer is never turned away. Room is made at the cost of the source address that has the most
// strangers, so a flood from one address closes only its own connections.
package stranger

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxEvictionRate is how many connections a second an accept loop that calls AwaitRoom still takes while
	// a flood keeps its lobby full. A lower rate would give each handshake longer, but let a slower flood
	// fill the kernel's queue of connections, which is not fair to sources.
	maxEvictionRate = 10_000
	// While callers keep logging in no more than loginGap apart, each is given up to maxStay.
	loginGap = 20 * time.Millisecond
	maxStay  = 2 * time.Second
)

// Lobby holds a bounded number of connections. It is safe for concurrent use.
type Lobby struct {
	capacity int

	mutex     sync.Mutex
	places    list.List // of *Place, oldest first
	sources   map[netip.Prefix]*source
	lastLogin time.Time
}

type source struct {
	prefix netip.Prefix
	places int
}

// Place is one connection's stay in a lobby.
type Place struct {
	lobby   *Lobby
	socket  net.Conn
	source  *source
	since   time.Time
	element *list.Element // nil once it has left; under the lobby's mutex
}

// NewLobby returns a lobby for capacity connections.
func NewLobby(capacity int) *Lobby {
	return &Lobby{capacity: capacity, sources: map[netip.Prefix]*source{}}
}

// AwaitRoom waits while the lobby is full of callers that may be about to log in, for at most maxStay.
// It keeps a burst of honest callers from evicting each other before they have finished their handshakes.
func (l *Lobby) AwaitRoom() {
	for began := time.Now(); l.worthWaiting() && time.Since(began) < maxStay; {
		time.Sleep(time.Millisecond)
	}
}

func (l *Lobby) worthWaiting() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.places.Len() < l.capacity {
		return false
	}
	stay := time.Duration(l.capacity) * time.Second / maxEvictionRate
	if time.Since(l.lastLogin) < loginGap {
		stay = maxStay
	}
	return time.Since(l.places.Front().Value.(*Place).since) < stay
}

// Enter gives a connection a place, and closes another if the lobby was full. It does not wait.
func (l *Lobby) Enter(socket net.Conn) *Place {
	prefix := prefixOf(socket.RemoteAddr())
	l.mutex.Lock()
	from := l.sources[prefix]
	if from == nil {
		from = &source{prefix: prefix}
		l.sources[prefix] = from
	}
	from.places++
	place := &Place{lobby: l, socket: socket, source: from, since: time.Now()}
	place.element = l.places.PushBack(place)
	l.mutex.Unlock()
	l.evictAbove(l.capacity)
	return place
}

// Evict closes one connection, and reports whether there was any.
func (l *Lobby) Evict() bool { return l.evictAbove(0) }

// evictAbove closes the oldest connection of the source that has the most, if there are more than count in all.
func (l *Lobby) evictAbove(count int) (evicted bool) {
	l.mutex.Lock()
	if l.places.Len() <= count {
		l.mutex.Unlock()
		return false
	}
	chosen := l.places.Front().Value.(*Place)
	for element := l.places.Front(); element != nil; element = element.Next() {
		if place := element.Value.(*Place); place.source.places > chosen.source.places {
			chosen = place
		}
	}
	l.remove(chosen)
	l.mutex.Unlock()
	chosen.socket.Close()
	return true
}

// Leave gives up a place, and leaves its connection open. It may be called again, and after an eviction.
func (p *Place) Leave() {
	p.lobby.mutex.Lock()
	defer p.lobby.mutex.Unlock()
	if p.element != nil {
		p.lobby.remove(p)
	}
}

// LogIn is Leave for a caller that has proved who it is.
func (p *Place) LogIn() {
	p.Leave()
	p.lobby.mutex.Lock()
	defer p.lobby.mutex.Unlock()
	p.lobby.lastLogin = time.Now()
}

// remove needs the mutex to be held.
func (l *Lobby) remove(place *Place) {
	l.places.Remove(place.element)
	place.element = nil
	place.source.places--
	if place.source.places == 0 {
		delete(l.sources, place.source.prefix)
	}
}

// prefixOf returns the source that an address counts against. One IPv6 host usually has a whole /64.
func prefixOf(address net.Addr) netip.Prefix {
	tcp, isTCP := address.(*net.TCPAddr)
	if !isTCP {
		return netip.Prefix{}
	}
	host := tcp.AddrPort().Addr().Unmap()
	prefix, _ := host.Prefix(min(host.BitLen(), 64)) // the length is never too great
	return prefix
}
