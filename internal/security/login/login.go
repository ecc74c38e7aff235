// Package login owns a client's way in to a node: TLS, and then AUTH.
//
// The command-line tools keep their Login in the context, beside their
// deadline, since all that they call needs it and only Dial looks at it.
package login

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
)

// Login is what a client needs to get in. The zero value is plain TCP with no password.
type Login struct {
	// TLS is nil for none. If it names no server, the host of each address is expected.
	TLS *tls.Config
	// User is "default" if empty. Neither is sent without a password.
	User, Password string
}

// Causal returns the login with which bare commands are causal, whatever level the user has or this login names.
func (l Login) Causal() Login {
	name, _, _ := strings.Cut(l.User, "+")
	l.User = cmp.Or(name, "default") + "+causal"
	return l
}

// Refusal is a node's error reply to AUTH.
type Refusal string

func (r Refusal) Error() string { return string(r) }

type contextKey struct{}

// With returns a context that carries a login.
func With(ctx context.Context, login Login) context.Context {
	return context.WithValue(ctx, contextKey{}, login)
}

// From returns the login that a context carries, or the zero one.
func From(ctx context.Context) Login {
	login, _ := ctx.Value(contextKey{}).(Login)
	return login
}

// Dial returns a connection that is ready for commands. ctx bounds only the getting of it.
func (l Login) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.Enter(ctx, socket, address)
}

// Enter is Dial on a socket that is already connected. It closes the socket if it fails.
func (l Login) Enter(ctx context.Context, socket net.Conn, address string) (connection net.Conn, err error) {
	interrupt := context.AfterFunc(ctx, func() { socket.SetDeadline(time.Now()) })
	connection = socket
	if l.TLS != nil {
		connection, err = l.secure(socket, address)
	}
	if err == nil && l.Password != "" {
		err = l.authenticate(connection)
	}
	if !interrupt() {
		err = errors.Join(err, ctx.Err())
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

func (l Login) secure(socket net.Conn, address string) (net.Conn, error) {
	settings := l.TLS.Clone()
	if settings.ServerName == "" {
		settings.ServerName, _, _ = net.SplitHostPort(address)
	}
	settings.DynamicRecordSizingDisabled = true // small records would split a pipelined write into many
	secured := tls.Client(socket, settings)
	return secured, secured.Handshake()
}

func (l Login) authenticate(connection net.Conn) error {
	if _, err := connection.Write(resp.AppendCommand(nil, "AUTH", cmp.Or(l.User, "default"), l.Password)); err != nil {
		return err
	}
	// Nothing else has been asked, so the reader cannot buffer past this reply.
	reply, err := resp.NewReader(connection).Read()
	if err == nil && reply.Kind == resp.Error {
		return Refusal(reply.Bytes)
	}
	return err
}
