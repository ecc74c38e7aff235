package aside

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
)

// The cluster has the first commands, and only the copy has the rest. "wait" lets every deadline so far pass, where it stands.
func TestACopyThatGoesByLeasesIsComparedByWhatItShows(t *testing.T) {
	for name, test := range map[string]struct {
		shared, lost []string
		want         string
	}{
		"nothing was lost":         {shared: []string{"HSET k a 1", "EXPIRE k 1", "wait", "HSET k b 2"}, want: "[]"},
		"an extension was lost":    {shared: []string{"HSET k a 1", "EXPIRE k 1"}, lost: []string{"EXPIRE k 9"}, want: "[deadline <nil> <nil> <nil> true]"},
		"a PERSIST was lost":       {shared: []string{"SET k v EX 1"}, lost: []string{"PERSIST k"}, want: "[string <nil> v v true]"},
		"a first deadline is lost": {shared: []string{"SET k v"}, lost: []string{"EXPIRE k 1", "wait"}, want: "[string <nil> <nil> v true]"},
		"a next life was lost": {
			shared: []string{"HSET k a 1", "EXPIRE k 1", "wait"}, lost: []string{"HSET k b 2"}, want: "[hash b 2 <nil> true]",
		},
		"a count's next life was lost": {
			shared: []string{"INCRBY k 5", "EXPIRE k 1", "wait"}, lost: []string{"INCR k"}, want: "[string <nil> 1 <nil> true]",
		},
	} {
		cache, key := newCache(), []byte("k")
		s := &shardCopy{agreed: agreed.New(cache, time.Minute), regional: resumed(t, 0, cache, memory.New())}
		must(t, s.agreed.Restore(disk.Space{Reader: memory.New()}, nil))
		s.regional.UseVersion(version.Leases)
		play := func(lines []string) {
			for _, line := range lines {
				if line != "wait" {
					write(t, s.regional, line)
					continue
				}
				s.regional.Apply(regional.Cover(s.regional.Record(key).Deadline().At+1, hlc.Vector{}))
				s.regional.Apply(regional.Lapse(hlc.Max, key))
			}
		}
		play(test.shared)
		through, record := s.regional.LastWrite(0), s.regional.Record(key)
		cluster := map[string]cell.Cell{}
		for _, part := range partsOf(record) {
			cluster[part.Name] = part.Cell.Shown(record.From())
		}
		play(test.lost)

		arrivals := func(heldCell) arrivalTest {
			return func(_ cell.Origin, stamp hlc.Timestamp) bool { return stamp <= through }
		}
		var listed []any
		for _, held := range s.cells(key) {
			if found := judgeInKey(held, cluster[held.Name], 0, arrivals); found != nothingLacking {
				l := newLine(held, cluster[held.Name], found)
				listed = append(listed, l.Type, l.Field, l.Copy, l.Cluster, l.Certain)
			}
		}
		if got := fmt.Sprint(listed); got != test.want {
			t.Errorf("%s: the list is %s, want %s", name, got, test.want)
		}
	}
}
