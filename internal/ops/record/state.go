package record

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	// CheckpointFile says, in a state folder, how far the work has come.
	CheckpointFile = "checkpoint.json"
	// CheckpointInterval is how often that is saved, and so about how much work a kill wastes.
	CheckpointInterval = 500 * time.Millisecond
)

// StateFolder holds what an interrupted export or import needs to go on. One process has it at a time.
type StateFolder struct {
	Path string
	lock *os.File
}

// OpenStateFolder creates the folder if need be.
func OpenStateFolder(path string) (*StateFolder, error) {
	lock, err := durable.LockFolder(path)
	if err != nil {
		return nil, fmt.Errorf("claiming the folder that lets this command resume: %w", err)
	}
	return &StateFolder{Path: path, lock: lock}, nil
}

// Close lets go of the folder, and removes it if it is empty.
func (f *StateFolder) Close() {
	_ = os.Remove(f.Path)
	f.lock.Close()
}

// Save replaces a file with a value. After a crash the file is the old one or the new one.
func (f *StateFolder) Save(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(f.Path, name), content)
}

// Load reads what Save wrote, if it is there.
func (f *StateFolder) Load(name string, into any) (found bool, _ error) {
	path := filepath.Join(f.Path, name)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err == nil && json.Unmarshal(content, into, strict) != nil {
		err = fmt.Errorf("%s is damaged, or is from another release; remove its folder to start afresh", path)
	}
	return true, err
}

// Forget removes a file, if it is there.
func (f *StateFolder) Forget(name string) error {
	err := durable.Remove(filepath.Join(f.Path, name))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
