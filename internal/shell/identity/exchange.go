package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/shell/config"
	"github.com/quayside/tidemark/internal/shell/transport"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

const pollInterval = 200 * time.Millisecond

// question asks a node for its identity.
type question struct {
	// Founder, unless empty, is the node that is about to be asked to found a cluster with this one in it.
	Founder string `json:"founder,omitempty"`
	// Found, unless nil, has the node first make a new cluster with this map. It must have none.
	Found *topology.Map `json:"found,omitempty"`
}

// Keeper holds one node's identity, or the lack of one, and answers others' questions about it.
type Keeper struct {
	// write is Identity.Save, but for tests, which cannot fill a disk.
	write func(saved *Identity, folder, owner string) error

	// Host is the node's computer. It must be set before Await.
	Host hostid.Host

	config *config.Config
	name   string
	folder string

	savedFloor atomic.Uint32 // can be read while the disk hangs
	// changedOver means that the folder durably has the mark of needsChangeoverMark.
	changedOver bool
	clones      atomic.Pointer[hostid.Clones]
	objectors   atomic.Pointer[[]string]

	mutex   sync.Mutex
	current *Identity
	mirror  string // the folder of the second copy, once there is one
}

// NewKeeper returns the keeper for a node, given what Load found in its folder.
func NewKeeper(settings *config.Config, name, folder string, stored *Identity) *Keeper {
	k := &Keeper{config: settings, name: name, folder: folder, current: stored, write: (*Identity).Save}
	if stored != nil {
		k.savedFloor.Store(uint32(stored.loadedFloor()))
		k.changedOver = stored.changedOver
	}
	return k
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
	return k.adopt(offered)
}

// adopt must be called with the mutex held.
func (k *Keeper) adopt(offered *Identity) error {
	if err := k.check(offered); err != nil {
		return err
	}
	if err := k.save(offered); err != nil {
		return err
	}
	k.current = offered
	return nil
}

// check fails unless this node could run with an identity.
func (k *Keeper) check(offered *Identity) error {
	if !offered.complete() {
		return errors.New("the offered identity is incomplete")
	}
	if floor := offered.Map.Gate.Floor; floor > version.Newest {
		return fmt.Errorf("the cluster needs version %d, and this release runs %v; install the others' release", floor, version.Runs())
	}
	if err := k.config.Matches(offered.Map); err != nil {
		return err
	}
	if offered.Map.Find(k.name) == topology.Nobody {
		return fmt.Errorf("the cluster has no node called %s", k.name)
	}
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
	return k.save(k.current)
}

// Mirror keeps a second copy of the file in another folder from now on, and makes both copies sound and current.
func (k *Keeper) Mirror(folder string) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.mirror = folder
	for _, folder := range [...]string{k.folder, k.mirror} {
		saved, _ := Load(folder, k.name)
		if saved == nil || saved.Map.Version != k.current.Map.Version || saved.loadedFloor() != k.SavedFloor() {
			return k.save(k.current)
		}
	}
	return nil
}

// Answer is the node's transport.Config.Answer.
func (k *Keeper) Answer(asker certificate.Holder, encoded json.RawMessage) (json.RawMessage, error) {
	var asked question
	if err := json.Unmarshal(encoded, &asked); err != nil {
		return nil, err
	}
	if asked.Founder != "" && k.Current() == nil {
		if err := k.checkFounder(asked.Founder); err != nil {
			return nil, err
		}
	}
	if asked.Found != nil {
		if err := k.found(asker, asked.Found); err != nil {
			return nil, err
		}
	}
	current := k.Current()
	if current != nil && !current.hasMember(asker) {
		current = &Identity{ID: current.ID}
	}
	return json.Marshal(current)
}

// hasMember goes by the very map that has the keys, so no key reaches a node that was removed before it was made.
func (i *Identity) hasMember(asker certificate.Holder) bool {
	if asker == certificate.Unchecked {
		return true
	}
	name, isNode := asker.NodeName()
	state, listed := i.stateOf(name)
	return isNode && listed && state != topology.Removed
}

