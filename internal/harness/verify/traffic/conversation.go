package traffic

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
)

// turnTimeout is how long a turn may go unheard, as a refused or cut-off one does, before anyone may take the next.
const turnTimeout = 300 * time.Millisecond

// A conversation is a key on which the regions take turns: a client writes only after it has read another
// region's last write. Each write thus depends on one in another stream, and a region that applies
// the streams in the wrong order shows a reply without its question. Other keys seldom live that long.
type conversation struct {
	key     *key
	speaker string // the region that has the latest turn
	since   time.Duration
	said    string // the last word of that turn's write, or empty until it has been sent
}

func newConversations(keys *keyspace) (talks []*conversation) {
	for _, flavour := range []flavour{{thread, weakOnly, 16}, {cart, weakOnly, 30}, {tally, weakOnly, 24}} {
		talks = append(talks, &conversation{key: keys.create(flavour)})
	}
	return talks
}

func (c *conversation) full() bool { return c.key.writes >= c.key.maxWrites }

// listen returns a read of the conversation, which moves to a new key when the old one is full.
func (c *conversation) listen(keys *keyspace) []string {
	if c.full() {
		*c = conversation{key: keys.create(c.key.flavour)}
	}
	return c.key.readAll()
}

// yieldsTo reports whether the client that made a read may take the next turn.
func (c *conversation) yieldsTo(read *history.Operation) bool {
	if read.Key() != c.key.name || read.Region == c.speaker || c.full() {
		return false
	}
	return c.speaker == "" || c.heardIn(read.Reply) || read.Return-c.since > turnTimeout
}

func (c *conversation) heardIn(reply string) bool {
	if c.said == "" {
		return false
	}
	if c.key.shape != tally {
		return strings.Contains(reply, c.said+"\r")
	}
	// A reply that is no number has heard nothing, and each amount exceeds the sum of those before it.
	parsed, _ := history.ParseReply(reply)
	total, _ := strconv.ParseInt(parsed.Text, 10, 64)
	amount, _ := strconv.ParseInt(c.said, 10, 64)
	return total >= amount
}

func (c *conversation) beginTurn(region string, now time.Duration) {
	c.speaker, c.since, c.said = region, now, ""
}

// speak returns the write of the turn that has begun.
func (c *conversation) speak(random *rand.Rand, unique string) []string {
	_, words := c.key.write(random, unique)
	c.said = words[len(words)-1]
	return words
}
