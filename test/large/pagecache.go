package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// pageCap is a memory cgroup, inside this process's own, that leaves one process a fixed amount of page cache.
type pageCap struct {
	path         string
	firstVersion bool
}

func newPageCap() (*pageCap, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, capRefused(err)
	}
	c := &pageCap{path: "/sys/fs/cgroup"}
	for line := range strings.FieldsSeq(string(own)) {
		_, path, found := strings.Cut(line, ":memory:")
		if found {
			*c = pageCap{"/sys/fs/cgroup/memory" + path, true}
			break
		}
		c.path = "/sys/fs/cgroup" + strings.TrimPrefix(line, "0::")
	}
	c.path = filepath.Join(c.path, fmt.Sprint("tidemark-", os.Getpid()))
	return c, capRefused(os.Mkdir(c.path, 0o755))
}

func capRefused(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot cap the page cache, which needs a memory cgroup; --page-mib 0 runs without a cap: %w", err)
}

func (c *pageCap) write(name string, number int) error {
	return capRefused(os.WriteFile(filepath.Join(c.path, name), []byte(strconv.Itoa(number)), 0))
}

// read returns the number on the line of a file that starts with label, or zero.
func (c *pageCap) read(name, label string) (number int) {
	content, _ := os.ReadFile(filepath.Join(c.path, name))
	_, rest, _ := strings.Cut("\n"+string(content), "\n"+label)
	fmt.Sscan(rest, &number)
	return number
}

// hold moves the limit with the process's own memory, until ctx ends.
func (c *pageCap) hold(ctx context.Context, pid, pageBytes int) error {
	if c.firstVersion { // a process that outgrows its limit is then not killed, but waits for the next
		err := c.write("memory.oom_control", 1)
		if err != nil {
			return err
		}
	}
	err := c.write("cgroup.procs", pid)
	if err == nil {
		err = c.allow(pageBytes)
	}
	defer c.allow(1 << 50)
	for err == nil && ctx.Err() == nil {
		sleep(ctx, 10*time.Millisecond)
		c.allow(pageBytes) // fails if the process has grown since it was measured
	}
	return err
}

func (c *pageCap) allow(pageBytes int) error {
	if c.firstVersion {
		own := c.read("memory.stat", "rss ") + c.read("memory.kmem.usage_in_bytes", "")
		return c.write("memory.limit_in_bytes", own+pageBytes)
	}
	return c.write("memory.high", c.read("memory.stat", "anon ")+c.read("memory.stat", "kernel ")+pageBytes)
}

// remove must follow the end of the process.
func (c *pageCap) remove() { os.Remove(c.path) }
