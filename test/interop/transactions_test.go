package interop

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/model/resp"
)

func TestTransactions(t *testing.T) {
	c := startCluster(t, dev.Options{RoundTrips: nearby})
	t.Run("real", c.testTransactionsMatchARealServer)
	t.Run("go-redis", c.testGoRedisTransactions)
	t.Run("levels", c.testALevelAndAnIDGoOnExec)
	for name, program := range map[string][]string{
		"node":     {"node", "transactions.js"},
		"redis-py": {"../../clients/python/.venv/bin/python", "transactions.py"},
	} {
		t.Run(name, func(t *testing.T) {
			arguments := append(program[1:], c.addresses["us-1"], c.addresses["eu-2"], c.addresses["ap-3"])
			if output, err := exec.CommandContext(t.Context(), program[0], arguments...).CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}

// A semicolon parts two commands. One that begins with "other" is sent on a second connection, to another node.
// Writes between WATCH and EXEC either change the key in both servers or in neither. SADD, ZADD and PERSIST are left out
// there, since Tidemark counts one that repeats what the key holds.
var transactionGrammar = grammar{
	"<line>": {
		"<block>", "<block>", "<block>", "<watched>", "<watched>", "<step>", "<odd>",
	},
	"<block>":   {"MULTI ; <steps> ; <end>", "MULTI ; <steps> ; <steps> ; <steps> ; <end>", "MULTI ; EXEC"},
	"<steps>":   {"<step>", "<step> ; <step>", "<step> ; <step> ; <step>", "<step> ; <rare> ; <step>"},
	"<end>":     {"EXEC", "EXEC", "EXEC", "EXEC", "exec", "DISCARD"},
	"<watched>": {"WATCH @ ; <between> ; <block>", "WATCH @ @ ; <between> ; <between> ; <block>"},
	"<between>": {"<read>", "<change>", "other <change>", "other <change>", "other <read>", "WATCH @", "UNWATCH"},
	"<change>": {
		"SET @ <value>", "DEL @", "INCR @", "HSET @ <value> 1", "HDEL @ <value>", "EXPIRE @ 100000", "SETNX @ 1",
		"SREM @ <value>", "ZREM @ <value>", "SET @ 1 ; other DEL @", "HSET @ new 1 ; other HDEL @ new",
	},
	"<step>": {
		"<read>", "<read>", "SET @ <value> <option>", "INCRBY @ <value>", "DEL @", "DEL @ @", "GETDEL @", "GETEX @ PERSIST",
		"HSET @ <value> 2", "HMSET @ 7 1", "HINCRBY @ <value> 3", "HDEL @ <value>", "HSETNX @ <value> x",
		"SADD @ <value>", "SREM @ <value>", "ZADD @ 1.5 <value>", "ZINCRBY @ <value> m", "ZREMRANGEBYSCORE @ 0 2",
		"EXPIRE @ 100000", "PEXPIREAT @ 1", "EXPIRE @ 0", "PERSIST @", "EXPIREAT @ 5000000000 NX", "ZADD @ GT CH 2 <value>",
		"ZPOPMIN @", "ZPOPMAX @ 2",
	},
	"<read>": {
		"GET @", "TYPE @", "EXISTS @ @", "STRLEN @", "TTL @", "HGET @ <value>", "HMGET @ 7 lamp", "HLEN @", "SCARD @",
		"ZSCORE @ m", "ZRANGE @ 0 -1 WITHSCORES", "HGETALL @", "ZCOUNT @ 0 2", "GETRANGE @ 1 2",
	},
	"<rare>": {
		"PING", "PING x", "ECHO x", "UNWATCH", "WATCH @", "MULTI", "GET", "NOSUCH @", "HSET @ f v g", "SET @ v EX 0",
		"ZADD @ x m", "SMEMBERS @", "<read>", "<read>", "<read>",
	},
	"<odd>":    {"EXEC", "DISCARD", "UNWATCH", "WATCH @ ; DISCARD ; UNWATCH", "MULTI ; SET @ 1 ; EXEC now"},
	"<value>":  {"7", "lamp"},
	"<option>": {"", "", "NX", "XX", "GET", "EX 100000", "KEEPTTL", "soon"},
}

func (c cluster) testTransactionsMatchARealServer(t *testing.T) {
	const seeds = 24
	lines, _ := strconv.Atoi(cmp.Or(os.Getenv("REFERENCE_STEPS"), "40"))
	reference := startReferenceServer(t)
	var runs sync.WaitGroup
	for seed := range uint64(seeds) {
		protocol := fmt.Sprint(2 + seed%2)
		login := "HELLO " + protocol + " AUTH default+" + []string{"causal", "strong"}[seed/2%2] + " any"
		ours := [2]driver{exact(t, "tcp", c.addresses["us-1"], login), exact(t, "tcp", c.addresses["us-2"], login)}
		theirs := [2]driver{exact(t, "unix", reference, "HELLO "+protocol), exact(t, "unix", reference, "HELLO "+protocol)}
		runs.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range lines {
				drawn := strings.ReplaceAll(transactionGrammar.draw(random, "<line>"), "@", fmt.Sprint("transactions:", seed))
				for line := range strings.SplitSeq(drawn, " ; ") {
					connection := 0
					if rest, isOther := strings.CutPrefix(line, "other "); isOther {
						connection, line = 1, rest
					}
					if got, want := ours[connection](line), theirs[connection](line); got != want {
						t.Errorf("seed %d, in %s:\n%s gave %s, and the real server %s", seed, drawn, line, got, want)
						return
					}
				}
			}
		})
	}
	runs.Wait()
}

// exact is a driver that keeps the type of every value. It leaves out only what may rightly differ: the order of a hash
// or set, how much of a long lifetime has passed, and the wording of an unknown command's error.
func exact(t *testing.T, network, address, greeting string) driver {
	socket, err := net.Dial(network, address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	replies := bufio.NewReader(socket)
	send := func(line string) string {
		socket.SetDeadline(time.Now().Add(patience))
		socket.Write(resp.AppendCommand(nil, strings.Fields(line)...))
		return readExactly(replies)
	}
	send(greeting)
	var queued []string
	return func(line string) string {
		reply := send(line)
		if reply == "+QUEUED" {
			queued = append(queued, line)
			return reply
		}
		if !strings.EqualFold(line, "EXEC") || !strings.HasPrefix(reply, "*") || len(queued) == 0 {
			if line == "MULTI" && reply == "+OK" {
				queued = nil
			}
			return unordered(line, reply)
		}
		parts := strings.Split(reply, "\n")
		for index := 1; index < len(parts) && index <= len(queued); index++ {
			parts[index] = unordered(queued[index-1], parts[index])
		}
		return strings.Join(parts, " | ")
	}
}

func unordered(line, reply string) string {
	if strings.HasPrefix(line, "HGETALL") || strings.HasPrefix(line, "SMEMBERS") {
		return strings.Join(slices.Sorted(strings.FieldsSeq(reply)), " ")
	}
	return reply
}

// readExactly puts each element of the outermost aggregate on a line of its own.
func readExactly(replies *bufio.Reader) string {
	header, err := replies.ReadString('\n')
	if err != nil {
		return err.Error()
	}
	header = strings.TrimSuffix(header, "\r\n")
	count, _ := strconv.Atoi(header[1:])
	switch header[0] {
	case '$':
		if count >= 0 {
			text := make([]byte, count+len("\r\n"))
			io.ReadFull(replies, text)
			return "$" + string(text[:count])
		}
	case '%', '*', '~':
		if header[0] == '%' {
			count *= 2
		}
		for range count {
			header += "\n" + strings.ReplaceAll(readExactly(replies), "\n", " ")
		}
	case ':':
		if 99_000 < count && count <= 100_000 {
			return ":100000"
		}
	case '-':
		if strings.HasPrefix(header, "-ERR unknown command") {
			return "-ERR unknown command"
		}
	}
	return header
}

// Three regions race to add to one count by reading it and setting it.
func (c cluster) testGoRedisTransactions(t *testing.T) {
	const key, each = "go-redis:watched", 5
	ctx := t.Context()
	clients := []redis.UniversalClient{
		redis.NewClient(&redis.Options{Addr: c.addresses["us-1"], Protocol: 2, ReadTimeout: patience}),
		redis.NewClient(&redis.Options{Addr: c.addresses["eu-1"], Username: "default+eventual", Password: "any", ReadTimeout: patience}),
		redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.addresses["ap-1"]}, ReadTimeout: patience}),
	}
	var racers sync.WaitGroup
	for _, client := range clients {
		defer client.Close()
		racers.Go(func() {
			for added := 0; added < each; {
				err := client.Watch(ctx, func(tx *redis.Tx) error {
					count, err := tx.Get(ctx, key).Int()
					if err != nil && !errors.Is(err, redis.Nil) {
						return err
					}
					_, err = tx.TxPipelined(ctx, func(steps redis.Pipeliner) error { return steps.Set(ctx, key, count+1, 0).Err() })
					return err
				}, key)
				if err == nil {
					added++
				} else if !errors.Is(err, redis.TxFailedErr) {
					t.Error(err)
					return
				}
			}
		})
	}
	racers.Wait()
	for index, client := range clients {
		steps := client.TxPipeline()
		count, expires, left := steps.Incr(ctx, key), steps.Expire(ctx, key, time.Hour), steps.TTL(ctx, key)
		_, err := steps.Exec(ctx)
		if err != nil || count.Val() != int64(len(clients)*each+index+1) || !expires.Val() || left.Val() != time.Hour {
			t.Errorf("%v, %v, %v, %v", count, expires, left, err)
		}
	}
}

