package check

import "testing"

func TestExpiry(t *testing.T) {
	const doomedCart = `
		ann causal HSET c f a -> 1
		ann causal PEXPIRE c 5 -> 1`
	const doomedLock = `
		ann strong SET l a NX PX 5 -> OK`
	run(t, []example{
		{"a cart expires", nothing, doomedCart + `
			ann causal HGETALL c -> f a
			ann causal HGETALL c ->
			bob causal HGETALL c -> f a`},
		{"a cart of two fields expires", nothing, doomedCart + `
			ann causal HSET c g b -> 1
			ann causal HGETALL c ->
			ann causal HGETALL c ->`},
		{"it expires a year early", Expiry, `
			ann causal HSET c f a -> 1
			ann causal PEXPIRE c 99000000000 -> 1
			ann causal HGETALL c ->`},
		{"it comes back", Expiry, doomedCart + `
			ann causal HGETALL c ->
			ann causal @eu HGETALL c -> f a`},
		{"it comes back to strong reads", Expiry, doomedCart + `
			ann strong HGETALL c ->
			bob strong HGETALL c -> f a`},
		{"an unseen write brings it back", nothing, doomedCart + `
			bob causal @eu PERSIST c -> 1
			ann causal HGETALL c ->
			ann causal HGETALL c -> f a`},
		{"a write that found it gone brings it back", Expiry, doomedCart + `
			ann causal HGETALL c ->
			ann causal HSET c g b -> 1
			bob causal HGETALL c -> f a g b`},
		{"the deadline takes a later write", Expiry, doomedCart + `
			ann causal HGETALL c ->
			ann causal HSET c g b -> 1
			ann causal HGETALL c ->`},
		{"it expires after PERSIST", Expiry, doomedCart + `
			ann causal PERSIST c -> 1
			ann causal HGETALL c ->`},
		{"a write found it gone meanwhile", nothing, doomedCart + `
			ann causal PERSIST c -> 1
			bob causal @eu HSET c g b -> 1
			ann causal HGETALL c -> g b`},
		{"a lock passes on", nothing, doomedLock + `
			bob strong SET l b NX PX 5 -> nil
			bob strong SET l c NX PX 5 -> OK`},
		{"an extended lock passes on", Linearizable, doomedLock + `
			ann strong PEXPIRE l 99000000000 -> 1
			bob strong SET l b NX PX 5 -> OK`},
		{"a lock that was gone is extended", Linearizable, doomedLock + `
			bob strong GET l -> nil
			ann strong PEXPIRE l 99000000000 -> 1`},
	})
}
