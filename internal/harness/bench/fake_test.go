package bench

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev/testport"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// fake is six nodes in front of one set of maps. Left alone it is linearizable,
// and so right at every level.
type fake struct {
	target Target

	mutex sync.Mutex
	// meddle, if set, may answer a request itself. It returns nil to leave that to apply.
	meddle    func(f *fake, q query) []byte
	values    map[string]string
	first     map[string]string // each key's loaded value
	carts     map[string]map[string]string
	threads   map[string][]entry
	deadlines map[string]time.Time
	lastID    int
	claimedBy string
	loaded    bool
	seen      map[string]int // by level, verb and kind of key, since the load
	byNode    map[int]int
	listeners []net.Listener
	sockets   map[int][]net.Conn
}

type entry struct {
	id     string
	fields []string
}

type query struct {
	node                   int
	region                 string
	level, verb, kind, key string
	arguments              []string
}

func (q query) is(verb, kind string) bool { return q.verb == verb && q.kind == kind }

func (q query) writes() bool {
	reads := []string{"GET", "HGETALL", "XRANGE", "XREVRANGE", "MGET", "PTTL", "XFOLLOW", "SMEMBERS", "ZREVRANGE"}
	return !slices.Contains(reads, q.verb)
}

var (
	ok       = resp.AppendSimple(nil, "OK")
	null     = resp.AppendNil(nil)
	one      = resp.AppendInteger(nil, 1)
	hangUp   = []byte("hang up")
	regionOf = []string{"us", "us", "eu", "eu", "ap", "ap"}
)

func bulk(text string) []byte { return resp.AppendBulkString(nil, text) }

func integers(a, b int64) []byte {
	return resp.AppendInteger(resp.AppendInteger(resp.AppendArray(nil, 2), a), b)
}

func startFake(t *testing.T, meddle func(*fake, query) []byte) *fake {
	f := &fake{
		meddle: meddle, values: map[string]string{}, first: map[string]string{}, carts: map[string]map[string]string{},
		threads: map[string][]entry{}, seen: map[string]int{}, byNode: map[int]int{}, sockets: map[int][]net.Conn{},
		deadlines: map[string]time.Time{},
	}
	var members []admin.Member
	f.listeners = testport.Listeners(t, len(regionOf)) // the client goes on dialling a node that has been killed
	for node, region := range regionOf {
		listener := f.listeners[node]
		t.Cleanup(func() { listener.Close() })
		members = append(members, admin.Member{Name: fmt.Sprint(region, node), Region: region, Address: listener.Addr().String()})
	}
	f.target, _ = NewTarget(members)
	for node, listener := range f.listeners {
		go f.accept(node, listener)
	}
	return f
}

func (f *fake) accept(node int, listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		f.mutex.Lock()
		f.sockets[node] = append(f.sockets[node], socket)
		f.mutex.Unlock()
		go f.serve(node, socket)
	}
}

// kill ends a node. The caller holds the mutex.
func (f *fake) kill(node int) {
	f.listeners[node].Close()
	for _, socket := range f.sockets[node] {
		socket.Close()
	}
}

func (f *fake) serve(node int, socket net.Conn) {
	defer socket.Close()
	in, out := resp.NewReader(socket), bufio.NewWriter(socket)
	for {
		request, err := in.Read()
		if err != nil {
			return
		}
		var words []string
		for _, word := range request.Elements {
			words = append(words, string(word.Bytes))
		}
		reply := f.answer(node, words)
		if reply == nil {
			return
		}
		if out.Write(reply); in.Buffered() == 0 {
			out.Flush()
		}
	}
}

