package check

import (
	"slices"
	"testing"
)

func TestCausality(t *testing.T) {
	run(t, []example{
		{"a client misses its own write", Causal, `
			ann causal SET x a -> OK
			ann causal GET x -> nil`},
		{"a stranger may miss it", nothing, `
			ann causal SET x a -> OK
			bob causal GET x -> nil`},
		{"an eventual read may miss it", nothing, `
			ann causal SET x a -> OK
			ann eventual GET x -> nil`},
		{"an eventual write is in its token", Causal, `
			ann eventual SET x a -> OK
			ann causal GET x -> nil`},
		{"so is what an eventual read saw", Causal, `
			ann causal SET x a -> OK
			bob eventual GET x -> a
			bob causal GET x -> nil`},
		{"a merged token", Causal, `
			ann causal SET x a -> OK
			bob causal SET y b -> OK
			bob causal +ann @eu GET x -> nil`},
		{"a strong read ignores its token", Causal, `
			ann causal SET x a -> OK
			ann strong GET x -> nil`},
		{"an eventual write passes on no past", nothing, `
			ann causal SET x a -> OK
			ann eventual SET y b -> OK
			bob causal GET y -> b
			bob causal GET x -> nil`},
		{"a write in doubt is in nobody's token", nothing, `
			ann causal SET x a -> UNKNOWN
			ann causal SET y b -> OK
			bob causal GET x -> a
			ann causal GET x -> nil`},
		{"but once seen it brings its past", Causal, `
			ann causal SET x a -> OK
			ann causal SET y b -> UNKNOWN
			bob causal GET y -> b
			bob causal GET x -> nil`},
		{"a retry may have carried less", nothing, `
			ann causal SET x a -> OK
			ann causal once=1 SET y b -> UNKNOWN
			ann causal once=1 bare SET y b -> OK
			bob causal GET y -> b
			bob causal GET x -> nil`},
		{"an overwritten value", Causal, `
			ann causal SET x a -> OK
			ann causal SET x b -> OK
			bob causal GET x -> b
			bob causal GET x -> a`},
		{"a concurrent write may win", nothing, `
			ann causal SET x a -> OK
			bob causal SET x b -> OK
			bob causal GET x -> a`},
		{"but not and then lose", Causal, `
			ann causal SET x a -> OK
			bob causal SET x b -> OK
			bob causal GET x -> a
			bob causal GET x -> b`},
		{"and not differently for two readers", OneOrder, `
			ann causal SET x a -> OK
			bob causal SET x b -> OK
			bob causal GET x -> a
			ann causal GET x -> b`},
		{"a count falls", Causal, `
			ann eventual INCRBY n 1 -> 1
			cat eventual INCRBY n 1 -> 2
			bob causal GET n -> 2
			bob causal GET n -> 1`},
		{"a count lacks the reader's increments", Causal, `
			ann eventual INCRBY n 1 -> 1
			ann eventual INCRBY n 1 -> 1
			ann causal GET n -> 1`},
		{"an increment brings its past", Causal, `
			ann causal SET x a -> OK
			ann causal INCRBY n 4 -> 4
			bob causal INCRBY n 1 -> 5
			bob causal GET x -> nil`},
		{"a cart lacks a field", Causal, `
			ann causal HSET c f a -> 1
			ann causal HSET c g b -> 1
			bob causal HGETALL c -> g b`},
		{"one field says nothing of another", nothing, `
			ann causal HSET c f a -> 1
			ann causal HSET c g b -> 1
			ann causal HGET c g -> b`},
	})
}

