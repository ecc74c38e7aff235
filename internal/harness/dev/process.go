package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
	"github.com/quayside/tidemark/internal/shell/host"
	"github.com/quayside/tidemark/internal/sys/durable"
	"github.com/quayside/tidemark/internal/sys/hostid"
)

// NodeCommand is the hidden subcommand with which the supervisor starts a
// node. Its arguments are those of RunNode.
const NodeCommand = "dev-node"

// process is one run of a node.
type process struct {
	*os.Process
	// lifeline is a socket shared with the node. The node writes a byte when it
	// listens, and exits when the supervisor's end closes.
	lifeline *os.File
	ended    chan struct{} // closed once cluster.json says so

	mutex  sync.Mutex
	pauses int
}

// start returns when the node listens. It leaves a running node alone.
func (c *Cluster) start(id topology.NodeID) error {
	if running := c.process(id); running != nil && !running.isEnding(c.login, c.layout.Nodes[id].ClientAddress) {
		return nil
	}
	started, err := c.spawn(id)
	if started == nil {
		return err
	}
	if _, err := started.lifeline.Read(make([]byte, 1)); err != nil {
		<-started.ended
		return c.explainExit(id)
	}
	return nil
}

// isEnding covers the moment between someone else's SIGKILL and the process's end.
func (p *process) isEnding(entry login.Login, address string) bool {
	const patience = time.Second
	ctx, cancel := context.WithTimeout(login.With(context.Background(), entry), patience)
	defer cancel()
	if _, err := admin.Call(ctx, address, "PING"); err == nil {
		return false
	}
	select {
	case <-p.ended:
		return true
	case <-time.After(patience):
		return false
	}
}

// spawn returns nil, and no error, if the node is running after all.
func (c *Cluster) spawn(id topology.NodeID) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return nil, errors.New("the cluster has stopped")
	} else if c.processes[id] != nil {
		return nil, nil
	}
	log, err := os.OpenFile(c.logPath(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()

	command := exec.Command(c.options.Binary, NodeCommand, c.dir, c.layout.Name(id))
	command.Stdout, command.Stderr = log, log
	command.ExtraFiles = []*os.File{theirs, c.boardFile} // lifelineDescriptor and boardDescriptor
	command.SysProcAttr = childAttributes()
	// Each node would otherwise take the whole machine for its own, and spin on
	// every core. With only its share, it queues behind its own fsyncs.
	// A setting in the environment comes later, and wins.
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", max(3, 2*runtime.GOMAXPROCS(0)/(len(c.processes)+1)))}, os.Environ()...)
	command.Env = append(command.Env, fmt.Sprint(host.CoresVariable, "=", shareOfCores(len(c.processes))))
	if c.options.Lanes > 0 {
		command.Env = append(command.Env, fmt.Sprint(host.LanesVariable, "=", c.options.Lanes))
	}
	// A test writes NAME.host to play the node's move to another computer.
	hostID, err := os.ReadFile(filepath.Join(c.dir, c.layout.Name(id)+".host"))
	if err == nil {
		command.Env = append(command.Env, hostid.Variable+"="+string(hostID))
	}

	child := &process{lifeline: ours, ended: make(chan struct{})}
	started := make(chan error)
	go c.supervise(id, child, command, started)
	if err := <-started; err != nil {
		ours.Close()
		return nil, err
	}
	c.processes[id] = child
	if err := c.publish(); err != nil {
		return nil, err
	}
	return child, nil
}

func (c *Cluster) supervise(id topology.NodeID, child *process, command *exec.Cmd, started chan<- error) {
	runtime.LockOSThread() // the parent-death signal follows the thread that forked
	err := command.Start()
	child.Process = command.Process
	started <- err
	if err != nil {
		return
	}
	command.Wait()
	child.lifeline.Close()
	c.mutex.Lock()
	c.processes[id] = nil
	err = c.publish()
	c.mutex.Unlock()
	c.logf("%s stopped (%v)", c.layout.Name(id), command.ProcessState)
	if err != nil {
		c.logf("%s is out of date: %v", clusterFile, err)
	}
	close(child.ended)
}

func socketPair() (ours, theirs *os.File, err error) {
	syscall.ForkLock.RLock() // no other child may inherit an end
	defer syscall.ForkLock.RUnlock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	return os.NewFile(uintptr(ends[0]), "lifeline"), os.NewFile(uintptr(ends[1]), "lifeline"), nil
}

func (p *process) kill() {
	p.Kill()
	<-p.ended
}

// stop asks the process to end, and kills it if it has not in the time that systemd would give it.
func (p *process) stop() {
	const stopTimeout = 15 * time.Second
	p.Signal(syscall.SIGTERM)
	select {
	case <-p.ended:
	case <-time.After(stopTimeout):
		p.kill()
	}
}

// pause stops the process for a while. When pauses overlap, the last to end wakes it.
func (p *process) pause(duration time.Duration) {
	p.mutex.Lock()
	p.pauses++
	p.Signal(syscall.SIGSTOP)
	p.mutex.Unlock()

	select {
	case <-time.After(duration):
	case <-p.ended:
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pauses--; p.pauses == 0 {
		p.Signal(syscall.SIGCONT)
	}
}

// publish rewrites cluster.json in one step. The caller holds the mutex.
func (c *Cluster) publish() error {
	var listed listing
	for id, node := range c.layout.Nodes {
		entry := Node{
			Name:   node.Name,
			Region: c.layout.Regions[node.Region],
			Addr:   node.ClientAddress,
			Data:   filepath.Join(c.dir, node.Name),
			Debug:  c.options.address(adminPorts, id),
		}
		if running := c.processes[id]; running != nil {
			entry.PID = running.Pid
		}
		listed.Nodes = append(listed.Nodes, entry)
	}
	content, err := json.MarshalIndent(listed, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(c.dir, clusterFile)
	draft, err := durable.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = draft.Write(append(content, '\n'))
	if err := errors.Join(err, draft.Chmod(0o644), draft.Close()); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (c *Cluster) logPath(id topology.NodeID) string {
	return filepath.Join(c.dir, c.layout.Name(id)+".log")
}

func (c *Cluster) explainExit(id topology.NodeID) error {
	log, _ := os.ReadFile(c.logPath(id))
	log = bytes.TrimSpace(log)
	lastLine := log[bytes.LastIndexByte(log, '\n')+1:]
	return fmt.Errorf("%s stopped while starting; %s ends with: %s", c.layout.Name(id), c.logPath(id), lastLine)
}

// shareOfCores rounds to the nearest, since a node may use what the others leave. See journal/one-leader.md for what a second lane gains.
func shareOfCores(nodes int) int {
	return max(1, (runtime.GOMAXPROCS(0)+nodes/2)/nodes)
}
