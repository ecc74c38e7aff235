package traffic

import (
	"fmt"
	"math/rand/v2"

	"github.com/quayside/tidemark/internal/harness/verify/check"
)

// writeReserved moves on through a few ids, so that each is reserved, confirmed and released in many orders.
func (k *key) writeReserved(random *rand.Rand, roll int) []string {
	id := fmt.Sprint("id", k.writes/6+random.IntN(2))
	amount := fmt.Sprint(1 + roll%3)
	switch {
	case k.writes%12 == 1:
		return []string{"INCRBY", k.name, "5"}
	case roll < 35:
		milliseconds := 1 + random.Int64N(check.BriefReservation.Milliseconds())
		return []string{"RESERVE", k.name, id, amount, "PX", fmt.Sprint(milliseconds)}
	case roll < 55:
		return []string{"RESERVE", k.name, id, amount, "PX", fmt.Sprint(check.LastingReservation.Milliseconds())}
	case roll < 75:
		return []string{"CONFIRM", k.name, id}
	}
	return []string{"RELEASE", k.name, id}
}

// StockReads returns a read of each key that may have reservations. Once all is quiet, the caller
// should record a strong answer to each, and then wait for check.LapseLimit before the final reads.
func (g *Generator) StockReads() (reads [][]string) {
	for _, key := range g.keys.all {
		if key.shape == reserved && key.writes > 1 {
			reads = append(reads, key.readAll())
		}
	}
	return reads
}
