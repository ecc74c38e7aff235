package client

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
)

// lateLimit is how long after its call's deadline an attempt may still be sent.
const lateLimit = 10 * time.Second

// tooLate reports whether a deadline is so long past that this process must have stood still. A write's id may have
// been forgotten meanwhile, and no node can tell how long an attempt has waited here. The wall clock counts too,
// since a suspension stops the other.
func tooLate(deadline time.Time) bool {
	return time.Since(deadline) > lateLimit || time.Since(deadline.Round(0)) > lateLimit
}

// request is what a call sends, the same at every attempt but for its TIMEOUT, and any tokens that a retry adds.
type request struct {
	level Level   // empty for a command that is about the cluster and not a key
	among *routes // has the nodes to ask, for such a command
	hurry hurry
	token string
	past  *past    // the session's, which gave the token
	sent  []string // the tokens that it had then
	once  string   // set on every write, and only on writes
	fresh string   // a read's bound in milliseconds, if it has one
	// partial lets the node leave out what is stranded.
	partial bool
	words   []string
	block   time.Duration // unless zero, each attempt ends with BLOCK and what is left of this
	// inShard is a key of the shard that the command is for, if the word after its name is not.
	inShard string
	// spent is how much of the client's timeout went on merging its tokens.
	spent time.Duration
}

// key returns a key that leads to the request's shard.
func (r *request) key() string { return cmp.Or(r.inShard, r.words[1]) }

func (r *request) appendTo(dst []byte, timeout, block time.Duration) []byte {
	if r.level == "" {
		return resp.AppendCommand(dst, r.words...)
	}
	milliseconds := strconv.FormatInt(max(timeout.Milliseconds(), 1), 10)
	words := append(make([]string, 0, 16), string(r.level), r.token, "TIMEOUT", milliseconds)
	if r.once != "" {
		words = append(words, "ONCE", r.once)
	}
	if r.fresh != "" {
		words = append(words, "FRESH", r.fresh)
	}
	if r.partial {
		words = append(words, "PARTIAL")
	}
	words = append(words, r.words...)
	if block > 0 {
		words = append(words, "BLOCK", decimal(block.Milliseconds()))
	}
	return resp.AppendCommand(dst, words...)
}

func (r *request) namesSeveralKeys() bool {
	return len(r.words) > 2 && slices.Contains([]string{"MGET", "DEL", "EXISTS"}, r.words[0])
}

// attempt is one sending of a request. Its connection fills in the outcome and
// delivers it to done, exactly once unless it is withdrawn.
type attempt struct {
	node    *node
	sent    time.Time
	timeout time.Duration
	paid    bool // the budget was charged for it
	// deadline is the call's.
	deadline time.Time
	done     chan<- *attempt
	block    time.Duration // unless zero, it has its connection to itself

	connection       *connection
	taken, withdrawn bool // the connection's mutex guards these

	reply resp.Value
	err   *Error
	lost  bool // the node may have got the request, but its answer will never come
}

// expired reports whether a node spent most of an attempt's time before it gave up, rather than refuse it at once.
func (a *attempt) expired(now time.Time) bool {
	return !a.err.Is(ErrUnavailable) && now.Sub(a.sent) > a.timeout/2
}
