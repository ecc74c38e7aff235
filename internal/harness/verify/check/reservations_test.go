package check

import "testing"

func TestReservations(t *testing.T) {
	const reserved = `
		ann strong INCRBY x 5 -> 5
		ann strong RESERVE x a 2 PX 100 -> 3 2
		bob strong RESERVE x b 3 PX 999999999 -> 0 3`
	run(t, []example{
		{"each is confirmed or released", nothing, reserved + `
			cat strong RESERVE x c 1 PX 100 -> 0 0
			ann strong CONFIRM x a -> 1
			ann strong RELEASE x a -> 0
			bob strong RELEASE x b -> 1
			bob strong CONFIRM x b -> 0
			ann strong RESERVE x a 1 PX 100 -> 3 2
			dan strong final GET x -> 3`},
		{"a brief one lapses", nothing, reserved + `
			ann strong CONFIRM x a -> 0
			dan strong final GET x -> 2`},
		{"a lasting one lapses", Linearizable, reserved + `
			bob strong CONFIRM x b -> 0`},
		{"oversold", Linearizable, reserved + `
			cat strong RESERVE x c 3 PX 100 -> 0 3`},
		{"both confirmed and released", Linearizable, reserved + `
			cat strong GET x -> 2
			ann strong CONFIRM x a -> 1`},
		{"released twice", Linearizable, reserved + `
			ann strong RELEASE x a -> 1
			cat strong GET x -> 4`},
		{"never released", Linearizable, reserved + `
			dan strong final GET x -> 0`},
		{"a weaker read finds more than there was", Written, reserved + `
			dan eventual GET x -> 7`},
	})
}
