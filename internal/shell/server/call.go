package server

import (
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/timeline"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/token"
)

const (
	// callBytes is charged for every call. It covers the call itself, and
	// enough of a reply that a write's outcome is never lost for want of memory.
	callBytes      = 1 << 10
	freeReplyBytes = 256
	// A call with more storage than this is not reused.
	reusedBytes, reusedArguments = 256, 8
	reusedReplyBytes             = 4 << 10
)

type progress uint8

const (
	running progress = iota
	finished
	// dropped is a read whose reply found no room. It runs again at its turn.
	dropped
	// held is a bare command that waits for its turn, or is a link of the one that is running.
	held
)

// call is one place in a connection's queue of replies.
type call struct {
	request  command.Request
	series   *command.Request // unless nil, what the backend has in place of request
	syntax   *command.Syntax
	response command.Response
	progress progress
	prefixed bool
	// borrowed means that the request was answered with its words still in the parser's buffer, so they are gone.
	borrowed bool
	// followsMoved is the connection's, when the call began.
	followsMoved bool
	// behindWatch means that the connection was watching a key when the call began.
	behindWatch bool
	// movedTo, unless nil, has the refusal sent as a MOVED to one of these nodes.
	movedTo []topology.NodeID
	// abandoned means that the client has its answer, and the backend still has the request.
	abandoned bool
	// repeated means that the call was dropped, and has had its turn.
	repeated bool
	// prefetched means that the call was held, and its key has been sent for.
	prefetched bool
	// orphaned means that the connection has closed, and the backend still has the request.
	orphaned bool
	sent     command.Past // what the client's token said
	origin   token.Origin // of that token
	aside    []byte       // a comma and the token that the call does not act on, if there is one
	// waivesToken means that the backend is given no past, and sent is added to that of its response.
	waivesToken bool
	partial     *partialTokens // unless nil, the call must decide how much of its past to act on before it starts
	// It was authorized for this user, under this policy.
	user     *access.User
	policy   *access.Policy
	party    *party
	resp3    bool
	charged  int
	gathered int           // the memory charged besides, for the replies to some of several keys
	readAt   time.Duration // on the server's clock; zero unless the call is for the backend
	burst    uint64        // the number of the connection's, if the call is bare
	queued   time.Duration // how long it may have been in the socket before that
	pipeline *pipeline
	watches  []*watch // that a WATCH is to fill in
	next     *call

	// These outlast reuse, so that a read allocates nothing.
	token     []byte // as the client sent it, if it sent exactly one, of the key that signs
	storage   []byte
	reply     []byte
	arguments [][]byte
	done      func(command.Response)
	timeline  *timeline.Timeline // which is the request's only once it goes to the backend
}

var spareCalls sync.Pool

func newCall(resp3 bool) *call {
	c, _ := spareCalls.Get().(*call)
	if c == nil {
		c = &call{timeline: new(timeline.Timeline)}
		c.done = func(response command.Response) { c.pipeline.finish(c, response) }
	}
	c.resp3 = resp3
	return c
}

func (c *call) recycle() {
	if c.abandoned {
		return
	}
	if overwritesRecycled {
		storage := c.storage[:cap(c.storage)]
		for index := range storage {
			storage[index] = '?'
		}
	}
	if cap(c.storage) > reusedBytes || cap(c.arguments) > reusedArguments {
		*c = call{} // a pointer to it that the backend has yet to drop must not keep its reply, which is no longer paid for
		return
	}
	clear(c.arguments)
	// A literal with these fields would be built apart and then copied, and a call is large.
	token, storage, reply, arguments, done, timeline := c.token[:0], c.storage[:0], c.reply, c.arguments[:0], c.done, c.timeline
	*c = call{}
	c.token, c.storage, c.reply, c.arguments, c.done, c.timeline = token, storage, reply, arguments, done, timeline
	spareCalls.Put(c)
}

// requestBytes is the size of the request's words.
func (c *call) requestBytes() int {
	size := len(c.request.Key) + len(c.request.Once)
	for _, argument := range c.request.Arguments {
		size += len(argument)
	}
	return size
}

// overhead is what a call costs beyond callBytes and its words' bytes. An argument that is a key becomes a call.
func (c *call) overhead() (bytes int) {
	const sliceBytes = 24
	if c.partial != nil {
		bytes = partialBytes
	}
	if c.request.Several {
		return bytes + callBytes*len(c.request.Arguments)
	}
	return bytes + sliceBytes*len(c.request.Arguments)
}

// ownRequest moves the request's words out of the parser's buffer.
func (c *call) ownRequest(size int) {
	request := &c.request
	storage, arguments := c.storage, c.arguments
	kept := request.KeepsBytes()
	if kept {
		storage, arguments = make([]byte, 0, size), make([][]byte, 0, len(request.Arguments))
	} else if cap(storage) < size {
		storage = make([]byte, 0, max(size, reusedBytes/4))
	}
	keep := func(word []byte) []byte {
		start := len(storage)
		storage = append(storage, word...)
		return storage[start:len(storage):len(storage)]
	}
	request.Key, request.Once = keep(request.Key), keep(request.Once)
	for _, argument := range request.Arguments {
		arguments = append(arguments, keep(argument))
	}
	request.Arguments = arguments
	if !kept {
		c.storage, c.arguments = storage, arguments
	}
}

// replyBytes is what holding a response costs beyond callBytes.
func replyBytes(response command.Response) int { return max(len(response.Reply)-freeReplyBytes, 0) }
