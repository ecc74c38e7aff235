package check

import (
	"fmt"
	"testing"
)

func TestStrongOperations(t *testing.T) {
	run(t, []example{
		{"a stale read", Linearizable, `
			ann strong SET x a -> OK
			bob strong GET x -> nil`},
		{"a concurrent one is not stale", nothing, `
			ann strong 0-5 SET x a -> OK
			bob strong GET x -> nil
			bob strong GET x -> a`},
		{"a write in doubt lands much later", nothing, `
			ann strong SET x a -> UNKNOWN
			bob strong SET x b -> OK
			bob strong GET x -> b
			cat strong GET x -> a`},
		{"but only once", Linearizable, `
			ann strong SET x a -> UNKNOWN
			cat strong GET x -> a
			bob strong SET x b -> OK
			dan strong GET x -> a`},
		{"and no later than anyone sees it", Linearizable, `
			ann strong SET x a -> UNKNOWN
			bob eventual GET x -> a
			cat strong GET x -> nil`},
		{"two winners of one compare-and-set", Linearizable, `
			ann strong SET x a -> OK
			bob strong 1-3 SET x b IFEQ a -> OK
			cat strong 1-3 SET x c IFEQ a -> OK`},
		{"a compare-and-set fails for no reason", Linearizable, `
			ann strong SET x a -> OK
			bob strong SET x b IFEQ a -> nil`},
		{"every condition", nothing, `
			ann strong SET x a XX -> nil
			ann strong SET x b NX -> OK
			bob strong SET x c NX -> nil
			bob strong SET x d XX -> OK
			cat strong DELIFEQ x b -> 0
			cat strong DELIFEQ x d -> 1
			dan strong DEL x -> 0`},
		{"NX on a live key", Linearizable, `
			ann strong SET x a -> OK
			bob strong SET x b NX -> OK`},
		{"DELIFEQ of a replaced value", Linearizable, `
			ann strong SET x a -> OK
			bob strong SET x b -> OK
			cat strong DELIFEQ x a -> 1`},
		{"a replay gives an old result", nothing, `
			ann strong once=1 SET x a NX -> UNKNOWN
			bob strong SET x b IFEQ a -> OK
			ann strong once=1 @ap SET x a NX -> OK
			cat strong GET x -> b`},
		{"stock runs out", nothing, `
			ann strong INCREX s BYINT 2 -> 2 2
			bob strong INCREX s BYINT -1 LBOUND 0 -> UNKNOWN
			cat strong INCREX s BYINT -1 LBOUND 0 -> 0 -1
			dan strong INCREX s BYINT -1 LBOUND 0 -> 0 0`},
		{"stock is oversold", Linearizable, `
			ann strong INCREX s BYINT 1 -> 1 1
			bob strong 1-3 INCREX s BYINT -1 LBOUND 0 -> 0 -1
			cat strong 1-3 INCREX s BYINT -1 LBOUND 0 -> 0 -1`},
		{"a cart is torn", Linearizable, `
			ann strong HSET c f a -> 1
			bob strong 1-9 HSET c g b -> 1
			cat strong 2-9 HSET c f c -> 0
			dan strong 3-9 HGETALL c -> f a g b
			eve strong 3-9 HGETALL c -> f c`},
		{"a thread lacks a strong entry", Linearizable, `
			ann strong XADD t * text a -> 1-0
			bob strong XLEN t -> 0`},
	})
}

func TestMixedLevels(t *testing.T) {
	run(t, []example{
		{"a weaker write arrives when it likes", nothing, `
			ann causal SET x a -> OK
			bob strong SET x b NX -> OK
			bob strong GET x -> b
			cat strong GET x -> a`},
		{"it may lose, even to the writer", nothing, `
			bob strong SET x b -> OK
			ann causal SET x a -> OK
			ann strong GET x -> b`},
		{"not to a write that it knew of", Linearizable, `
			ann strong SET x a -> OK
			ann causal SET x b -> OK
			ann strong SET x c IFEQ b -> nil`},
		{"once returned, it stays", Linearizable, `
			ann causal SET x a -> OK
			bob strong GET x -> a
			cat strong GET x -> nil`},
		{"it has arrived once a strong token has it", Linearizable, `
			ann causal HSET c f a -> 1
			ann strong HSET c g b -> 1
			bob strong HGET c f -> nil`},
		{"it does not arrive twice", Linearizable, `
			ann causal SET x a -> OK
			bob strong GET x -> a
			cat strong SET x b -> OK
			dan strong GET x -> a`},
		{"an unseen one can fail a condition", nothing, `
			ann strong SET x a -> OK
			bob eventual SET x b -> OK
			ann strong SET x c IFEQ a -> nil`},
		{"increments arrive in any order", nothing, `
			ann causal INCRBY n 1 -> 1
			bob causal @eu INCRBY n 4 -> 4
			cat strong INCRBY n 16 -> 20
			dan strong GET n -> 21`},
		{"and do not leave", Linearizable, `
			ann causal INCRBY n 1 -> 1
			cat strong INCRBY n 4 -> 5
			dan strong GET n -> 4`},
		{"unless reset", nothing, `
			ann causal INCRBY n 1 -> 1
			cat strong INCRBY n 4 -> 5
			ann causal DEL n -> 1
			dan strong GET n -> 4`},
		{"a weaker deletion takes part of a cart", nothing, `
			ann strong HSET c f a -> 1
			bob causal DEL c -> 1
			ann strong HSET c g b -> 1
			cat strong HGETALL c -> f a g b
			cat strong HGETALL c -> g b`},
	})
}

func TestASearchThatGivesUpIsNotAPass(t *testing.T) {
	var text string
	for index := range 40 {
		text += fmt.Sprintf("client%d strong INCREX s BYINT %d -> UNKNOWN\n", index, 2*index+2)
	}
	record := script(t, text+"bob strong GET s -> 801")
	record.FaultsUnknown = true
	if report := Check(record); report.Verdict != Undecided {
		t.Errorf("want undecided:\n%s", report)
	}
}
