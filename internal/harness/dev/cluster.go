// Package dev runs a whole cluster on one machine: three regions of separate
// processes, with delay between them and faults on request.
//
// A supervisor (Start) owns the processes and a folder:
//
//	cluster.json   the nodes, their addresses and their pids, kept current
//	tidemark.toml  their configuration
//	identity.json  the cluster's identity, so that it outlives any data folder
//	control.json   how a Handle reaches the supervisor
//	certs/         if it is secure: its certificates,
//	users.toml     its users,
//	password       and the password of the user "default"
//	stopped-*      while it is stopped: its claim to its nodes' mementos
//	us-1/          a node's data, and nothing else
//	us-1.log       that node's log
//
// It restarts nothing by itself, and its nodes do not outlive it.
package dev

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"sync"

	"github.com/quayside/tidemark/internal/harness/dev/faults"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/monitor"
	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/memento"
)

// Cluster is a running local cluster.
type Cluster struct {
	*Handle
	options   Options
	id        string
	layout    *topology.Map
	login     login.Login
	gate      monitor.Gate // for the console
	lock      *os.File
	boardFile *os.File
	board     *faults.Board
	control   *http.Server

	mutex     sync.Mutex
	processes []*process // by node; nil when stopped
	stopped   bool
}

// Start starts a cluster on what options.Dir holds, and returns once every
// node is ready and all three levels answer in each region. ctx bounds only that wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	lock, err := durable.LockFolder(options.Dir)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Handle: &Handle{options.Dir}, options: options, lock: lock}
	if err := cluster.boot(ctx); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) boot(ctx context.Context) (err error) {
	founded, err := c.options.prepareFolder()
	if err != nil {
		return err
	}
	c.id, c.layout = founded.ID, founded.Map
	if c.login, err = c.Login(); err != nil {
		return err
	}
	if c.gate, err = c.options.gate(); err != nil {
		return err
	}
	memento.Unshelve(c.id, c.dir)
	c.processes = make([]*process, len(c.layout.Nodes))
	if c.boardFile, err = faults.NewBoardFile(c.dir); err != nil {
		return err
	}
	if c.board, err = faults.MapBoard(c.boardFile); err != nil {
		return err
	}
	for region := range hlc.Region(hlc.Regions) {
		c.board.SetRoundTrip(region, (region+1)%hlc.Regions, c.options.RoundTrips[region])
	}
	for id := range c.processes {
		c.board.Skew(topology.NodeID(id), c.options.Skew)
	}
	if err := c.serveControl(); err != nil {
		return err
	}
	if err := c.startAll(); err != nil {
		return err
	}
	return c.awaitReady(login.With(ctx, c.login))
}

func (c *Cluster) startAll() error {
	outcomes := make(chan error, len(c.processes))
	for id := range c.processes {
		go func() { outcomes <- c.start(topology.NodeID(id)) }()
	}
	for range c.processes {
		if err := <-outcomes; err != nil {
			return err
		}
	}
	return nil
}

// Stop kills the nodes, paused or not, and waits for them to end. They lose
// nothing that was acknowledged, and have nobody to hand over to.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	wasRunning := !c.stopped && len(c.processes) > 0
	c.stopped = true
	running := append([]*process(nil), c.processes...)
	c.mutex.Unlock()

	if c.control != nil {
		c.control.Close()
	}
	var killing sync.WaitGroup
	for _, process := range running {
		if process != nil {
			killing.Go(process.kill)
		}
	}
	killing.Wait()
	if wasRunning {
		memento.Shelve(c.id, c.dir)
	}
	c.boardFile.Close()
	c.lock.Close()
}

func (c *Cluster) process(id topology.NodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[id]
}

func (c *Cluster) logf(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.stopped {
		fmt.Fprintf(c.options.Log, format+"\n", arguments...)
	}
}
