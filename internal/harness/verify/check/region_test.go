package check

import "testing"

func TestABareCommandSeesItsRegion(t *testing.T) {
	run(t, []example{
		{"a read misses an acknowledged write", Regional, `
			ann causal SET x a -> OK
			bob causal unnamed GET x -> nil`},
		{"one that names its level may", nothing, `
			ann causal SET x a -> OK
			bob causal GET x -> nil`},
		{"so may an eventual one", nothing, `
			ann causal SET x a -> OK
			bob eventual unnamed GET x -> nil`},
		{"and one in another region", nothing, `
			ann causal SET x a -> OK
			bob causal unnamed @eu GET x -> nil`},
		{"and one that was sent before the acknowledgement", nothing, `
			ann causal 0-5 SET x a -> OK
			bob causal unnamed 4-6 GET x -> nil`},
		{"a read misses a strong write", Regional, `
			ann strong SET x a -> OK
			bob causal unnamed GET x -> nil`},
		{"a read misses what an eventual one has shown", Regional, `
			ann causal @eu SET x a -> OK
			cat eventual GET x -> a
			bob causal unnamed GET x -> nil`},
		{"a read misses a write in doubt that has been shown", Regional, `
			ann causal SET x a -> UNKNOWN
			cat eventual GET x -> a
			bob causal unnamed GET x -> nil`},
		{"a destroyed write is not owed", nothing, `
			ann causal destroyed=0.7 SET x a -> OK
			bob causal unnamed GET x -> nil`},
		{"a read shows what was overwritten", Regional, `
			ann causal SET x a -> OK
			ann causal SET x b -> OK
			bob causal unnamed GET x -> a`},
		{"a total goes back", Regional, `
			ann causal @eu INCRBY n 3 -> 3
			ann causal @eu INCRBY n 3 -> 6
			cat eventual GET n -> 6
			bob causal unnamed GET n -> 3`},
		{"a removal finds nothing", Regional, `
			ann causal HSET c f a -> 1
			bob causal unnamed HDEL c f -> 0`},
		{"a removal leaves what was acknowledged", Causal, `
			ann causal SET x a -> OK
			bob causal unnamed DEL x -> 1
			bob causal GET x -> a`},
	})
}
