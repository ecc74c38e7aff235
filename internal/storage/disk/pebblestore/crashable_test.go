package pebblestore

import (
	"io"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashableFS is Pebble's file system that can lose power. Three of its operations take a read lock twice, and
// so never end if CrashClone asks for that lock in between. This keeps them and CrashClone apart.
type crashableFS struct {
	*vfs.MemFS
	apart sync.Mutex
}

func newCrashableFS() *crashableFS { return &crashableFS{MemFS: vfs.NewCrashableMem()} }

func (c *crashableFS) CrashClone(loss vfs.CrashCloneCfg) *vfs.MemFS {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.CrashClone(loss)
}

func (c *crashableFS) Link(from, to string) error {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.Link(from, to)
}

func (c *crashableFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.ReuseForWrite(from, to, category)
}

func (c *crashableFS) Lock(name string) (io.Closer, error) {
	c.apart.Lock()
	defer c.apart.Unlock()
	return c.MemFS.Lock(name)
}

// Without the wrapper this never ends.
func TestALossOfPowerCanMeetAnyOperation(t *testing.T) {
	const rounds = 20_000
	files := newCrashableFS()
	var cloning sync.WaitGroup
	cloning.Go(func() {
		for range rounds {
			files.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range rounds {
		lock, err := files.Lock("first")
		if err != nil {
			t.Fatal(err)
		}
		lock.Close()
		if err := files.Link("first", "second"); err != nil {
			t.Fatal(err)
		}
		reused, err := files.ReuseForWrite("second", "third", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		reused.Close()
	}
	cloning.Wait()
}
