package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// servers is one system's processes, and the folder that has their data and their log.
type servers struct {
	folder   string
	log      *os.File
	started  []*exec.Cmd
	measured []int // the ids of the processes whose CPU time counts
}

func address(offset int) string { return fmt.Sprint("127.0.0.1:", *port+offset) }

func newServers() (*servers, error) {
	folder, err := os.MkdirTemp("", "peers-")
	if err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(folder, "log"))
	return &servers{folder: folder, log: log}, err
}

// start runs a program in a new folder, which it returns. The arguments are separated by spaces.
func (s *servers) start(program, arguments string) (folder string, err error) {
	process := exec.Command(program, strings.Fields(arguments)...)
	if process.Err != nil {
		return "", fmt.Errorf("%w; docs/performance.md says how to install it", process.Err)
	}
	process.Path, err = filepath.Abs(process.Path)
	if err != nil {
		return "", err
	}
	process.Dir = filepath.Join(s.folder, strconv.Itoa(len(s.started)))
	process.Stdout = s.log
	process.Stderr = s.log
	if err := os.Mkdir(process.Dir, 0o700); err != nil {
		return "", err
	}
	if err := process.Start(); err != nil {
		return "", err
	}
	s.started = append(s.started, process)
	s.measured = append(s.measured, process.Process.Pid)
	return process.Dir, nil
}

// await repeats a check until it passes, for up to a minute.
func (s *servers) await(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			logged := s.logged()
			return fmt.Errorf("not ready: %w; its log ends:\n%s", err, logged[max(0, len(logged)-1000):])
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *servers) logged() string {
	text, _ := os.ReadFile(s.log.Name()) // it is only for messages, and for waiting
	return string(text)
}

func (s *servers) stop() {
	const patience = 10 * time.Second
	for _, process := range s.started {
		process.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(patience, func() { process.Process.Kill() }).Stop()
	}
	for _, process := range s.started {
		process.Wait()
	}
	s.log.Close()
	os.RemoveAll(s.folder)
}

// cpuSeconds is what some processes have used. One that has ended counts for nothing.
func cpuSeconds(ids ...int) (seconds float64) {
	const userField, systemField, ticksPerSecond = 13, 14, 100
	for _, id := range ids {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", id))
		if err != nil {
			continue
		}
		for _, field := range strings.Fields(string(text))[userField : systemField+1] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / ticksPerSecond
		}
	}
	return seconds
}
