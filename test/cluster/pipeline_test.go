package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
)

// pipelineOn is sendPipeline on a new connection.
func pipelineOn(address, verb string, numbers []int) (replies []string) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return nil
	}
	defer socket.Close()
	return sendPipeline(socket, verb, numbers)
}

// sendPipeline sends a bare command for each of some numbered keys, and returns the replies that came.
// Keys share a tag, and so a shard, in eights.
func sendPipeline(socket net.Conn, verb string, numbers []int) (replies []string) {
	socket.SetDeadline(time.Now().Add(time.Minute))
	var commands []byte
	for _, number := range numbers {
		commands = resp.AppendCommand(commands, verb, fmt.Sprintf("{%d}%d", number/8, number))
	}
	socket.Write(commands) // a failure shows as missing replies
	reader := resp.NewReader(socket)
	for range numbers {
		reply, err := reader.Read()
		if err != nil {
			break
		}
		replies = append(replies, reply.String())
	}
	return replies
}

func countFrom(first, step, count int) (numbers []int) {
	for index := range count {
		numbers = append(numbers, first+step*index)
	}
	return numbers
}

func TestPipelinedWritesKeepTheirOrderEverywhereWhileMachinesFail(t *testing.T) {
	t.Parallel()
	const depth = 48
	cluster := devtest.Start(t, dev.Options{})
	nodes, err := cluster.Nodes()
	must(t, err)
	// Only one connection's writes have an order: a new one would start with no token.
	writer, err := net.Dial("tcp", nodes[0].Addr)
	must(t, err)
	defer writer.Close()
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()

	var told []string // by the number of the write
	var written, crossings atomic.Int64
	clients.Go(func() {
		for ctx.Err() == nil {
			replies := sendPipeline(writer, "INCR", countFrom(len(told), 1, depth))
			if len(replies) < depth {
				t.Errorf("a node that stayed up gave only %d replies", len(replies))
				return
			}
			told = append(told, replies...)
			written.Store(int64(len(told)))
		}
	})
	var missed sync.Map // the numbers of the keys that were found missing after a later one had been seen
	for _, node := range []int{1, 2, 3, 6} {
		clients.Go(func() {
			for newest := depth; ctx.Err() == nil; time.Sleep(rand.N(4 * time.Millisecond)) {
				numbers := countFrom(newest, -1, 2*depth)
				sawLater := false
				for index, reply := range pipelineOn(nodes[node].Addr, "GET", numbers) {
					if reply == "(nil)" && sawLater {
						missed.Store(numbers[index], nodes[node].Name)
					}
					if reply == "1" && !sawLater {
						sawLater = true
						newest = numbers[index] + depth // which keeps the reader where writes are arriving
						crossings.Add(int64(min(index, 1)))
					}
				}
				if !sawLater || rand.N(16) == 0 {
					newest = int(written.Load())
				}
			}
		})
	}

	for _, fault := range []string{"kill us-2", "start us-2", "isolate us-3", "heal", "pause us-2 700ms"} {
		must(t, cluster.Fault(ctx, strings.Fields(fault)...))
		goal := written.Load() + 15*depth
		eventually(t, func() error {
			if written.Load() < goal {
				return fmt.Errorf("writes have stopped after %q", fault)
			}
			return nil
		})
		if fault == "start us-2" || fault == "heal" {
			awaitStatus(t, "--dir", cluster.Dir(), healthy)
		}
	}
	stop()
	clients.Wait()

	var held []string
	for len(held) < len(told) {
		replies := pipelineOn(nodes[0].Addr, "GET", countFrom(len(held), 1, depth))
		if len(replies) < depth {
			t.Fatalf("only %d of the last reads were answered", len(replies))
		}
		held = append(held, replies...)
	}
	for number, reply := range told {
		reader, wasMissed := missed.Load(number)
		switch {
		case reply == "1" && wasMissed:
			t.Fatalf("a reader at %s saw a later write, and then missed write %d", reader, number)
		case reply == "1" && held[number] == "1":
		case strings.HasPrefix(reply, "(error) UNKNOWN") && held[number] == "1":
		case strings.HasPrefix(reply, "(error)") && held[number] == "(nil)":
		default:
			t.Fatalf("write %d got %s, and its key holds %s", number, reply, held[number])
		}
	}
	t.Logf("%d writes; %d pipelines of reads met the newest", len(told), crossings.Load())
	if crossings.Load() == 0 {
		t.Error("no reader came upon writes as they arrived")
	}
}
