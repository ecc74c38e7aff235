package host

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/shell/transport"
)

// copyQuestion asks a removed node what it has of a log. No frame passes, so all that such a node can do is make a recovery wait.
type copyQuestion struct {
	Cluster string         `json:"cluster"`
	Log     *peers.Address `json:"copy_of"`
}

// askRemoved implements node.Config.AskRemoved. The transport's timeouts bound it.
func (h *host) askRemoved(machine topology.NodeID, log peers.Address, done func(*recovery.Copy)) {
	go func() {
		layout := h.layout.Load()
		asked := layout.Nodes[machine]
		question, _ := json.Marshal(copyQuestion{h.keeper.Current().ID, &log}) // plain data cannot fail
		var theirs *recovery.Copy
		reply, err := transport.Ask(context.Background(), h.dialReachable(layout), asked.Name, asked.PeerAddress, question)
		if err != nil || json.Unmarshal(reply.Answer, &theirs) != nil {
			theirs = nil
		}
		done(theirs)
	}()
}

var errNotInCluster = errors.New("it is not running in that cluster")

// answer implements transport.Config.Answer.
func (h *host) answer(asker certificate.Holder, encoded json.RawMessage) (json.RawMessage, error) {
	var asked copyQuestion
	if json.Unmarshal(encoded, &asked) != nil || asked.Log == nil {
		return h.keeper.Answer(asker, encoded)
	}
	var held recovery.Copy
	if _, isNode := asker.NodeName(); !isNode && asker != certificate.Unchecked {
		return nil, errors.New("only a node may ask that")
	}
	if !h.coreRuns() || asked.Cluster != h.keeper.Current().ID {
		return nil, errNotInCluster
	}
	l := h.laneOf(asked.Log.Shard)
	if !l.loop.run(func() { held = l.core.CopyOf(*asked.Log) }) {
		return nil, errNotInCluster
	}
	return json.Marshal(held)
}
