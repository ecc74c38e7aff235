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
	// Unlisted means that the asker's map has never had the node, which may then not have joined any cluster.
	Unlisted bool `json:"unlisted,omitempty"`
}

// askRemoved implements node.Config.AskRemoved. The transport's timeouts bound it.
func (h *host) askRemoved(machine topology.NodeID, log peers.Address, done func(*recovery.Copy)) {
	go func() {
		asked := h.layout.Load().Nodes[machine]
		done(h.askForCopy(asked.Name, asked.PeerAddress, copyQuestion{Log: &log}))
	}()
}

// askForCopy returns nil if there is no answer.
func (h *host) askForCopy(name, address string, question copyQuestion) (theirs *recovery.Copy) {
	question.Cluster = h.keeper.Current().ID
	encoded, _ := json.Marshal(question) // plain data cannot fail
	reply, err := transport.Ask(context.Background(), h.dialReachable(h.layout.Load()), name, address, encoded)
	if err != nil || json.Unmarshal(reply.Answer, &theirs) != nil {
		return nil
	}
	return theirs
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
	if own := h.keeper.Current(); asked.Unlisted && (own == nil || own.ID != asked.Cluster) {
		return json.Marshal(held)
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
