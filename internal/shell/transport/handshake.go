package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

const (
	// Both ends open with the magic word and the byte Format. All else may change with that.
	magic = "TIDEMARK"

	maxGreetingBytes = 2 << 20
	// connectTimeout is short because the kernel's own retries back off, and
	// would leave a healed link unused for many seconds.
	connectTimeout   = time.Second
	handshakeTimeout = 2 * time.Second
)

// ErrRefused marks a connection that reached something other than the wanted node and cluster.
var ErrRefused = errors.New("refused")

// ErrOtherProtocol marks a node whose greetings are of another Format.
var ErrOtherProtocol = errors.New("stop every node, and start them all on the later release")

// hello opens a connection, for one question or else for frames.
type hello struct {
	To       string          `json:"to"`
	Question json.RawMessage `json:"question,omitempty"`
	From     string          `json:"from,omitempty"`
	Cluster  string          `json:"cluster,omitempty"`
	// Address is where the caller listens, for a node whose map is from before the caller was added.
	Address string `json:"address,omitempty"`
	// Connection says which of the caller's this is.
	Connection peers.Connection `json:"connection,omitempty"`
	// Versions is those that the caller can run.
	Versions version.Range `json:"versions"`
	// Process differs at every start, here and in a welcome.
	Process string      `json:"process,omitempty"`
	Host    hostid.Host `json:"host,omitzero"`
}

// welcome answers a hello.
type welcome struct {
	Refusal string          `json:"refusal,omitempty"`
	Answer  json.RawMessage `json:"answer,omitempty"`
	Process string          `json:"process,omitempty"`
	Host    hostid.Host     `json:"host,omitzero"`
	// RemovedIn, unless zero, is the version of a map that has the caller removed.
	RemovedIn uint64 `json:"removed_in,omitempty"`
}

// DialFunc connects to the named node's peer address.
type DialFunc func(ctx context.Context, name, address string) (net.Conn, error)

// DialTCP is the DialFunc for plain TCP.
func DialTCP(ctx context.Context, _, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, Control: limitSilence}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newPromptSocket(connection.(*net.TCPConn))
}

// Dialer returns the DialFunc for mutual TLS, or for plain TCP if there is no keyring.
func Dialer(keyring *certificate.Keyring) DialFunc {
	if keyring == nil {
		return DialTCP
	}
	return func(ctx context.Context, name, address string) (net.Conn, error) {
		socket, err := DialTCP(ctx, name, address)
		if err != nil {
			return nil, err
		}
		return keyring.CallNode(socket, name), nil
	}
}

// Reply is a node's answer to a question, and the computer that the node runs on.
type Reply struct {
	Answer json.RawMessage
	Host   hostid.Host
}

// Ask puts one question to the named node, which need not have joined a cluster.
func Ask(ctx context.Context, dial DialFunc, name, address string, question json.RawMessage) (Reply, error) {
	return ask(ctx, dial, address, hello{To: name, Question: question})
}

// AskEarlierRelease is like Ask, but only a node that can run a version below version.Oldest will answer.
func AskEarlierRelease(ctx context.Context, dial DialFunc, name, address string, question json.RawMessage) (Reply, error) {
	earlier := version.Range{Oldest: version.First, Newest: version.Oldest - 1}
	return ask(ctx, dial, address, hello{To: name, Question: question, Versions: earlier})
}

func ask(ctx context.Context, dial DialFunc, address string, greeting hello) (Reply, error) {
	connection, reply, err := greet(ctx, dial, address, greeting)
	if err != nil {
		return Reply{}, err
	}
	connection.Close()
	return Reply{reply.Answer, reply.Host}, nil
}

func greet(ctx context.Context, dial DialFunc, address string, greeting hello) (net.Conn, welcome, error) {
	greeting.Versions = cmp.Or(greeting.Versions, version.Runs())
	connection, err := dial(ctx, greeting.To, address)
	if err != nil {
		return nil, welcome{}, err
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	connection.SetDeadline(time.Now().Add(handshakeTimeout))
	var reply welcome
	if err = writeGreeting(connection, greeting); err == nil {
		err = readGreeting(bufio.NewReader(connection), &reply)
	}
	if err == nil && reply.RemovedIn != 0 {
		err = fmt.Errorf("%w: %w", ErrRefused, removedError{reply.RemovedIn})
	} else if err == nil && reply.Refusal != "" {
		err = fmt.Errorf("%w: %s", ErrRefused, reply.Refusal)
	} else if certificate.Rejected(err) {
		err = fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if err != nil {
		connection.Close()
		return nil, welcome{}, err
	}
	connection.SetDeadline(time.Time{})
	return connection, reply, nil
}

func writeGreeting(connection net.Conn, greeting any) error {
	encoded, err := json.Marshal(greeting)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(connection)
	writer.WriteString(magic)
	writer.WriteByte(Format)
	writeFrame(writer, encoded)
	return writer.Flush()
}

// greetingIsLarge waits for the length of a greeting, and consumes nothing. It leaves any error
// for readGreeting, and does not wait on for a caller that speaks another protocol or version.
func greetingIsLarge(reader *bufio.Reader) bool {
	const openingBytes = len(magic) + 1
	opening, err := reader.Peek(openingBytes)
	if err != nil || string(opening[:len(magic)]) != magic || opening[len(magic)] != Format {
		return false
	}
	opening, err = reader.Peek(openingBytes + headerBytes)
	return err == nil && binary.BigEndian.Uint32(opening[openingBytes:]) > smallGreetingBytes
}

func readGreeting(reader *bufio.Reader, greeting any) error {
	var opening [len(magic) + 1]byte
	if _, err := io.ReadFull(reader, opening[:]); err != nil {
		return err
	}
	if string(opening[:len(magic)]) != magic {
		return fmt.Errorf("%w: the other end does not speak Tidemark's peer protocol", ErrRefused)
	}
	if theirs := opening[len(magic)]; theirs != Format {
		return fmt.Errorf("%w: peer protocol versions %d and %d cannot work together; %w",
			ErrRefused, theirs, Format, ErrOtherProtocol)
	}
	encoded, err := readFrame(reader, maxGreetingBytes)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, greeting)
}
