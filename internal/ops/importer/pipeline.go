package importer

import (
	"context"
	"strings"

	"github.com/redis/go-redis/v9"
)

// mostHangUps is how often a server may close the connection on one command, before that counts as its reply.
const mostHangUps = 3

// send repeats reads until each has a reply, or an error that is its key's fault.
// They go in one pipeline, which is halved whenever the server closes the connection.
func (f *fetcher) send(ctx context.Context, commands ...redis.Cmder) error {
	for most := len(commands); len(commands) > 0; {
		hangUps := 0
		err := persist(ctx, func() (bool, error) {
			most = min(most, len(commands))
			via := f.standIn.current()
			err := f.sendOnce(ctx, via, commands[:most])
			if worthRepeating(err) {
				f.standIn.replace(ctx, via)
			}
			if err == nil || f.limits == nil {
				return worthRepeating(err), err
			}
			hungUp, err := f.limits.explain(ctx, err)
			if hungUp && most > 1 {
				most /= 2
			} else if hungUp {
				hangUps++
			}
			if hangUps == mostHangUps {
				commands[0].SetErr(err)
				return false, nil
			}
			return worthRepeating(err), err
		})
		if err != nil {
			return err
		}
		commands = commands[most:]
	}
	return nil
}

func (f *fetcher) sendOnce(ctx context.Context, via *redis.Client, commands []redis.Cmder) error {
	pipeline := f.server.Pipeline()
	if via != nil {
		pipeline = via.Pipeline()
	}
	for _, each := range commands {
		each.SetErr(nil)
		_ = pipeline.Process(ctx, each) // it only queues
	}
	_, err := pipeline.Exec(ctx)
	for index := 0; index < len(commands) && isAnswer(err); index++ {
		err = commands[index].Err()
	}
	if isAnswer(err) {
		return nil
	}
	return err
}

func isAnswer(err error) bool { return err == nil || err == redis.Nil || faultsKey(classOf(err)) }

func classOf(err error) string {
	class, _, _ := strings.Cut(err.Error(), " ")
	return class
}
