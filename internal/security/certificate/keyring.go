package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"sync"
	"sync/atomic"

	"github.com/quayside/tidemark/internal/sys/stranger"
)

// maxUnansweredBytes is how much an accepted connection may send for its handshake, and after that
// for each read to return. It has room for the largest record, and for a post-quantum handshake several times.
const maxUnansweredBytes = 20 << 10

// Keyring secures connections with keys that can be replaced while it is in use.
// A connection does its handshake at its first read or write, under that one's deadline.
type Keyring struct {
	keys atomic.Pointer[Keys]

	mutex sync.Mutex
	peers map[*connection][]*x509.Certificate // the open ones that have been verified
}

// NewKeyring returns a keyring that starts with keys.
func NewKeyring(keys *Keys) *Keyring {
	ring := &Keyring{peers: map[*connection][]*x509.Certificate{}}
	ring.keys.Store(keys)
	return ring
}

// Keys returns the keys in use.
func (r *Keyring) Keys() *Keys { return r.keys.Load() }

// Replace uses keys from now on, and hangs up on the peers that they do not trust.
// Other connections carry on.
func (r *Keyring) Replace(keys *Keys) {
	r.mutex.Lock()
	r.keys.Store(keys)
	peers := maps.Clone(r.peers)
	r.mutex.Unlock()
	for peer, presented := range peers {
		if keys.verify(presented, anyHolder) != nil {
			peer.Close()
		}
	}
}

// ForClients returns the settings of a port that asks callers for no certificate.
func (r *Keyring) ForClients() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		// Go's own list for TLS 1.2 still has CBC with SHA-1.
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &r.Keys().own, nil },
		// Small records suit browsers. Here they would split one write into many.
		DynamicRecordSizingDisabled: true,
	}
}

// AsClient returns the settings with which to reach other nodes' client ports.
func (r *Keyring) AsClient() *tls.Config {
	keys := r.Keys()
	return clientSettings(keys.trusted, keys.revoked)
}

// AcceptClients secures a listener for clients.
func (r *Keyring) AcceptClients(plain net.Listener) net.Listener {
	settings := r.ForClients()
	return listener{plain, func(socket net.Conn) *connection { return &connection{Conn: tls.Server(socket, settings)} }}
}

// AcceptPeers secures a listener, so that only nodes and the operator can send it a byte.
func (r *Keyring) AcceptPeers(plain net.Listener) net.Listener {
	return listener{plain, func(socket net.Conn) *connection { return r.secure(socket, tls.Server, anyHolder) }}
}

// CallNode secures a dialled connection, so that only the named node can read it.
func (r *Keyring) CallNode(socket net.Conn, name string) net.Conn {
	return r.secure(socket, tls.Client, Node(name))
}

// CheckCaller fails unless a connection from AcceptPeers, which has been read from, is the named node's.
func (r *Keyring) CheckCaller(accepted net.Conn, name string) error {
	_, err := r.identify(accepted, Node(name))
	return err
}

// Caller returns who opened a connection from AcceptPeers, which has been read from.
func (r *Keyring) Caller(accepted net.Conn) (Holder, error) { return r.identify(accepted, anyHolder) }

func (r *Keyring) identify(accepted net.Conn, wanted Holder) (Holder, error) {
	secured, is := accepted.(*connection)
	if !is {
		return Holder{}, errors.New("the connection does not use TLS")
	}
	presented := secured.ConnectionState().PeerCertificates
	if err := r.Keys().verify(presented, wanted); err != nil {
		return Holder{}, err
	}
	return holderOf(presented[0]), nil
}

func (r *Keyring) secure(socket net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, wanted Holder) *connection {
	peer := &connection{ring: r}
	peer.Conn = side(socket, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{r.Keys().own},
		// The built-in check knows only host names, so admit takes its place on both sides.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection:            func(state tls.ConnectionState) error { return r.admit(peer, state.PeerCertificates, wanted) },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	})
	return peer
}

// admit verifies a peer and notes it for Replace.
func (r *Keyring) admit(peer *connection, presented []*x509.Certificate, wanted Holder) error {
	keys := r.Keys()
	if err := keys.verify(presented, wanted); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if peer.closed || keys != r.Keys() {
		return net.ErrClosed // Replace or Close came too early to see it
	}
	r.peers[peer] = presented
	return nil
}

// Rejected reports whether an error says that one end does not accept the other's TLS.
func Rejected(err error) bool {
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, plain := errors.AsType[tls.RecordHeaderError](err)
	alert, fromNetwork := errors.AsType[*net.OpError](err)
	return distrusted || plain || fromNetwork && alert.Op == "remote error"
}

type connection struct {
	*tls.Conn
	meter  *stranger.Meter // nil if this end dialled
	ring   *Keyring        // nil for a client
	closed bool            // under the ring's mutex
}

// Read renews the allowance at each call, because TLS takes large handshake messages after the handshake too.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.meter != nil {
		if err := c.Handshake(); err != nil {
			return 0, err
		}
		c.meter.Allow(maxUnansweredBytes)
	}
	return c.Conn.Read(buffer)
}

// Close sends no farewell, which a stalled reader could hold up for seconds.
// Both protocols give each message's length, so nobody needs one to notice a truncation.
func (c *connection) Close() error {
	if c.ring != nil {
		c.ring.mutex.Lock()
		defer c.ring.mutex.Unlock()
		c.closed = true
		delete(c.ring.peers, c)
	}
	return c.NetConn().Close()
}

type listener struct {
	net.Listener
	secure func(net.Conn) *connection
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	meter := stranger.NewMeter(socket, maxUnansweredBytes)
	secured := l.secure(meter)
	secured.meter = meter
	return secured, nil
}
