// Package recorder runs the verifier's clients against real nodes, through the
// wire protocol alone, and writes down what happens. A call is timed before it
// is sent and a return after it is read, so the true interval lies inside the recorded one.
package recorder

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/login"
)

const (
	// MaxOperations bounds a history, which is held in memory. Load stops with an error there.
	MaxOperations = 5_000_000
	// backoff keeps a client that is being refused from filling the history with refusals.
	backoff       = 20 * time.Millisecond
	askingTimeout = 2 * time.Second
)

// Recorder is a set of clients and their history.
type Recorder struct {
	login     login.Login
	start     time.Time
	clients   int
	nodes     []traffic.Node
	addresses map[string]string // by node
	regions   map[string]string // by node
	seed      uint64
	// ledgers is nil unless the cluster has transactions.
	ledgers  *traffic.Ledgers
	accounts []string

	// gate is read-locked by a client from a request until its last retry.
	gate sync.RWMutex

	mutex     sync.Mutex
	generator *traffic.Generator
	tokens    []string // by operation
	deaths    []string // the address of each node killed so far, in order
}

// New asks the node at each address who it is. Keys get a prefix of their own,
// so a cluster that holds other data is left as it is.
func New(entry login.Login, addresses []string, clients int, seed uint64) (*Recorder, error) {
	r := &Recorder{login: entry, start: time.Now(), clients: clients, addresses: map[string]string{}, regions: map[string]string{}}
	active := version.Newest
	for _, address := range addresses {
		var node status.Node
		if err := r.ask(address, &node, "TIDEMARK", "STATUS"); err != nil {
			return nil, fmt.Errorf("every node must be up when recording starts: %w", err)
		}
		active = min(active, max(node.ActiveVersion, version.First))
		r.nodes = append(r.nodes, traffic.Node{Name: node.Name, Region: node.Region})
		r.addresses[node.Name], r.regions[node.Name] = address, node.Region
	}
	prefix := "verify-" + rand.Text()[:6] + ":"
	r.generator = traffic.New(traffic.Config{Seed: seed, Clients: clients, Nodes: r.nodes, Prefix: prefix, Version: active})
	r.generator.History().Leases = active >= version.Leases
	r.generator.History().Rulings = active >= version.Sixth
	r.seed = seed
	if active >= version.Transactions {
		r.ledgers = r.generator.Ledgers()
		r.accounts = r.ledgers.OpenBank()
	}
	return r, nil
}

// Now reads the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// Load runs the clients until ctx ends, and lets their last requests finish.
func (r *Recorder) Load(ctx context.Context) error {
	var clients sync.WaitGroup
	for client := range r.clients {
		clients.Go(func() {
			own := caller{client: client, open: r.newConnections()}
			defer own.open.close()
			for ctx.Err() == nil && r.Count() < MaxOperations {
				r.gate.RLock()
				for r.attempt(&own) {
				}
				r.gate.RUnlock()
			}
		})
	}
	r.startTellers(ctx, &clients)
	clients.Wait()
	if r.Count() >= MaxOperations {
		return fmt.Errorf("the history is full at %d operations; use fewer clients or a shorter run", MaxOperations)
	}
	return nil
}

// caller is what one client keeps between its attempts.
type caller struct {
	client      int
	open        connections
	deathsKnown int
}

// NoteDeath tells the clients that a node has been killed. Otherwise one that
// next used its connection much later would hold the failure against the new
// process. A connection that breaks for any other reason still counts.
func (r *Recorder) NoteDeath(node string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deaths = append(r.deaths, r.addresses[node])
}

// attempt performs a client's next operation, and reports whether it is to be repeated.
func (r *Recorder) attempt(own *caller) bool {
	r.mutex.Lock()
	for ; own.deathsKnown < len(r.deaths); own.deathsKnown++ {
		own.open.drop(r.deaths[own.deathsKnown])
	}
	operation := r.generator.Next(own.client, r.Now())
	r.tokens = append(r.tokens, "")
	var tokens []string
	for _, giver := range operation.Carries {
		tokens = append(tokens, r.tokens[giver])
	}
	r.mutex.Unlock()

	outcome, token := r.performSomehow(own.open, operation, tokens)
	returned := r.Now()

	r.mutex.Lock()
	r.tokens[operation.ID] = token
	r.generator.Finish(operation.ID, returned, outcome)
	repeats := r.generator.Repeating(own.client)
	r.mutex.Unlock()

	if !outcome.Answered() {
		time.Sleep(backoff)
	}
	return repeats
}

// Count returns the number of operations so far.
func (r *Recorder) Count() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.tokens)
}

// Hold returns once no request is in flight or due a retry, and sends none until release.
func (r *Recorder) Hold() (release func()) {
	r.gate.Lock()
	return r.gate.Unlock
}

// History returns the record. It must not be used during Load or Settle.
func (r *Recorder) History() *history.History { return r.generator.History() }

// Status asks a node how it is.
func (r *Recorder) Status(node string) (report status.Node, err error) {
	err = r.ask(r.addresses[node], &report, "TIDEMARK", "STATUS")
	return report, err
}

// Locate asks a node where a key lives.
func (r *Recorder) Locate(node, key string) (location status.Location, err error) {
	err = r.ask(r.addresses[node], &location, "LOCATE", key)
	return location, err
}

func (r *Recorder) ask(address string, answer any, words ...string) error {
	open := r.newConnections()
	defer open.close()
	return open.ask(address, answer, words...)
}

// ask sends a command whose reply is JSON.
func (c connections) ask(address string, answer any, words ...string) error {
	reply, err := c.call(address, askingTimeout, words...)
	if err != nil {
		return fmt.Errorf("%s at %s: %w", words[0], address, err)
	}
	if json.Unmarshal([]byte(reply.Text), answer) != nil {
		return fmt.Errorf("%s at %s answered %q", words[0], address, reply)
	}
	return nil
}
