// Package verify puts a real cluster under load and faults, and checks what its
// clients saw against the promises. The work is in the packages below it:
//
//	traffic    decides what clients ask
//	recorder   asks it, over the wire protocol
//	faults     breaks the cluster meanwhile
//	history    is the record of both
//	check      judges the record
package verify

import (
	"context"
	"errors"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/faults"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/recorder"
	"github.com/quayside/tidemark/internal/security/login"
)

// Break records a run in which it breaks the cluster itself. If the plan could
// not be finished, it returns what was recorded as well as the error.
func Break(ctx context.Context, cluster faults.Cluster, clients int, plan faults.Plan) (*history.History, error) {
	nodes, err := cluster.Nodes()
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Addr)
	}
	watchers, err := recorder.New(login.From(ctx), addresses, clients, plan.Seed)
	if err != nil {
		return nil, err
	}
	logf := plan.Logf
	plan.Logf = func(format string, arguments ...any) {
		logf("%6.1fs %8d operations  "+format, append([]any{watchers.Now().Seconds(), watchers.Count()}, arguments...)...)
	}

	loading, stopLoad := context.WithCancel(ctx)
	loaded := make(chan error)
	go func() { loaded <- watchers.Load(loading) }()
	caused, faultErr := faults.Run(ctx, cluster, watchers, plan)
	stopLoad()
	err = errors.Join(faultErr, <-loaded)

	record := watchers.History()
	record.Faults, record.FaultsUnknown = caused, faultErr != nil
	if faultErr == nil {
		plan.Logf("comparing copies")
		watchers.Settle()
	}
	return record, err
}

// Watch records a cluster that someone else is breaking, for the duration or
// until ctx ends. Their faults must be over by then, for the copies are compared next.
func Watch(ctx context.Context, addresses []string, clients int, seed uint64, duration time.Duration) (*history.History, error) {
	watchers, err := recorder.New(login.From(ctx), addresses, clients, seed)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	watchers.History().FaultsUnknown = true
	if err := watchers.Load(ctx); err != nil {
		return watchers.History(), err
	}
	watchers.Settle()
	return watchers.History(), nil
}
