package check

import (
	"testing"
	"time"
)

func TestOnlyAPersistThatMayHaveMissedTheDeadlineBringsAKeyBackByAnsweringZero(t *testing.T) {
	const begin, end = `
			ann causal HSET c f a -> 1
			ann causal PEXPIRE c 5 -> 1
`, `
			ann causal HGETALL c ->
			ann causal HGETALL c -> f a`
	for _, each := range []struct {
		persist         string
		rulings, breach bool
	}{
		{persist: "bob causal @eu PERSIST c -> 0", rulings: true},
		{persist: "bob causal @eu PERSIST c -> 0", breach: true},
		{persist: "ann causal PERSIST c -> 0", rulings: true, breach: true},
		{persist: "bob causal @eu PEXPIRE c 99000000000 -> 0", rulings: true, breach: true},
	} {
		record := script(t, begin+each.persist+end)
		record.FaultsUnknown, record.Leases, record.Rulings = true, true, each.rulings
		if violations := Check(record).Violations; (len(violations) > 0) != each.breach {
			t.Errorf("after %s, with rulings %v: the violations are %v", each.persist, each.rulings, violations)
		}
	}
}

func TestAPersistThatWroteNothingBringsNoKeyBack(t *testing.T) {
	const unawares = `
			ann causal HSET c f a -> 1
			ann causal PEXPIRE c 5 -> 1
			bob causal @eu PERSIST c -> 0
			ann causal HGETALL c ->`
	for name, each := range map[string]struct {
		history    string
		upgradedAt time.Duration
		breach     bool
	}{
		"as the upgrade comes": {history: unawares, upgradedAt: 2200 * time.Millisecond},
		"before the upgrade":   {history: unawares, upgradedAt: 3 * time.Second, breach: true},
		"its token finds no key": {breach: true, history: `
			ann causal HSET c f a -> 1
			ann causal PEXPIRE c 5 -> 1
			bob causal @eu PERSIST c -> 0
			ann causal +bob HGETALL c ->`},
		"before the key was made": {breach: true, history: `
			dee causal 0-9 PEXPIRE c 5 -> 1
			bob causal @eu PERSIST c -> 0
			ann causal HSET c f a -> 1
			ann causal +dee 10-11 HGETALL c ->`},
	} {
		record := script(t, each.history+"\nann causal 20-21 HGETALL c -> f a")
		record.FaultsUnknown, record.Leases, record.Rulings, record.RulingsFrom = true, true, true, each.upgradedAt
		if violations := Check(record).Violations; (len(violations) > 0) != each.breach {
			t.Errorf("%s: the violations are %v", name, violations)
		}
	}
}
