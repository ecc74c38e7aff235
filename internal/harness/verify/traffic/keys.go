package traffic

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// maxOpen retires a key that strong requests use once it has this many writes
// that could take effect at any time. Each doubles the checker's worst case.
const maxOpen = 8

// shape is what a key holds.
type shape string

const (
	value    shape = "value"
	cart     shape = "cart"
	thread   shape = "thread"
	tally    shape = "tally"    // a count raised by distinct powers of four, so a total names its parts
	reset    shape = "reset"    // a tally that is also deleted
	stock    shape = "stock"    // a count with a floor
	views    shape = "views"    // a count raised by one
	reserved shape = "reserved" // a count that is sold by reservation
	lock     shape = "lock"     // a value that expires
	login    shape = "login"    // a cart that expires
	unread   shape = "unread"   // a set of distinct powers of four, which is also emptied
	viewed   shape = "viewed"   // a sorted set whose one member is raised by those, and removed
	ranking  shape = "ranking"  // a sorted set whose scores are assigned
)

// writers says at which levels a key is written.
type writers uint8

const (
	weakOnly writers = iota // and it is never read at the strong level
	mixed
	strongOnly
)

type flavour struct {
	shape     shape
	writers   writers
	maxWrites int
}

// mostExactIncrements keeps a total below 2⁵³. A strong increment may be sent as a script, whose numbers are doubles, as in Redis.
const mostExactIncrements = 27

var flavours = []flavour{
	{value, weakOnly, 30}, {value, mixed, 30}, {value, strongOnly, 40},
	{cart, weakOnly, 30}, {cart, mixed, 30},
	{thread, weakOnly, 16}, {thread, mixed, 16},
	{tally, weakOnly, 30}, {tally, mixed, mostExactIncrements}, {reset, weakOnly, 30}, {reset, mixed, mostExactIncrements},
	{stock, strongOnly, 40}, {views, weakOnly, 200},
}

var cartFields = []string{"apples", "bread", "cheese"}

type key struct {
	flavour
	name   string
	writes int
	open   int    // weaker writes, and strong ones left in doubt
	latest string // the value last written or read, for conditions to name
}

// keyspace is the keys being written now, and all that ever were.
type keyspace struct {
	prefix string
	live   []*key
	all    []*key
	byName map[string]*key
}

// newKeyspace keeps about two clients to a live key, so that they contend.
func newKeyspace(prefix string, clients int, active version.Number) keyspace {
	keys := keyspace{prefix: prefix, byName: map[string]*key{}}
	for index := range max(len(flavours), clients/2) {
		keys.live = append(keys.live, keys.create(flavours[index%len(flavours)]))
	}
	if active >= version.Third {
		sold := flavour{reserved, strongOnly, 30}
		keys.live = append(keys.live, keys.create(sold), keys.create(sold))
		for _, set := range setFlavours {
			keys.live = append(keys.live, keys.create(set))
		}
		for _, expiring := range expiringFlavours {
			keys.live = append(keys.live, keys.create(expiring))
		}
	}
	return keys
}

func (s *keyspace) create(flavour flavour) *key {
	created := &key{flavour: flavour, name: fmt.Sprintf("%s%s:%d", s.prefix, flavour.shape, len(s.all)), latest: "none"}
	s.all = append(s.all, created)
	s.byName[created.name] = created
	return created
}

// current returns a key that has room for another write.
func (s *keyspace) current(random *rand.Rand) *key {
	place := &s.live[random.IntN(len(s.live))]
	if key := *place; key.writes >= key.maxWrites || key.writers != weakOnly && key.open >= maxOpen {
		*place = s.create(key.flavour)
	}
	return *place
}

// older returns any key, favouring those retired lately.
func (s *keyspace) older(random *rand.Rand) *key {
	age := random.IntN(1 + random.IntN(len(s.all)))
	return s.all[len(s.all)-1-age]
}

// valueFor returns a unique value that points to the key its writer wrote
// before. A reader who follows it goes straight to a dependency.
func valueFor(id int, previous *key) string {
	if previous == nil {
		return fmt.Sprint("v", id)
	}
	return fmt.Sprintf("v%d>%s", id, previous.name)
}

var pointerPattern = regexp.MustCompile(`>([^\r]+)\r`)

