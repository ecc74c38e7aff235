package faults_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	threads, turns = 200, 20
	// stuckTimeout is how long the test may take before it counts as stuck.
	stuckTimeout = 2 * time.Minute
)

// While ap is cut off, us and eu take turns in many threads. Readers on each of ap's machines then race
// the core as it reveals the backlog, and must always find a thread's first turns with none missing.
func TestARegionThatCatchesUpShowsNoReplyWithoutItsQuestion(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), stuckTimeout)
	defer cancel()
	nodes, err := cluster.Nodes()
	if err != nil {
		t.Fatal(err)
	}
	regions := map[string][]*pipeline{}
	for _, node := range nodes {
		regions[node.Region] = append(regions[node.Region], dialPipeline(ctx, t, node.Addr))
	}
	if err := cluster.Fault(ctx, "cut", "ap"); err != nil {
		t.Fatal(err)
	}
	if err := converse(regions["us"][0], regions["eu"][0]); err != nil {
		t.Fatal(err)
	}

	var work errgroup.Group
	for _, reader := range regions["ap"] {
		work.Go(reader.watchThreads)
	}
	work.Go(func() error { return cluster.Fault(ctx, "heal") })
	if err := work.Wait(); err != nil {
		t.Fatal(err)
	}
}

// converse writes each turn with the token of the one before. A turn that fails is repeated under its id.
func converse(speakers ...*pipeline) error {
	tokens := slices.Repeat([]string{"-"}, threads)
	for turn := 0; turn < turns; {
		number := strconv.Itoa(turn)
		replies, err := speakers[turn%len(speakers)].send(0, threads, func(thread int) []string {
			return []string{"CAUSAL", tokens[thread], "ONCE", number, "XADD", threadKey(thread), "*", "turn", number}
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(replies, failed) {
			continue
		}
		for thread, reply := range replies {
			tokens[thread] = reply.Elements[1].String()
		}
		turn++
	}
	return nil
}

// watchThreads reads the threads round and round, until it has found them all complete.
func (p *pipeline) watchThreads() error {
	const batch = 20
	complete := map[int]bool{}
	for first := 0; len(complete) < threads; first = (first + batch) % threads {
		replies, err := p.send(first, first+batch, func(thread int) []string {
			return []string{"CAUSAL", "-", "XRANGE", threadKey(thread), "-", "+"}
		})
		if err != nil {
			return err
		}
		for index, reply := range replies {
			if failed(reply) {
				continue
			}
			shown := turnsIn(reply.Elements[0])
			for place, turn := range shown {
				if turn != strconv.Itoa(place) {
					return fmt.Errorf("%s shows the turns %v", threadKey(first+index), shown)
				}
			}
			if len(shown) == turns {
				complete[first+index] = true
			}
		}
	}
	return nil
}

func threadKey(thread int) string { return fmt.Sprint("thread:", thread) }

func failed(reply resp.Value) bool { return reply.Kind == resp.Error }

func turnsIn(entries resp.Value) (shown []string) {
	for _, entry := range entries.Elements {
		shown = append(shown, entry.Elements[1].Elements[1].String())
	}
	return shown
}

// A pipeline is a connection that sends many commands before it reads their replies.
type pipeline struct {
	socket  net.Conn
	replies *resp.Reader
}

func dialPipeline(ctx context.Context, t *testing.T, address string) *pipeline {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	return &pipeline{socket, resp.NewReader(socket)}
}

// send makes one request for each thread from first up to end.
func (p *pipeline) send(first, end int, request func(thread int) []string) (replies []resp.Value, err error) {
	var encoded []byte
	for thread := first; thread < end; thread++ {
		encoded = resp.AppendCommand(encoded, request(thread)...)
	}
	if _, err := p.socket.Write(encoded); err != nil {
		return nil, err
	}
	for range end - first {
		reply, err := p.replies.Read()
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}
