// Followers measures what many reads in BLOCK cost one node of a running `tidemark dev`, on Linux.
//
//	go run ./test/followers --dir DIR
//
// It stops if a follower gets a wrong entry.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/status"
)

var (
	dir   = flag.String("dir", "", "the cluster's folder")
	count = flag.Int("followers", 10_000, "how many, each with a connection of its own")
	spell = flag.Duration("for", 3*time.Second, "how long each measurement takes")
)

// restAfter is longer than an idle cluster takes to rest.
const restAfter = 5 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type target struct {
	address string
	pid     int
}

type connection struct {
	net.Conn
	replies *resp.Reader
}

func (t target) dial() connection {
	socket := must(net.Dial("tcp", t.address))
	return connection{socket, resp.NewReader(socket)}
}

// causal returns a command's reply. It fails only if the connection does.
func (c connection) causal(words ...string) (resp.Value, error) {
	c.Write(resp.AppendCommand(nil, append([]string{"CAUSAL", "-"}, words...)...)) // a failure shows in the read
	reply, err := c.replies.Read()
	if err != nil {
		return reply, err
	}
	if reply.Kind == resp.Error {
		log.Fatal(words, reply)
	}
	return reply.Elements[0], nil
}

func (t target) awaitBlocked(want int) time.Duration {
	c, began := t.dial(), time.Now()
	defer c.Close()
	for report := (status.Node{Blocked: -1}); report.Blocked != want; time.Sleep(20 * time.Millisecond) {
		must(c.Write(resp.AppendCommand(nil, "TIDEMARK", "STATUS")))
		must(0, json.Unmarshal(must(c.replies.Read()).Bytes, &report))
	}
	return time.Since(began).Round(time.Millisecond)
}

// usage returns the node's CPU time so far, and its resident MiB.
func (t target) usage() (time.Duration, int) {
	const userTicks, systemTicks, residentPages = 13, 14, 23
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", t.pid)))))
	ticks := must(strconv.Atoi(fields[userTicks])) + must(strconv.Atoi(fields[systemTicks]))
	pages := must(strconv.Atoi(fields[residentPages]))
	return time.Duration(ticks) * 10 * time.Millisecond, pages * os.Getpagesize() >> 20
}

func (t target) measure(name string, work func() string) {
	before, _ := t.usage()
	began := time.Now()
	result := work()
	after, resident := t.usage()
	share := float64(after-before) / float64(time.Since(began))
	fmt.Printf("%s: %.1f%% CPU, %d MiB %s\n", name, 100*share, resident, result)
}

type latencies struct {
	mutex sync.Mutex
	all   []time.Duration
}

func (l *latencies) add(since time.Time) {
	took := time.Since(since)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.all = append(l.all, took)
}

// String gives the p50 and p99.
func (l *latencies) String() string {
	slices.Sort(l.all)
	return fmt.Sprintf("%.2f/%.2f ms", 1000*l.all[len(l.all)/2].Seconds(), 1000*l.all[len(l.all)*99/100].Seconds())
}

func skewed(keys int) *rand.Zipf {
	return rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, uint64(keys-1))
}

func idle() string {
	time.Sleep(*spell)
	return ""
}

// otherTraffic is 20,000 requests a second, of which a tenth write.
func (t target) otherTraffic() string {
	const clients = 200
	var reads, writes latencies
	var running sync.WaitGroup
	for range clients {
		running.Go(func() {
			c, keys := t.dial(), skewed(100_000)
			defer c.Close()
			for due, end := time.Now(), time.Now().Add(*spell); due.Before(end); {
				due = due.Add(rand.N(20 * time.Millisecond))
				time.Sleep(time.Until(due))
				key, began := fmt.Sprint("item:", keys.Uint64()), time.Now()
				if rand.N(10) == 0 {
					must(c.causal("SET", key, "lamp"))
					writes.add(began)
				} else {
					must(c.causal("GET", key))
					reads.add(began)
				}
			}
		})
	}
	running.Wait()
	return fmt.Sprint("read ", &reads, ", write ", &writes)
}

// crowd is followers that share some threads evenly.
type crowd struct {
	target
	keys        []string
	connections []connection
	owed        sync.WaitGroup
	delays      latencies // from sending an entry to a follower's having it
}

func (t target) gather(threads int) *crowd {
	c := &crowd{target: t}
	for range threads {
		c.keys = append(c.keys, fmt.Sprint("inbox:", rand.Uint64()))
	}
	for index := range *count {
		c.connections = append(c.connections, t.dial())
		go c.follow(c.connections[index], c.keys[index%threads])
	}
	t.awaitBlocked(*count)
	return c
}

func (c *crowd) follow(own connection, key string) {
	cursor, had := "0", 0
	for {
		reply, err := own.causal("XFOLLOW", key, cursor, "BLOCK", "60000")
		if err != nil {
			return
		}
		cursor = reply.Elements[0].String()
		for _, entry := range reply.Elements[1].Elements {
			had++
			fields := entry.Elements[1].Elements
			if fields[0].String() != strconv.Itoa(had) {
				log.Fatalf("entry %d of %s is %v", had, key, entry)
			}
			c.delays.add(time.UnixMicro(must(strconv.ParseInt(fields[1].String(), 10, 64))))
			c.owed.Done()
		}
	}
}

// send adds entries one after another, with a pause between them, and returns once all have been delivered.
func (c *crowd) send(pause time.Duration) string {
	writer, threads, sent := c.dial(), skewed(len(c.keys)), map[string]int{}
	defer writer.Close()
	for began := time.Now(); time.Since(began) < *spell; time.Sleep(pause) {
		key := c.keys[threads.Uint64()]
		sent[key]++
		c.owed.Add(*count / len(c.keys))
		must(writer.causal("XADD", key, "*", strconv.Itoa(sent[key]), fmt.Sprint(time.Now().UnixMicro())))
	}
	c.owed.Wait()
	return fmt.Sprint("delivered in ", &c.delays)
}

func (c *crowd) sendBesideTraffic(pause time.Duration) string {
	delivered := make(chan string)
	go func() { delivered <- c.send(pause) }()
	traffic := c.otherTraffic()
	return traffic + ", " + <-delivered
}

func (c *crowd) hangUp() {
	for _, own := range c.connections {
		own.Close()
	}
	fmt.Println("places were freed in", c.awaitBlocked(0))
}

func main() {
	flag.Parse()
	first := must(must(dev.Open(*dir)).Nodes())[0]
	t := target{first.Addr, first.PID}
	time.Sleep(restAfter)
	t.measure("idle", idle)
	apart := t.gather(*count)
	time.Sleep(restAfter)
	t.measure("idle, parked", idle)
	t.otherTraffic() // to warm up
	t.measure("traffic, parked", t.otherTraffic)
	t.measure("traffic, a thread each", func() string { return apart.sendBesideTraffic(0) })
	apart.hangUp()
	t.measure("traffic, none", t.otherTraffic)
	together := t.gather(1)
	t.measure("traffic, all on one thread", func() string { return together.sendBesideTraffic(time.Second) })
	together.hangUp()
}
