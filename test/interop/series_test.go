package interop

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func TestPipelinedScriptsOfOneSlotRunInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby})
	strongly(t, plain(t, c.addresses["us-1"]), "SET {t}count 0")
	client := redis.NewClient(&redis.Options{Addr: c.addresses["eu-1"], MaxRetries: -1, ReadTimeout: -1})
	defer client.Close()
	// Together they are far past a transaction's limit on commands.
	const count = "for i = 1, 99 do redis.call('SET', KEYS[2], i) end return redis.call('INCR', KEYS[1])"
	pipeline := client.Pipeline()
	var counts, failures []*redis.Cmd
	var firsts []*redis.BoolCmd
	for number := range 60 {
		own := fmt.Sprint("{t}", number/2)
		firsts = append(firsts, pipeline.SetNX(t.Context(), own, "first", 0))
		counts = append(counts, pipeline.Eval(t.Context(), count, []string{"{t}count", own}))
		failures = append(failures, pipeline.Eval(t.Context(), "return redis.call('HGET', KEYS[1], 'f')", []string{own}))
	}
	pipeline.Exec(t.Context())
	for number := range 60 {
		if counts[number].Val() != int64(number+1) || firsts[number].Val() != (number%2 == 0) || !redis.HasErrorPrefix(failures[number].Err(), "WRONGTYPE") {
			t.Fatalf("round %d gave %v, %v and %v", number, firsts[number], counts[number], failures[number])
		}
	}
}
