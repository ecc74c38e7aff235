package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/sys/hedge"
)

const (
	// pingInterval is how often a node that has yet to reply is asked whether it is there.
	pingInterval = time.Second
	// headStart is how long one member is asked alone, before the next is asked beside it.
	headStart = 200 * time.Millisecond
)

var errSilent = errors.New("it does not answer")

// call is for a single command.
func call(ctx context.Context, address string, words ...string) (resp.Value, error) {
	return new(connections).callWatched(ctx, address, words...)
}

// callWatched gives a command all the time that its waits may take, but only while its node shows that it is running.
// A paused or cut-off node would otherwise take most of a step's patience, and so would each of the next two.
func (c *connections) callWatched(ctx context.Context, address string, words ...string) (resp.Value, error) {
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(awaitSilence(watched, address)) }()
	reply, err := c.call(watched, 3*service.StepTimeout, address, words...)
	if err != nil && watched.Err() != nil && ctx.Err() == nil {
		err = context.Cause(watched)
	}
	return reply, err
}

func awaitSilence(ctx context.Context, address string) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pingInterval):
		}
		_, err := admin.Call(ctx, address, "PING")
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: %w", errSilent, err)
		}
	}
}

// firstLayout asks the members in order, but lets none that is silent hold up the rest.
func firstLayout(ctx context.Context, members []admin.Member) (service.Message, error) {
	attempt := func(ctx context.Context, member admin.Member) (service.Message, error) {
		reply, err := (&Cluster{Call: call}).send(ctx, member.Address, service.Layout, service.Message{})
		if err != nil {
			return reply, fmt.Errorf("%s: %w", member.Name, err)
		}
		return reply, nil
	}
	return hedge.First(ctx, members, headStart, attempt, func(service.Message) {})
}
