package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/sys/reactor"
	"github.com/quayside/tidemark/internal/sys/stranger"
)

const (
	// MostStrangers bounds the handshakes under way. One more ends another, as a stranger.Lobby
	// chooses, so that idle connections and floods cannot keep peers out.
	MostStrangers = 1024
	// maxLargeGreetings bounds, in the same way, those whose greeting is over smallGreetingBytes.
	maxLargeGreetings  = 16
	smallGreetingBytes = 4 << 10

	readBufferBytes     = 64 << 10
	acceptRetryInterval = 50 * time.Millisecond
	// roundBytes is a peer's share of a round. Its heartbeats wait behind whatever that leaves unread.
	// It is also all that a link carries in a turn, which during a catch-up takes 20 ms or more.
	roundBytes = 1 << 20
)

// accepted is an incoming connection, numbered in order of arrival.
type accepted struct {
	net.Conn
	number  uint64
	name    peers.Connection
	receive ReceiveFunc
	// process is the caller's, and heldUntil how long after the endpoint's start it may keep namesakes out.
	process   string
	heldUntil atomic.Int64
}

func (e *Endpoint) accept() {
	for number := uint64(1); e.ctx.Err() == nil; number++ {
		connection, err := e.listener.Accept()
		if err != nil {
			time.Sleep(acceptRetryInterval) // out of descriptors, or closed
			continue
		}
		e.strangers.AwaitRoom()
		go e.serve(&accepted{Conn: connection, number: number}, e.strangers.Enter(connection))
	}
}

func (e *Endpoint) serve(connection *accepted, place *stranger.Place) {
	defer connection.Close()
	defer connection.heldUntil.Store(0)
	defer context.AfterFunc(e.ctx, func() { connection.Close() })()
	opening := bufio.NewReaderSize(connection.Conn, smallGreetingBytes)
	from := e.handshake(connection, opening)
	place.Leave()
	if e.admit(connection, from) {
		// Only a peer gets the large buffer. Reads that are larger than the small one pass it by.
		reader := bufio.NewReaderSize(opening, readBufferBytes)
		beneath := reactor.Beneath(connection.Conn)
		var rounds *reactor.Reactor
		rounds, connection.receive = e.membership.Load().reader(from, connection.name)
		rounds.Serve(beneath, roundBytes, func() { e.readFrames(from, connection, reader, beneath) })
	}
}

func (e *Endpoint) readFrames(from topology.NodeID, connection *accepted, reader *bufio.Reader, beneath *reactor.Connection) {
	receive := connection.receive
	// Clearing and copying tens of megabytes would hold up the round.
	grow := func(frame []byte, more int) []byte {
		beneath.StepAside()
		defer beneath.StepBack()
		return slices.Grow(frame, more)
	}
	var frames [][]byte
	for {
		frame, err := readGrowingFrame(reader, MaxFrameBytes, trustedBytes, grow)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) {
			receive(from, nil)
		}
		if err != nil {
			return
		}
		if e.membership.Load().removed(from) {
			return // closing its connection left this frame in the buffer
		}
		if frames = append(frames, frame); !frameIsBuffered(reader) {
			e.holdName(connection)
			receive(from, frames)
			clear(frames)
			frames = frames[:0]
		}
	}
}

// handshake returns the peer whose frames will follow, or Nobody.
func (e *Endpoint) handshake(caller *accepted, reader *bufio.Reader) topology.NodeID {
	connection := caller.Conn
	connection.SetDeadline(time.Now().Add(cmp.Or(e.config.CallerTimeout, handshakeTimeout)))
	defer connection.SetDeadline(time.Time{})
	var greeting hello
	reply := welcome{Process: e.process, Host: e.config.Host}
	from := topology.Nobody
	if greetingIsLarge(reader) {
		defer e.largeGreetings.Enter(connection).Leave()
	}
	err := readGreeting(reader, &greeting)
	if err == nil {
		err = e.checkVersions(greeting)
	}
	switch {
	case err != nil:
	case greeting.To != e.config.Name:
		err = fmt.Errorf("this address is %s's, not %s's", e.config.Name, greeting.To)
	case greeting.Question != nil:
		reply.Answer, err = e.answer(connection, greeting.Question)
	default:
		from, err = e.recognize(connection, greeting)
		caller.process = greeting.Process
		caller.name = greeting.Connection
	}
	if err != nil {
		removal, _ := errors.AsType[removedError](err)
		reply = welcome{Refusal: err.Error(), RemovedIn: removal.mapVersion}
	}
	if writeGreeting(connection, reply) != nil {
		return topology.Nobody
	}
	return from
}

func (e *Endpoint) answer(connection net.Conn, question json.RawMessage) (json.RawMessage, error) {
	if e.config.Keyring == nil {
		return e.config.Answer(certificate.Unchecked, question)
	}
	asker, err := e.config.Keyring.Caller(connection)
	if err != nil {
		return nil, err
	}
	if name, isNode := asker.NodeName(); isNode {
		if err := e.checkNotRemoved(name); err != nil {
			return nil, err
		}
	}
	return e.config.Answer(asker, question)
}

func (e *Endpoint) recognize(connection net.Conn, greeting hello) (topology.NodeID, error) {
	if keyring := e.config.Keyring; keyring != nil {
		if err := keyring.CheckCaller(connection, greeting.From); err != nil {
			return topology.Nobody, err
		}
	}
	joined := e.membership.Load()
	if joined == nil {
		return topology.Nobody, errors.New("it is still starting")
	}
	if greeting.Cluster != joined.cluster {
		return topology.Nobody, fmt.Errorf("it belongs to cluster %s, not %s; one of the two nodes has the wrong data folder", joined.cluster, greeting.Cluster)
	}
	from := joined.layout.Find(greeting.From)
	if from == topology.Nobody {
		if e.config.Unlisted != nil && greeting.Address != "" {
			e.config.Unlisted(greeting.From, greeting.Address)
		}
		return from, fmt.Errorf("its cluster has no node called %q", greeting.From)
	}
	if err := e.checkNotRemoved(greeting.From); err != nil {
		return topology.Nobody, err
	}
	if greeting.Host.IsCloneOf(e.config.Host) {
		return topology.Nobody, errClone
	}
	if err := e.checkNoNamesake(from, greeting.Process); err != nil {
		return topology.Nobody, err
	}
	return from, nil
}

// admit keeps only the newest of a peer's connections with each name, and none of an earlier process.
// A peer that dials again has given up on its last, though a cut may have hidden that from us.
func (e *Endpoint) admit(connection *accepted, from topology.NodeID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if from == topology.Nobody || e.membership.Load().removed(from) {
		return false
	}
	var kept, replaced []*accepted
	for _, previous := range e.inbound[from] {
		switch {
		case previous.process == connection.process && previous.name != connection.name:
			kept = append(kept, previous)
		case previous.number > connection.number:
			return false
		default:
			replaced = append(replaced, previous)
		}
	}
	if len(kept) > peers.MostLanes {
		return false
	}
	closeAll(replaced)
	e.inbound[from] = append(kept, connection)
	return true
}

func closeAll(connections []*accepted) {
	for _, connection := range connections {
		connection.Close()
	}
}
