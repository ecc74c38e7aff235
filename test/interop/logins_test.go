package interop

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
)

// libraries open a client from a URL, with every other setting left as it comes.
var libraries = map[string]func(t *testing.T, url string) driver{
	"go-redis":   goRedisAt,
	"ioredis":    func(t *testing.T, url string) driver { return converse(t, "node", "ioredis.js", url) },
	"node-redis": func(t *testing.T, url string) driver { return converse(t, "node", "node_redis.js", url) },
	"redis-py":   func(t *testing.T, url string) driver { return converse(t, python(t), "redis_py.py", url) },
}

func goRedisAt(t *testing.T, url string) driver {
	options, err := redis.ParseURL(url)
	if err != nil {
		t.Fatal(err)
	}
	options.ReadTimeout = patience
	return driveGoRedis(t, redis.NewClient(options))
}

// python returns an interpreter that has redis-py. The system's package is only for the system's own.
func python(t *testing.T) string {
	for _, name := range []string{"/usr/bin/python3", "python3"} {
		if exec.Command(name, "-c", "import redis").Run() == nil {
			return name
		}
	}
	t.Fatal("no python3 has redis-py; scripts/test installs what these tests need")
	return ""
}

// expectError allows for libraries that drop an error's first word.
func expectError(t *testing.T, send driver, line, part string) {
	t.Helper()
	if got := send(line); !strings.HasPrefix(got, "(error)") || !strings.Contains(got, part) {
		t.Errorf("%s: got %s, want an error with %q", line, got, part)
	}
}

func (c cluster) testLastingRefusals(t *testing.T) {
	for name, open := range libraries {
		t.Run(name, func(t *testing.T) {
			send, key := open(t, "redis://"+c.addresses["eu-1"]+"/0"), "lasting:"+name
			expect(t, send, "SET "+key+" first", "OK") // so nothing in its handshake was refused for good
			for _, setting := range []struct{ refused, reason, accepted string }{
				{"CONSISTENCY STRONG", "default+strong", "CONSISTENCY CAUSAL"},
				{"SESSION nonsense", "BADTOKEN", "SESSION REPLACE -"},
				{"AUTH ann+strong any", "no users", "AUTH default+causal any"},
			} {
				expectError(t, send, setting.refused, setting.reason)
				expectError(t, send, "SET "+key+" second", "not run")
				expect(t, send, setting.accepted, "OK")
				expect(t, send, "GET "+key, "first")
			}
		})
	}
}

// Neither connection has a token of the other's, as with two servers of one application.
func (c cluster) testConnectionsInARegionSeeEachOthersWrites(t *testing.T) {
	nodes := []driver{plain(t, c.addresses["us-1"]), plain(t, c.addresses["us-2"]), plain(t, c.addresses["us-3"])}
	for round := 0; round < 300 && !t.Failed(); round++ {
		writer, reader := nodes[round%3], nodes[(round+1+round/3%2)%3]
		key, value := fmt.Sprint("seen:", round%50), fmt.Sprint(round)
		expect(t, writer, "SET "+key+" "+value, "OK")
		expect(t, reader, "GET "+key, value)
		expect(t, writer, "DEL "+key, "1")
		expect(t, reader, "MGET "+key+" seen:never", "[(nil) (nil)]")
	}
}

// The reader hears late, so without a confirmation it would miss every write.
func TestALaggingNodeOfACutRegionMissesNoWrite(t *testing.T) {
	c := startCluster(t, dev.Options{RoundTrips: nearby})
	c.fault(t, "cut", "us")
	c.fault(t, "lag", "us-2", "15ms")
	writer := plain(t, c.addresses["us-1"])
	socket, replies := dial(t, c.addresses["us-2"])
	keys := numberedKeys("lagging:", 8)
	for round := 0; round < 10 && !t.Failed(); round++ {
		var pipeline string
		for _, key := range keys {
			expect(t, writer, fmt.Sprint("SET ", key, " ", round), "OK")
			pipeline = "GET " + key + "\r\n" + pipeline
		}
		fmt.Fprint(socket, pipeline)
		for range keys {
			if reply, err := replies.Read(); err != nil || reply.String() != fmt.Sprint(round) {
				t.Errorf("round %d: got %v, %v", round, reply, err)
			}
		}
	}
}

func TestALibraryKeepsItsLoginsLevelWhenItReconnects(t *testing.T) {
	c := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby})
	clients := map[string]driver{}
	for name, open := range libraries {
		clients[name] = open(t, "redis://default+strong:any@"+c.addresses["us-1"])
		expect(t, clients[name], "SET price old", "OK")
		expect(t, clients[name], "CONSISTENCY", "STRONG")
		expect(t, clients[name], "CONSISTENCY EVENTUAL", "OK")
	}
	c.fault(t, "kill", "us-1")
	c.fault(t, "start", "us-1")
	for name, send := range clients {
		eventually(t, name+" to reconnect", func() bool { return send("GET price") == "old" })
	}
	c.fault(t, "cut", "us")
	elsewhere := plain(t, c.addresses["eu-1"])
	eventually(t, "a strong write", func() bool { return matches(elsewhere("STRONG - SET price new"), "[OK …") })
	for name, send := range clients {
		t.Log(name)
		expect(t, send, "CONSISTENCY", "STRONG")
		expectError(t, send, "GET price", "NOQUORUM")
	}
}