// learn notes an outcome, and returns a key that a value in the reply points to, if any.
func (s *keyspace) learn(operation *history.Operation, random *rand.Rand) *key {
	key := s.byName[operation.Key()]
	if operation.InDoubt() && operation.Level == command.Strong && operation.Words[0] != key.readAll()[0] {
		key.open++
	}
	if key.shape == value && operation.Answered() {
		reply, _ := history.ParseReply(operation.Reply)
		if operation.Words[0] == "SET" && !reply.Nil {
			key.latest = operation.Words[2]
		} else if operation.Words[0] == "GET" && reply.Text != "" {
			key.latest = reply.Text
		}
	}
	pointers := pointerPattern.FindAllStringSubmatch(operation.Reply, -1)
	if len(pointers) == 0 {
		return nil
	}
	return s.byName[pick(random, pointers)[1]]
}

func (k *key) readAll() []string {
	switch k.shape {
	case cart, login:
		return []string{"HGETALL", k.name}
	case unread:
		return []string{"SMEMBERS", k.name}
	case viewed, ranking:
		return []string{"ZRANGE", k.name, "0", "-1", "WITHSCORES"}
	case thread:
		return []string{"XRANGE", k.name, "-", "+"}
	}
	return []string{"GET", k.name}
}

func (k *key) read(random *rand.Rand) (command.Level, []string) {
	level := pick(random, []command.Level{command.Eventual, command.Causal, command.Causal})
	if k.writers != weakOnly && random.IntN(3) == 0 {
		level = command.Strong
	}
	switch roll := random.IntN(10); {
	case k.shape == cart && roll < 3:
		return level, []string{"HGET", k.name, pick(random, cartFields)}
	case k.shape == cart && roll < 5:
		return level, []string{"HLEN", k.name}
	case k.shape == thread && roll < 3:
		return level, []string{"XREVRANGE", k.name, "+", "-", "COUNT", "3"}
	case k.shape == thread && roll < 5:
		return level, []string{"XLEN", k.name}
	}
	return level, k.readAll()
}

func (k *key) write(random *rand.Rand, unique string) (command.Level, []string) {
	level := pick(random, []command.Level{command.Eventual, command.Causal, command.Causal})
	if k.writers == strongOnly || k.writers == mixed && random.IntN(2) == 0 {
		level = command.Strong
	} else {
		k.open++
	}
	k.writes++
	roll := random.IntN(100)
	switch k.shape {
	case value:
		return level, k.writeValue(roll, level, unique)
	case cart:
		return level, k.writeCart(roll, pick(random, cartFields), unique)
	case thread:
		return level, []string{"XADD", k.name, "*", "text", unique}
	case stock:
		if k.writes%16 == 1 {
			return level, []string{"INCREX", k.name, "BYINT", "15", "UBOUND", "20"}
		}
		return level, []string{"INCREX", k.name, "BYINT", strconv.Itoa(-1 - roll%3), "LBOUND", "0"}
	case reserved:
		return level, k.writeReserved(random, roll)
	case lock:
		return level, k.writeLock(random, roll, unique)
	case login:
		return level, k.writeLogin(random, roll, unique)
	case unread:
		return level, k.writeUnread(roll)
	case viewed:
		return level, k.writeViewed(roll)
	case ranking:
		return level, k.writeRanking(random, roll)
	case views:
		return level, []string{"INCRBY", k.name, "1"}
	}
	if k.shape == reset && roll < 12 {
		return level, []string{"DEL", k.name}
	}
	return level, []string{"INCRBY", k.name, strconv.FormatInt(1<<(2*(k.writes-1)), 10)}
}

func (k *key) writeValue(roll int, level command.Level, unique string) []string {
	switch {
	case roll < 12:
		return []string{"DEL", k.name}
	case roll < 35 || level != command.Strong:
		return []string{"SET", k.name, unique}
	case roll < 70:
		return []string{"SET", k.name, unique, "IFEQ", k.latest}
	case roll < 82:
		return []string{"SET", k.name, unique, "NX"}
	case roll < 90:
		return []string{"SET", k.name, unique, "XX"}
	}
	return []string{"DELIFEQ", k.name, k.latest}
}

func (k *key) writeCart(roll int, field, unique string) []string {
	switch {
	case roll < 6:
		k.open += len(cartFields) - 1 // it may take each field at a different time
		return []string{"DEL", k.name}
	case roll < 22:
		return []string{"HDEL", k.name, field}
	}
	return []string{"HSET", k.name, field, unique}
}
