package traffic

import (
	"math/rand/v2"
	"strconv"
)

// mostSetWrites keeps a sum of distinct powers of four within the digits of a score.
const mostSetWrites = 24

var setFlavours = []flavour{{unread, mixed, mostSetWrites}, {viewed, mixed, mostSetWrites}, {ranking, mixed, 30}}

func powerOfFour(exponent int) string { return strconv.FormatInt(1<<(2*exponent), 10) }

func (k *key) writeUnread(roll int) []string {
	switch {
	case roll < 4:
		return []string{"DEL", k.name}
	case roll < 16:
		words := []string{"SREM", k.name}
		for exponent := range mostSetWrites {
			words = append(words, powerOfFour(exponent))
		}
		return words
	}
	return []string{"SADD", k.name, powerOfFour(k.writes - 1)}
}

func (k *key) writeViewed(roll int) []string {
	switch {
	case roll < 8:
		return []string{"ZREM", k.name, "lamp"}
	case roll < 16:
		return []string{"ZREMRANGEBYSCORE", k.name, "(0", "inf"}
	}
	return []string{"ZINCRBY", k.name, powerOfFour(k.writes - 1), "lamp"}
}

// writeRanking gives scores that are all different, and in no order.
func (k *key) writeRanking(random *rand.Rand, roll int) []string {
	return []string{"ZADD", k.name, strconv.Itoa(100*(roll-50) + k.writes), pick(random, cartFields)}
}
