package shop

import (
	"math/rand/v2"

	"github.com/quayside/tidemark/internal/model/command"
)

// An outsize listing, cart or thread is from leastFactor to mostFactor times its usual size, evenly on a log scale.
// That gives sizes the long tail which real ones have, and a log-normal distribution lacks.
const (
	leastFactor = 8
	mostFactor  = 64
)

// factor turns a number that is spread evenly from 0 to 1 into how many times its usual size a thing is.
func (s *Shape) factor(even float64) int {
	share := s.OutsizePercent / 100
	if even >= share {
		return 1
	}
	return int(leastFactor * power(mostFactor/leastFactor, even/share))
}

// userFactor is that of a user's cart and thread.
func (s *Shop) userFactor(user int) int {
	return s.options.factor(float64(s.scatter(user)>>11) / (1 << 53))
}

// listingSize is drawn for each write. If it went by the item, a run's bytes would depend on which items its seed made popular.
func (s *Shape) listingSize(random *rand.Rand) Size {
	if s.OutsizePercent == 0 {
		return s.Listing
	}
	length := min(s.Listing.draw(random)*s.factor(random.Float64()), command.MaxValueBytes)
	return Size{length, length}
}

// furtherMessages lists a user for each message that its thread starts with beyond the usual number.
func (s *Shop) furtherMessages() (users []int) {
	for user := range s.options.Users {
		for range (s.userFactor(user) - 1) * s.options.ThreadEntries {
			users = append(users, user)
		}
	}
	return users
}
