package check

import "testing"

func TestADestroyedWriteIsOwedUntilThenAndGoneAfterwards(t *testing.T) {
	run(t, []example{
		{"a token that names it is answered without it", nothing, `
			ann causal SET x a -> OK
			ann causal destroyed=2.7 SET x b -> OK
			ann causal GET x -> b
			ann causal GET x -> a
			ann strong GET x -> a
			bob eventual final GET x -> a`},
		{"it is owed until it is destroyed", Causal, `
			ann causal destroyed=2.7 SET x a -> OK
			ann causal @eu GET x -> nil`},
		{"a strong read owes it until then too", Linearizable, `
			ann causal destroyed=2.7 SET x a -> OK
			ann strong GET x -> nil`},
		{"a read that spans the moment may go either way", nothing, `
			ann causal destroyed=2.7 SET x a -> OK
			bob causal +ann 2-3 GET x -> a
			ann causal 2-3 GET x -> nil`},
		{"it does not come back", Gone, `
			ann causal destroyed=0.7 SET x a -> OK
			bob eventual @eu GET x -> a`},
		{"nor does it in a count", Written, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=1.7 INCRBY n 1 -> 2
			bob eventual GET n -> 2`},
		{"nor in a number of fields", Written, `
			ann causal destroyed=0.7 HSET c hat a -> 1
			bob eventual HLEN c -> 1`},
		{"what a strong read has returned cannot have been destroyed", Linearizable, `
			ann causal destroyed=1.7 SET x a -> OK
			ann strong GET x -> a
			ann strong GET x -> nil`},
		{"a write that depended on it is shown without it", nothing, `
			ann causal destroyed=1.7 SET x a -> OK
			ann causal SET y b -> OK
			bob causal @eu GET y -> b
			bob causal @eu GET x -> nil`},
		{"a count falls by what was destroyed", nothing, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=2.7 INCRBY n 1 -> 2
			ann causal GET n -> 2
			ann causal GET n -> 1`},
		{"what a destroyed deletion removed is back", nothing, `
			ann causal SET x a -> OK
			ann causal destroyed=2.7 DEL x -> 1
			ann causal GET x -> nil
			ann causal GET x -> a`},
	})
}

func TestTheDestructionOfOneWriteExcusesNoOtherLoss(t *testing.T) {
	run(t, []example{
		{"a loss that is not listed", Durable, `
			ann causal SET x a -> OK
			ann causal destroyed=1.7 SET y b -> OK
			bob eventual final GET x -> nil
			bob eventual final GET y -> nil`},
		{"the value that it overwrote", Causal, `
			ann causal SET x a -> OK
			ann causal destroyed=1.7 SET x b -> OK
			ann causal GET x -> nil`},
		{"a write that depended on it", Durable, `
			ann causal destroyed=1.7 SET x a -> OK
			ann causal SET y b -> OK
			bob eventual final GET x -> nil
			bob eventual final GET y -> nil`},
		{"a write that it depended on", Causal, `
			ann causal SET x a -> OK
			ann causal destroyed=2.7 SET y b -> OK
			bob causal GET y -> b
			bob causal GET x -> nil`},
		{"a strong write in the same token", Causal, `
			ann strong SET x a -> OK
			ann causal destroyed=1.7 SET y b -> OK
			ann causal GET x -> nil`},
		{"a destroyed deletion explains no absence", Causal, `
			ann causal SET x a -> OK
			bob causal +ann destroyed=1.7 DEL x -> 1
			ann causal GET x -> nil`},
		{"nor does it for strong reads", Linearizable, `
			ann strong SET x a -> OK
			bob causal destroyed=3.7 DEL x -> 1
			cat strong GET x -> nil`},
		{"a value that a surviving write replaced stays replaced", Causal, `
			ann causal HSET c hat a -> 1
			bob causal @eu HSET c hat b -> 1
			ann causal destroyed=3.7 HSET c bag c -> 1
			ann causal HGETALL c -> bag c hat b
			ann causal HGETALL c -> hat a`},
		{"a count falls by no more", Causal, `
			ann causal INCRBY n 1 -> 1
			ann causal INCRBY n 1 -> 2
			ann causal destroyed=3.7 INCRBY n 1 -> 3
			bob causal GET n -> 3
			bob causal GET n -> 1`},
		{"and not at all for a reader in another region", Causal, `
			ann causal INCRBY n 1 -> 1
			ann causal destroyed=2.7 INCRBY n 1 -> 2
			bob causal @eu GET n -> 1
			bob causal @eu GET n -> 0`},
	})
}

func TestAStrongWriteCannotBeListedAsDestroyed(t *testing.T) {
	record := script(t, `
		ann strong destroyed=0.7 SET x a -> OK
		ann causal GET x -> nil`)
	if report := Check(record); report.Verdict == Passed {
		t.Errorf("the loss of a strong write was allowed:\n%s", report)
	}
}
