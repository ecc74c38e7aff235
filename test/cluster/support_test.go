// Package cluster tests the tidemark program from outside, as an operator uses it.
package cluster

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// patience is how long anything may take before it counts as stuck.
const patience = time.Minute

// tidemark runs a command to its end and returns all that it printed.
func tidemark(t *testing.T, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, devtest.Binary(t), arguments...).CombinedOutput()
	return string(output), err
}

func succeeds(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := tidemark(t, arguments...)
	if err != nil {
		t.Fatalf("tidemark %v: %v\n%s", arguments, err, output)
	}
	return output
}

// eventuallySucceeds is for `status`, which fails for a moment whenever a busy machine keeps a node waiting.
func eventuallySucceeds(t *testing.T, arguments ...string) (output string) {
	t.Helper()
	eventually(t, func() (err error) {
		output, err = tidemark(t, arguments...)
		if err != nil {
			return fmt.Errorf("tidemark %v: %w\n%s", arguments, err, output)
		}
		return nil
	})
	return output
}

func fails(t *testing.T, want string, arguments ...string) {
	t.Helper()
	if output, err := tidemark(t, arguments...); err == nil || !strings.Contains(output, want) {
		t.Fatalf("tidemark %v should fail with %q, but gave %v:\n%s", arguments, want, err, output)
	}
}

// background is a long-running command that ends with the test at the latest.
type background struct {
	*exec.Cmd
	lines *bufio.Scanner
}

func launch(t *testing.T, logPath string, arguments ...string) *background {
	t.Helper()
	return launchWith(t, nil, logPath, arguments...)
}

// launchWith adds to the command's environment.
func launchWith(t *testing.T, environment []string, logPath string, arguments ...string) *background {
	t.Helper()
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	command := exec.CommandContext(ctx, devtest.Binary(t), arguments...)
	command.Env = append(os.Environ(), environment...)
	command.Stderr = log
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	t.Cleanup(func() { cancel(); command.Wait() })
	if err != nil {
		t.Fatal(err)
	}
	return &background{command, bufio.NewScanner(output)}
}

func (b *background) end(signal os.Signal) error {
	b.Process.Signal(signal)
	return b.Wait()
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
	}
}

// answer is a reply without any token, or an error's text.
type answer struct {
	text    string
	isError bool
}

func send(t *testing.T, address, command string) answer {
	reply, err := admin.Call(t.Context(), address, strings.Fields(command)...)
	if err != nil {
		return answer{err.Error(), true}
	} else if len(reply.Elements) == 2 {
		reply = reply.Elements[0]
	}
	return answer{text: reply.String()}
}

// is reports whether want is the whole reply, or the start of the error.
func (a answer) is(want string) bool {
	return a.text == want || a.isError && strings.HasPrefix(a.text, want)
}

func ask(t *testing.T, address, command string) string { return send(t, address, command).text }

// expect makes one attempt, so that even a brief refusal fails the test.
// Where no promise says how soon the answer comes, use await, and say why.
func expect(t *testing.T, address, command, want string) {
	t.Helper()
	if got := send(t, address, command); !got.is(want) {
		t.Fatalf("%s at %s gave %q, want %q", command, address, got.text, want)
	}
}

func await(t *testing.T, address, command, want string) {
	t.Helper()
	eventually(t, func() error {
		if got := send(t, address, command); !got.is(want) {
			return fmt.Errorf("%s at %s gives %q, want %q", command, address, got.text, want)
		}
		return nil
	})
}

// awaitStatus polls `tidemark status --json` until it shows what is wanted.
func awaitStatus(t *testing.T, flag, value string, wanted func(admin.Overview) bool) {
	t.Helper()
	eventually(t, func() error {
		var overview admin.Overview
		output, _ := tidemark(t, "status", "--json", flag, value)
		if err := json.NewDecoder(strings.NewReader(output)).Decode(&overview); err != nil || !wanted(overview) {
			return fmt.Errorf("status is not as wanted (%v); its problems are %+v", err, overview.Problems)
		}
		return nil
	})
}

func healthy(overview admin.Overview) bool { return overview.Healthy }

// contents returns every file under a folder, to show that nothing has changed.
func contents(t *testing.T, folder string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
