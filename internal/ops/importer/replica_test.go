package importer

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/record"
)

// fakeRedis has no keys. It answers INFO, TIME and SCAN by figures that a test can change, as a real one's clock cannot be.
type fakeRedis struct {
	address                            string
	evicted, changes, maxMemory, ahead atomic.Int64
}

func startFake(t *testing.T, primary *fakeRedis) *fakeRedis {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	f, role := &fakeRedis{address: listener.Addr().String()}, "role:master"
	if primary != nil {
		host, port, _ := net.SplitHostPort(primary.address)
		role = "role:slave master_link_status:up master_host:" + host + " master_port:" + port
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go f.serve(connection, role)
		}
	}()
	return f
}

func (f *fakeRedis) serve(connection net.Conn, role string) {
	defer connection.Close()
	requests := resp.NewReader(connection)
	for request, err := requests.Read(); err == nil; request, err = requests.Read() {
		reply := []byte("-ERR unknown command\r\n")
		switch request.Elements[0].String() {
		case "info":
			text := fmt.Sprintf("#Server run_id:%s #Replication %s #Stats evicted_keys:%d #Persistence rdb_changes_since_last_save:%d "+
				"#Memory used_memory:1000000 maxmemory:%d ", f.address, role, f.evicted.Load(), f.changes.Load(), f.maxMemory.Load())
			reply = resp.AppendBulkString(nil, strings.NewReplacer(" ", "\r\n", "#", "# ").Replace(text))
		case "time":
			now := time.Now()
			reply = resp.AppendBulkString([]byte("*2\r\n"), strconv.FormatInt(now.Unix()+f.ahead.Load(), 10))
			reply = resp.AppendBulkString(reply, strconv.Itoa(now.Nanosecond()/1000))
		case "scan":
			reply = []byte("*2\r\n$1\r\n0\r\n*0\r\n")
		}
		connection.Write(reply)
	}
}

func (f *fakeRedis) open(t *testing.T) (*Redis, error) {
	source, err := OpenRedis(t.Context(), redis.Options{Addr: f.address}, false, new(record.Report))
	if err == nil {
		t.Cleanup(func() { source.Close() })
	}
	return source, err
}

// startChain returns a primary, and a replica that is so many links from it.
func startChain(t *testing.T, links int) (primary, replica *fakeRedis) {
	primary = startFake(t, nil)
	for replica = primary; links > 0; links-- {
		replica = startFake(t, replica)
	}
	return primary, replica
}

func TestAReplicaThatMayLackKeysIsRefused(t *testing.T) {
	for links := 1; links <= 2; links++ {
		for _, c := range []struct {
			name  string
			spoil func(primary, replica *fakeRedis)
			want  error
		}{
			{"sound", func(_, _ *fakeRedis) {}, nil},
			{"full primary", func(p, _ *fakeRedis) { p.maxMemory.Store(1000000) }, errNoRoom},
			{"replica that has evicted", func(_, r *fakeRedis) { r.evicted.Store(1) }, errEvicted},
			{"fast replica", func(_, r *fakeRedis) { r.ahead.Store(600) }, errSourceChanged},
			{"slow primary", func(p, _ *fakeRedis) { p.ahead.Store(-600) }, errSourceChanged},
		} {
			primary, replica := startChain(t, links)
			c.spoil(primary, replica)
			if _, err := replica.open(t); !errors.Is(err, c.want) {
				t.Errorf("%s, over %d links: got %v, want %v", c.name, links, err, c.want)
			}
		}
	}
}

func TestAnImportFromAReplicaWatchesItsPrimary(t *testing.T) {
	for links := 1; links <= 2; links++ {
		for _, c := range []struct {
			name  string
			spoil func(primary, replica *fakeRedis)
			want  error
		}{
			{"nothing", func(_, _ *fakeRedis) {}, nil},
			{"an eviction", func(p, _ *fakeRedis) { p.evicted.Add(1) }, errSourceChanged},
			{"a step of the clock", func(_, r *fakeRedis) { r.ahead.Store(600) }, errSourceChanged},
		} {
			primary, replica := startChain(t, links)
			source, err := replica.open(t)
			if err != nil {
				t.Fatal(err)
			}
			c.spoil(primary, replica)
			var all record.Selection
			if err := source.read(t.Context(), "", all, func(batch) error { return nil }); !errors.Is(err, c.want) {
				t.Errorf("%s, over %d links: got %v, want %v", c.name, links, err, c.want)
			}
		}
	}
}

func TestAWriteAtThePrimaryChangesAReplicasFingerprint(t *testing.T) {
	for links := 1; links <= 2; links++ {
		primary, replica := startChain(t, links)
		fingerprint := func() string {
			source, err := replica.open(t)
			if err != nil {
				t.Fatal(err)
			}
			return source.fingerprint()
		}
		before := fingerprint()
		if fingerprint() != before {
			t.Errorf("over %d links, an import could never go on", links)
		}
		primary.changes.Add(1)
		if fingerprint() == before {
			t.Errorf("over %d links, an import would go on past a write", links)
		}
	}
}
