package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/quayside/tidemark/internal/storage/disk"
)

func TestHotRowsLeaveEachRowAsItWasLastWritten(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var changes disk.Batch
		hot := new(hotRows)
		wanted := map[string]string{}
		const writes = 2000
		for step := range writes {
			number := random.Uint64N(20)
			key := fmt.Sprint(number)
			wanted[key] = fmt.Sprintf("%04d", step)[max(0, random.IntN(20)-15):]
			hot.write(&changes, number%16, []byte(key), []byte(wanted[key])) // some hashes collide
		}
		found := map[string]string{}
		count := 0
		for change := range changes.Changes() {
			found[string(change.Key)] = string(change.Value)
			count++
		}
		if !maps.Equal(found, wanted) || count > writes*2/3 {
			t.Fatalf("seed %d: %d changes leave %v, and not %v", seed, count, found, wanted)
		}
	}
}
