package interop

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// startReference starts a real Redis of version 7 or later, or the program that REFERENCE_SERVER names, such as Valkey.
func startReference(t *testing.T) driver { return startReferenceIn(t, 3) }

// startReferenceIn is the same, in RESP2 or RESP3.
func startReferenceIn(t *testing.T, protocol int) driver {
	return driveGoRedis(t, redis.NewClient(&redis.Options{
		Network: "unix", Addr: startReferenceServer(t), ReadTimeout: patience, Protocol: protocol,
	}))
}

// startReferenceServer returns the path of its socket.
func startReferenceServer(t *testing.T) string {
	socket := filepath.Join(t.TempDir(), "s")
	program := cmp.Or(os.Getenv("REFERENCE_SERVER"), "redis-server")
	server := exec.CommandContext(t.Context(), program, "--port", "0", "--unixsocket", socket, "--save", "")
	if err := server.Start(); err != nil {
		t.Fatalf("%v; scripts/test installs what these tests need", err)
	}
	t.Cleanup(func() { server.Wait() })
	eventually(t, program+" to start", func() bool {
		connection, err := net.Dial("unix", socket)
		return err == nil && connection.Close() == nil
	})
	return socket
}

// grammar gives the words that can take the place of each name in angle brackets.
type grammar map[string][]string

func (g grammar) draw(random *rand.Rand, name string) string {
	choices, isName := g[name]
	if !isName {
		return name
	}
	var words []string
	for word := range strings.FieldsSeq(choices[random.IntN(len(choices))]) {
		words = append(words, strings.Fields(g.draw(random, word))...)
	}
	return strings.Join(words, " ")
}

// Every deadline here has either passed or is over a day off, so the replies do not depend on how fast the test runs.
var expiryGrammar = grammar{
	"<line>": {
		"SET @ <value> <option> <option> <option>", "SET @ <value> <lifetime>", "SET @ <value> <option>",
		"SETEX @ <span> <value>", "PSETEX @ <span> <value>", "SETNX @ <value>", "GETDEL @",
		"GETEX @", "GETEX @ <lifetime>", "GETEX @ <option> <option>",
		"EXPIRE @ <span>", "PEXPIRE @ <span>", "EXPIREAT @ <second>", "PEXPIREAT @ <millisecond>", "PERSIST @",
		"EXPIREAT @ <second> <if> <if>", "PEXPIREAT @ <millisecond> <if>", "EXPIRE @ <odd> <if>", "GETRANGE @ <offset> <offset>",
		"HSETNX @ <value> 1", "HSET @ <value> 2", "HDEL @ <value>", "HINCRBY @ <value> 1", "INCR @", "DEL @",
		"XADD @ * f v", "GET @", "HGETALL @", "XLEN @", "PTTL @", "<name>", "<name> @ a b c",
	},
	"<name>":        {"SETEX", "PSETEX", "SETNX", "HSETNX", "GETDEL", "PERSIST", "TTL", "PTTL"},
	"<if>":          {"", "NX", "xx", "GT", "GT", "LT", "LT", "CH"},
	"<offset>":      {"0", "1", "2", "9", "-1", "-2", "-8", "-9", "9223372036854775807", "-9223372036854775808", "x"},
	"<value>":       {"7", "lamp"},
	"<option>":      {"", "", "", "NX", "xx", "GET", "get", "<lifetime>", "<lifetime>", "EX", "soon"},
	"<lifetime>":    {"EX <span>", "px <span>", "EXAT <second>", "PXAT <millisecond>", "KEEPTTL", "PERSIST"},
	"<span>":        {"100000000", "200000000", "3000000000", "<odd>"},
	"<second>":      {"1", "5000000000", "253402300799", "<odd>"},
	"<millisecond>": {"1", "5000000000", "6000000000000", "9007199254740991", "<odd>"},
	"<odd>":         {"0", "-1", "-9223372036854775808", "9223372036854775808", "1.5", "+9", "x"},
}

func (c cluster) testRepliesMatchARealServer(t *testing.T) {
	c.compareReplies(t, "reference:", expiryGrammar)
}

// compareReplies sends the same random commands to the cluster and to a real server, in RESP2 and RESP3.
func (c cluster) compareReplies(t *testing.T, prefix string, commands grammar) {
	const keys = 32
	steps, _ := strconv.Atoi(cmp.Or(os.Getenv("REFERENCE_STEPS"), "60"))
	references := map[int]driver{2: startReferenceIn(t, 2), 3: startReferenceIn(t, 3)}
	var runs sync.WaitGroup
	for seed := range uint64(keys) {
		level := []string{"causal", "strong"}[seed%2]
		protocol := 2 + int(seed/2%2)
		reference := references[protocol]
		ours := driveGoRedis(t, redis.NewClient(&redis.Options{
			Addr: c.addresses["eu-2"], Username: "default+" + level, Password: "any", ReadTimeout: patience,
			Protocol: protocol,
		}))
		runs.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range steps {
				drawn := commands.draw(random, "<line>")
				for _, line := range []string{drawn, "TYPE @", "TTL @"} {
					line = strings.ReplaceAll(line, "@", fmt.Sprint(prefix, seed))
					got := ours(line)
					want := reference(line)
					if !sameReply(line, got, want) {
						t.Errorf("seed %d, at %s: %s gave %s, and the real server %s", seed, drawn, line, got, want)
						return
					}
				}
			}
		})
	}
	runs.Wait()
}

func sameReply(line, got, want string) bool {
	switch name, _, _ := strings.Cut(line, " "); {
	case got == want:
		return true
	case name == "XADD":
		return entryID.MatchString(got) && entryID.MatchString(want)
	case name == "GETEX": // Redis looks at the key before it reads the time, and Tidemark refuses a bad one in any case
		badTime := strings.Contains(got, "invalid expire time") || strings.Contains(got, "not an integer")
		return badTime && (want == "(nil)" || strings.Contains(want, "WRONGTYPE"))
	case name == "SMEMBERS": // Redis gives them in any order
		members := slices.Sorted(strings.FieldsSeq(strings.Trim(want, "[]")))
		return got == fmt.Sprint(members)
	case strings.HasPrefix(name, "Z") && os.Getenv("REFERENCE_SERVER") == "":
		return respelled(got) == respelled(want)
	case name == "TTL":
		return closeTimes(got, want, int64(patience/time.Second))
	case name == "PTTL":
		return closeTimes(got, want, patience.Milliseconds())
	}
	return false
}

func closeTimes(got, want string, slack int64) bool {
	ours, _ := strconv.ParseInt(got, 10, 64)
	theirs, _ := strconv.ParseInt(want, 10, 64)
	return min(ours, theirs) > 0 && max(ours, theirs)-min(ours, theirs) <= slack
}
