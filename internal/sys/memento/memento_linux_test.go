package memento

import (
	"crypto/rand"
	"errors"
	"os"
	"syscall"
	"testing"
)

const size = 3 << 12

// machine runs one node's processes, one after another.
type machine struct {
	*testing.T
	cluster string
}

func newMachine(t *testing.T) machine {
	m := machine{t, rand.Text()}
	t.Cleanup(func() { Forget(m.cluster, "us-1") })
	return m
}

func (m machine) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

// live is a process that leaves a word, and returns the one that it found.
func (m machine) live(word byte, meanwhile func(*Memento)) (found byte) {
	m.Helper()
	memory, left, err := Open(m.cluster, "us-1", size)
	m.must(err)
	memory.Save(size-1, []byte{word})
	if meanwhile(memory); memory.shared != nil {
		m.must(syscall.Munmap(memory.shared))
	}
	return left[size-1]
}

func nothing(*Memento) {}

func TestWordIsKeptOnlyForTheNextProcess(t *testing.T) {
	m := newMachine(t)
	if first, second := m.live(1, nothing), m.live(2, nothing); first != 0 || second != 1 {
		t.Errorf("the first two processes found %d and %d", first, second)
	}
	m.must(os.Chmod(path(m.cluster, "us-1"), 0o666))
	if _, _, err := Open(m.cluster, "us-1", size); err == nil {
		t.Error("memory that anyone could have written was given out")
	}
	if found := m.live(3, nothing); found != 0 {
		t.Errorf("found %d, although a later process had gone without", found)
	}
}

func TestASecondProcessOfTheSameNameLeavesTheMementoAlone(t *testing.T) {
	m := newMachine(t)
	m.live(1, func(*Memento) {
		if _, _, err := Open(m.cluster, "us-1", size); !errors.Is(err, ErrInUse) {
			t.Errorf("the second process got %v", err)
		}
	})
	if found := m.live(2, nothing); found != 1 {
		t.Errorf("the next process found %d", found)
	}
}

func TestAHarmedMementoIsMadeAgain(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"emptied":   func(path string) error { return os.Truncate(path, 0) },
		"cut short": func(path string) error { return os.Truncate(path, size-100) },
		"deleted":   os.Remove,
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, size), 0o600))
		},
	} {
		for _, mends := range [...]bool{false, true} {
			m := newMachine(t)
			m.live(1, func(memory *Memento) {
				m.must(harm(memory.path))
				if memory.Save(size-1, []byte{2}); !mends {
					return
				}
				first, err := memory.Mend()
				if second, _ := memory.Mend(); !first || second || err != nil {
					t.Errorf("%s: harm was found %v and then %v, with the error %v", name, first, second, err)
				}
			})
			if found := m.live(3, nothing); found != 2 && (mends || found != 0) {
				t.Errorf("%s, and mended %v: the next process found %d", name, mends, found)
			}
		}
	}
}
