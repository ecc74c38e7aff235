package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/directory"
	"github.com/quayside/tidemark/internal/model/placement"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

const (
	mapPollInterval = 250 * time.Millisecond
	changePatience  = 30 * time.Second
)

// Mover changes which machines and token keys a cluster has, and tells of its progress. The
// cluster does the work, so a Mover may be interrupted and started again.
type Mover struct {
	Members  []Member
	Progress io.Writer

	layout    *topology.Map
	changedTo uint64 // a version that has this Mover's changes is no earlier
}

// refresh asks the members in turn for the map. It stops at a holder of the first shard, which has the latest.
func (m *Mover) refresh(ctx context.Context) (err error) {
	for _, member := range m.askingOrder() {
		var theirs *topology.Map
		if err = ask(ctx, member.Address, "MAP", &theirs); err != nil || !theirs.WellFormed() {
			continue
		}
		if m.layout == nil || theirs.Version >= m.layout.Version {
			m.layout = theirs
		}
		if id := m.layout.Find(member.Name); id != topology.Nobody && m.layout.Holds(id, directory.Shard) {
			return nil
		}
	}
	if m.layout == nil {
		return fmt.Errorf("no node gave the shard map: %w", err)
	}
	return ctx.Err()
}

func (m *Mover) askingOrder() (members []Member) {
	if m.layout == nil {
		return m.Members
	}
	for _, id := range m.layout.Holders(directory.Shard) {
		members = append(members, memberOf(m.layout, id))
	}
	return members
}

// change has the map changed, by whichever holder of the first shard can, and returns its reply.
func (m *Mover) change(ctx context.Context, words ...string) (string, error) {
	request := append([]string{"TIDEMARK"}, words...)
	for deadline := time.Now().Add(changePatience); ; time.Sleep(mapPollInterval) {
		err := m.refresh(ctx)
		if err != nil {
			return "", err
		}
		for _, holder := range m.askingOrder() {
			// One that is behind would judge the change by an old map.
			var theirs topology.Map
			var reply resp.Value
			if err = ask(ctx, holder.Address, "MAP", &theirs); err != nil || theirs.Version < max(m.layout.Version, m.changedTo) {
				err = cmp.Or(err, directory.ErrContended)
			} else if reply, err = Call(ctx, holder.Address, request...); err == nil {
				m.changedTo = theirs.Version + 1
				return string(reply.Bytes), nil
			} else if isVerdict(err) {
				return "", err
			}
		}
		if time.Now().After(deadline) {
			return "", fmt.Errorf("the map may not have changed; look at `tidemark status`, and run this again: %w", err)
		}
	}
}

// isVerdict reports whether any other node would refuse a change too.
func isVerdict(err error) bool {
	text := err.Error()
	passing := func(reason error) bool { return strings.HasSuffix(text, reason.Error()) }
	return TurnedAway(err) ||
		strings.HasPrefix(text, "ERR ") && !passing(directory.ErrElsewhere) && !passing(directory.ErrContended)
}

// order is a change of the map, and the words that ask for it.
type order struct {
	change         placement.Change
	verb, argument string
	// news, unless empty, is told once it has been taken.
	news string
}

// give has the orders taken, or none of them if the map would refuse any. An interruption does not come between two.
func (m *Mover) give(ctx context.Context, orders []order) error {
	if err := m.refresh(ctx); err != nil {
		return err
	}
	trial := m.layout.Clone()
	for _, each := range orders {
		if err := each.change(trial); err != nil {
			return fmt.Errorf("nothing was changed; %w", err)
		}
	}
	for index, each := range orders {
		_, err := m.change(context.WithoutCancel(ctx), each.verb, each.argument)
		if err != nil && index > 0 {
			return fmt.Errorf("the cluster has taken the orders for the first %d of these machines, but not for the next: %w", index, err)
		} else if err != nil {
			return err
		}
		fmt.Fprint(m.Progress, each.news)
	}
	return nil
}

func ordersFor(names []string, verb string, change func(name string) placement.Change) (orders []order) {
	for _, name := range names {
		orders = append(orders, order{change: change(name), verb: verb, argument: name})
	}
	return orders
}

