// Package faults breaks a local cluster, and says for each fault what the store
// still owes its clients. It never goes beyond what the promises tolerate: one
// copy of every acknowledged write always survives.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/ops/admin"
)

const (
	// grace is how long the store has to work around a fault, or its end.
	grace = 3 * time.Second
	// calm is how long a cluster is left alone and held to every promise, between faults.
	calm = 1500 * time.Millisecond
	// rejoinLimit is how long started nodes have to become ready.
	rejoinLimit  = 30 * time.Second
	pollInterval = 100 * time.Millisecond
)

// Cluster is what is broken. *dev.Handle is one.
type Cluster interface {
	Nodes() ([]dev.Node, error)
	Fault(ctx context.Context, words ...string) error
}

// Clients are those who watch it. *recorder.Recorder is such.
type Clients interface {
	Now() time.Duration
	Hold() (release func())
	NoteDeath(node string)
	Status(node string) (status.Node, error)
	Locate(node, key string) (status.Location, error)
}

// Plan says which faults to cause.
type Plan struct {
	// Scenarios are run in order, and again until Duration has passed. One that has begun is finished.
	Scenarios []Scenario
	Duration  time.Duration
	Spell     time.Duration // how long a fault lasts, unless that is part of the fault
	Seed      uint64
	Logf      func(format string, arguments ...any)
}

// Run carries out a plan, and returns the faults that it caused. Unless there
// is an error, the cluster is whole again.
func Run(ctx context.Context, cluster Cluster, clients Clients, plan Plan) ([]history.Fault, error) {
	nodes, err := cluster.Nodes()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	in := &injector{ctx: ctx, stop: stop, cluster: cluster, clients: clients, plan: plan, nodes: nodes, random: rand.New(rand.NewPCG(plan.Seed, 1))}
	for _, node := range nodes {
		if !slices.Contains(in.regions, node.Region) {
			in.regions = append(in.regions, node.Region)
		}
	}
	in.sleep(calm)
	for round := 0; ctx.Err() == nil && (round < len(plan.Scenarios) || clients.Now() < plan.Duration); round++ {
		plan.Scenarios[round%len(plan.Scenarios)].run(in)
	}
	return in.faults, context.Cause(ctx)
}

// injector is what scenarios are written with. After its first error every
// method does nothing, so that a scenario reads as a plain script.
type injector struct {
	ctx     context.Context
	stop    context.CancelCauseFunc
	cluster Cluster
	clients Clients
	plan    Plan
	random  *rand.Rand
	nodes   []dev.Node
	regions []string
	faults  []history.Fault
	depth   int // of faults within faults
}

// spell causes a fault, runs meanwhile, mends the fault and records it.
func (in *injector) spell(fault history.Fault, cause, meanwhile, mend func()) {
	if in.ctx.Err() != nil {
		return
	}
	in.plan.Logf("%s", fault.What)
	fault.Grace, fault.Began = grace, in.clients.Now()
	fault.Apart = slices.Concat(fault.Apart, in.wholeRegions(slices.Concat(fault.Down, fault.Stranded)))
	cause()
	fault.Start = in.clients.Now()
	in.depth++
	meanwhile()
	in.depth--
	fault.End = in.clients.Now()
	mend()
	fault.Mended = in.clients.Now()
	in.faults = append(in.faults, fault)
	if in.depth == 0 {
		in.sleep(grace + calm)
	}
}

// wholeRegions returns the regions that are among some places, by name or with every node.
func (in *injector) wholeRegions(places []string) []string {
	return slices.DeleteFunc(slices.Clone(in.regions), func(region string) bool {
		leftOut := func(node string) bool { return !slices.Contains(places, node) }
		return !slices.Contains(places, region) && slices.ContainsFunc(in.within(region), leftOut)
	})
}

// network is a spell of one of the faults that heal ends. So does the end of any other within it.
func (in *injector) network(fault history.Fault, meanwhile func(), words ...string) {
	fault.What = strings.Join(words, " ")
	in.spell(fault, func() { in.do(words...) }, meanwhile, func() { in.do("heal") })
}

// outage kills nodes as a loss of power would, runs whileDead, starts them and waits for them to be ready.
func (in *injector) outage(what string, nodes []string, whileDead func()) {
	in.spell(history.Fault{What: what, Down: nodes}, func() { in.each("crash", nodes) }, func() {
		whileDead()
		in.each("start", nodes)
		in.awaitReady(nodes)
	}, nothing)
}

func nothing() {}

