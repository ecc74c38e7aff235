package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/certificate"
	"github.com/quayside/tidemark/internal/config"
	"github.com/quayside/tidemark/internal/keyed"
	"github.com/quayside/tidemark/internal/topology"
	"github.com/quayside/tidemark/internal/transport"
)

const pollInterval = 200 * time.Millisecond

// question asks a node for its identity. With an offer, a node that has none takes that one first.
type question struct {
	Offer *Identity `json:"offer,omitempty"`
}

// Keeper holds one node's identity, or the lack of one, and answers others' questions about it.
type Keeper struct {
	config *config.Config
	name   string
	folder string

	mutex   sync.Mutex
	current *Identity
}

// NewKeeper returns the keeper for a node, given what Load found in its folder.
func NewKeeper(settings *config.Config, name, folder string, stored *Identity) *Keeper {
	return &Keeper{config: settings, name: name, folder: folder, current: stored}
}

// Current returns the node's identity, or nil.
func (k *Keeper) Current() *Identity {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.current
}

// Adopt durably takes an identity, unless the node already has one.
func (k *Keeper) Adopt(offered *Identity) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.current != nil {
		return nil
	}
	if offered.ID == "" || len(offered.Secret) == 0 || offered.DigestKey == (keyed.Key{}) || !offered.Map.WellFormed() {
		return errors.New("the offered identity is incomplete")
	}
	if err := k.config.Matches(offered.Map); err != nil {
		return err
	}
	if offered.Map.Find(k.name) == topology.Nobody {
		return fmt.Errorf("the cluster has no node called %s", k.name)
	}
	if err := offered.Save(k.folder, k.name); err != nil {
		return err
	}
	k.current = offered
	return nil
}

// Follow keeps a later map, from which empty and new nodes can then start.
func (k *Keeper) Follow(layout *topology.Map) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if layout.Version <= k.current.Map.Version {
		return nil
	}
	followed := *k.current
	followed.Map = layout
	k.current = &followed
	return k.current.Save(k.folder, k.name)
}

// Answer is the node's transport.Config.Answer.
func (k *Keeper) Answer(_ certificate.Holder, encoded json.RawMessage) (json.RawMessage, error) {
	var asked question
	if err := json.Unmarshal(encoded, &asked); err != nil {
		return nil, err
	}
	if asked.Offer != nil {
		if err := k.Adopt(asked.Offer); err != nil {
			return nil, err
		}
	}
	return json.Marshal(k.Current())
}

// Await returns once the node has an identity. It asks its peers until one has a map that lists it.
func (k *Keeper) Await(ctx context.Context, dial transport.DialFunc) error {
	for k.Current() == nil {
		if found, _ := commonest(survey(ctx, dial, k.witnesses())); found != nil && found.Map != nil && found.Map.Find(k.name) != topology.Nobody {
			return k.Adopt(found)
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// CheckAgainstPeers fails if the node's folder is plainly another cluster's:
// if more peers share some other identity than share this one, the node
// included. A tie proves nothing, and then the peers just refuse each other.
func (k *Keeper) CheckAgainstPeers(ctx context.Context, dial transport.DialFunc) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // a cut-off node must still start
	defer cancel()
	own := k.Current()
	found, holders := commonest(append([]answer{{identity: own}}, survey(ctx, dial, k.witnesses())...))
	if found.ID != own.ID {
		return fmt.Errorf("%s holds data of cluster %s, but %s belong to cluster %s; give this node its own folder or an empty one",
			k.folder, own.ID, strings.Join(holders, ", "), found.ID)
	}
	return nil
}

// witnesses picks a few peers at random, so that a large cluster does not ask all to all.
func (k *Keeper) witnesses() []config.Node {
	const count = 8
	peers := slices.DeleteFunc(slices.Clone(k.config.Nodes), func(node config.Node) bool { return node.Name == k.name })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(count, len(peers))]
}

// Found makes a new cluster of the configured nodes, all of which must be
// running and empty, and returns when all have its identity.
//
// Only the first node is offered the identity, and the rest fetch it. So
// founding is one durable write, and of two founders at most one succeeds.
func Found(ctx context.Context, dial transport.DialFunc, settings *config.Config) (*Identity, error) {
	var obstacles []error
	for _, answer := range survey(ctx, dial, settings.Nodes) {
		if answer.identity != nil {
			return nil, fmt.Errorf("%s already belongs to cluster %s, so there is nothing to found; empty nodes join it by themselves", answer.name, answer.identity.ID)
		} else if answer.err != nil {
			obstacles = append(obstacles, fmt.Errorf("  %s: %w", answer.name, answer.err))
		}
	}
	if len(obstacles) > 0 {
		return nil, fmt.Errorf("every node must be running first, since one that cannot be reached might hold a cluster already:\n%w", errors.Join(obstacles...))
	}
	founded := New(settings.NewMap())
	switch first := ask(ctx, dial, settings.Nodes[0], question{founded}); {
	case first.err != nil:
		return nil, fmt.Errorf("%s did not confirm the new cluster: %w", first.name, first.err)
	case first.identity == nil || first.identity.ID != founded.ID:
		return nil, errors.New("someone else founded the cluster just now")
	}
	return founded, awaitSpread(ctx, dial, settings.Nodes)
}

func awaitSpread(ctx context.Context, dial transport.DialFunc, nodes []config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for {
		var lacking []string
		for _, answer := range survey(ctx, dial, nodes) {
			if answer.identity == nil {
				lacking = append(lacking, answer.name)
			}
		}
		if len(lacking) == 0 {
			return nil
		}
		if sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("the cluster is founded, but %s did not join it; see their logs", strings.Join(lacking, ", "))
		}
	}
}

type answer struct {
	name     string
	identity *Identity // nil if the node has none, or did not answer
	err      error
}

func ask(ctx context.Context, dial transport.DialFunc, node config.Node, asked question) answer {
	var held *Identity
	encoded, err := json.Marshal(asked)
	if err == nil {
		encoded, err = transport.Ask(ctx, dial, node.Name, node.Peer, encoded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &held)
	}
	if err != nil {
		return answer{name: node.Name, err: err}
	}
	return answer{name: node.Name, identity: held}
}

func survey(ctx context.Context, dial transport.DialFunc, nodes []config.Node) []answer {
	answers := make([]answer, len(nodes))
	var asking sync.WaitGroup
	for index, node := range nodes {
		asking.Go(func() { answers[index] = ask(ctx, dial, node, question{}) })
	}
	asking.Wait()
	return answers
}

// commonest returns the identity that most answers have, the earliest in a tie, and who has it.
func commonest(answers []answer) (found *Identity, holders []string) {
	names := map[string][]string{}
	for _, answer := range answers {
		if answer.identity != nil {
			names[answer.identity.ID] = append(names[answer.identity.ID], answer.name)
		}
	}
	for _, answer := range answers {
		if answer.identity != nil && len(names[answer.identity.ID]) > len(holders) {
			found, holders = answer.identity, names[answer.identity.ID]
		}
	}
	return found, holders
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
