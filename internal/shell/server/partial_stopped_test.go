package server

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

func keyOfShard(shard topology.ShardID) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint("k", number); topology.ShardOf([]byte(key), 2) == shard {
			return key
		}
	}
}

// The backend would serve these, as a replica does that has been parted from the other two.
func TestAPartialCallIsRefusedOnAShardThatTheSurveyDidWithout(t *testing.T) {
	o := startOutage(t, true)
	o.survey.Store(&command.Response{Error: command.ErrShardStopped})
	working, stopped := keyOfShard(0), keyOfShard(1)
	o.gives("CAUSAL", 50, "PARTIAL GET "+working, "[10 ", 2)
	o.gives("CAUSAL", 50, "PARTIAL GET "+stopped, "(error) NOQUORUM no replica", 0)
	o.gives("CAUSAL", 50, "PARTIAL MGET "+working+" "+stopped, "(error) NOQUORUM no replica", 0)
	o.gives("CAUSAL", 10, "PARTIAL GET "+stopped, "[10 ", 1)
}