func (in *injector) linger() { in.sleep(in.plan.Spell) }

func (in *injector) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-in.ctx.Done():
	}
}

func (in *injector) try(step func() error) {
	if in.ctx.Err() == nil {
		if err := step(); err != nil {
			in.stop(err)
		}
	}
}

func (in *injector) do(words ...string) {
	in.try(func() error { return in.cluster.Fault(in.ctx, words...) })
	if words[0] == "kill" || words[0] == "crash" {
		in.clients.NoteDeath(words[1])
	}
}

// each does the same to several nodes at once.
func (in *injector) each(verb string, nodes []string) {
	var all sync.WaitGroup
	for _, node := range nodes {
		all.Go(func() { in.do(verb, node) })
	}
	all.Wait()
}

// await polls nodes until each has met a condition.
func (in *injector) await(nodes []string, what string, met func(status.Node) bool) {
	deadline := in.clients.Now() + rejoinLimit
	for _, node := range nodes {
		for in.ctx.Err() == nil {
			report, err := in.clients.Status(node)
			if err == nil && met(report) {
				break
			}
			if in.clients.Now() > deadline {
				in.stop(errors.Join(fmt.Errorf("%s was not %s within %v; its last report was %+v", node, what, rejoinLimit, report), err))
			}
			in.sleep(pollInterval)
		}
	}
}

func (in *injector) awaitReady(nodes []string) {
	in.await(nodes, "ready", func(report status.Node) bool { return report.Ready })
}

// trustDisks gives an operator's word for a region, as `tidemark trust-disks` does.
func (in *injector) trustDisks(region string) {
	in.try(func() error {
		trust, err := admin.PlanTrust(in.ctx, in.members(), []string{region})
		if err != nil {
			return err
		}
		return trust.Give(in.ctx, io.Discard)
	})
}

// awaitLostDisks returns once each of a region's machines says that it waits for earlier disks.
func (in *injector) awaitLostDisks(region string) {
	in.await(in.within(region), "waiting for its earlier disks", func(report status.Node) bool {
		waits := func(replica status.Replica) bool { return replica.Regional.LostDisks }
		return slices.ContainsFunc(report.Replicas, waits)
	})
}

// strikeLostDisks gives up the disks that status asks for, as `tidemark strike` does.
func (in *injector) strikeLostDisks() {
	in.try(func() error {
		_, err := admin.StrikeLostDisks(in.ctx, in.members())
		return err
	})
}

func (in *injector) members() (members []admin.Member) {
	for _, node := range in.nodes {
		members = append(members, admin.Member{Name: node.Name, Region: node.Region, Address: node.Addr})
	}
	return members
}

// within returns the nodes of some regions.
func (in *injector) within(regions ...string) (names []string) {
	for _, node := range in.nodes {
		if slices.Contains(regions, node.Region) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (in *injector) running() (names []string) {
	in.try(func() error {
		nodes, err := in.cluster.Nodes()
		for _, node := range nodes {
			if node.PID != 0 {
				names = append(names, node.Name)
			}
		}
		return err
	})
	return names
}

func (in *injector) anyRegion() string { return pick(in, in.regions) }

func (in *injector) anyNode() string { return pick(in, in.nodes).Name }

func pick[T any](in *injector, choices []T) T { return choices[in.random.IntN(len(choices))] }

// leaders returns the strong leader of some shard, and its regional leader in
// some region. If either is unknown just now, another node stands in.
func (in *injector) leaders() (strong, regional string) {
	guide := in.anyNode()
	location, _ := in.clients.Locate(guide, fmt.Sprint(in.random.Int()))
	return cmp.Or(location.StrongLeader, guide), cmp.Or(location.RegionalLeader, guide)
}

func (in *injector) folder(node string) string {
	return in.nodes[slices.IndexFunc(in.nodes, func(n dev.Node) bool { return n.Name == node })].Data
}

// wipe empties the disks of stopped nodes.
func (in *injector) wipe(nodes ...string) {
	for _, node := range nodes {
		in.try(func() error { return os.RemoveAll(in.folder(node)) })
	}
}

// photograph copies a stopped node's disk, and returns a way to put the copy back.
func (in *injector) photograph(node string) (restore func()) {
	copied := in.folder(node) + ".old"
	in.try(func() error { return os.CopyFS(copied, os.DirFS(in.folder(node))) })
	return func() {
		in.wipe(node)
		in.try(func() error { return os.Rename(copied, in.folder(node)) })
	}
}
