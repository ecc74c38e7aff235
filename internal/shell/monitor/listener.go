package monitor

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"sync"

	"github.com/quayside/tidemark/internal/sys/stranger"
)

const (
	// MostCallers is the default bound on connections.
	MostCallers = 384
	// maxStrangerBytes is for each request, and has room for a TLS handshake and the largest header.
	maxStrangerBytes = 32 << 10
)

// listener accepts every connection as a stranger's.
type listener struct {
	net.Listener
	strangers, users *stranger.Lobby
}

// newListener bounds connections that have given a password apart from those that have not,
// so that neither kind can keep the other out. One too many closes another of its kind.
func newListener(plain net.Listener, callers int) listener {
	users := callers / 3
	return listener{plain, stranger.NewLobby(callers - users), stranger.NewLobby(users)}
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.strangers.AwaitRoom()
	place := l.strangers.Enter(socket)
	return &caller{Meter: stranger.NewMeter(socket, maxStrangerBytes), users: l.users, place: place}, nil
}

// caller is one connection. A lobby closes only its socket, and the HTTP server then calls Close.
type caller struct {
	*stranger.Meter
	users *stranger.Lobby

	mutex          sync.Mutex
	place          *stranger.Place
	isUser, closed bool
}

func callerOf(socket net.Conn) *caller {
	if secured, isSecured := socket.(*tls.Conn); isSecured {
		socket = secured.NetConn()
	}
	return socket.(*caller)
}

func (c *caller) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed = true
	c.place.Leave()
	return c.Meter.Close()
}

type callerKey struct{}

func withCaller(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, callerKey{}, callerOf(socket))
}

// renewAllowance lets a connection be kept for further requests.
func renewAllowance(socket net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		callerOf(socket).Allow(maxStrangerBytes)
	}
}

// noteLogin moves a request's connection out of the strangers' reach, if it came through a listener.
func noteLogin(request *http.Request) {
	c, found := request.Context().Value(callerKey{}).(*caller)
	if !found {
		return
	}
	c.Allow(math.MaxInt) // for this request's body
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isUser && !c.closed {
		c.place.Leave()
		c.place, c.isUser = c.users.Enter(c.NetConn()), true
	}
}
