package node_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// expectSaneClocks fails if any clock or frontier has run ahead, or if the cluster no longer works.
func (c *cluster) expectSaneClocks() {
	c.run(time.Second)
	limit := hlc.At(c.time().Wall.Add(time.Minute))
	for id, member := range c.nodes {
		latest := max(member.Clock.Now(), member.Frontier.Wanted(), member.Frontier.Frontier().Latest())
		if latest > limit {
			c.Fatalf("node %d has come to the timestamp %d", id, latest)
		}
	}
	c.work()
}

func TestAFrameWithAnImpossibleTimestampHarmsNothing(t *testing.T) {
	const neighbour, foreigner, batchMessage = 1, 2, 2
	for _, stamp := range []hlc.Timestamp{math.MaxInt64, math.MaxUint64} {
		for where, send := range map[string]func(*cluster){
			"the sender's clock": func(c *cluster) {
				c.tap = func(sent frame) {
					present := binary.BigEndian.AppendUint64(nil, uint64(hlc.At(c.time().Wall)))
					if wall := bytes.Index(sent.bytes, present); wall >= 0 {
						binary.BigEndian.PutUint64(sent.bytes[wall+len(present):], uint64(stamp))
					}
				}
				c.run(100 * time.Millisecond)
				c.tap = func(frame) {}
			},
			"a stream's closed time": func(c *cluster) {
				c.nodes[foreigner].Peers.Send(0, peers.Address{Channel: peers.Stream}, func(w *wire.Writer) {
					w.Byte(batchMessage)
					regional.Batch{Origin: 1, Closed: stamp}.Encode(w)
				})
			},
			"the frontier": func(c *cluster) {
				c.nodes[neighbour].Peers.Send(0, peers.Address{Channel: peers.Frontier}, func(w *wire.Writer) {
					w.Vector(hlc.Vector{0, stamp, stamp})
					w.Raw(make([]byte, 80))
				})
			},
		} {
			t.Run(where, func(t *testing.T) {
				c := newCluster(t)
				c.work()
				send(c)
				c.expectSaneClocks()
			})
		}
	}
}
