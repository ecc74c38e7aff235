package host

import "testing"

func TestTheMemoryLimitRisesAtOnceAndFallsSlowly(t *testing.T) {
	const mib = 1 << 20
	for _, each := range []struct{ limit, live, next int64 }{
		{0, 200, 456},
		{0, 800, 1200},
		{0, 4000, 4512},
		{1200, 200, 1196},
	} {
		if next := nextLimit(each.limit*mib, each.live*mib) / mib; next != each.next {
			t.Errorf("%+v: the limit is %d MiB", each, next)
		}
	}
}
