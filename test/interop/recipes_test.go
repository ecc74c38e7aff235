package interop

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/known"
)

// recipe returns the code with which the manual opens a library: an expression in the library's row of a table,
// or the statements under a heading of its own.
func recipe(t *testing.T, library string) string {
	manual, err := os.ReadFile("../../docs/clients.md")
	name := regexp.QuoteMeta(library)
	for _, pattern := range []string{"(?m)^\\| " + name + " \\| `([^`]+)`", "(?m)^### " + name + "\n\n```\\w+\n([^`]+)```"} {
		if found := regexp.MustCompile(pattern).FindSubmatch(manual); found != nil {
			return string(found[1])
		}
	}
	t.Fatalf("the manual has no recipe for %s: %v", library, err)
	return ""
}

var clusterRecipes = []string{"go-redis, cluster", "ioredis, cluster", "node-redis, cluster", "redis-py 7, cluster"}

// openByRecipe runs the manual's own code, or for Go checks that it has the same.
func openByRecipe(t *testing.T, library, address, username string) driver {
	const password = "any"
	host, port, _ := net.SplitHostPort(address)
	code, addresses := recipe(t, library), []string{address}
	if strings.HasPrefix(library, "redis-py") {
		return converse(t, "../../clients/python/.venv/bin/python", "recipe.py", code, host, port, username, password)
	} else if !strings.HasPrefix(library, "go-redis") {
		return converse(t, "node", "recipe.js", code, host, port, username, password)
	}
	if source, err := os.ReadFile("recipes_test.go"); !strings.Contains(string(source), code) {
		t.Fatalf("this file lacks the manual's %s: %v", code, err)
	}
	if library == "go-redis" {
		return driveGoRedis(t, redis.NewClient(&redis.Options{Addr: address, Username: username, Password: password, MaxRetries: -1}))
	}
	return driveGoRedis(t, redis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses, Username: username, Password: password, MaxRedirects: -1, ClusterStateReloadInterval: time.Second}))
}

// With no users, nothing else would show that a connection has not logged in.
func TestEachRecipeKeepsItsLevelAndSendsAWriteOnce(t *testing.T) {
	node := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"]
	for number, library := range append([]string{"go-redis", "ioredis", "node-redis", "redis-py"}, clusterRecipes...) {
		login := "default+strong"
		if slices.Contains(clusterRecipes, library) { // which may not log in at a level that they could lose
			login = "default+eventual"
		}
		sendsOnce := func(t *testing.T, format string) {
			link := startLossyLink(t, node)
			send, key := openByRecipe(t, library, link.seed, login), fmt.Sprint("count:", number)
			eventually(t, "a write", func() bool { return send("SET "+key+" 0") == "OK" })
			expectError(t, send, fmt.Sprintf(format, key), "")
			// What a library resends on a new connection goes ahead of this.
			eventually(t, "a read", func() bool { return !strings.HasPrefix(send("GET "+key), "(error)") })
			if logins := link.loginsOfIncrements(); !slices.Equal(logins, []string{login}) {
				t.Errorf("the node got the INCR with the logins %q", logins)
			}
		}
		t.Run(library, func(t *testing.T) { sendsOnce(t, "INCR %s") })
		t.Run(library+", in a pipeline", func(t *testing.T) { sendsOnce(t, "PIPELINE INCR %[1]s;GET %[1]s") })
		t.Run(library+", in a pipeline that is half answered", func(t *testing.T) { sendsOnce(t, "PIPELINE GET %[1]s;INCR %[1]s") })
	}
}

func TestLibrariesAreSafeWithTheirDefaults(t *testing.T) {
	known.Limit(t, "F20", "with the logins")
	const login = "default+strong"
	link := startLossyLink(t, startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"])
	goRedisAt(t, "redis://"+login+":any@"+link.seed)("INCR count")
	if logins := link.loginsOfIncrements(); !slices.Equal(logins, []string{login}) {
		t.Errorf("go-redis sent the INCR with the logins %q", logins)
	}
}

// These two libraries use the login in a URL only to ask for routes.
func TestAClusterClientDoesNotLoseItsLevelInSilence(t *testing.T) {
	node := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby}).addresses["us-1"]
	for library, script := range map[string]string{
		"node-redis": `const client = await (await import("redis")).createCluster({ rootNodes: [{ url }] }).on("error", fail).connect();`,
		"ioredis":    `const client = new (await import("ioredis")).Cluster([url]).on("error", (error) => fail(error.lastNodeError));`,
	} {
		link := startLossyLink(t, node)
		script = `const url = process.argv[1], fail = (error) => { console.log(error.message); process.exit(); };` + script +
			`await client.incr("count"); process.exit();`
		output, _ := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script, "redis://default+strong:any@"+link.seed).CombinedOutput()
		if logins := link.loginsOfIncrements(); len(logins) > 0 || !strings.Contains(string(output), "LEVEL a cluster client cannot log in") {
			t.Errorf("%s sent an INCR with the logins %q, and said: %s", library, logins, output)
		}
	}
}

func TestAPipelineKeepsItsOrderThoughAnotherThreadRefreshesTheRoutes(t *testing.T) {
	known.Limit(t, "F39", "the pipeline left first")
	nodes := startCluster(t, dev.Options{NodesPerRegion: 3, RoundTrips: nearby}).addresses
	host, port, _ := net.SplitHostPort(nodes["us-1"])
	send := converse(t, "../../clients/python/.venv/bin/python", "shared_client.py", recipe(t, "redis-py 7, cluster"), host, port, "default+causal", "any")
	for round := range 20 {
		if got := send(fmt.Sprintf("order:%d %s %s", round, nodes["us-1"], nodes["us-2"])); got != "second" {
			t.Fatalf("the pipeline left %s", got)
		}
	}
}

// levelledClients opens each cluster recipe, and puts a level before every command. A node redirects no such command unasked.
func levelledClients(t *testing.T, seed string) map[string]driver {
	clients := map[string]driver{}
	for _, library := range clusterRecipes {
		send := openByRecipe(t, library, seed, "default+causal")
		token := "-"
		clients[strings.Trim(strings.Fields(library)[0], ",")+"/recipe"] = func(line string) string {
			reply := send("CAUSAL " + token + " " + line)
			if strings.HasPrefix(reply, "[") {
				reply, token = cutToken(t, reply)
			}
			return reply
		}
	}
	return clients
}
