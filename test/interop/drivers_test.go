package interop

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/model/resp"
)

const patience = time.Minute

// driver sends a command, whose words are separated by spaces, on one
// connection. It renders the reply as resp.Value's String does, but maps as arrays.
type driver func(line string) string

// connect opens a driver that speaks RESP2 or RESP3.
type connect func(t *testing.T, address string, protocol int) driver

var stockClients = map[string]connect{"redis-cli": redisCLI, "go-redis": goRedis, "ioredis": ioredis}

func redisCLI(t *testing.T, address string, protocol int) driver {
	host, port, _ := net.SplitHostPort(address)
	return converse(t, "redis-cli", "-h", host, "-p", port, fmt.Sprint(-protocol), "--json")
}

func ioredis(t *testing.T, address string, protocol int) driver {
	host, port, _ := net.SplitHostPort(address)
	return converse(t, "node", "ioredis.js", host, port, fmt.Sprint(protocol))
}

// converse drives a program that answers each line with one of JSON.
func converse(t *testing.T, name string, arguments ...string) driver {
	program := exec.CommandContext(t.Context(), name, arguments...)
	program.Stderr = os.Stderr
	input, _ := program.StdinPipe()
	output, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Fatalf("%v; scripts/test installs what these tests need", err)
	}
	t.Cleanup(func() { program.Wait() })
	replies := bufio.NewReader(output)
	return func(line string) string {
		t.Helper()
		defer time.AfterFunc(patience, func() { program.Process.Kill() }).Stop()
		fmt.Fprintln(input, line)
		reply, err := replies.ReadString('\n')
		if err != nil {
			t.Fatalf("%s ended at %q: %v", name, line, err)
		}
		reply, failed := strings.CutPrefix(reply, "error:")
		var value any
		if err := json.Unmarshal([]byte(reply), &value); err != nil {
			t.Fatalf("%s answered %q with %q", name, line, reply)
		}
		if failed {
			return "(error) " + render(value)
		}
		return render(value)
	}
}

func goRedis(t *testing.T, address string, protocol int) driver {
	return driveGoRedis(t, redis.NewClient(&redis.Options{Addr: address, Protocol: protocol, PoolSize: 1, ClientName: "interop", ReadTimeout: patience}))
}

func driveGoRedis(t *testing.T, client redis.UniversalClient) driver {
	t.Cleanup(func() { client.Close() })
	return func(line string) string {
		value, err := sendByGoRedis(t, client, line).Result()
		if err != nil && !errors.Is(err, redis.Nil) {
			return "(error) " + err.Error()
		}
		return render(value)
	}
}

// sendByGoRedis takes a command, or "PIPELINE first;second", of which it returns the last.
func sendByGoRedis(t *testing.T, client redis.UniversalClient, line string) (last *redis.Cmd) {
	wordsOf := func(command string) (words []any) {
		for word := range strings.SplitSeq(command, " ") {
			words = append(words, word)
		}
		return words
	}
	commands, pipelined := strings.CutPrefix(line, "PIPELINE ")
	if !pipelined {
		return client.Do(t.Context(), wordsOf(line)...)
	}
	pipeline := client.Pipeline()
	for command := range strings.SplitSeq(commands, ";") {
		last = pipeline.Do(t.Context(), wordsOf(command)...)
	}
	if _, err := pipeline.Exec(t.Context()); err != nil {
		last.SetErr(err)
	}
	return last
}

func render(value any) string {
	switch value := value.(type) {
	case nil:
		return "(nil)"
	case []any:
		var parts []string
		for _, element := range value {
			parts = append(parts, render(element))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case map[any]any:
		named := make(map[string]any)
		for key, element := range value {
			named[render(key)] = element
		}
		return render(named)
	case map[string]any:
		flat := []any{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			flat = append(flat, key, value[key])
		}
		return render(flat)
	}
	return fmt.Sprint(value)
}

func dial(t *testing.T, address string) (net.Conn, *resp.Reader) {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(patience))
	return socket, resp.NewReader(socket)
}

// plain is a driver with no client library in the way.
func plain(t *testing.T, address string) driver {
	socket, replies := dial(t, address)
	return func(line string) string {
		t.Helper()
		socket.SetDeadline(time.Now().Add(patience))
		socket.Write(resp.AppendCommand(nil, strings.Split(line, " ")...))
		reply, err := replies.Read()
		if err != nil {
			t.Fatalf("%.80s: %v", line, err)
		}
		return reply.String()
	}
}

// cutToken splits the rendered reply to a prefixed request.
func cutToken(t *testing.T, pair string) (reply, token string) {
	t.Helper()
	space := strings.LastIndex(pair, " ")
	if space < 0 || pair[0] != '[' || pair[len(pair)-1] != ']' {
		t.Fatalf("%.200s is not a reply and a token", pair)
	}
	return pair[1:space], pair[space+1 : len(pair)-1]
}

// prefixed sends each command at level, with the token of the reply before.
func prefixed(t *testing.T, send driver, level string) driver {
	token := "-"
	return func(line string) (reply string) {
		t.Helper()
		if reply = send(level + " " + token + " TIMEOUT 20000 " + line); !strings.HasPrefix(reply, "(error)") {
			reply, token = cutToken(t, reply)
		} else if text, next, found := strings.Cut(reply, "; token="); found {
			reply, token = text, next
		} else if strings.Contains(reply, "WRONGTYPE") {
			t.Errorf("%s: %s has no token", line, reply)
		}
		return reply
	}
}

// matches reports whether got is want, or begins as want does before a final "…".
func matches(got, want string) bool {
	prefix, open := strings.CutSuffix(want, "…")
	return got == want || open && strings.HasPrefix(got, prefix)
}

func expect(t *testing.T, send driver, line, want string) {
	t.Helper()
	if got := send(line); !matches(got, want) {
		t.Errorf("%.100s: got %.200s, want %.200s", line, got, want)
	}
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
