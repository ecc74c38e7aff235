package host

import (
	"errors"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// top answers TIDEMARK TOP. It needs no lane, so a node that has stalled still tells what it was asked for.
func (h *host) top() (string, error) {
	return encode(h.sampler.Report(time.Since(h.loop.origin), h.layout.Load()))
}

// slept returns how far the core's clock is ahead of the server's.
func (h *host) slept() time.Duration { return h.loop.sleep.latest.Load().slept }

// noteServed is given each request that a lane has served for another node.
func (h *host) noteServed(from topology.NodeID, request *command.Request, failure *command.Error) {
	took := request.Timeline.Last - request.Timeline.First
	now := request.Timeline.Last - h.slept()
	if took < sampler.SlowAfter || !h.sampler.MayKeep(request, from, took, now) {
		return
	}
	h.sampler.NoteSlow(&sampler.Finished{
		Level: request.Level, Operation: request.Operation, Name: request.Operation.Name(), Key: request.Key, Keys: 1,
		User: request.User, Error: failure, From: from, Took: took, Timeline: request.Timeline,
	}, now)
}

// sizes answers TIDEMARK SIZES. It is no part of STATUS because it reads the disk, which may hang.
func (h *host) sizes() (string, error) {
	free := h.sizing.TryLock()
	if !free {
		return "", errors.New("this node is measuring its shards already; try again")
	}
	defer h.sizing.Unlock()
	sizes := admin.Sizes{}
	for _, replica := range h.report().Replicas {
		sizes[replica.Shard] = admin.ShardSize{
			RegionalBytes: h.state.SpanBytes(disk.Prefixed(replica.Regional.Prefix)),
			StrongBytes:   h.state.SpanBytes(disk.Prefixed(replica.Strong.Prefix)),
		}
	}
	return encode(sizes)
}
