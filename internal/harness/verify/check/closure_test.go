package check

import "testing"

// The readers here carry no token, so only what a reply itself shows can oblige it to show more.
func TestOneReplyIsCausallyClosed(t *testing.T) {
	const thread = `
		ann causal XADD t * text a -> 1-0
		bob causal +ann @eu XADD t * text b -> 2-0
		ann causal +bob XADD t * text c -> 3-0
		`
	const cart = `
		ann causal HSET c f a -> 1
		bob causal +ann @eu HSET c g b -> 1
		ann causal +bob HSET c h d -> 1
		`
	const count = `
		ann causal INCRBY n 1 -> 1
		bob causal +ann @eu INCRBY n 4 -> 5
		ann causal +bob INCRBY n 16 -> 21
		`
	for _, level := range []string{"causal", "eventual"} {
		cat := "cat " + level + " @ap "
		t.Run(level, func(t *testing.T) {
			run(t, []example{
				{"the start of a thread", nothing, thread + cat + "XRANGE t - + -> 1-0=a 2-0=b"},
				{"a thread without one region's turns", Causal, thread + cat + "XRANGE t - + -> 1-0=a 3-0=c"},
				{"the end of a thread", nothing, thread + cat + "XREVRANGE t + - COUNT 2 -> 3-0=c 2-0=b"},
				{"the end of a thread, with a gap", Causal, thread + cat + "XREVRANGE t + - COUNT 2 -> 3-0=c 1-0=a"},
				{"the start of a cart", nothing, cart + cat + "HGETALL c -> f a g b"},
				{"a cart without one region's turns", Causal, cart + cat + "HGETALL c -> f a h d"},
				{"the start of a count", nothing, count + cat + "GET n -> 5"},
				{"a count without one region's turns", Causal, count + cat + "GET n -> 17"},
				{"the same in the reply to an increment", Causal, count + cat + "INCRBY n 64 -> 81"},
				{"a field that the cause of another had replaced", Causal, `
					ann causal HSET c f a -> 1
					bob causal +ann @eu HSET c f b -> 0
					ann causal +bob HSET c g d -> 1
					` + cat + "HGETALL c -> f a g d"},
				{"a deletion without its cause", Causal, `
					ann causal HSET c f a -> 1
					ann causal HSET c g b -> 1
					bob causal +ann @eu HSET c h d -> 1
					ann causal +bob HDEL c f -> 1
					` + cat + "HGETALL c -> g b"},
				{"a deletion with its cause", nothing, `
					ann causal HSET c f a -> 1
					ann causal HSET c g b -> 1
					bob causal +ann @eu HSET c h d -> 1
					ann causal +bob HDEL c f -> 1
					` + cat + "HGETALL c -> g b h d"},
				{"half a deletion", Causal, cart + "ann causal DEL c -> 1\n" + cat + "HGETALL c -> h d"},
				{"half a reset", Causal, count + "ann causal DEL n -> 1\n" + cat + "GET n -> 16"},
				{"an eventual write depends on no token", nothing, `
					ann causal XADD t * text a -> 1-0
					bob eventual +ann @eu XADD t * text b -> 2-0
					` + cat + "XRANGE t - + -> 2-0=b"},
				{"a thread shorter than a writer found it", Causal, `
					ann causal XADD t * text a -> 1-0
					bob causal @eu XLEN t -> 1
					bob causal @eu XADD t * text b -> 2-0
					` + cat + "XRANGE t - + -> 2-0=b"},
			})
		})
	}
}

func TestTheLengthOfARedisStream(t *testing.T) {
	const counted = `
		ann causal XADD t * text a -> 1-0
		bob causal XLEN t -> 1
		bob causal XADD t * text b -> 2-0
		`
	run(t, []example{
		{"it has what was counted and what was added", nothing, counted + "bob causal XLEN t -> 2"},
		{"it has only one of them", Causal, counted + "bob causal XLEN t -> 1"},
	})
}

func TestRepliesThatCountFields(t *testing.T) {
	const two = `
		ann causal HSET c f a -> 1
		ann causal HSET c g b -> 1
		`
	run(t, []example{
		{"both fields", nothing, two + "ann causal HLEN c -> 2"},
		{"a stranger may find fewer", nothing, two + "bob causal HLEN c -> 1"},
		{"their writer may not", Causal, two + "ann causal HLEN c -> 1"},
		{"unless one may have been deleted", nothing, two + "bob causal HDEL c f -> UNKNOWN\nann causal HLEN c -> 1"},
		{"more than were written", Written, two + "bob eventual HLEN c -> 3"},
		{"a deleted field is counted", Causal, two + "ann causal HDEL c f -> 1\nann causal HLEN c -> 2"},
		{"a write misses the field in its token", Causal, two + "ann causal HSET c f d -> 1"},
		{"nor may an eventual one", Causal, two + "ann eventual @eu HSET c f d -> 1"},
		{"a write finds a field that nobody wrote", Written, two + "ann causal HSET c h d -> 0"},
		{"a deletion misses the field in its token", Causal, two + "ann causal HDEL c f -> 0"},
		{"a deletion misses the cart in its token", Causal, two + "ann causal DEL c -> 0"},
		{"a deletion finds what its token has deleted", Causal, two + "ann causal DEL c -> 1\nann causal DEL c -> 1"},
		{"a strong count is stale", Linearizable, "ann strong HSET c f a -> 1\nbob strong HLEN c -> 0"},
		{"a strong count is fresh", nothing, "ann strong HSET c f a -> 1\nbob strong HLEN c -> 1"},
	})
}
