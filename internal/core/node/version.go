package node

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// A request's LeastVersion is the only gate on what it means: below that it is refused, before it has done anything.
// Elsewhere the version may choose how a request is served, but only among ways that give the same guarantee.

// knownActive may be called outside the core. It can be wrongly false, until checkVersion has seen a request that needs
// the version.
func (n *Node) knownActive(number version.Number) bool {
	return number <= version.Oldest || uint64(number) <= n.shared.shownVersion.Load()
}

// checkVersion refuses a command that some node may not know yet.
func (n *Node) checkVersion(request *command.Request) *command.Error {
	needed := request.LeastVersion()
	if needed <= version.Oldest {
		return nil
	}
	if needed > n.Peers.Version() {
		return command.Errorf(command.Invalid, "this command needs version %d, which is not active yet; "+
			"run `tidemark upgrade` once every node has this release", needed)
	}
	raise(&n.shared.shownVersion, uint64(n.Peers.Version()))
	return nil
}