func (c cluster) testALevelAndAnIDGoOnExec(t *testing.T) {
	us, ap := plain(t, c.addresses["us-1"]), plain(t, c.addresses["ap-1"])
	commit := func(send driver, exec string) string {
		expect(t, send, "MULTI", "OK")
		expect(t, send, "INCR levels:n", "QUEUED")
		expect(t, send, "MGET levels:n", "QUEUED")
		return send(exec)
	}
	_, token := cutToken(t, us("CAUSAL - SET levels:n 10"))
	expect(t, ap, "STRONG "+token+" WATCH levels:n", "[OK …")
	reply, token := cutToken(t, commit(ap, "STRONG "+token+" ONCE first EXEC"))
	repeat, _ := cutToken(t, commit(us, "STRONG - ONCE first EXEC"))
	if reply != "[11 [11]]" || repeat != reply {
		t.Errorf("the transaction gave %s, and its repeat %s", reply, repeat)
	}
	if refusal := commit(us, "CAUSAL - EXEC"); !strings.HasPrefix(refusal, "(error) LEVEL") {
		t.Errorf("a causal EXEC gave %s", refusal)
	}
	expect(t, plain(t, c.addresses["eu-1"]), "CAUSAL "+token+" GET levels:n", "[11 …")

	watch := us("GETWATCH levels:n")
	expect(t, ap, "ATOMIC WATCHED levels:n "+watch+" 2 DECR levels:n", "[10]")
	expect(t, us, "ATOMIC WATCHED levels:n "+watch+" 2 DECR levels:n", "(nil)")
	expect(t, us, "ATOMIC 2 DECR levels:n 2 INCR levels:other", "(error) CROSSSLOT …")
	expect(t, us, "STRONG - GET levels:n", "[10 …")
}
