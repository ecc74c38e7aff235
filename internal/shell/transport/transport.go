// Package transport carries frames between nodes over TCP, with or without mutual TLS.
//
// Each node dials the peers that it has something to say to, and a connection
// carries frames one way. A frame arrives whole or not at all, and only at the
// named node of the same cluster. Frames are lost when a peer is unreachable or
// too slow, and Send never waits. Incoming frames are read in a reactor's rounds,
// so while those stand still nothing is read, and peers come to drop what they send.
//
// A node that the map calls removed is neither heard nor sent to, and is told only that it was removed.
package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/sys/hostid"
	"github.com/quayside/tidemark/internal/sys/reactor"
	"github.com/quayside/tidemark/internal/sys/stranger"
)

// Config is what an endpoint needs before it belongs to a cluster.
type Config struct {
	Name string
	Host hostid.Host
	Dial DialFunc
	// Keyring, unless nil, makes every caller show a certificate. For frames it must be the named sender's.
	Keyring *certificate.Keyring
	// Answer replies to Ask. Its error is passed to the asker as a refusal.
	// Without a keyring, the asker is certificate.Unchecked.
	Answer func(asker certificate.Holder, question json.RawMessage) (json.RawMessage, error)
	// Removed, unless nil, is called when a peer refuses this node because its map, of that version, has it removed.
	Removed func(peer topology.NodeID, mapVersion uint64)
	// Reactor reads the peers' connections, once they have said who they are.
	Reactor *reactor.Reactor
	Logger  *slog.Logger
	// Strangers bounds the handshakes under way. The default is MostStrangers.
	Strangers int
}

// ReceiveFunc is given the frames that one read brought, and owns them, but
// not the slice. It is called in the reactor's rounds, and once more with no frames if the peer hangs up.
type ReceiveFunc = func(from topology.NodeID, frames [][]byte)

// Endpoint is one node's end of all its peer connections.
type Endpoint struct {
	config     Config
	listener   net.Listener
	ctx        context.Context
	cancel     context.CancelFunc
	membership atomic.Pointer[membership]
	dropped    atomic.Uint64
	// process tells this endpoint from any other of its name.
	process   string
	startedAt time.Time

	// These hold the connections that are still in their handshakes.
	strangers, largeGreetings *stranger.Lobby

	mutex   sync.Mutex
	inbound map[topology.NodeID]*accepted
	// answerers has the process that last answered at each peer's address.
	answerers map[topology.NodeID]string
}

type membership struct {
	cluster  string
	layout   *topology.Map
	receive  ReceiveFunc
	outboxes []*outbox // by node; nil for one that is removed
}

// New starts answering questions on listener, which it then owns.
func New(listener net.Listener, config Config) *Endpoint {
	if listener = (reactor.Listener{Listener: listener}); config.Keyring != nil {
		listener = config.Keyring.AcceptPeers(listener)
	}
	e := &Endpoint{config: config, listener: listener, process: rand.Text(), startedAt: time.Now()}
	e.inbound, e.answerers = map[topology.NodeID]*accepted{}, map[topology.NodeID]string{}
	e.strangers = stranger.NewLobby(cmp.Or(config.Strangers, MostStrangers))
	e.largeGreetings = stranger.NewLobby(maxLargeGreetings)
	e.ctx, e.cancel = context.WithCancel(context.Background())
	go e.accept()
	return e
}

// Join starts the exchange of frames with a cluster's nodes. Call it once, before Send.
func (e *Endpoint) Join(cluster string, layout *topology.Map, receive ReceiveFunc) {
	e.join(membership{cluster: cluster, layout: layout, receive: receive})
}

// Follow takes a later map, which may have more nodes or other addresses. It must not overlap Join or itself.
func (e *Endpoint) Follow(layout *topology.Map) {
	joined := *e.membership.Load()
	joined.layout = layout
	e.join(joined)
}

func (e *Endpoint) join(joined membership) {
	outboxes := make([]*outbox, len(joined.layout.Nodes))
	copy(outboxes, joined.outboxes)
	for index, box := range outboxes {
		id := topology.NodeID(index)
		switch {
		case box == nil && !joined.removed(id):
			outboxes[id] = e.startOutbox(id, joined.layout.Name(id))
		case box != nil && joined.removed(id):
			box.stop()
			outboxes[id] = nil
		case box != nil && e.membership.Load().layout.Nodes[id].PeerAddress != joined.layout.Nodes[id].PeerAddress:
			// This node missed the maps that had the name removed, and may still be connected to its last owner.
			box.stop()
			outboxes[id] = e.startOutbox(id, joined.layout.Name(id))
		}
	}
	joined.outboxes = outboxes
	e.membership.Store(&joined)
	e.hangUpOnRemoved(&joined)
}

func (e *Endpoint) startOutbox(to topology.NodeID, name string) *outbox {
	ctx, stop := context.WithCancel(e.ctx)
	box := &outbox{logger: e.config.Logger.With("peer", name), filled: make(chan struct{}, 1), stop: stop}
	box.connect = func(ctx context.Context) (net.Conn, error) { return e.connect(ctx, to) }
	go box.run(ctx)
	return box
}

func (e *Endpoint) connect(ctx context.Context, to topology.NodeID) (net.Conn, error) {
	joined := e.membership.Load()
	peer := joined.layout.Nodes[to]
	greeting := hello{To: peer.Name, From: e.config.Name, Cluster: joined.cluster, Process: e.process, Versions: runsIn(joined), Host: e.config.Host}
	connection, reply, err := greet(ctx, e.config.Dial, peer.PeerAddress, greeting)
	if err == nil {
		e.noteAnswerer(to, reply.Process)
	}
	if removal, removed := errors.AsType[removedError](err); removed && e.config.Removed != nil {
		e.config.Removed(to, removal.mapVersion)
	}
	return connection, err
}

// Send writes a frame or queues a copy, or drops it if the peer is removed or its queue is full.
func (e *Endpoint) Send(to topology.NodeID, frame []byte) {
	box := e.membership.Load().outboxes[to]
	if box == nil {
		return
	}
	if len(frame) > MaxFrameBytes {
		e.config.Logger.Error("dropped a frame that is too large to send", "bytes", len(frame))
	} else if box.add(frame) {
		return
	}
	e.dropped.Add(1)
}

// Dropped counts the frames that Send had no room for.
func (e *Endpoint) Dropped() uint64 { return e.dropped.Load() }

// Close ends all connections. A call of the ReceiveFunc may still be under way.
func (e *Endpoint) Close() {
	e.cancel()
	e.listener.Close()
}
