package direct

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

func randomFile(t testing.TB, size int) (file *os.File, content []byte) {
	content = make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	t.Log("past the cache:", Bypass(file.Fd()), "asynchronous:", Asynchronous())
	return file, content
}

// More goroutines read than the rings have room for. One size of file ends with a sector, and one inside it.
func TestReadsAgreeWithTheFileAtAnyOffsetAndLength(t *testing.T) {
	for _, size := range []int{1 << 20, 1<<20 + 77} {
		file, content := randomFile(t, size)
		var readers sync.WaitGroup
		for seed := range uint64(1200) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for _, offset := range []int{random.IntN(size), size - 5000 + random.IntN(10000)} {
					length := 1 + random.IntN(1<<random.IntN(17))
					got, want := make([]byte, length), make([]byte, length)
					count, err := ReadAt(file.Fd(), got, int64(offset))
					wantCount, wantErr := bytes.NewReader(content).ReadAt(want, int64(offset))
					if count != wantCount || err != wantErr || !bytes.Equal(got, want) {
						t.Errorf("%d bytes at %d: got %d, %v; want %d, %v", length, offset, count, err, wantCount, wantErr)
					}
				}
			})
		}
		readers.Wait()
	}
}

func TestAReadThatTheKernelRefusesFailsAlone(t *testing.T) {
	const unopened = 1 << 30
	file, _ := randomFile(t, Alignment)
	var readers sync.WaitGroup
	for range 100 {
		readers.Go(func() {
			if _, err := ReadAt(unopened, make([]byte, 10), 0); !errors.Is(err, syscall.EBADF) {
				t.Errorf("a read of no file gave %v", err)
			}
		})
		readers.Go(func() {
			if count, err := ReadAt(file.Fd(), make([]byte, 10), Alignment-4); count != 4 || err != io.EOF {
				t.Errorf("a read beside it gave %d, %v", count, err)
			}
		})
	}
	readers.Wait()
}
