package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	pollInterval = 250 * time.Millisecond
	// steadyPeriod is how long a step must have been safe before it is taken. It outlasts the time
	// that nodes take to notice a silent peer, so no report that it rests on is from before a failure.
	steadyPeriod = 2 * time.Second
	// CheckTimeout bounds a node's check of the program that is to take its place.
	CheckTimeout = 20 * time.Second
)

// RollingRestart restarts machines one at a time, each only once its shards can do without it.
// It keeps nothing in the cluster, and cannot see another that runs at the same time.
type RollingRestart struct {
	Members []Member
	// Restart restarts or reboots a machine. It need not wait for the machine to stop or to return.
	Restart func(ctx context.Context, member Member) error
	// Timeout bounds each wait, and each call of Restart.
	Timeout  time.Duration
	Progress io.Writer
	// Unchecked leaves out asking each node whether the program that is installed there would start.
	Unchecked bool
}

// Plan returns the machines to restart: those named, or else all in the shard map.
// If from is not empty, it leaves out those before that one.
func (r *RollingRestart) Plan(ctx context.Context, names []string, from string) ([]string, error) {
	layout, err := r.fetchMap(ctx)
	if err != nil {
		return nil, err
	}
	var all []string
	for _, member := range MembersOf(layout) {
		all = append(all, member.Name)
	}
	for _, name := range names {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("the cluster has no node called %q", name)
		}
	}
	if len(names) == 0 {
		names = all
	}
	if from == "" {
		return names, nil
	}
	first := slices.Index(names, from)
	if first < 0 {
		return nil, fmt.Errorf("%q is not among the nodes to restart", from)
	}
	return names[first:], nil
}

// Run restarts the named machines in order. If it stops early, its error says why and how to resume.
func (r *RollingRestart) Run(ctx context.Context, names []string) error {
	if err := r.checkAll(ctx, names); err != nil {
		return fmt.Errorf("no node was restarted:\n%w", err)
	}
	for index, name := range names {
		say := func(news string) { fmt.Fprintf(r.Progress, "[%d/%d] %s: %s\n", index+1, len(names), name, news) }
		before, err := r.awaitSafe(ctx, name, say)
		if err == nil {
			err = r.checkRestart(ctx, before)
		}
		if err != nil {
			return fmt.Errorf("%s was not restarted: %w\n%s", name, err, howToResume(names[index:]))
		}
		say("restarting")
		began := time.Now()
		if err := r.restart(ctx, before.Member); err != nil {
			return fmt.Errorf("restarting %s: %w\n%s", name, err, howToResume(names[index:]))
		}
		if err := r.awaitReturn(ctx, before, say); err != nil {
			return fmt.Errorf("%s is not back: %w\nSee to it first. %s", name, err, howToResume(names[index+1:]))
		}
		say(fmt.Sprint("back with its votes after ", duration(time.Since(began).Milliseconds())))
	}
	fmt.Fprintf(r.Progress, "Restarted %s.\n", strings.Join(names, ", "))
	return nil
}

// checkAll keeps an upgrade from ending half way. Each node is checked again at its turn, by when it must answer.
func (r *RollingRestart) checkAll(ctx context.Context, names []string) error {
	members := slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool {
		return !slices.Contains(names, member.Name)
	})
	answers := Survey(ctx, members)
	return withEach(members, func(index int) error {
		if answers[index].Report == nil {
			return nil
		}
		return r.checkRestart(ctx, answers[index])
	})
}

// checkRestart fails unless the program that is installed on a machine could start on its files, and rejoin.
func (r *RollingRestart) checkRestart(ctx context.Context, node Answer) error {
	if r.Unchecked {
		return nil
	}
	if node.Report.Release == "" {
		return errors.New("its release is too old to run beside this one, so upgrade by stopping every node first; " +
			"to restart it without an upgrade, use its own release's rolling-restart")
	}
	_, err := CallWithin(ctx, CheckTimeout+callTimeout, node.Address, "TIDEMARK", "CHECK-RESTART")
	return err
}

func howToResume(left []string) string {
	if len(left) == 0 {
		return "No other node is left to restart."
	}
	return "To resume, run this again with --from " + left[0]
}

// restart goes on through an interruption, which could otherwise leave the node stopped.
func (r *RollingRestart) restart(ctx context.Context, member Member) error {
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Timeout)
	defer cancel()
	return r.Restart(ctx, member)
}

func (r *RollingRestart) fetchMap(ctx context.Context) (*topology.Map, error) {
	mover := Mover{Members: r.Members}
	err := mover.refresh(ctx)
	return mover.layout, err
}

// awaitSafe returns the node's last answer before its restart.
func (r *RollingRestart) awaitSafe(ctx context.Context, name string, say func(string)) (own Answer, err error) {
	err = r.await(ctx, steadyPeriod, say, func() error {
		layout, err := r.fetchMap(ctx)
		if err != nil {
			return err
		}
		id := layout.Find(name)
		answers := Survey(ctx, shardMates(layout, id))
		own = answers[0]
		// A node that is not ready now, as in a region that is cut off, would not be afterwards either.
		if err := own.checkReady(); err != nil {
			return err
		}
		if own.Report.MapVersion > layout.Version {
			return errors.New("the shard map is changing")
		}
		return reportsOf(answers).checkCanLose(layout, id)
	})
	return own, err
}

// shardMates lists a node, and then every other that holds one of its shards.
func shardMates(layout *topology.Map, id topology.NodeID) []Member {
	members := []Member{memberOf(layout, id)}
	for _, shard := range layout.Held(id) {
		for _, holder := range layout.Holders(shard) {
			if member := memberOf(layout, holder); !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return members
}

func (r *RollingRestart) awaitReturn(ctx context.Context, before Answer, say func(string)) error {
	return r.await(ctx, 0, say, func() error {
		now := Survey(ctx, []Member{before.Member})[0]
		if now.Report != nil && now.Report.StartedAt.Equal(before.Report.StartedAt) {
			return errors.New("the same process is still running")
		}
		return now.checkReady()
	})
}

func (a *Answer) checkReady() error {
	switch {
	case a.Report == nil:
		return fmt.Errorf("it does not answer (%s)", a.Error)
	case !a.Report.Ready:
		return errors.New("it has not caught up, or lacks a vote or a leader")
	}
	return nil
}

// await returns once check has found no obstacle for a whole period. It tells of each new obstacle.
func (r *RollingRestart) await(ctx context.Context, period time.Duration, say func(string), check func() error) error {
	deadline := time.Now().Add(r.Timeout)
	var clearSince time.Time
	for told := ""; ; time.Sleep(pollInterval) {
		obstacle := check()
		if ctx.Err() != nil {
			return errors.New("interrupted")
		}
		if obstacle == nil {
			if clearSince.IsZero() {
				clearSince = time.Now()
			}
			if time.Since(clearSince) >= period {
				return nil
			}
			continue
		}
		clearSince = time.Time{}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v, %w", r.Timeout, obstacle)
		}
		if obstacle.Error() != told {
			told = obstacle.Error()
			say("waiting, as " + told)
		}
	}
}
