package cluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/model/resp"
)

// startAfter starts a node from a shell that first runs a command, with the given file as its log.
func (m *machines) startAfter(preparation, name string, log *os.File) {
	arguments := []string{"-c", preparation + `; exec "$0" "$@"`, devtest.Binary(m.t)}
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*patience)
	command := exec.CommandContext(ctx, "sh", append(arguments, m.nodeCommand(name, m.folder(name))...)...)
	command.Stderr = log
	m.t.Cleanup(func() { cancel(); command.Wait() })
	must(m.t, command.Start())
	m.running[name] = &background{Cmd: command}
}

// brokenLog returns a pipe that has no reader, or one that is full and is never read.
func brokenLog(t *testing.T, closed bool) *os.File {
	reader, writer, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	if closed {
		reader.Close()
		return writer
	}
	raw, err := writer.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(descriptor uintptr) {
		for err == nil {
			_, err = syscall.Write(int(descriptor), []byte{'\n'})
		}
	}))
	return writer
}

func TestNodesOutliveTheirLogs(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	logs := map[string]*os.File{"us-1": brokenLog(t, true), "eu-1": brokenLog(t, false), "ap-1": full}
	m.plantIdentity()
	for name, log := range logs {
		m.startAfter("true", name, log)
	}
	// Each restart makes the other two log the loss of a peer, and its return.
	for _, name := range machineNames {
		awaitStatus(t, "--config", m.config, healthy)
		m.stop(name)
		m.startAfter("true", name, logs[name])
		await(t, m.clients[name], "STRONG - SET stock 5", "OK")
	}
	refused := exec.CommandContext(t.Context(), devtest.Binary(t), m.nodeCommand("eu-1", m.folder("eu-1"))...)
	refused.Stderr = logs["eu-1"]
	must(t, refused.Start())
	defer time.AfterFunc(patience, func() { refused.Process.Kill() }).Stop()
	if err := refused.Wait(); refused.ProcessState.ExitCode() != 1 {
		t.Errorf("a node that cannot start, and cannot say why, ended with: %v", err)
	}
}

func TestLeakedConnectionsLeaveANodeItsFiles(t *testing.T) {
	t.Parallel()
	const limit = 600
	m := newMachines(t)
	log, err := os.Create(m.folder("us-1") + ".log")
	must(t, err)
	defer log.Close()
	m.plantIdentity()
	m.startAfter(fmt.Sprint("ulimit -n ", limit), "us-1", log)
	m.start("eu-1", "ap-1")
	await(t, m.clients["us-1"], "STRONG - SET stock 5", "OK")

	leaked := make([]net.Conn, limit)
	for index := range leaked {
		leaked[index], err = net.Dial("tcp", m.clients["us-1"])
		must(t, err)
		defer leaked[index].Close()
		leaked[index].SetDeadline(time.Now().Add(patience))
	}
	refusal, err := resp.NewReader(leaked[limit-1]).Read()
	if err != nil || !strings.HasPrefix(string(refusal.Bytes), "OVERLOADED") {
		t.Fatalf("a connection past the limit got %v, %v", refusal, err)
	}
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", m.running["us-1"].Process.Pid))
	if len(open) > limit/2 {
		t.Errorf("the node has %d of its %d files open, which leaves its stores too few", len(open), limit)
	}
	_, err = leaked[0].Write(resp.AppendCommand(nil, "GET", "stock"))
	must(t, err)
	if reply, err := resp.NewReader(leaked[0]).Read(); err != nil || string(reply.Bytes) != "5" {
		t.Errorf("a connection within the limit got %v, %v", reply, err)
	}
}

func TestANodeRemembersTheAddressesOfNames(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	rewrite(t, m.config, "peer = '127.0.0.1", "peer = 'localhost")
	m.plantIdentity()
	m.start(machineNames...)
	await(t, m.clients["us-1"], "STRONG - SET stock 5", "OK")
	m.stop(machineNames...)

	// Go's resolver fails on a name with an empty label without asking any server.
	const unresolvable = "name..example"
	rewrite(t, m.config, "localhost", unresolvable)
	fails(t, "cannot find the address to listen on", m.nodeCommand("us-1", m.folder("us-1"))...)
	for _, name := range machineNames {
		rewrite(t, filepath.Join(m.folder(name), "addresses.json"), "localhost", unresolvable)
	}
	m.start(machineNames...)
	await(t, m.clients["ap-1"], "STRONG - GET stock", "5")
}
