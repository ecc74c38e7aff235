package direct

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
)

// There are more jobs than the loops have tasks. Some read twice, some step aside first, and some read too much to stay.
func TestTasksReadWhatTheFileHas(t *testing.T) {
	if !HasTasks() {
		t.Skip("this system has no asynchronous reads")
	}
	const size, unopened = 1<<20 + 77, 1 << 30
	file, content := randomFile(t, size)
	descriptor := file.Fd()
	var jobs sync.WaitGroup
	for seed := range uint64(3000) {
		jobs.Add(1)
		Start(func(task *Task) {
			defer jobs.Done()
			random := rand.New(rand.NewPCG(seed, 0))
			for range random.IntN(3) {
				offset, length := random.IntN(size), 1+random.IntN(1<<random.IntN(18))
				buffer := Buffer(length + 2*Alignment)
				switch random.IntN(20) {
				case 0:
					task.StepAside()
				case 1:
					if _, err := task.Fill(unopened, buffer, 0, length); !errors.Is(err, syscall.EBADF) {
						t.Errorf("a read of no file gave %v", err)
					}
				}
				got, err := task.Fill(descriptor, buffer, int64(offset), length)
				if !bytes.Equal(got, content[offset:min(offset+length, size)]) || (err == io.EOF) != (offset+length > size) {
					t.Errorf("%d bytes at %d: got %d, %v", length, offset, len(got), err)
				}
			}
		})
	}
	jobs.Wait()
}

func TestATaskThatHasSteppedAsideHoldsUpNoOther(t *testing.T) {
	if !HasTasks() {
		t.Skip("this system has no asynchronous reads")
	}
	second, first := make(chan struct{}), make(chan struct{})
	Start(func(task *Task) {
		task.StepAside()
		<-second
		close(first)
	})
	Start(func(*Task) { close(second) })
	<-first
}
