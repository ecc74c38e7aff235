package exporter

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/sys/durable"
)

const linesFile = "lines"

// checkpoint is what a later run needs to go on. The lines are on disk up to Bytes, and any beyond that are dropped.
type checkpoint struct {
	// Of names the cluster and what was asked of it.
	Of string `json:"of"`
	// Acknowledged is what the lines are sure to include.
	Acknowledged hlc.Vector `json:"acknowledged"`
	Position     position   `json:"position"`
	Bytes        int64      `json:"bytes"`
	Keys         int64      `json:"keys"`
	Named        int64      `json:"named"`
}

// fileRun keeps its lines in a state folder until they are whole.
type fileRun struct {
	run
	folder  *record.StateFolder
	lines   *os.File
	of      string
	savedAt time.Time
}

// ToFile writes every key to a new file, which appears only when it is whole. It goes on from an interrupted call,
// unless the cluster has taken a write since that began.
func (e Export) ToFile(ctx context.Context, path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%s exists; remove it, or give another name", path)
	}
	f := &fileRun{run: run{Export: e}, of: fmt.Sprintf("%q %q %q", e.Cluster.ID(), e.Options.Without, e.Selection)}
	f.advanced = f.saveIfDue
	f.folder, err = record.OpenStateFolder(path + ".partial")
	if err != nil {
		return err
	}
	defer f.folder.Close()
	f.lines, err = os.OpenFile(filepath.Join(f.folder.Path, linesFile), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer f.lines.Close()
	f.out = bufio.NewWriterSize(f.lines, bufferBytes)
	f.lookup, err = e.Cluster.BeginLookup(ctx, e.Options)
	if err == nil {
		err = f.resume()
	}
	if err != nil {
		return err
	}
	err = f.writeAll(ctx)
	if err == nil {
		err = f.finish(path)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe export is incomplete; run it again to go on", err)
	}
	return nil
}

func (f *fileRun) resume() error {
	saved := checkpoint{Of: f.of}
	found, err := f.folder.Load(record.CheckpointFile, &saved)
	if err != nil {
		return err
	}
	size, err := f.lines.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if saved.Of != f.of || size < saved.Bytes {
		return fmt.Errorf("%s is damaged, or is from an export of another cluster or with other flags; remove it",
			f.folder.Path)
	}
	if found && saved.Acknowledged != f.lookup.Acknowledged() {
		f.Report.Log("the cluster has taken writes since the interrupted run began, so this one starts again")
		saved = checkpoint{}
		if err := f.folder.Forget(record.CheckpointFile); err != nil {
			return err
		}
	} else if found {
		f.position = saved.Position
		f.Report.Carried.Store(saved.Keys)
		f.Report.Resume(saved.Named)
	}
	_, err = f.lines.Seek(saved.Bytes, io.SeekStart)
	return errors.Join(err, f.lines.Truncate(saved.Bytes))
}

func (f *fileRun) saveIfDue() error {
	if time.Since(f.savedAt) < record.CheckpointInterval {
		return nil
	}
	err := errors.Join(f.out.Flush(), f.lines.Sync())
	if err != nil {
		return err
	}
	size, err := f.lines.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	err = f.folder.Save(record.CheckpointFile, checkpoint{
		Of: f.of, Acknowledged: f.lookup.Acknowledged(), Position: f.position, Bytes: size,
		Keys: f.Report.Carried.Load(), Named: f.Report.Named.Load(),
	})
	f.savedAt = time.Now()
	return err
}

// finish removes the checkpoint first, so that none outlives its lines.
func (f *fileRun) finish(path string) error {
	err := errors.Join(f.lines.Sync(), f.folder.Forget(record.CheckpointFile))
	if err == nil {
		err = durable.Rename(f.lines.Name(), path)
	}
	return err
}
