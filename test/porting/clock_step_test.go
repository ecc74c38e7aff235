package porting

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

func TestAnImportFailsIfTheClustersClocksStepAsItRuns(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1})}
			members, err := c.Members()
			must(t, err)
			node := c.connect(t, members[0].Address)
			setClocks := func(skew time.Duration) {
				for _, member := range members {
					must(t, c.Fault(t.Context(), "skew", member.Name, skew.String()))
				}
				await(t, "the clocks to be heard", func() bool {
					for _, member := range members {
						now, err := strconv.ParseInt(fmt.Sprint(do(t, c.connect(t, member.Address), "TIME").([]any)[0]), 10, 64)
						if err != nil || (time.Until(time.Unix(now, 0))-skew).Abs() > time.Minute {
							return false
						}
					}
					return true
				})
			}
			firstBatch := stringLine("first", "v") + strings.Repeat("\n", 999)
			login := fmt.Sprintf(`{"key":"login","type":"string","deadline":%d,"value":"ann"}`, time.Now().Add(30*time.Minute).UnixMilli())

			output, input, err := os.Pipe()
			must(t, err)
			defer output.Close()
			defer input.Close()
			folder := t.TempDir()
			run := startReading(t, folder, output, "import", "-", "--dir", c.Dir())
			_, err = io.WriteString(input, firstBatch)
			must(t, err)
			await(t, "the first key", func() bool { return do(t, node, "EXISTS", "first") == int64(1) })
			setClocks(step)
			_, err = io.WriteString(input, login)
			must(t, err)
			must(t, input.Close())
			run.failed(t, "wall clocks have moved")

			setClocks(0)
			c.runIn(t, folder, firstBatch+login, "import", "-", "--replace").succeeded(t)
			if left := do(t, node, "TTL", "login").(int64); left < 900 || left > 2700 {
				t.Errorf("a key that had 1800 s to live has %d", left)
			}
		})
	}
}