func (f *fake) answer(node int, words []string) []byte {
	switch words[0] {
	case "PING":
		return resp.AppendSimple(nil, "PONG")
	case "TIDEMARK":
		return bulk(fmt.Sprintf(`{"cpu_seconds": %f, "resident_bytes": 1048576}`, float64(time.Now().UnixMilli())/1000))
	case "CLUSTER": // the region's second node owns everything
		owner := f.listeners[node|1].Addr().(*net.TCPAddr)
		return fmt.Appendf(nil, "*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n%s:%d\r\n", bulk("127.0.0.1"), owner.Port)
	}
	command := words[2:]
	once := ""
	if command[0] == "ONCE" {
		once, command = command[1], command[2:]
	}
	if command[0] == "FRESH" {
		command = command[2:]
	}
	q := query{node: node, region: regionOf[node], level: words[0], verb: command[0], key: command[1], arguments: command[2:]}
	q.kind, _, _ = strings.Cut(q.key, ":")

	f.mutex.Lock()
	defer f.mutex.Unlock()
	var reply []byte
	if q.kind == "claimed" { // the one request that is retried and would mind
		if once == f.claimedBy {
			reply = ok
		}
		f.claimedBy = cmp.Or(f.claimedBy, once)
	}
	if f.loaded && q.kind != "loaded" {
		f.seen[q.level+" "+q.verb+" "+q.kind]++
		f.byNode[node]++
		if f.meddle != nil {
			reply = f.meddle(f, q)
		}
	}
	switch {
	case reply == nil:
		reply = f.apply(q)
	case slices.Equal(reply, hangUp):
		return nil
	case reply[0] == '-':
		return reply
	}
	return slices.Concat(resp.AppendArray(nil, 2), reply, bulk("token"))
}

func (f *fake) apply(q query) []byte {
	reply := f.applyFeature(q)
	if reply != nil {
		return reply
	}
	old, exists := f.values[q.key]
	count, _ := strconv.ParseInt(old, 10, 64)
	switch q.verb {
	case "GET":
		if !exists {
			return null
		}
		return bulk(old)
	case "SET":
		if len(q.arguments) == 2 && exists || len(q.arguments) == 3 && old != q.arguments[2] {
			return null
		}
		if f.values[q.key] = q.arguments[0]; !exists {
			f.first[q.key] = q.arguments[0]
		}
		f.loaded = f.loaded || q.kind == "loaded"
		return ok
	case "INCR":
		f.values[q.key] = fmt.Sprint(count + 1)
		return resp.AppendInteger(nil, count+1)
	case "INCREX":
		taken := min(count, 1)
		f.values[q.key] = fmt.Sprint(count - taken)
		return integers(count-taken, -taken)
	case "XADD":
		f.lastID++
		added := entry{fmt.Sprint(f.lastID, "-0"), q.arguments[1:]}
		f.threads[q.key] = append(f.threads[q.key], added)
		return bulk(added.id)
	case "XRANGE":
		return appendEntries(nil, f.threads[q.key])
	case "XREVRANGE":
		return newestFirst(f.threads[q.key])
	}
	return f.applyToCart(q)
}

func (f *fake) applyToCart(q query) []byte {
	if f.carts[q.key] == nil {
		f.carts[q.key] = map[string]string{}
	}
	cart := f.carts[q.key]
	switch q.verb {
	case "HSET":
		for pair := range slices.Chunk(q.arguments, 2) {
			cart[pair[0]] = pair[1]
		}
	case "HDEL":
		delete(cart, q.arguments[0])
	case "DEL":
		clear(cart)
	case "HGETALL":
		var words []string
		for _, field := range slices.Sorted(maps.Keys(cart)) {
			words = append(words, field, cart[field])
		}
		return resp.AppendCommand(nil, words...)
	}
	return one
}

func newestFirst(entries []entry) []byte {
	entries = slices.Clone(entries[max(0, len(entries)-20):])
	slices.Reverse(entries)
	return appendEntries(nil, entries)
}

func appendEntries(reply []byte, entries []entry) []byte {
	reply = resp.AppendArray(reply, len(entries))
	for _, each := range entries {
		reply = resp.AppendCommand(resp.AppendBulkString(resp.AppendArray(reply, 2), each.id), each.fields...)
	}
	return reply
}

// unruly does everything unhelpful that a correct store may do.
func unruly() func(*fake, query) []byte {
	var delayed []query
	return func(f *fake, q query) []byte {
		// Doubtful writes land long after later ones.
		if len(delayed) > 0 && rand.IntN(2000) == 0 {
			f.apply(delayed[0])
			delayed = delayed[1:]
		}
		switch chance := rand.IntN(1000); {
		case chance < 20:
			return resp.AppendError(nil, "OVERLOADED", "not now")
		case chance < 100 && q.level == "EVENTUAL" && q.is("GET", "listing"):
			return bulk(f.first[q.key])
		case chance < 120 && q.level == "EVENTUAL" && q.is("GET", "listing"):
			return null
		case !q.writes():
			return nil
		case chance < 40:
			f.apply(q)
		case chance < 60:
			delayed = append(delayed, q)
		case chance < 62:
			f.apply(q)
			return hangUp
		case chance >= 70:
			return nil
		}
		return resp.AppendError(nil, "UNKNOWN", "perhaps")
	}
}
