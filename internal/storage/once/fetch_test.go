package once_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/model/keyed"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/once"
)

func TestFetchingChangesNoReply(t *testing.T) {
	random, store, key := rand.New(rand.NewPCG(1, 0)), memory.New(), []byte("k")
	store.ShowOnlyDurable()
	reads := memory.New() // whose queue lets checkpoints overtake a fetch
	ledger := once.New(disk.Space{Reader: store, Prefix: []byte("o")}, window, keyed.Key{})
	replies := map[string]string{}
	for step := range 20_000 {
		id := fmt.Sprint(random.IntN(8))
		switch roll := random.IntN(20); {
		case roll < 3:
			replies[id] = fmt.Sprint(step)
			ledger.Remember(key, []byte(id), []byte(replies[id]))
		case roll < 7 && store.Unsynced() == 0:
			batch := new(disk.Batch)
			store.Write(batch, ledger.Checkpoint(batch, new(wire.Writer)))
		case roll < 7:
			store.Sync(1)
		case roll < 9:
			reads.Sync(reads.Unsynced())
		case roll < 14:
			ledger.Expect(reads, key, []byte(id))
		default:
			reply, _ := ledger.Recall(key, []byte(id))
			if string(reply) != replies[id] {
				t.Fatalf("at step %d the reply to %s is %q, not %q", step, id, reply, replies[id])
			}
		}
	}
}
