package node

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/status"
)

// DrainWrites calls done once every write that this node has so far submitted to a
// regional log has been applied here, or never will be. It says how far each
// replica had then come, or else why one could not tell in time.
func (n *Node) DrainWrites(timeout time.Duration, done func([]status.Progress, error)) {
	var replicas []status.Progress
	var failure error
	waiting := len(n.held)
	if waiting == 0 {
		done(nil, nil)
	}
	for _, held := range n.held {
		held.DrainWrites(n.begin(&command.Request{Timeout: timeout}, nil, func(response command.Response) {
			if response.Error != nil {
				failure = response.Error
			}
			replicas = append(replicas, held.Progress())
			if waiting--; waiting == 0 {
				done(replicas, failure)
			}
		}))
	}
}
