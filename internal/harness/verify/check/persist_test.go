package check

import "testing"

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
