package backup

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
)

// idleLife is how long a connection is kept for a further step. It is short, so that none needs closing by its user.
const idleLife = time.Second

// connections spares each page of a backup a handshake, a login and the slow start of a new connection.
// There are never more than there have been steps at once.
type connections struct {
	mutex sync.Mutex
	idle  map[string][]*idleConnection
}

type idleConnection struct {
	net.Conn
	expiry *time.Timer
}

// call is admin.CallWithin for a command that may be repeated.
func (c *connections) call(ctx context.Context, timeout time.Duration, address string, words ...string) (resp.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if kept := c.take(address); kept != nil {
		reply, err := c.exchange(ctx, kept, address, words)
		// Any other failure may only mean that the node has restarted since the last step.
		if _, refused := errors.AsType[admin.Refusal](err); err == nil || refused || ctx.Err() != nil {
			return reply, err
		}
	}
	connection, err := login.From(ctx).Dial(ctx, address)
	if err != nil {
		return resp.Value{}, err
	}
	return c.exchange(ctx, connection, address, words)
}

func (c *connections) exchange(ctx context.Context, connection net.Conn, address string, words []string) (resp.Value, error) {
	reply, err := admin.Exchange(ctx, connection, words...)
	if err == nil && ctx.Err() == nil {
		c.keep(address, connection)
	} else {
		connection.Close()
	}
	return reply, err
}

func (c *connections) take(address string) net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(c.idle[address]) - 1
	if last < 0 {
		return nil
	}
	taken := c.idle[address][last]
	c.idle[address] = c.idle[address][:last]
	taken.expiry.Stop()
	return taken.Conn
}

func (c *connections) keep(address string, connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.idle == nil {
		c.idle = map[string][]*idleConnection{}
	}
	kept := &idleConnection{Conn: connection}
	kept.expiry = time.AfterFunc(idleLife, func() { c.expire(address, kept) })
	c.idle[address] = append(c.idle[address], kept)
}

func (c *connections) expire(address string, kept *idleConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.idle[address], kept); index >= 0 {
		c.idle[address] = slices.Delete(c.idle[address], index, index+1)
		kept.Close()
	}
}