func TestDeletions(t *testing.T) {
	run(t, []example{
		{"a deleted value returns", Causal, `
			ann causal SET x a -> OK
			ann causal DEL x -> 1
			ann causal GET x -> a`},
		{"it returns, whichever deletion was seen", Causal, `
			ann causal SET x a -> OK
			bob causal DEL x -> UNKNOWN
			cat causal DEL x -> UNKNOWN
			ann causal GET x -> nil
			ann causal GET x -> a`},
		{"a deletion in doubt explains an absence", nothing, `
			bob causal DEL x -> UNKNOWN
			ann causal SET x a -> OK
			ann causal GET x -> nil`},
		{"a refused one does not", Causal, `
			bob causal DEL x -> NOQUORUM
			ann causal SET x a -> OK
			ann causal GET x -> nil`},
		{"nor one that was overwritten", Causal, `
			ann causal SET x a -> OK
			ann causal DEL x -> 1
			ann causal SET x b -> OK
			ann causal GET x -> nil`},
		{"an eventual deletion removes what its token names", Causal, `
			ann causal SET x a -> OK
			ann eventual @eu DEL x -> 0
			ann causal GET x -> a`},
		{"a deletion brings its past", Causal, `
			ann causal SET x a -> OK
			bob causal GET x -> a
			ann causal SET y b -> OK
			ann causal DEL x -> 1
			bob causal GET x -> nil
			bob causal GET y -> nil`},
		{"a cart's deletion spares what it did not see", nothing, `
			ann causal HSET c f a -> 1
			bob causal HSET c g b -> 1
			ann causal DEL c -> 1
			ann causal +bob HGETALL c -> g b`},
		{"but not what it saw", Causal, `
			ann causal HSET c f a -> 1
			ann causal DEL c -> 1
			ann causal HGETALL c -> f a`},
		{"a deleted field is the only one to go", Causal, `
			ann causal HSET c f a -> 1
			ann causal HSET c g b -> 1
			ann causal HDEL c f -> 1
			ann causal HGETALL c ->`},
		{"a reset spares a concurrent increment", nothing, `
			ann causal INCRBY n 1 -> 1
			bob causal INCRBY n 4 -> 4
			ann causal DEL n -> 1
			bob causal +ann GET n -> 4`},
		{"a reset takes a later increment", Causal, `
			ann causal INCRBY n 1 -> 1
			ann causal DEL n -> 1
			bob causal INCRBY n 4 -> 4
			bob causal GET n -> nil`},
	})
}

func TestRedisStreams(t *testing.T) {
	run(t, []example{
		{"a late entry takes its place", nothing, `
			ann causal XADD t * text a -> 9-1
			bob causal XADD t * text b -> 10-0
			bob causal XRANGE t - + -> 10-0=b
			bob causal XRANGE t - + -> 9-1=a 10-0=b
			bob causal XREVRANGE t + - COUNT 1 -> 10-0=b`},
		{"a reply without its question", Causal, `
			ann causal XADD t * text a -> 1-0
			bob causal XRANGE t - + -> 1-0=a
			bob causal XADD t * text b -> 2-0
			cat causal XRANGE t - + -> 2-0=b`},
		{"a reply before its question", OneOrder, `
			ann causal XADD t * text a -> 2-0
			bob causal +ann XADD t * text b -> 1-0`},
		{"a window skips the newest", Causal, `
			ann causal XADD t * text a -> 1-0
			ann causal XADD t * text b -> 2-0
			ann causal XREVRANGE t + - COUNT 1 -> 1-0=a`},
		{"too short", Causal, `
			ann causal XADD t * text a -> 1-0
			ann causal XLEN t -> 0`},
		{"out of order", OneOrder, `
			ann causal XADD t * text a -> 1-0
			bob causal XADD t * text b -> 2-0
			cat eventual XRANGE t - + -> 2-0=b 1-0=a`},
		{"one id for two", OneOrder, `
			ann causal XADD t * text a -> 1-0
			bob causal @eu XADD t * text b -> 1-0`},
		{"two ids for one", OneOrder, `
			ann causal XADD t * text a -> 1-0
			bob eventual XRANGE t - + -> 2-0=a`},
	})
}

