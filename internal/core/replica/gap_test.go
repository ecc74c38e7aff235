package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/consensus"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestARememberedComparisonHidesNoStrongWrite(t *testing.T) {
	cache, key := table.NewCache(64<<20, table.Secrets{}, nil), []byte("cart")
	r := &Replica{shardLogs: shardLogs{Host: &Host{Host: &consensus.Host{Clock: new(hlc.Clock)}}}}
	r.regional, r.agreed = regional.New(r.region, cache, time.Minute), agreed.New(cache, time.Minute)
	for _, machine := range []consensus.Machine{r.regional, r.agreed} {
		if err := machine.Restore(disk.Space{Reader: memory.New()}, nil); err != nil {
			t.Fatal(err)
		}
	}
	r.regional.Apply(regional.Resume(0, 0))

	set := func(level command.Level, field any) *command.Request {
		parsed, err := command.Parse([][]byte{[]byte("HSET"), key, fmt.Append(nil, field), []byte("v")})
		if err != nil {
			t.Fatal(err)
		}
		return &command.Request{Command: parsed, Level: level}
	}
	agree := func(field any) {
		r.agreed.Apply(agreed.Execute(set(command.Strong, field), agreed.Offer{Delta: cell.Delta{Key: key}}, 0, agreed.Barrier{Epoch: 1}, version.Newest))
	}
	publish := func() {
		lacking := r.agreed.Record(key).Beyond(r.regional.Record(key))
		r.regional.Apply(regional.Publication{Delta: cell.Delta{Key: key, Parts: lacking}}.Encode())
	}
	expect := func(when string, want bool) {
		t.Helper()
		r.Clock.Advance(r.Clock.Elapsed() + time.Second)
		for _, asked := range []string{"first", "again"} {
			if hides := r.lacksByLatestCheck(key, r.regional.Record(key), r.agreed.Record(key)); hides != want {
				t.Errorf("%s, asked %s: whether the gap may hide a write is %v", when, asked, hides)
			}
		}
	}

	for field := range 2 * fewElements {
		agree(field)
	}
	r.regional.Apply(regional.Write(set(command.Causal, "mine"), version.Newest)) // so that the two copies always differ
	expect("before any publication", true)
	publish()
	expect("once the region has it all", false)
	agree("late")
	expect("once the strong log has brought another write", true)
	r.regional.Apply(regional.Write(set(command.Causal, "more"), version.Newest))
	expect("once the region has changed something else", true)
	publish()
	expect("once the region has that too", false)
}
