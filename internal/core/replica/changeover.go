package replica

import (
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/table"
)

// offerChangeover ends a leader's preamble, given its log's table. No node of this release runs beside one at version.Third,
// so while the map still names that version, every write of it is in the past.
func offerChangeover(w *wire.Writer, host *Host, keys *table.Table) {
	if host.Cluster.Gate.Active == version.Third && host.Peers.Version() == version.Fourth && !keys.Changeover().Dated() {
		table.ChangeoverAt(host.Clock).AppendFooter(w)
	}
}