func additions(ctx context.Context, nodes []topology.Node) (orders []order, _ error) {
	var newcomers []Member
	for _, node := range nodes {
		described, err := json.Marshal(node)
		if err != nil {
			return nil, err
		}
		newcomers = append(newcomers, Member{Name: node.Name, Address: node.ClientAddress})
		orders = append(orders, order{placement.Add(node), "ADD", string(described), node.Name + " is a member.\n"})
	}
	if err := checkNoClone(Survey(ctx, newcomers)); err != nil {
		return nil, fmt.Errorf("nothing was changed; %w", err)
	}
	return orders, nil
}

// Add brings in machines, which may be started before or after.
func (m *Mover) Add(ctx context.Context, nodes []topology.Node) error {
	orders, err := additions(ctx, nodes)
	if err != nil {
		return err
	}
	return m.give(ctx, orders)
}

// Drain returns when the named machines hold nothing, or fails if one of them is taken back before then.
func (m *Mover) Drain(ctx context.Context, names []string) error {
	if err := m.give(ctx, ordersFor(names, "DRAIN", placement.Drain)); err != nil {
		return err
	}
	return m.awaitDrained(ctx, names)
}

func (m *Mover) awaitDrained(ctx context.Context, names []string) error {
	// The first maps may be from just before the change. One that has a machine active shows that it
	// was taken back only if an earlier one had it draining, or once the change has had time to spread.
	seenDraining, spreadBy := map[string]bool{}, time.Now().Add(changePatience)
	return m.await(ctx, names, func() (bool, error) {
		finished := true
		for _, name := range names {
			id := m.layout.Find(name)
			if id != topology.Nobody && m.layout.Nodes[id].State != topology.Active {
				seenDraining[name], finished = true, finished && m.holds(name) == 0
			} else if finished = false; seenDraining[name] || time.Now().After(spreadBy) {
				return false, fmt.Errorf("%s is no longer being drained, as after `tidemark add %[1]s`, so do not stop it; to drain it after all, run this again", name)
			}
		}
		return finished, nil
	})
}

// Replace brings in one machine and removes another. If they have one name, the new machine simply takes the old one's place.
func (m *Mover) Replace(ctx context.Context, old string, successor topology.Node) error {
	orders, err := additions(ctx, []topology.Node{successor})
	if err != nil {
		return err
	}
	if old != successor.Name {
		return m.removeAfter(ctx, orders, []string{old})
	}
	if err := m.give(ctx, orders); err != nil {
		return err
	}
	return m.AwaitEven(ctx, []string{old})
}

// Remove drains machines and takes them out of the cluster.
func (m *Mover) Remove(ctx context.Context, names []string) error {
	return m.removeAfter(ctx, nil, names)
}

// removeAfter has the map record that the machines are to go, so that the cluster removes them even if this is interrupted.
// It still orders the removal itself, since the cluster does that only while all of a region's logs run.
func (m *Mover) removeAfter(ctx context.Context, first []order, names []string) error {
	if err := m.refresh(ctx); err != nil {
		return err
	}
	orders, recorded := ordersFor(names, "DISMISS", placement.Dismiss), m.layout.Gate.Active >= version.Sixth
	if !recorded {
		orders = ordersFor(names, "DRAIN", placement.Drain)
	}
	if err := m.give(ctx, slices.Concat(first, orders)); err != nil {
		return err
	}
	if err := m.awaitDrained(ctx, names); err != nil && !recorded {
		return fmt.Errorf("%w\nUntil version 6 is active the cluster only drains a machine, so run this again to remove it", err)
	} else if err != nil {
		return err
	}
	if err := checkNotAwaited(Survey(ctx, MembersOf(m.layout)), names); err != nil {
		return err
	}
	for _, name := range names {
		if _, err := m.change(ctx, "REMOVE", name); err != nil {
			return err
		}
	}
	err := m.spread(ctx, func() bool {
		named := func(member Member) bool { return slices.Contains(names, member.Name) }
		return !slices.ContainsFunc(MembersOf(m.layout), named)
	})
	if err != nil {
		return fmt.Errorf("the removal is not yet in force everywhere: %w", err)
	}
	for _, name := range names {
		fmt.Fprintf(m.Progress, "%s is removed. Stop it, and take it out of the configuration.\n", name)
	}
	return nil
}

