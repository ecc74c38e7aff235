package clients

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/slot"
)

// A script returns a node's reply to a request as it goes on the wire, or hangUp, or endless. It may take its time.
type script func(request) string

const hangUp = ""

// endless begins a reply whose bytes keep coming, too slowly for it to end.
const endless = "*2\r\n$1000000\r\n"

// region is three nodes that follow a script. Their tokens are sets of bits, in hexadecimal.
type region struct {
	listeners   []net.Listener
	connections atomic.Int64
	refreshes   atomic.Int64

	mutex   sync.Mutex
	data    script  // for the requests that have a level
	rest    script  // for the others
	holders [][]int // of each shard
	sockets []net.Conn
	seen    []request // those that have a level
}

type request struct {
	node, connection int
	level, token     string
	options          map[string]string // ONCE, TIMEOUT and FRESH
	partial          bool
	words            []string
}

func startRegion(t *testing.T, data script) *region {
	r := &region{data: data, holders: [][]int{{0, 1, 2}}}
	r.rest = r.asUsual
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		r.listeners = append(r.listeners, listener)
	}
	t.Cleanup(r.hangUpAll)
	together(len(r.listeners), r.accept)
	return r
}

func (r *region) connect(t *testing.T, d *driver) handle {
	return d.connect(t, options{Addresses: []string{r.listeners[0].Addr().String()}})
}

func (r *region) setData(data script) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data = data
}

func (r *region) setRest(rest script) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rest = rest
}

func (r *region) setHolders(holders ...[]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.holders = holders
}

func (r *region) requests() []request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.seen)
}

func (r *region) hangUpAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, socket := range r.sockets {
		socket.Close()
	}
}

func (r *region) accept(node int) {
	for {
		socket, err := r.listeners[node].Accept()
		if err != nil {
			return
		}
		r.mutex.Lock()
		r.sockets = append(r.sockets, socket)
		r.mutex.Unlock()
		go r.serve(request{node: node, connection: int(r.connections.Add(1))}, socket)
	}
}

// serve runs a connection's requests at once and answers them in order, as a node does.
func (r *region) serve(origin request, socket net.Conn) {
	reader := resp.NewReader(socket)
	answered := make(chan struct{})
	close(answered)
	for {
		command, err := reader.Read()
		if err != nil {
			return
		}
		next := origin.parse(command)
		run := r.take(next)
		earlier := answered
		own := make(chan struct{})
		answered = own
		go func() {
			defer close(own)
			reply := run(next)
			<-earlier
			if reply == hangUp {
				socket.Close()
			}
			_, err := socket.Write([]byte(reply))
			for reply == endless && err == nil {
				time.Sleep(20 * time.Millisecond)
				_, err = socket.Write([]byte("x"))
			}
		}()
	}
}

func (r *region) take(next request) script {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next.level == "" {
		return r.rest
	}
	r.seen = append(r.seen, next)
	return r.data
}

func (q request) parse(command resp.Value) request {
	for _, word := range command.Elements {
		q.words = append(q.words, string(word.Bytes))
	}
	first := strings.ToLower(q.words[0])
	if first == strong || first == causal || first == eventual {
		q.level = first
		q.token = q.words[1]
		q.options = map[string]string{}
		q.words = q.words[2:]
		for slices.Contains([]string{"ONCE", "TIMEOUT", "FRESH"}, q.words[0]) {
			q.options[q.words[0]] = q.words[1]
			q.words = q.words[2:]
		}
		if q.partial = q.words[0] == "PARTIAL"; q.partial {
			q.words = q.words[1:]
		}
	}
	q.words[0] = strings.ToUpper(q.words[0])
	return q
}

func (r *region) asUsual(q request) string {
	switch q.words[0] {
	case "INFO":
		return infoOf("us")
	case "CLUSTER":
		r.refreshes.Add(1)
		return r.shards()
	case "MERGETOKENS":
		return bulk(tokenOf(bitsOf(strings.Join(q.words[1:], ","))))
	}
	return "+OK\r\n"
}

func (r *region) shards() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var shards []string
	for index, holders := range r.holders {
		var nodes []string
		for _, node := range holders {
			port := r.listeners[node].Addr().(*net.TCPAddr).Port
			nodes = append(nodes, array(bulk("endpoint"), bulk("127.0.0.1"), bulk("port"), integer(port)))
		}
		width := slot.Count / len(r.holders)
		slots := array(integer(index*width), integer((index+1)*width-1))
		shards = append(shards, array(bulk("slots"), slots, bulk("nodes"), array(nodes...)))
	}
	return array(shards...)
}

func infoOf(region string) string { return bulk("# Server\r\nregion:" + region + "\r\n") }

func bulk(text string) string { return string(resp.AppendBulkString(nil, text)) }

func integer(number int) string { return fmt.Sprintf(":%d\r\n", number) }

func array(elements ...string) string {
	return fmt.Sprintf("*%d\r\n%s", len(elements), strings.Join(elements, ""))
}

func refusal(text string) string { return "-" + text + "\r\n" }

func always(reply string) script { return func(request) string { return reply } }

func tokenOf(bits uint64) string { return strconv.FormatUint(bits, 16) }

func bitsOf(joined string) (bits uint64) {
	for single := range strings.SplitSeq(joined, ",") {
		some, _ := strconv.ParseUint(single, 16, 64)
		bits |= some
	}
	return bits
}

// succeed gives the request's level as its value.
func succeed(q request) string { return succeedAdding(q, 0) }

func succeedAdding(q request, bits uint64) string {
	return array(bulk(q.level), bulk(tokenOf(bitsOf(q.token)|bits)))
}
