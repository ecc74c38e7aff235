package memento

import (
	"crypto/rand"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWordIsKeptOnlyForTheNextProcess(t *testing.T) {
	cluster := rand.Text()
	t.Cleanup(func() { Forget(cluster, "us-1") })
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// live is a process that leaves a word, and returns the one that it found.
	live := func(word byte, meanwhile func()) (found byte) {
		t.Helper()
		memory, err := Map(cluster, "us-1", 64)
		must(err)
		found, memory[63] = memory[63], word
		meanwhile()
		must(unix.Munmap(memory))
		return found
	}
	refused := func() {
		t.Helper()
		if _, err := Map(cluster, "us-1", 64); err == nil {
			t.Error("the memory was given out")
		}
	}
	nothing := func() {}

	if first, second := live(1, nothing), live(2, refused); first != 0 || second != 1 {
		t.Errorf("the first two processes found %d and %d", first, second)
	}
	if found := live(3, nothing); found != 0 {
		t.Errorf("found %d, although a later process had gone without", found)
	}
	must(os.Chmod(path(cluster, "us-1"), 0o666))
	refused()
}
