package porting

import (
	"bytes"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

func infoOf(t *testing.T, server *redis.Client, section, name string) string {
	t.Helper()
	info, err := server.InfoMap(t.Context()).Result()
	must(t, err)
	return info[section][name]
}

func fillWith(t *testing.T, server *redis.Client, prefix string, count, size int) {
	do(t, server, "EVAL", "for i = 1, ARGV[2] do redis.call('SET', ARGV[1] .. i, string.rep('v', ARGV[3])) end", 0, prefix, count, size)
}

func leaveRoom(t *testing.T, server *redis.Client, bytes int) {
	used, err := strconv.Atoi(infoOf(t, server, "Memory", "used_memory"))
	must(t, err)
	do(t, server, "CONFIG", "SET", "maxmemory", used+bytes)
}

// relay passes each connection on to the address that choose gives. It closes one when pass refuses what its client sends.
func relay(t *testing.T, choose func() string, pass func(request []byte) bool) (address string) {
	listener := devtest.Listeners(t, 1)[0]
	t.Cleanup(func() { listener.Close() })
	serve := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", choose())
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far)
		for buffer := make([]byte, 64<<10); err == nil; {
			var size int
			if size, err = near.Read(buffer); err != nil || !pass(buffer[:size]) {
				return
			}
			_, err = far.Write(buffer[:size])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
	return listener.Addr().String()
}

func isScan(request []byte) bool { return bytes.Contains(request, []byte("\r\nscan\r\n")) }

func (c cluster) testASourceNearItsLimit(t *testing.T) {
	address, source := startRedis(t, "", "--maxmemory-policy", "allkeys-lru")
	fillWith(t, source, "crowded:", 600, 4000)
	fillWith(t, source, "crowded:large", 1, 1<<20)
	leaveRoom(t, source, 900<<10)
	c.run(t, "", "import", "redis://"+address).failed(t, "imported 600 keys", `large1": the server is so near its maxmemory`)
	expect(t, source, "601", "DBSIZE")
}

// Redis keeps the field's name once for a hundred entries, so a reply with them all is over 30 times the stream's size.
func (c cluster) testAStreamThatGrowsAsItIsRead(t *testing.T) {
	address, source := startRedis(t, "", "--maxmemory-policy", "allkeys-lru")
	const fill = "for i = 1, 1000 do redis.call('XADD', KEYS[1], '*', string.rep('n', 1000), i, string.rep('m', 700), 1) end"
	do(t, source, "EVAL", fill, 1, "wordy")
	leaveRoom(t, source, 1500<<10)
	c.run(t, "", "import", "redis://"+address).succeeded(t)
	do(t, source, "CONFIG", "SET", "maxmemory", 0)
	if expectCopies(t, source, c.direct) != 1 {
		t.Error("the source has lost the stream")
	}
}

func (c cluster) testASourceThatEvicts(t *testing.T) {
	address, source := startRedis(t, "", "--maxmemory-policy", "allkeys-lru")
	fillWith(t, source, "evicted:", 10, 10)
	var once sync.Once
	near := relay(t, func() string { return address }, func(request []byte) bool {
		if isScan(request) {
			once.Do(func() {
				source.ConfigSet(t.Context(), "maxmemory", "1")
				source.ConfigSet(t.Context(), "maxmemory", "0")
			})
		}
		return true
	})
	c.run(t, "", "import", "redis://"+near).failed(t, "it has evicted")
}

func (c cluster) testASourceThatLimitsReplies(t *testing.T) {
	address, source := startRedis(t, "")
	fillWith(t, source, "limited:", 30, 50_000)
	do(t, source, "EVAL", "for i = 1, 2000 do redis.call('HSET', KEYS[1], i, string.rep('v', 500)) end", 1, "limited:large")
	refused := "and 1 could not"
	// Valkey does not count a large string against the limit, since it sends that without a copy.
	if !strings.Contains(source.Info(t.Context(), "server").Val(), "valkey_version") {
		fillWith(t, source, "limited:string", 1, 1<<20)
		refused = "and 2 could not"
	}
	do(t, source, "CONFIG", "SET", "client-output-buffer-limit", "normal 512kb 0 0")
	c.run(t, "", "import", "redis://"+address).failed(t, "imported 30 keys", "client-output-buffer-limit", refused)
}

// The scan's second step goes to another server, and its third back to the first.
func (c cluster) testThroughABalancer(t *testing.T) {
	var addresses []string
	for range 2 {
		address, source := startRedis(t, "")
		fillWith(t, source, "balanced:", 3000, 1)
		addresses = append(addresses, address)
	}
	var scans atomic.Int64
	near := relay(t, func() string { return addresses[min(scans.Load()/2, 2)%2] }, func(request []byte) bool {
		if !isScan(request) {
			return true
		}
		count := scans.Add(1)
		return count != 2 && count != 4
	})
	c.run(t, "", "import", "redis://"+near).failed(t, "its address leads to several")
}

func (c cluster) testFromAReplica(t *testing.T) {
	origin, primary := startRedis(t, "", "--repl-diskless-sync-delay", "0")
	address, replica := startRedis(t, "")
	host, port, _ := net.SplitHostPort(origin)
	do(t, primary, "SET", "replicated", 50)
	do(t, replica, "CONFIG", "SET", "masterauth", "wrong", "masteruser", "nobody")
	do(t, replica, "REPLICAOF", host, port)
	c.run(t, "", "import", "redis://"+address).failed(t, "no link to its primary")

	do(t, replica, "CONFIG", "SET", "masterauth", "", "masteruser", "")
	await(t, "the link", func() bool { return infoOf(t, replica, "Replication", "master_link_status") == "up" })
	do(t, primary, "SET", "replicated", 0)
	c.run(t, "", "import", "redis://"+address).succeeded(t, "imported 1 keys")
	expect(t, c.direct, "0", "GET", "replicated")

	// The link stays up, but nothing shows that it is not just silent.
	do(t, primary, "CONFIG", "SET", "requirepass", "changed")
	c.run(t, "", "import", "redis://"+address).failed(t, "only its primary can tell")
}

func (c cluster) testFromAClusterWithAGap(t *testing.T) {
	address, node := startRedis(t, "", "--cluster-enabled", "yes", "--cluster-require-full-coverage", "no")
	do(t, node, "CLUSTER", "ADDSLOTSRANGE", 1, 16383)
	await(t, "Redis's cluster", func() bool { return strings.Contains(do(t, node, "CLUSTER", "INFO").(string), ":ok") })
	do(t, node, "SET", "beside a gap", 1)
	c.run(t, "", "import", "redis://"+address).failed(t, "slot 0 has 0 owners")

	// A primary that is dead does not matter if it has no slots, as after a failover.
	do(t, node, "CLUSTER", "ADDSLOTS", 0)
	other, dead := startRedis(t, "", "--cluster-enabled", "yes")
	host, portText, _ := net.SplitHostPort(other)
	port, _ := strconv.Atoi(portText)
	do(t, dead, "CLUSTER", "SET-CONFIG-EPOCH", 7)
	do(t, node, "CLUSTER", "MEET", host, port, port+1)
	id := do(t, dead, "CLUSTER", "MYID").(string)
	await(t, "the meeting", func() bool { return strings.Contains(do(t, node, "CLUSTER", "NODES").(string), id) })
	process, err := strconv.Atoi(infoOf(t, dead, "Server", "process_id"))
	must(t, err)
	must(t, syscall.Kill(process, syscall.SIGKILL))
	c.run(t, "", "import", "redis://"+address).succeeded(t, "imported 1 keys")
}
