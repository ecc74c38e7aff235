package sim

// These scripts send input that was chosen to defeat a hash.

import "testing"

// The two names have the same xxhash. Under any unkeyed digest that combines
// such hashes by exclusive or, a cart that has both looks like one that has neither.
const collidingFields = "sku-000ooDAAAAAYBoWa46x 1 sku-000fecAAAAAE7RtS5X0 2"

func TestChosenFieldNamesHideNoWrite(t *testing.T) {
	t.Parallel()
	t.Run("from the region", func(t *testing.T) {
		stage(t, func(s scene) {
			writer := s.visit(us)
			writer.gets(strong, "HSET k "+collidingFields, "2")
			writer.gets(causal, "HLEN k", "2")
			s.settlesOn("HLEN k", "2")
		})
	})
	t.Run("from the agreed state", func(t *testing.T) {
		stage(t, func(s scene) {
			writer := s.visit(us)
			writer.gets(causal, "HSET k "+collidingFields, "2")
			writer.gets(strong, "HLEN k", "2")
		})
	})
}
