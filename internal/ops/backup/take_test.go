package backup

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

func TestABackupDoesNotReadARegionThatAwaitsRepair(t *testing.T) {
	for name, test := range map[string]struct {
		marks   lineages // us, eu and ap, each of us, eu and ap
		options Options
		reads   bool
	}{
		"the others have not heard that us restarted": {marks: lineages{{{Epoch: 9}}, {{Epoch: 9}}, {{Epoch: 1}}}},
		"eu has writes that us lost":                  {marks: lineages{1: {{Strays: 1}}}, options: Options{Without: "ap"}},
		"eu has them, and is read":                    {marks: lineages{1: {{Strays: 1}}}, options: Options{Region: "eu"}, reads: true},
		"us restarted while ap was down":              {marks: lineages{{{Epoch: 9}}, {{Epoch: 9}}}, options: Options{Without: "ap"}, reads: true},
		"only eu heard that ap restarted":             {marks: lineages{1: {2: {Epoch: 9}}}, options: Options{Without: "ap"}, reads: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			c := &Cluster{Progress: t.Logf}
			c.layout.Regions = [...]string{"us", "eu", "ap"}
			c.layout.Shards = make([]topology.Shard, 1)
			for region := range c.layout.Regions {
				c.layout.Nodes = append(c.layout.Nodes, topology.Node{ClientAddress: strconv.Itoa(region)})
				c.layout.Shards[0].Rosters[region] = []topology.NodeID{topology.NodeID(region)}
			}
			c.Call = func(_ context.Context, address string, words ...string) (_ resp.Value, err error) {
				var reply service.Message
				if region, _ := strconv.Atoi(address); service.Verb(words[2]) == service.Mark {
					reply.Data, err = json.Marshal(test.marks[region])
				}
				return resp.Value{Bytes: []byte(reply.Encode())}, err
			}
			_, err := c.Take(ctx, t.TempDir(), test.options)
			if test.reads && err != nil || !test.reads && (err == nil || !strings.Contains(err.Error(), "may lack writes")) {
				t.Errorf("got %v", err)
			}
		})
	}
}