// founder returns the one node that may make a cluster's identity. It goes by name, so the order of the list makes no difference.
func founder(nodes []config.Node) config.Node {
	return slices.MinFunc(nodes, func(a, b config.Node) int { return strings.Compare(a.Name, b.Name) })
}

func (k *Keeper) checkFounder(name string) error {
	if own := founder(k.config.Nodes).Name; own != name {
		return fmt.Errorf("its configuration lists other nodes, of which the first by name is %s and not %s; give every node and `tidemark init` the same file", own, name)
	}
	return nil
}

// found makes the id and the secrets here, so that the founder can neither know the secrets
// nor pass its map off as that of a cluster that exists.
func (k *Keeper) found(asker certificate.Holder, layout *topology.Map) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case asker != certificate.Operator && asker != certificate.Unchecked:
		return errors.New("only the operator may found a cluster")
	case k.current != nil:
		return errors.New("someone else founded the cluster just now")
	}
	founded := New(layout)
	if err := k.check(founded); err != nil {
		return err
	}
	// The founder may be of an earlier release, which does not check this.
	if err := checkCopies(layout); err != nil {
		return err
	}
	return k.adopt(founded)
}

// Await returns once the node has an identity. It asks its peers until one takes it for a member.
// It joins no cluster while its computer is a clone of a peer's.
func (k *Keeper) Await(ctx context.Context, dial transport.DialFunc) error {
	for k.Current() == nil {
		few, rest := k.witnesses()
		answers := survey(ctx, dial, few)
		// It takes nothing from a sample, or it would go on drawing until one lacked every machine that speaks against some map.
		if id, _ := commonest(answers); id != "" {
			answers = withoutRemoved(append(answers, briefSurvey(ctx, dial, rest)...))
		}
		id, _ := commonest(answers)
		found := latest(answers, id)
		if k.noteClones(answers) {
			found = answer{}
		}
		// If it took a map that others refuse, it would count as one more disk that has it.
		if _, listed := found.identity.stateOf(k.name); listed && k.mayTake(ctx, dial, found, answers) && ctx.Err() == nil {
			if err := k.refuseEarlierCluster(ctx, dial, found.identity); err != nil {
				return err
			}
			return k.Adopt(found.identity)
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
//
// It also takes the latest map that they have. So a node that was down, or has an old disk,
// knows of new keys, retired ones and removed nodes before it hears from any client or peer.
// A map that may be of a history which was given up is left for the running node to judge.
func (k *Keeper) CheckAgainstPeers(ctx context.Context, dial transport.DialFunc) error {
	own := k.Current()
	if err := k.refuseEarlierCluster(ctx, dial, own); err != nil {
		return err
	}
	few, _ := k.witnesses()
	answers := append([]answer{{name: k.name, identity: own}}, briefSurvey(ctx, dial, few)...)
	if id, holders := commonest(answers); id != own.ID {
		return fmt.Errorf("%s holds data of cluster %s, but %s belong to cluster %s; give this node its own folder or an empty one",
			k.folder, own.ID, strings.Join(holders, ", "), id)
	}
	offered := latest(withoutRemoved(answers), own.ID)
	found := offered.identity
	if found == nil || !k.mayFollow(found) {
		return nil
	}
	if !k.mayTake(ctx, dial, offered, answers[:1]) {
		return nil
	}
	// A full disk must not stop the start. Mirror saves the map once the stores are open, and SaveFloor guards what cannot wait.
	_ = k.Follow(found.Map)
	return nil
}

// mayFollow reports whether another node's map could come after this one's, in one history.
func (k *Keeper) mayFollow(found *Identity) bool {
	own := k.Current().Map
	return k.check(found) == nil && len(found.Map.Shards) == len(own.Shards) && found.Map.Knows(own)
}

// Found makes a new cluster of the configured nodes, all of which must be
// running and empty, and returns its id and map when all have its identity.
//
// Only one node is asked to make the identity, and the rest fetch it. Each must first agree, by its own
// configuration, on which node that is. So founding is one durable write, and of two calls
// that have a node in common at most one succeeds, whatever lists they were given.
func Found(ctx context.Context, dial transport.DialFunc, settings *config.Config) (*Identity, error) {
	if err := checkCopies(settings.NewMap()); err != nil {
		return nil, err
	}
	for _, node := range settings.Nodes {
		if err := node.CheckAnnounced(); err != nil {
			return nil, err
		}
	}
	var obstacles []error
	chosen := founder(settings.Nodes)
	answers := askEach(ctx, dial, settings.Nodes, question{Founder: chosen.Name})
	for _, answer := range answers {
		if answer.identity != nil {
			return nil, fmt.Errorf("%s already belongs to cluster %s, so there is nothing to found; empty nodes join it by themselves", answer.name, answer.identity.ID)
		} else if answer.err != nil {
			obstacles = append(obstacles, fmt.Errorf("  %s: %w", answer.name, answer.err))
		}
	}
	if len(obstacles) > 0 {
		return nil, describeObstacles(errors.Join(obstacles...))
	}
	if clones := hostid.FindClones(placesOf(answers)); len(clones) > 0 {
		return nil, fmt.Errorf("nothing was founded: %w", clones)
	}
	layout := settings.NewMap()
	first := ask(ctx, dial, chosen, question{Found: layout})
	if first.identity == nil {
		return nil, fmt.Errorf("%s did not confirm the new cluster: %w", first.name, first.err)
	}
	return &Identity{ID: first.identity.ID, Map: layout}, awaitSpread(ctx, dial, settings.Nodes)
}

// ErrUnreachable means that Found changed nothing, and may succeed once every node has started.
var ErrUnreachable = errors.New("every node must be running first, since one that cannot be reached might hold a cluster already")

func describeObstacles(obstacles error) error {
	if errors.Is(obstacles, transport.ErrRefused) {
		return fmt.Errorf("every node must be running first, with this configuration:\n%w", obstacles)
	}
	return fmt.Errorf("%w:\n%w", ErrUnreachable, obstacles)
}

// checkCopies fails unless every region has as many copies of a shard as the others. Otherwise a majority of
// a strong log could be all in one region, or be out of reach of the other two. It also fails
// if a write would be acknowledged from one disk. No later map changes the number of copies.
func checkCopies(layout *topology.Map) error {
	rosters := layout.Shards[0].Rosters
	for region, roster := range rosters {
		if len(roster) != len(rosters[0]) {
			return fmt.Errorf("%s would keep %d copies of each key and %s %d; give every region at least %d nodes",
				layout.Regions[0], len(rosters[0]), layout.Regions[region], len(roster), topology.CopiesPerRegion)
		}
	}
	if len(rosters[0]) == 1 {
		return fmt.Errorf("with one node in each region, causal and eventual writes would be acknowledged from one disk; "+
			"give every region at least %d nodes, or use `tidemark dev` to try things out", topology.CopiesPerRegion)
	}
	return nil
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
	host     hostid.Host
	err      error
}

func ask(ctx context.Context, dial transport.DialFunc, node config.Node, asked question) answer {
	var held *Identity
	var reply transport.Reply
	encoded, err := json.Marshal(asked)
	if err == nil {
		reply, err = transport.Ask(ctx, dial, node.Name, node.Peer, encoded)
	}
	if err == nil {
		err = json.Unmarshal(reply.Answer, &held)
	}
	if err != nil {
		return answer{name: node.Name, err: err}
	}
	return answer{name: node.Name, identity: held, host: reply.Host}
}

func survey(ctx context.Context, dial transport.DialFunc, nodes []config.Node) []answer {
	return askEach(ctx, dial, nodes, question{})
}

func askEach(ctx context.Context, dial transport.DialFunc, nodes []config.Node, asked question) []answer {
	answers := make([]answer, len(nodes))
	var asking sync.WaitGroup
	for index, node := range nodes {
		asking.Go(func() { answers[index] = ask(ctx, dial, node, asked) })
	}
	asking.Wait()
	return answers
}

// briefSurvey is for a node that must go on with its start even if it is cut off.
func briefSurvey(ctx context.Context, dial transport.DialFunc, nodes []config.Node) []answer {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return survey(ctx, dial, nodes)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
