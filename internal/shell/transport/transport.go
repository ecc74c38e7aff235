// Package transport carries frames between nodes over TCP, with or without mutual TLS.
//
// Each node dials the peers that it has something to say to, and a connection
// carries frames one way. A node with several lanes may have one for each, read by the lane that it is for.
// A frame arrives whole or not at all, and only at the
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

	"github.com/quayside/tidemark/internal/core/peers"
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
	// Unlisted, unless nil, is called when a node of this cluster is refused because the map lacks it. It must not block.
	Unlisted func(name, address string)
	Logger   *slog.Logger
	// Strangers bounds the handshakes under way. The default is MostStrangers.
	Strangers int
	// CallerTimeout bounds each caller's handshake. The default is handshakeTimeout.
	CallerTimeout time.Duration
}

// ReceiveFunc is given the frames that one read brought, and owns them, but
// not the slice. It is called in the reactor's rounds, and once more with no frames if the peer hangs up.
type ReceiveFunc = func(from topology.NodeID, frames [][]byte)

// ReaderFunc says which reactor reads one of a peer's connections, and where its frames go.
type ReaderFunc func(from topology.NodeID, over peers.Connection) (*reactor.Reactor, ReceiveFunc)

// Endpoint is one node's end of all its peer connections.
type Endpoint struct {
	config     Config
	listener   net.Listener
	ctx        context.Context
	cancel     context.CancelFunc
	membership atomic.Pointer[membership]
	dropped    atomic.Uint64
	// These count the frames that were written or queued.
	sent, sentBytes atomic.Uint64
	// process tells this endpoint from any other of its name.
	process   string
	startedAt time.Time

	// These hold the connections that are still in their handshakes.
	strangers, largeGreetings *stranger.Lobby

	mutex   sync.Mutex
	inbound map[topology.NodeID][]*accepted // all of one process
	// answerers has the process that last answered at each peer's address.
	answerers map[topology.NodeID]string
}

type membership struct {
	cluster  string
	layout   *topology.Map
	reader   ReaderFunc
	outboxes []*outboxes // by node; nil for one that is removed
}

// New starts answering questions on listener, which it then owns.
func New(listener net.Listener, config Config) *Endpoint {
	if listener = (reactor.Listener{Listener: listener}); config.Keyring != nil {
		listener = config.Keyring.AcceptPeers(listener)
	}
	e := &Endpoint{config: config, listener: listener, process: rand.Text(), startedAt: time.Now()}
	e.inbound, e.answerers = map[topology.NodeID][]*accepted{}, map[topology.NodeID]string{}
	e.strangers = stranger.NewLobby(cmp.Or(config.Strangers, MostStrangers))
	e.largeGreetings = stranger.NewLobby(maxLargeGreetings)
	e.ctx, e.cancel = context.WithCancel(context.Background())
	go e.accept()
	return e
}

// Join starts the exchange of frames with a cluster's nodes. Call it once, before Send.
func (e *Endpoint) Join(cluster string, layout *topology.Map, reader ReaderFunc) {
	e.join(membership{cluster: cluster, layout: layout, reader: reader})
}

// Follow takes a later map, which may have more nodes or other addresses. It must not overlap Join or itself.
func (e *Endpoint) Follow(layout *topology.Map) {
	joined := *e.membership.Load()
	joined.layout = layout
	e.join(joined)
}

func (e *Endpoint) join(joined membership) {
	all := make([]*outboxes, len(joined.layout.Nodes))
	copy(all, joined.outboxes)
	for index, box := range all {
		id := topology.NodeID(index)
		switch {
		case box == nil && !joined.removed(id):
			all[id] = e.newOutboxes(id, joined.layout.Name(id))
		case box != nil && joined.removed(id):
			box.stop()
			all[id] = nil
		case box != nil && e.membership.Load().layout.Nodes[id].PeerAddress != joined.layout.Nodes[id].PeerAddress:
			// This node missed the maps that had the name removed, and may still be connected to its last owner.
			box.stop()
			all[id] = e.newOutboxes(id, joined.layout.Name(id))
		}
	}
	joined.outboxes = all
	e.membership.Store(&joined)
	e.hangUpOnRemoved(&joined)
}

// outboxes is all the connections to one peer. Each is started when it is first used.
type outboxes struct {
	endpoint *Endpoint
	to       topology.NodeID
	logger   *slog.Logger
	ctx      context.Context
	stop     context.CancelFunc // ends them all, and closes their links
	started  sync.Map           // from peers.Connection to *outbox
	bytes    atomic.Int64       // queued in them all
}

func (e *Endpoint) newOutboxes(to topology.NodeID, name string) *outboxes {
	ctx, stop := context.WithCancel(e.ctx)
	return &outboxes{endpoint: e, to: to, logger: e.config.Logger.With("peer", name), ctx: ctx, stop: stop}
}

func (o *outboxes) of(over peers.Connection) *outbox {
	found, known := o.started.Load(over)
	if known {
		return found.(*outbox)
	}
	box := &outbox{logger: o.logger, filled: make(chan struct{}, 1), peerBytes: &o.bytes}
	if over != peers.Common {
		box.logger = o.logger.With("for_shard", over.Shard())
	}
	box.connect = func(ctx context.Context) (net.Conn, error) { return o.endpoint.connect(ctx, o.to, over) }
	found, known = o.started.LoadOrStore(over, box)
	if !known {
		go box.run(o.ctx)
	}
	return found.(*outbox)
}

func (e *Endpoint) connect(ctx context.Context, to topology.NodeID, over peers.Connection) (net.Conn, error) {
	joined := e.membership.Load()
	peer := joined.layout.Nodes[to]
	greeting := hello{To: peer.Name, From: e.config.Name, Cluster: joined.cluster, Process: e.process, Versions: runsIn(joined), Host: e.config.Host}
	greeting.Connection = over
	if self := joined.layout.Find(e.config.Name); self != topology.Nobody {
		greeting.Address = joined.layout.Nodes[self].PeerAddress
	}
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
// Any goroutine may call it.
func (e *Endpoint) Send(to topology.NodeID, over peers.Connection, frame []byte) {
	box := e.membership.Load().outboxes[to]
	if box == nil {
		return
	}
	if len(frame) > MaxFrameBytes {
		e.config.Logger.Error("dropped a frame that is too large to send", "bytes", len(frame))
	} else if box.of(over).add(frame) {
		e.sent.Add(1)
		e.sentBytes.Add(uint64(len(frame)))
		return
	}
	e.dropped.Add(1)
}

// Sent counts the frames that Send has taken.
func (e *Endpoint) Sent() (frames, bytes uint64) { return e.sent.Load(), e.sentBytes.Load() }

// Dropped counts the frames that Send had no room for.
func (e *Endpoint) Dropped() uint64 { return e.dropped.Load() }

// Close ends all connections. A call of the ReceiveFunc may still be under way.
func (e *Endpoint) Close() {
	e.cancel()
	e.listener.Close()
}
