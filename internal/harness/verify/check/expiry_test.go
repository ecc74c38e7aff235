package check

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// The rival is answered 2.5 s after the lock was asked for. A write in doubt has no end, but excuses nothing.
func TestALockGoesNoEarlierThanTheClocksErrorsAllow(t *testing.T) {
	for _, c := range []struct {
		clocks history.ClockSpread
		early  bool
	}{
		{history.ClockSpread{}, true},
		{history.ClockSpread{From: time.Second, Spread: 499 * time.Millisecond}, true},
		{history.ClockSpread{From: time.Second, Spread: 500 * time.Millisecond}, false},
		{history.ClockSpread{From: 3 * time.Second, Spread: time.Hour}, true},
	} {
		record := script(t, `
			ann strong SET l a NX PX 3000 -> OK
			cy strong PEXPIRE l 9000 -> 0
			bob strong SET l b NX PX 5 -> OK`)
		record.Operations[1].Outcome = history.Outcome{Error: history.Lost}
		record.FaultsUnknown = true
		record.Clocks = []history.ClockSpread{{}, c.clocks}
		violations := Check(record).Violations
		if (len(violations) > 0) != c.early {
			t.Errorf("with %+v, the violations are %v", c.clocks, violations)
		}
	}
}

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

// The earlier rules allow each of these histories.
func TestLeasesExcuseNeitherALostExtensionNorAReturnWithoutOne(t *testing.T) {
	for name, lines := range map[string]string{
		"a refill destroys what was extended": `
			ann causal HSET c f a -> 1
			ann causal PEXPIRE c 5 -> 1
			ann causal PEXPIRE c 99000000000 -> 1
			bob causal @eu HSET c g b -> 1
			ann causal HGETALL c -> g b`,
		"an addition brings back what had expired": `
			ann causal HSET c f a -> 1
			ann causal PEXPIRE c 5 -> 1
			bob causal @eu HSET c g b -> 1
			ann causal HGETALL c ->
			ann causal HGETALL c -> f a g b`,
	} {
		for _, leases := range []bool{false, true} {
			record := script(t, lines)
			record.FaultsUnknown = true
			record.Leases = leases
			if violations := Check(record).Violations; (len(violations) > 0) != leases {
				t.Errorf("%s, with leases %v: the violations are %v", name, leases, violations)
			}
		}
	}
}
