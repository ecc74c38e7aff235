package evaluate

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Doubtful returns a key's deadline if the wall clocks have passed it and the log's leader cannot be sure of that, or zero.
// A write must then wait, as a read does. It would otherwise add to the old life of the key, and go with that at the first witness.
func Doubtful(record *table.Record, leader hlc.Reading, log version.Number) hlc.Timestamp {
	if leader.Sure || log < version.Sixth {
		return 0
	}
	return Premature(record, command.Lifetime{}, leader.Apparent(), leader.Earliest)
}
