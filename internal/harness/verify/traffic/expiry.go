package traffic

import (
	"fmt"
	"math/rand/v2"
	"strconv"
)

// expiringFlavours get deadlines. A login has few writes, so that the checker can often rule out every one as the cause
// of what a reader found.
var expiringFlavours = []flavour{{lock, strongOnly, 20}, {login, weakOnly, 8}, {login, mixed, 8}}

// longLifetime is about three years, in milliseconds. No wrong clock makes it end.
const longLifetime = "99000000000"

// shortLifetime ends within a few trips between regions, and often within one.
func shortLifetime(random *rand.Rand) string {
	return strconv.Itoa(1 + random.IntN(1+random.IntN(400)))
}

func (k *key) writeLock(random *rand.Rand, roll int, unique string) []string {
	switch {
	case roll < 50 || k.writes == 1:
		return []string{"SET", k.name, unique, "NX", "PX", shortLifetime(random)}
	case roll < 75:
		return []string{"PEXPIRE", k.name, longLifetime}
	}
	return []string{"PEXPIRE", k.name, shortLifetime(random)}
}

// writeLogin gives the key one deadline that can come.
func (k *key) writeLogin(random *rand.Rand, roll int, unique string) []string {
	const doomingWrite = 3
	switch {
	case k.writes == doomingWrite:
		return []string{"PEXPIRE", k.name, shortLifetime(random)}
	case k.writes < doomingWrite || roll < 70:
		return []string{"HSET", k.name, fmt.Sprint("f", k.writes), unique}
	case roll < 85:
		return []string{"PEXPIRE", k.name, longLifetime}
	}
	return []string{"PERSIST", k.name}
}
