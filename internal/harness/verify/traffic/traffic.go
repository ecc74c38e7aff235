// Package traffic decides what the verifier's clients ask, and records it. It
// is a seeded state machine with no clock and no network: the same seed and the
// same outcomes, in the same order, give the same requests.
//
// The requests are made to be checked. Every written value is unique, so a read
// names the writes that it saw; and a key is retired after a few writes, so the
// search for a linearization stays small.
package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

const (
	// maxAttempts bounds the tries of one write; after that it stays in doubt.
	maxAttempts = 3
	// maxBehind is how many BEHIND errors in a row make a client give up its token.
	maxBehind = 8
	// noToken stands for the token of a client that has had no answer yet.
	noToken = -1
)

// Node is somewhere to send requests.
type Node struct{ Name, Region string }

// Config describes the clients and the cluster.
type Config struct {
	Seed    uint64
	Clients int // spread evenly over the regions
	Nodes   []Node
	Prefix  string         // of every key; no key with it may exist yet
	Timeout time.Duration  // of every request; 2 s if zero
	Version version.Number // that every node has reached, so that its commands may be sent; the newest if zero
}

// Generator makes and records the operations of all clients. Each client has
// one operation in flight at a time. It is not safe for concurrent use.
type Generator struct {
	config  Config
	random  *rand.Rand
	regions []string
	nodes   map[string][]string // by region
	clients []client
	keys    keyspace
	talks   []*conversation
	record  history.History
}

type client struct {
	home, region string
	node         string
	restless     bool
	roams        bool          // it visits other regions and takes tokens from anyone
	token        int           // the operation whose token it holds
	keepsToken   bool          // the token of the operation in flight is to replace it
	behind       int           // BEHIND errors in a row
	wrote        *key          // what it wrote last
	follow       *key          // where its last read pointed
	listens      *conversation // what its operation in flight reads, if that is one
	speaks       *conversation // where its next operation takes a turn
	repeats      bool          // its next operation is its last write again
	last         int
	attempts     int
}

// New returns a generator with an empty history.
func New(config Config) *Generator {
	if config.Timeout == 0 {
		config.Timeout = 2 * time.Second
	}
	if config.Version == 0 {
		config.Version = version.Newest
	}
	g := &Generator{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), nodes: map[string][]string{}}
	for _, node := range config.Nodes {
		if !slices.Contains(g.regions, node.Region) {
			g.regions = append(g.regions, node.Region)
		}
		g.nodes[node.Region] = append(g.nodes[node.Region], node.Name)
	}
	for index := range config.Clients {
		home := g.regions[index%len(g.regions)]
		rank := index / len(g.regions)
		g.clients = append(g.clients, client{home: home, region: home, restless: rank%2 == 0, roams: rank%3 == 1, token: noToken})
	}
	g.keys = newKeyspace(config.Prefix, config.Clients, config.Version)
	g.talks = newConversations(&g.keys)
	return g
}

// Next records and returns the next operation of a client. The caller sends it,
// with the tokens that the operations in Carries got, and then calls Finish.
// Until then the history shows it as lost.
func (g *Generator) Next(clientIndex int, now time.Duration) history.Operation {
	client := &g.clients[clientIndex]
	var operation history.Operation
	if client.repeats {
		operation = g.again(client)
	} else {
		operation = g.fresh(client)
	}
	operation.Client = clientIndex
	operation.Node = g.route(client, operation.Region)
	operation.Timeout = g.config.Timeout
	operation.Call, operation.Return = now, now
	operation.Outcome = history.Outcome{Error: history.Lost}
	return g.Record(operation)
}

// route picks a node. Restless clients change node all the time, to catch a
// copy that lags. The rest seldom do, so that a paused node does not trap them
// all at once, and some reach it later with news that it has missed.
func (g *Generator) route(client *client, region string) string {
	if client.restless || g.chance(1) || !slices.Contains(g.nodes[region], client.node) {
		client.node = pick(g.random, g.nodes[region])
	}
	return client.node
}

// fresh invents a request.
func (g *Generator) fresh(client *client) history.Operation {
	operation := history.Operation{Region: client.region}
	id := len(g.record.Operations)
	writes := false
	switch {
	case client.speaks != nil:
		writes = true
		operation.Level, operation.Words = command.Causal, client.speaks.speak(g.random, valueFor(id, client.wrote))
		client.wrote, operation.Once = client.speaks.key, fmt.Sprint("once-", id)
	case client.follow != nil:
		operation.Level, operation.Words = client.follow.read(g.random)
		operation.Level = max(operation.Level, command.Causal)
	case g.chance(10):
		client.listens = pick(g.random, g.talks)
		operation.Level, operation.Words = command.Causal, client.listens.listen(&g.keys)
	case g.chance(10):
		operation.Level, operation.Words = g.keys.older(g.random).read(g.random)
	case g.chance(55):
		operation.Level, operation.Words = g.keys.current(g.random).read(g.random)
	default:
		writes = true
		key := g.keys.current(g.random)
		operation.Level, operation.Words = key.write(g.random, valueFor(id, client.wrote))
		client.wrote = key
		if g.chance(70) {
			operation.Once = fmt.Sprint("once-", id)
		}
	}
	client.follow, client.speaks, client.attempts = nil, nil, 1
	if !writes && operation.Level != command.Strong && g.config.Version >= version.Third {
		operation.Fresh = freshBound(id)
	}

	// With no token, nothing but the store's own ordering keeps a strong request fresh.
	client.keepsToken = !g.chance(15) || writes && operation.Level != command.Strong
	if client.keepsToken {
		g.travel(client, &operation)
	}
	return operation
}

