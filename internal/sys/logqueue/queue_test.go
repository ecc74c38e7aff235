package logqueue

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func reporting(output io.Writer) *Queue {
	queue := New(output)
	queue.OnResume(func(dropped uint64) { fmt.Fprintln(queue, "dropped", dropped) })
	return queue
}

func TestAStalledLogHoldsUpNobodyAndSaysWhatItDropped(t *testing.T) {
	const logged = 3 * mostWaitingBytes / 100
	reader, stalled := io.Pipe()
	queue := reporting(stalled)
	for number := range logged {
		fmt.Fprintf(queue, "%099d\n", number)
	}
	queue.Flush()
	lines := bufio.NewScanner(reader)
	written := 0
	for lines.Scan() && lines.Text() == fmt.Sprintf("%099d", written) {
		written++
	}
	if written < mostWaitingBytes/100 || written > mostWaitingBytes/100+1 {
		t.Errorf("%d lines of 100 bytes were kept", written)
	}
	if lines.Text() != fmt.Sprint("dropped ", logged-written) {
		t.Errorf("after %d lines came %q", written, lines.Text())
	}
}

// smallDisk takes as many bytes of each write as it is told to.
type smallDisk struct {
	room    []int
	written chan string
}

func (d *smallDisk) Write(text []byte) (int, error) {
	count := min(d.room[0], len(text))
	d.room = d.room[1:]
	d.written <- string(text[:count])
	if count < len(text) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func TestALogResumesOnALineOfItsOwnAfterAFullDisk(t *testing.T) {
	disk := &smallDisk{room: []int{2, 0, 99, 99}, written: make(chan string)}
	queue := reporting(disk)
	for _, text := range []string{"first", "second", "third"} {
		fmt.Fprintln(queue, text)
	}
	got := <-disk.written + <-disk.written + <-disk.written + <-disk.written
	if got != "fi\nthird\ndropped 2\n" {
		t.Errorf("the log holds %q", got)
	}
}

const panicVariable = "LOGQUEUE_TEST_PANICS"

func TestAPanicEndsAProcessWhoseLogHasStalled(t *testing.T) {
	if os.Getenv(panicVariable) != "" {
		queue := Stderr()
		fmt.Fprintln(queue, strings.Repeat("x", 4<<20))
		queue.Flush()
		panic("on purpose")
	}
	pipe := func(ends []int) error { return syscall.Pipe(ends) }
	socket := func(ends []int) error {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		copy(ends, pair[:])
		return err
	}
	for kind, connect := range map[string]func([]int) error{"pipe": pipe, "socket": socket} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			ends := make([]int, 2)
			if err := connect(ends); err != nil {
				t.Fatal(err)
			}
			defer syscall.Close(ends[0])
			stalled := os.NewFile(uintptr(ends[1]), kind)
			defer stalled.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			child := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestAPanicEndsAProcessWhoseLogHasStalled$")
			child.Env = append(os.Environ(), panicVariable+"=1")
			child.Stderr = stalled
			err := child.Run()
			if child.ProcessState.ExitCode() != 2 {
				t.Errorf("the process did not end by its panic: %v", err)
			}
		})
	}
}
