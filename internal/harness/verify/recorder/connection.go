package recorder

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/security/login"
)

const (
	dialTimeout = time.Second
	// patience is how long past its timeout a reply is awaited. It exceeds the
	// checker's slack, so that a node that never answers is seen to be late.
	patience = check.TimeoutSlack + time.Second
)

var errUnsent = errors.New(history.Unsent)

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// connections holds one caller's connections, by address. They never retry or
// reroute, so that one attempt is one line of the history.
type connections struct {
	login login.Login
	open  map[string]connection
}

func (r *Recorder) newConnections() connections { return connections{r.login, map[string]connection{}} }

func (c connections) close() {
	for _, open := range c.open {
		open.Close()
	}
}

func (c connections) drop(address string) {
	if open, found := c.open[address]; found {
		open.Close()
		delete(c.open, address)
	}
}

// call sends one command and reads its reply.
func (c connections) call(address string, timeout time.Duration, words ...string) (history.Reply, error) {
	return c.pipeline(address, timeout, words)
}

// pipeline sends some commands together, and returns the last one's reply.
func (c connections) pipeline(address string, timeout time.Duration, commands ...[]string) (history.Reply, error) {
	if _, open := c.open[address]; !open {
		ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
		defer cancel()
		socket, err := c.login.Dial(ctx, address)
		if err != nil {
			return history.Reply{}, fmt.Errorf("%w %w", errUnsent, err)
		}
		c.open[address] = connection{socket, bufio.NewReader(socket)}
	}
	reply, err := c.open[address].exchange(timeout, commands)
	if err != nil {
		c.drop(address)
	}
	return reply, err
}

func (c connection) exchange(timeout time.Duration, commands [][]string) (reply history.Reply, err error) {
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return history.Reply{}, err
	}
	var encoded []byte
	for _, words := range commands {
		encoded = append(encoded, history.Array(words...).Encode()...)
	}
	_, err = c.Write(encoded)
	for count := 0; count < len(commands) && err == nil; count++ {
		reply, err = history.ReadReply(c.reader)
	}
	return reply, err
}

// perform sends an operation, and returns its outcome and new token.
func (c connections) perform(address string, operation history.Operation, tokens []string) (history.Outcome, string) {
	return outcomeOf(c.call(address, operation.Timeout+patience, append(prefixOf(operation, tokens), operation.Words...)...))
}

// prefixOf returns an operation's level, token and options.
func prefixOf(operation history.Operation, tokens []string) []string {
	words := []string{operation.Level.String(), "-"}
	if len(tokens) > 0 {
		words[1] = strings.Join(tokens, ",")
	}
	if operation.Once != "" {
		words = append(words, "ONCE", operation.Once)
	}
	if operation.Fresh != 0 {
		words = append(words, "FRESH", strconv.FormatInt(operation.Fresh.Milliseconds(), 10))
	}
	return append(words, "TIMEOUT", strconv.FormatInt(operation.Timeout.Milliseconds(), 10))
}

// outcomeOf takes apart the reply to a request that named a level.
func outcomeOf(reply history.Reply, err error) (history.Outcome, string) {
	switch {
	case errors.Is(err, errUnsent):
		return history.Outcome{Error: err.Error()}, ""
	case err != nil:
		return history.Outcome{Error: history.Lost + " " + err.Error()}, ""
	case reply.Kind == '-' && reply.Text != "":
		return history.Outcome{Error: reply.Text}, ""
	case len(reply.Items) != 2:
		return history.Outcome{Error: fmt.Sprintf("MALFORMED %q is not a reply and a token", reply.Encode())}, ""
	}
	token := reply.Items[1].Text
	return history.Outcome{Reply: reply.Items[0].Encode(), TokenLength: len(token)}, token
}
