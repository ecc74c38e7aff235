package backup

import (
	"context"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// keepAliveInterval lets several in a row be lost before a node gives up on a session.
const keepAliveInterval = service.AbandonAfter / 6

// keepAlives tell the nodes that this process still wants its sessions. They run beside the work, since any step of
// that may take minutes: a sync, a write to a pipe that nobody reads, or the wait for another shard.
// They end with the process, so a node still frees what a dead one held. The zero value has none.
type keepAlives struct {
	mutex sync.Mutex
	stops map[topology.ShardID]context.CancelFunc
}

// start calls renew at every interval until stop, in place of any earlier one for the shard.
func (k *keepAlives) start(shard topology.ShardID, renew func(context.Context)) {
	k.stop(shard)
	ctx, cancel := context.WithCancel(context.Background())
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.stops == nil {
		k.stops = map[topology.ShardID]context.CancelFunc{}
	}
	k.stops[shard] = cancel
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(keepAliveInterval):
				renew(ctx)
			}
		}
	}()
}

func (k *keepAlives) stop(shard topology.ShardID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if cancel := k.stops[shard]; cancel != nil {
		cancel()
		delete(k.stops, shard)
	}
}

// keepAlive renews a shard's session, at the node that has it now, until releaseShard.
func (a *attempt) keepAlive(shard topology.ShardID) {
	address := a.layout.Nodes[a.frozen[shard]].ClientAddress
	a.keepAlives.start(shard, func(ctx context.Context) {
		// To look up nothing renews a session. If that is lost, the work's next step finds out.
		_, _ = a.send(ctx, address, service.LookUp, service.Message{Shard: shard, Session: a.session})
	})
}