// checkNotAwaited fails if a log may wait for one of these machines, though the map gives it nothing to hold. Nothing is taken from a machine
// that has been removed, so that would be a strike which nobody had agreed to. A log that waits for a member has yet to ask any others.
func checkNotAwaited(answers []Answer, names []string) error {
	for _, blockage := range Summarize(answers).Blocked {
		for _, answer := range answers {
			switch name, shards := answer.Name, describeShards(blockage.Shards); {
			case !slices.Contains(names, name):
			case slices.Contains(blockage.WaitingFor, name):
				return fmt.Errorf("%s was not removed, since %s cannot start without it, and it may have the only copy of a write; "+
					"bring it back, or give it up with `tidemark strike %[1]s`, and run this again", name, shards)
			case answer.Report == nil && (blockage.Region == "" || blockage.Region == answer.Region):
				return fmt.Errorf("%s was not removed, since it is silent while %s cannot start, and it may have the only copy of a write; "+
					"end that wait as `tidemark status` says, and run this again", name, shards)
			}
		}
	}
	return nil
}

// spread waits for a map of which changed is true, and then until every member that answers acts on it.
func (m *Mover) spread(ctx context.Context, changed func() bool) error {
	deadline := time.Now().Add(changePatience)
	for !changed() {
		if time.Now().After(deadline) {
			return errors.New("no node shows the change; see `tidemark status`, and run this again")
		}
		time.Sleep(mapPollInterval)
		if err := m.refresh(ctx); err != nil {
			return err
		}
	}
	for ; ctx.Err() == nil; time.Sleep(mapPollInterval) {
		silent, behind := m.stragglers(ctx)
		if len(behind) > 0 && time.Now().After(deadline) {
			return fmt.Errorf("running, but without the change: %s; see `tidemark status`, and run this again",
				strings.Join(behind, ", "))
		}
		if len(behind) > 0 {
			continue
		}
		if len(silent) > 0 {
			fmt.Fprintf(m.Progress, "No answer from %s; each learns of this on its return.\n",
				strings.Join(silent, ", "))
		}
		break
	}
	return ctx.Err()
}

// stragglers names the members that do not answer, and those whose maps are older than this Mover's.
func (m *Mover) stragglers(ctx context.Context) (silent, behind []string) {
	for _, answer := range Survey(ctx, MembersOf(m.layout)) {
		if answer.Report == nil {
			silent = append(silent, answer.Name)
		} else if answer.Report.MapVersion < m.layout.Version {
			behind = append(behind, answer.Name)
		}
	}
	return silent, behind
}

// AwaitEven returns when the named machines are members and no shard has any further to go.
func (m *Mover) AwaitEven(ctx context.Context, names []string) error {
	return m.await(ctx, names, func() (bool, error) {
		// One that was started only after it was added has yet to be checked.
		unnamed := func(member Member) bool { return !slices.Contains(names, member.Name) }
		if err := checkNoClone(Survey(ctx, slices.DeleteFunc(MembersOf(m.layout), unnamed))); err != nil {
			return false, err
		}
		known := !slices.ContainsFunc(names, func(name string) bool { return m.layout.Find(name) == topology.Nobody })
		return known && m.moving() == 0 && !placement.Improve(m.layout.Clone()), nil
	})
}

func (m *Mover) await(ctx context.Context, names []string, finished func() (bool, error)) error {
	for told := ""; ; time.Sleep(mapPollInterval) {
		if err := m.refresh(ctx); err != nil {
			return fmt.Errorf("stopped watching, and the cluster carries on: %w", err)
		}
		line := fmt.Sprintf("%d shards moving; replicas held:", m.moving())
		for _, name := range names {
			line += fmt.Sprintf(" %s %d", name, m.holds(name))
		}
		if line != told {
			told = line
			fmt.Fprintln(m.Progress, line)
		}
		if m.layout.Version < m.changedTo {
			continue
		}
		if done, err := finished(); done || err != nil {
			return err
		}
	}
}

func (m *Mover) holds(name string) int {
	if id := m.layout.Find(name); id != topology.Nobody {
		return len(m.layout.Held(id))
	}
	return 0
}

func (m *Mover) moving() (shards int) {
	for _, shard := range m.layout.Shards {
		shards += min(len(shard.Leaving), 1)
	}
	return shards
}
