package host

import (
	"fmt"
	"syscall"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/shell/monitor"
	"github.com/quayside/tidemark/internal/shell/server"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
)

const (
	// advisedDescriptors gives every use its full share, and keeps the 19,000 tables of a 300 GB store open.
	advisedDescriptors = 65536
	// mostDescriptors stands in for a limit that is larger, or is none.
	mostDescriptors = 1 << 20
	// descriptorsPerPeer is a connection each way, and one for a question, a lookup or the console.
	descriptorsPerPeer = 3
	// leastSpare covers the ports, the pollers, the stores' logs, and tables that are in use though not in a cache.
	leastSpare = 128
	// leastClients is the fewest worth starting for. It is no less than maxApologies.
	leastClients = 128
	// mostLogFiles is far more than the log store has, since checkpoints keep it short.
	mostLogFiles = 1000
)

// descriptorBudget shares out the process's limit on open files. Each use is held to its share,
// so that callers, however many, can never leave a store unable to open a file.
type descriptorBudget struct {
	spare         int
	peers         int
	peerStrangers int // handshakes at the peer port
	adminCallers  int
	clients       int
	logFiles      int
	stateFiles    int
}

// shareDescriptors gives each use a fraction of the limit, up to all that it can want. The state store
// gets the rest: with too few it still works, but opens a table again for most reads.
func shareDescriptors(limit, nodes int) (descriptorBudget, error) {
	budget := descriptorBudget{
		spare: max(leastSpare, limit/32),
		// Nodes can be added without a restart.
		peers:         max(descriptorsPerPeer*nodes, min(limit/16, descriptorsPerPeer*topology.MostNodes)),
		peerStrangers: min(max(nodes, limit/16), transport.MostStrangers),
		adminCallers:  min(limit/32, monitor.MostCallers),
		logFiles:      min(max(pebblestore.LeastOpenFiles, limit/32), mostLogFiles),
	}
	left := limit - budget.total()
	budget.clients = min(left*3/4, server.MostConnections)
	budget.stateFiles = left - budget.clients
	if budget.clients < leastClients || budget.stateFiles < pebblestore.LeastOpenFiles {
		return descriptorBudget{}, fmt.Errorf("this process may open only %d files, which is too few in a cluster of "+
			"%d nodes; raise the hard limit to %d, with `ulimit -n` or LimitNOFILE", limit, nodes, advisedDescriptors)
	}
	return budget, nil
}

// withLanes takes from the clients' share what lanes need beyond the peers'. Each of a shard's other holders may call
// from a lane of its own, however few this node has.
func (b descriptorBudget) withLanes(nodes, heldShards, lanes int) descriptorBudget {
	const otherHolders = hlc.Regions*topology.CopiesPerRegion - 1
	const perReactor = 3
	needed := descriptorsPerPeer*nodes + otherHolders*min(heldShards, node.MostLanes) + (otherHolders+perReactor)*lanes
	taken := min(max(needed-b.peers, 0), b.clients-leastClients)
	b.peers += taken
	b.clients -= taken
	return b
}

func (b descriptorBudget) total() int {
	return b.spare + b.peers + b.peerStrangers + b.adminCallers + b.clients + b.logFiles + b.stateFiles
}

// clientLimits counts clients that have not logged in among the clients.
func (b descriptorBudget) clientLimits() server.Limits {
	return server.Limits{Connections: b.clients, Strangers: min(b.clients/2, server.MostStrangers)}
}

// budgetDescriptors goes by the soft limit, which Go has already raised to the hard one.
func (h *host) budgetDescriptors() error {
	var limits syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits)
	if err != nil {
		return fmt.Errorf("cannot read the limit on open files: %w", err)
	}
	limit := int(min(limits.Cur, mostDescriptors))
	h.descriptors, err = shareDescriptors(limit, len(h.Config.Nodes))
	if err == nil && h.descriptors.clients < server.MostConnections {
		h.Logger.Warn("the limit on open files is low, so this node takes fewer clients and keeps fewer tables open",
			"limit", limit, "advised", advisedDescriptors,
			"clients", h.descriptors.clients, "tables", h.descriptors.stateFiles)
	}
	return err
}