func TestWhatMayBeShown(t *testing.T) {
	run(t, []example{
		{"never written", Written, `ann eventual GET x -> a`},
		{"written in another field", Written, `
			ann causal HSET c f a -> 1
			bob eventual HGET c g -> a`},
		{"not yet written", Written, `
			ann eventual GET x -> a
			bob causal SET x a -> OK`},
		{"a count that is too high", Written, `
			ann eventual INCRBY n 1 -> 1
			ann eventual INCRBY n 1 -> UNKNOWN
			ann eventual INCRBY n 1 -> OVERLOADED
			bob eventual GET n -> 3`},
		{"refused", Refusal, `
			ann causal SET x a -> BEHIND
			bob eventual GET x -> a`},
		{"its condition failed", Refusal, `
			ann strong SET x a XX -> nil
			bob eventual GET x -> a`},
		{"in doubt, then refused, then seen", nothing, `
			ann causal once=1 SET x a -> LOST
			ann causal once=1 SET x a -> NOQUORUM
			bob eventual GET x -> a`},
		{"a repeat gets another result", Once, `
			ann strong once=1 SET x a NX -> OK
			ann strong once=1 @eu SET x a NX -> nil`},
		{"a repeat counts twice", Once, `
			ann causal once=1 INCRBY n 4 -> UNKNOWN
			ann causal once=1 INCRBY n 4 -> 8`},
		{"a repeat appends twice", Once, `
			ann causal once=1 XADD t * text a -> UNKNOWN
			ann causal once=1 XADD t * text a -> 2-0
			bob eventual XRANGE t - + -> 2-0=a 3-0=a`},
		{"a repeat overwrites what came between", Causal, `
			ann causal once=1 SET x a -> OK
			ann causal SET x b -> OK
			ann causal once=1 SET x a -> OK
			ann causal GET x -> a`},
		{"a weaker repeat in another region is a new write", nothing, `
			ann causal once=1 INCRBY n 3 -> 3
			ann causal once=1 @eu INCRBY n 3 -> 6`},
	})
}

func TestFinalState(t *testing.T) {
	run(t, []example{
		{"copies differ", Convergent, `
			ann causal SET x a -> UNKNOWN
			end eventual final GET x -> a
			end eventual final @eu GET x -> nil`},
		{"a copy cannot be read", Convergent, `
			ann causal SET x a -> OK
			end eventual final GET x -> NOQUORUM`},
		{"an acknowledged write is gone", Durable, `
			ann eventual INCRBY n 1 -> 1
			bob eventual INCRBY n 4 -> 4
			end eventual final GET n -> 4`},
		{"one in doubt may be", nothing, `
			ann eventual INCRBY n 1 -> UNKNOWN
			bob eventual INCRBY n 4 -> 4
			end eventual final GET n -> 4`},
		{"unless it was seen", Durable, `
			ann eventual INCRBY n 1 -> UNKNOWN
			bob eventual INCRBY n 4 -> 5
			end eventual final GET n -> 4`},
		{"the later strong write is gone", Durable, `
			ann strong SET x a -> OK
			bob strong SET x b -> OK
			end eventual final GET x -> a`},
		{"the later weaker write may lose", nothing, `
			ann causal SET x a -> OK
			bob causal SET x b -> OK
			end eventual final GET x -> a`},
		{"a deleted value is back", Durable, `
			ann causal SET x a -> OK
			ann causal DEL x -> 1
			end eventual final GET x -> a`},
	})
}

func TestCounterexampleIsTheChainAndNothingElse(t *testing.T) {
	report := Check(script(t, `
		ann causal SET x a -> OK
		ann causal GET other -> nil
		ann causal SET y b -> OK
		bob causal GET other -> nil
		bob causal @eu GET y -> b
		bob causal @eu GET other -> nil
		bob causal @eu GET other -> nil
		cat causal +bob @ap GET other -> nil
		cat causal @ap GET other -> nil
		cat causal @ap GET x -> nil`))
	if len(report.Violations) != 1 {
		t.Fatalf("want one violation:\n%s", report)
	}
	var ids []int
	for _, operation := range report.Violations[0].Evidence {
		ids = append(ids, operation.ID)
	}
	if want := []int{0, 2, 4, 6, 7, 9}; !slices.Equal(ids, want) {
		t.Errorf("want operations %v:\n%s", want, report)
	}
}
