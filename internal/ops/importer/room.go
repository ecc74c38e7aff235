package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"syscall"
)

// Redis counts the replies that it has yet to send against maxmemory, and evicts keys to make room for them.
// So an import asks for no more at once than the server has room for.

const (
	// spareBytes is left for the connection's buffers, and for the figures that Redis keeps on each kind of command.
	spareBytes = 128 << 10
	// leastBytes is the smallest bound on a pipeline's replies.
	leastBytes = 16 << 10

	roomRemedy = "raise its maxmemory, or set its maxmemory-policy to noeviction, until the import has ended"
)

var errNoRoom = errors.New("the server is so near its maxmemory that it would evict keys to make room for the reply; " + roomRemedy)

// room is how many bytes of replies a server may be asked for at once.
type room struct{ forSeveral, forOne int64 }

var ampleRoom = room{readBytes, math.MaxInt64}

// limits is a server whose room is limited.
type limits interface {
	// room fails if the server should not be read any more.
	room(ctx context.Context) (room, error)
	// explain is told of a pipeline that has failed. Hung up means that the server is well, and closed the connection.
	explain(ctx context.Context, failure error) (hungUp bool, _ error)
}

func (s *server) room(ctx context.Context) (room, error) {
	now, err := patiently(ctx, s.check)
	limit := now.number("Memory", "maxmemory")
	if err != nil || limit == 0 {
		return room{s.mostBytes, math.MaxInt64}, err
	}
	// A reply can take up to twice its size, since memory comes in blocks.
	free := (limit - now.number("Memory", "used_memory") + now.number("Memory", "mem_not_counted_for_evict") - spareBytes) / 2
	left := room{min(max(free/2, leastBytes), s.mostBytes), free}
	if now["Memory"]["maxmemory_policy"] == "noeviction" {
		left.forOne = math.MaxInt64
	} else if free < leastBytes {
		return left, errNoRoom
	}
	return left, nil
}

// explain asks for less from then on, if the server may have closed the connection for too many unread replies.
func (s *server) explain(ctx context.Context, failure error) (hungUp bool, _ error) {
	_, err := s.checkWhole(ctx)
	if errors.Is(err, errSourceChanged) {
		return false, err
	}
	hungUp = err == nil && isHangUp(failure)
	if hungUp {
		s.mostBytes = max(s.mostBytes/2, leastBytes)
		failure = fmt.Errorf("%w; see the server's client-output-buffer-limit", failure)
	}
	return hungUp, failure
}

func isHangUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
