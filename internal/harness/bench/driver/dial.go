package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/security/login"
)

const askTimeout = 2 * time.Second

// ask sends one command on a new connection, which it leaves open on success.
func ask(ctx context.Context, address string, words ...string) (*socket, resp.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	managed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, resp.Value{}, err
	}
	defer context.AfterFunc(ctx, func() { managed.Close() })()
	s := &socket{Conn: managed}
	var value resp.Value
	if s.stream, err = login.From(ctx).Enter(ctx, s, address); err == nil {
		_, err = s.stream.Write(resp.AppendCommand(nil, words...))
	}
	if err == nil {
		value, err = resp.NewReader(s.stream).Read()
	}
	if err == nil && value.Kind == resp.Error {
		err = errors.New(string(value.Bytes))
	}
	if err != nil {
		managed.Close()
		return nil, value, fmt.Errorf("%s to %s: %w", words[0], address, err)
	}
	return s, value, nil
}

// dial returns a detached socket. It waits for a PONG, because a paused node's
// kernel still accepts connections.
func dial(ctx context.Context, address string) (*socket, error) {
	s, _, err := ask(ctx, address, "PING")
	if err == nil {
		err = s.detach()
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}
