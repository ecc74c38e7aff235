package node_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

// A cluster has two nodes in each region, one shard, no delays, and always runs the same way.
type cluster struct {
	testing.TB
	nodes    []*node.Node
	stores   []*memory.Store
	now      time.Duration
	inFlight []frame
	tap      func(frame)
}

type frame struct {
	to    topology.NodeID
	bytes []byte
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{TB: t, tap: func(frame) {}}
	machines := []topology.Node{{Region: 0}, {Region: 0}, {Region: 1}, {Region: 1}, {Region: 2}, {Region: 2}}
	layout, limits := topology.New([...]string{"us", "eu", "ap"}, 0, machines, 1), node.DefaultLimits()
	limits.CacheBytes = 1 << 10
	for id := range machines {
		log, state := memory.New(), memory.New()
		started, err := node.New(node.Config{
			Self: topology.NodeID(id), Map: layout, Log: log, State: state, Limits: limits, DigestKey: keyed.Key{1},
			Send: func(to topology.NodeID, _ peers.Connection, bytes []byte) {
				c.inFlight = append(c.inFlight, frame{to, slices.Clone(bytes)})
			},
			Random: rand.New(rand.NewPCG(uint64(id), 0)), Logger: slog.New(slog.DiscardHandler),
		}, c.time())
		if err != nil {
			t.Fatal(err)
		}
		c.nodes, c.stores = append(c.nodes, started), append(c.stores, log, state)
	}
	return c
}

func (c *cluster) time() node.Time {
	return node.Time{Monotonic: c.now, Wall: time.Unix(2e9, 0).Add(c.now)}
}

func (c *cluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.now += 5 * time.Millisecond
		for _, member := range c.nodes {
			member.SetTime(c.time())
			member.Flush()
		}
		for _, store := range c.stores {
			store.Sync(store.Unsynced())
		}
		for ; len(c.inFlight) > 0; c.inFlight = c.inFlight[1:] {
			next := c.inFlight[0]
			c.tap(next)
			_ = c.nodes[next.to].Receive(next.bytes) // it may refuse, but not panic
		}
	}
}

// work founds the cluster and takes it through each kind of request.
func (c *cluster) work() {
	c.run(400 * time.Millisecond)
	var past command.Past
	for index, text := range []string{"HSET k f v", "HINCRBY k n 1", "HGETALL k", "HLEN k"} {
		parsed, _ := command.Parse(bytes.Fields([]byte(text)))
		request := &command.Request{Command: parsed, Level: command.Causal + command.Level(index%2), Past: past, Timeout: time.Second}
		var response *command.Response
		c.nodes[2*index%len(c.nodes)+1].Serve(request, func(answer command.Response) { response = &answer })
		for response == nil {
			c.run(time.Millisecond)
		}
		if past = response.Past; response.Error != nil {
			c.Fatalf("%s: %v", text, response.Error)
		}
	}
}

// realFrames returns a frame of each size that a working cluster sends.
func realFrames(t testing.TB) (frames []frame) {
	c := newCluster(t)
	c.tap = func(sent frame) {
		if !slices.ContainsFunc(frames, func(kept frame) bool { return len(kept.bytes) == len(sent.bytes) }) {
			frames = append(frames, frame{sent.to, bytes.Clone(sent.bytes)})
		}
	}
	c.work()
	return frames
}

// receive gives a frame to a node that has yet to join its groups. It decodes
// every message but trusts few, so one that is well formed and false does no harm.
func receive(t testing.TB, sent frame) {
	c := newCluster(t)
	sent.to %= topology.NodeID(len(c.nodes))
	c.inFlight = append(c.inFlight, sent)
	c.run(10 * time.Millisecond)
}

func FuzzFrame(f *testing.F) {
	for _, sent := range realFrames(f) {
		f.Add(uint16(sent.to), sent.bytes)
	}
	f.Fuzz(func(t *testing.T, to uint16, sent []byte) { receive(t, frame{topology.NodeID(to), bytes.Clone(sent)}) })
}

func TestNoDamagedBytePanics(t *testing.T) {
	t.Parallel()
	for _, sent := range realFrames(t) {
		t.Run(fmt.Sprint(len(sent.bytes), " bytes"), func(t *testing.T) {
			t.Parallel()
			for index := range sent.bytes {
				damaged := bytes.Clone(sent.bytes)
				damaged[index] ^= 0xff
				receive(t, frame{sent.to, damaged})
			}
		})
	}
}

// FuzzMessage puts any bytes in a sound frame, for a leader at work.
func FuzzMessage(f *testing.F) {
	const neighbour, foreigner, batchMessage = 1, 2, 2
	for channel := range peers.Frontier + 2 {
		for kind := range byte(13) {
			f.Add(neighbour+kind%2, uint8(channel), uint16(0), append([]byte{kind}, make([]byte, 80)...))
		}
	}
	// Records that reached the log unread would stop every replica, at every start.
	poisoned := wire.Writer{Bytes: []byte{batchMessage}}
	regional.Batch{Origin: 1, Closed: hlc.At(time.Unix(2e9+60, 0)), Records: []byte{9}}.Encode(&poisoned)
	f.Add(uint8(foreigner), uint8(peers.Stream), uint16(0), poisoned.Bytes)

	f.Fuzz(func(t *testing.T, from, channel uint8, shard uint16, body []byte) {
		c := newCluster(t)
		c.work()
		address := peers.Address{Channel: peers.Channel(channel), Shard: topology.ShardID(shard)}
		c.nodes[min(max(from, neighbour), foreigner)].Peers.Send(0, address, func(w *wire.Writer) { w.Raw(body) })
		c.run(100 * time.Millisecond)
	})
}
