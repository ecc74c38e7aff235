package devtest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// sharedFolder is where the test processes of one run of scripts/test keep their programs, so that each is built once.
// Nothing there is ever rebuilt, so the folder must not outlive the run.
var sharedFolder = os.Getenv("TIDEMARK_TEST_PROGRAMS")

var (
	declared    []*Program
	workingTree = PatchedProgram("tidemark")
)

// A Program is an executable that tests need, and that is built at most once.
type Program struct {
	name   string
	build  func(path string) error
	locate func() (string, error)
}

// NewProgram declares a program, which build writes to the path that it is given. The name must be unique in the repository.
// Declare it at package level, and call Main: scripts/test then builds it before any test with a deadline has begun.
func NewProgram(name string, build func(path string) error) *Program {
	program := &Program{name: name, build: build}
	program.locate = sync.OnceValues(program.buildOwn)
	if sharedFolder != "" {
		program.locate = sync.OnceValues(program.buildShared)
	}
	declared = append(declared, program)
	return program
}

// Path returns where the program is, having built it if need be.
func (p *Program) Path(t testing.TB) string {
	t.Helper()
	path, err := p.locate()
	if err != nil {
		t.Fatalf("building %s: %v", p.name, err)
	}
	return path
}

// Binary returns the path of the tidemark program, built from the working tree.
func Binary(t testing.TB) string {
	t.Helper()
	return workingTree.Path(t)
}

// buildOwn puts the program beside the test's own, which `go test` removes afterwards.
func (p *Program) buildOwn() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := self + "." + p.name
	return path, p.build(path)
}

// buildShared builds under a lock, and renames the result, so that no other process runs half a program.
func (p *Program) buildShared() (string, error) {
	path := filepath.Join(sharedFolder, p.name)
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if err := p.build(path + ".partial"); err != nil {
		return "", err
	}
	return path, os.Rename(path+".partial", path)
}

func buildSharedPrograms() error {
	if sharedFolder == "" {
		return nil
	}
	for _, program := range declared {
		if _, err := program.locate(); err != nil {
			return fmt.Errorf("building %s: %w", program.name, err)
		}
	}
	return nil
}

// An Edit replaces the one occurrence of Old in File, whose path is relative to the test's package.
type Edit struct{ File, Old, New string }

// PatchedProgram declares the working tree's program with some edits, at most one to a file.
// The compiler is given changed copies, so the tree is untouched.
func PatchedProgram(name string, edits ...Edit) *Program {
	return NewProgram(name, func(path string) error { return buildPatched(path, edits) })
}

func buildPatched(path string, edits []Edit) error {
	scratch, err := os.MkdirTemp("", "tidemark-patched-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	replaced := map[string]string{}
	for index, edit := range edits {
		changed := filepath.Join(scratch, fmt.Sprint(index, ".go"))
		if err := edit.writeTo(changed); err != nil {
			return err
		}
		replaced[edit.File] = changed
	}
	content, _ := json.Marshal(map[string]any{"Replace": replaced}) // strings cannot fail
	overlay := filepath.Join(scratch, "overlay.json")
	if err := os.WriteFile(overlay, content, 0o600); err != nil {
		return err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", path, "github.com/quayside/tidemark/cmd/tidemark")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

func (e Edit) writeTo(path string) error {
	source, err := os.ReadFile(e.File)
	if err != nil {
		return err
	}
	if count := strings.Count(string(source), e.Old); count != 1 {
		return fmt.Errorf("%s has %q %d times, not once", e.File, e.Old, count)
	}
	return os.WriteFile(path, []byte(strings.Replace(string(source), e.Old, e.New, 1)), 0o600)
}
