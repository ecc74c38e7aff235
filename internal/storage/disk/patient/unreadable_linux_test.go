package patient

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quayside/tidemark/internal/storage/disk"
)

// diskWith returns a disk that has one file, and calls inject before each operation on that.
func diskWith(t *testing.T, inject func(errorfs.OpKind) error) *FS {
	memory := vfs.NewMem()
	file, err := memory.Create("run", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, 8))
	}
	if err != nil {
		t.Fatal(err)
	}
	files := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path != "run" {
			return nil
		}
		return inject(operation.Kind)
	}))
	return New(files, "expendable", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
}

func readRun(files *FS) error {
	if _, err := files.Stat("run"); err != nil {
		return err
	}
	file, err := files.Open("run")
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(make([]byte, 8), 0)
	return err
}

func TestEveryErrorOfADeviceIsDamageWhereverTheReadMeetsIt(t *testing.T) {
	isDamage := map[syscall.Errno]bool{
		syscall.EIO: true, syscall.ENODATA: true, syscall.EILSEQ: true, syscall.EREMOTEIO: true, syscall.ETIMEDOUT: true, syscall.EUCLEAN: true,
		syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EACCES: false,
	}
	for cause, want := range isDamage {
		t.Run(cause.Error(), func(t *testing.T) {
			t.Parallel()
			for _, failing := range []errorfs.OpKind{errorfs.OpStat, errorfs.OpOpen, errorfs.OpFileReadAt} {
				err := readRun(diskWith(t, func(kind errorfs.OpKind) error {
					if kind == failing {
						return cause
					}
					return nil
				}))
				if !errors.Is(err, cause) || errors.Is(err, disk.ErrDamaged) != want {
					t.Errorf("operation %d gave %v", failing, err)
				}
			}
		})
	}
}

func TestOneReadThatHangsIsFoundAmongOthersThatEnd(t *testing.T) {
	hangs, stuck, ended := make(chan chan struct{}, 1), make(chan struct{}), make(chan error)
	files := diskWith(t, func(kind errorfs.OpKind) error {
		if kind == errorfs.OpFileReadAt && len(hangs) > 0 {
			freed := <-hangs
			close(stuck)
			<-freed
		}
		return nil
	})
	// A busy disk always has a read under way.
	read := files.BeginRead()
	for range 10 {
		next := files.BeginRead()
		read.End()
		if read = next; files.WatchReads() > 1 {
			t.Fatal("reads that end were taken for one that hangs")
		}
	}
	read.End()
	files.WatchReads()

	freed := make(chan struct{})
	hangs <- freed
	go func() { ended <- readRun(files) }()
	<-stuck
	for want := range 10 {
		if err := readRun(files); err != nil {
			t.Fatal(err)
		}
		if looks := files.WatchReads(); looks != want {
			t.Fatalf("the read has hung for %d looks, and is said to have for %d", want, looks)
		}
	}
	close(freed)
	if err := <-ended; err != nil || files.WatchReads() != 0 {
		t.Errorf("the read still counts as hung, or failed: %v", err)
	}
}
