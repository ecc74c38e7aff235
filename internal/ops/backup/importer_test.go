package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/backup/service"
)

// partWithLongKeys has keys of one cell, and among them some that fill several imports and span two pages.
func partWithLongKeys(t *testing.T, folder string) (part archive.Part, cells map[string]int) {
	cells = map[string]int{}
	part, err := archive.WritePart(folder, 0, func(yield func(archive.Page, error) bool) {
		var page archive.Page
		for number := range 20_000 {
			key := fmt.Sprint("key", number)
			cells[key] = 1
			if number%2000 == 0 {
				cells[key] = 3500
			}
			for cell := range cells[key] {
				page = page.Append(archive.Item{Key: []byte(key), Name: fmt.Append(nil, cell)})
				if len(page) > 60_000 {
					yield(page, nil)
					page = nil
				}
			}
		}
		yield(page, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	return part, cells
}

func TestImportsGoToLeadersTogetherAndKeepEachKeysOrder(t *testing.T) {
	var nodes []topology.Node
	for index := range 3 * hlc.Regions {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint(index), ClientAddress: fmt.Sprint(index), Region: hlc.Region(index / 3)})
	}
	c := &Cluster{layout: *topology.New([...]string{"us", "eu", "ap"}, 1, nodes, 6), Progress: t.Logf}
	var mutex sync.Mutex
	imported, inFlight, most := map[string]int{}, map[string]int{}, 0
	c.Call = func(_ context.Context, address string, words ...string) (resp.Value, error) {
		mutex.Lock()
		inFlight[address]++
		most = max(most, inFlight[address])
		mutex.Unlock()
		time.Sleep(rand.N(40 * time.Millisecond))
		request, _ := service.Decode([]byte(words[3]))
		items, err := request.Data.Items()
		mutex.Lock()
		defer mutex.Unlock()
		inFlight[address]--
		for _, item := range items {
			leader := c.layout.Shards[c.layout.ShardOf(item.Key)].Rosters[c.layout.Home][0]
			if address != fmt.Sprint(leader) || string(item.Name) != fmt.Sprint(imported[string(item.Key)]) {
				t.Errorf("cell %s of %s came to node %s after %d others", item.Name, item.Key, address, imported[string(item.Key)])
			}
			imported[string(item.Key)]++
		}
		return resp.Value{Bytes: []byte(service.Message{}.Encode())}, err
	}
	folder := t.TempDir()
	part, cells := partWithLongKeys(t, folder)
	_, err := c.importAll(t.Context(), pass{folder: folder, parts: []archive.Part{part}})
	if err != nil || !maps.Equal(imported, cells) || most < 2 || most > importsPerNode {
		t.Errorf("%d of %d keys came, in up to %d imports at once: %v", len(imported), len(cells), most, err)
	}
}