// freshBound gives one read in thirteen a bound, from far below a trip between regions to far above.
func freshBound(id int) time.Duration {
	const oneIn = 13
	if id%oneIn != 0 {
		return 0
	}
	milliseconds := [...]time.Duration{1, 20, 100, 300, 1000, 5000}
	return milliseconds[id/oneIn%len(milliseconds)] * time.Millisecond
}

// travel gives the operation its tokens, and perhaps sends it abroad.
func (g *Generator) travel(client *client, operation *history.Operation) {
	operation.Carries = client.tokens()
	if operation.Level == command.Eventual && !g.chance(10) {
		return // an eventual request can leave a client with a token that no region covers
	}
	giver := pick(g.random, g.clients)
	if g.chance(15) && giver.token != noToken && giver.token != client.token && (client.roams || !giver.roams && giver.home == client.home) {
		operation.Carries = append(operation.Carries, giver.token)
	}
	if client.roams && g.chance(20) {
		operation.Region = pick(g.random, g.regions)
	}
}

// again repeats a write under its ONCE id, as far afield as the promise reaches.
func (g *Generator) again(client *client) history.Operation {
	first := g.record.Operations[client.last]
	operation := history.Operation{Region: first.Region, Level: first.Level, Words: first.Words, Once: first.Once}
	client.repeats = false
	client.attempts++
	client.keepsToken = g.chance(80)
	if first.Level == command.Strong && g.chance(50) {
		operation.Region = pick(g.random, g.regions)
		client.keepsToken = client.keepsToken && (client.roams || operation.Region == client.region)
	}
	if client.keepsToken {
		operation.Carries = client.tokens()
	}
	return operation
}

// Finish records the outcome of an operation that Next returned.
func (g *Generator) Finish(id int, now time.Duration, outcome history.Outcome) {
	operation := &g.record.Operations[id]
	operation.Return, operation.Outcome = now, outcome
	client := &g.clients[operation.Client]

	if outcome.Answered() && client.keepsToken {
		client.token, client.region, client.behind = id, operation.Region, 0
	}
	if client.listens != nil && client.token == id && client.listens.yieldsTo(operation) {
		client.speaks = client.listens
		client.speaks.beginTurn(operation.Region, now)
	}
	client.listens = nil
	if !outcome.Answered() {
		client.node = ""
	}
	if outcome.Class() == string(command.Behind) && client.roams {
		if client.behind++; client.behind >= maxBehind {
			client.token, client.region, client.behind = noToken, client.home, 0
		}
	}
	if pointer := g.keys.learn(operation, g.random); pointer != nil && g.chance(40) {
		client.follow = pointer
	}
	if operation.Once != "" && client.attempts < maxAttempts && (outcome.InDoubt() && g.chance(80) || g.chance(10)) {
		client.repeats, client.last = true, id
	}
}

// Repeating reports whether the client's next operation repeats its last write.
func (g *Generator) Repeating(clientIndex int) bool { return g.clients[clientIndex].repeats }

// FinalReads returns, for every key that was written, a command that reads all of it.
func (g *Generator) FinalReads() [][]string {
	var reads [][]string
	for _, key := range g.keys.all {
		if key.writes > 0 {
			reads = append(reads, key.readAll())
		}
	}
	return reads
}

// ReadAll returns a command that reads all of a key, or nil if the key is not one of the generator's.
func (g *Generator) ReadAll(name string) []string {
	key := g.keys.byName[name]
	if key == nil {
		return nil
	}
	return key.readAll()
}

// LiveValues returns the keys that are being written now, and that GET reads.
func (g *Generator) LiveValues() (names []string) {
	for _, key := range g.keys.live {
		if key.readAll()[0] == "GET" {
			names = append(names, key.name)
		}
	}
	return names
}

// Record adds an operation of the caller's own, such as a final read, and gives it its ID.
func (g *Generator) Record(operation history.Operation) history.Operation {
	operation.ID = len(g.record.Operations)
	g.record.Operations = append(g.record.Operations, operation)
	return operation
}

// History returns the record itself, to which the caller adds its faults.
func (g *Generator) History() *history.History { return &g.record }

func (c *client) tokens() []int {
	if c.token == noToken {
		return nil
	}
	return []int{c.token}
}

func (g *Generator) chance(percent int) bool { return g.random.IntN(100) < percent }

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
