package consensus

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// Between two stores that keep tables in files, a snapshot is those files (disk/files.go). The receiver asks for that form,
// and goes back to rows if the source has nothing under those names.
//
// Files that have come whole are kept through a break at either end. The next snapshot from the same source is of a later
// moment, but is mostly the same files, and those are skipped.

// fileCopy is the part of a download that is for files.
type fileCopy struct {
	id    uint64
	ended bool
	// held says whether the latest file that was looked for had come before.
	latest       uint64
	looked, held bool
}

// keptFiles is those of a download that was broken off.
type keptFiles struct {
	from       topology.NodeID
	generation uint64
	// until is how long their source is waited for.
	until time.Duration
}

// keptFilesLife is how much longer they are kept, in case another snapshot is needed.
const keptFilesLife = time.Minute

// takesFiles is not settled while an empty store, which converts as the node starts, may be about to take them.
func (g *Group) takesFiles() (takes, settled bool) {
	const emptyConversion = time.Second
	if !g.repairsInLarge() {
		return false, true
	}
	view := g.State.Freeze()
	defer view.Close()
	files, takes := disk.InFiles(view)
	return takes, takes || files == nil || g.Clock.Since(g.openedAt) > emptyConversion
}

// HeldFile returns the length of a key's prefix if that names a file which a download holds, and otherwise zero.
func HeldFile(rowKey []byte) int {
	const size = partAt + 1 + disk.FileIDBytes
	if len(rowKey) < size || rowKey[partAt] != disk.HeldFiles {
		return 0
	}
	return size
}

// receiptKey is that of the row which says that a file is held. It follows the bookmark.
func (g *Group) receiptKey(file uint64) []byte {
	return binary.BigEndian.AppendUint64(g.bookmarkKey(), file)
}

func (g *Group) holdsFile(c *fileCopy, file uint64) bool {
	if !c.looked || c.latest != file {
		_, c.held = g.State.Get(g.receiptKey(file))
		c.latest = file
		c.looked = true
	}
	return c.held
}

// stageFileRows returns where to go on, which is past any file that is held.
func (g *Group) stageFileRows(d *download, page transfer.Page) (next []byte) {
	c, staging := d.files, g.generation(g.log.Generation()+1)
	transfer.EachRow(page.Rows, func(name, value []byte) {
		row := disk.FileRow(name)
		file, offset, isPart := row.Part()
		loose, isLoose := row.Loose()
		switch {
		case isLoose:
			d.stageRow(staging, loose, value)
		case isPart && !g.holdsFile(c, file):
			d.staged.PutFileRow(c.id, staging.Prefix, row, value)
			if offset == disk.DescriptionOffset {
				d.staged.Put(g.receiptKey(file), nil)
				g.Counters["snapshot files"]++
			}
		case row.Ends():
			c.ended = true
			d.staged.PutFileRow(c.id, staging.Prefix, row, value)
			d.staged.DeleteSpan(staging.Sub(bookmarkRow).Span())
		}
	})
	if file, _, isPart := disk.FileRow(page.Next).Part(); isPart && g.holdsFile(c, file) {
		g.Counters["snapshot files skipped"]++
		return append(disk.PartRow(file, disk.DescriptionOffset), 0)
	}
	return bytes.Clone(page.Next)
}

// breakOffDownload is abandonDownload for one that another is likely to follow.
func (g *Group) breakOffDownload() {
	d := g.download
	if d == nil || d.files == nil || !d.wrote || d.whole != nil {
		g.abandonDownload()
		return
	}
	g.download = nil
	delete(g.member.rejoin.answers, d.from)
	g.keepFiles(d.from, transfer.Patience(g.Clock.Since(d.startedAt)))
}

func (g *Group) keepFiles(from topology.NodeID, patience time.Duration) {
	g.keptFiles = &keptFiles{from, g.log.Generation() + 1, g.Clock.Elapsed() + patience}
	staging := g.generation(g.log.Generation() + 1)
	batch := new(disk.Batch)
	batch.DeleteSpan(disk.Span{Start: staging.Prefix, End: g.bookmarkKey()})
	g.State.Write(batch, nil)
}

// inheritKeptFiles gives them to a new download if it can use them, and otherwise drops them.
func (g *Group) inheritKeptFiles(d *download) {
	if g.keptFiles == nil || g.keptFiles.from != d.from || d.files == nil {
		g.dropKeptFiles()
		return
	}
	g.keptFiles = nil
	d.wrote = true
	d.long = g.downloadTurn.take(true, g.Clock.Elapsed())
}

func (g *Group) dropKeptFiles() {
	if g.keptFiles == nil {
		return
	}
	space := g.generation(g.keptFiles.generation)
	g.keptFiles = nil
	batch := new(disk.Batch)
	batch.DeleteSpan(disk.Span{Start: space.Sub(bookmarkRow).Prefix, End: space.Span().End})
	g.State.Write(batch, nil)
}

func (g *Group) tickKeptFiles() {
	if k := g.keptFiles; k != nil && (g.Clock.Elapsed() > k.until+keptFilesLife || g.exhausted()) {
		g.dropKeptFiles()
	}
}

// sourceFor prefers the source of the kept files to another member, and waits a while for it if the group can spare this one.
// Only a member that runs Raft must take its leader's snapshot.
func (g *Group) sourceFor(offered topology.NodeID) (source topology.NodeID, now bool) {
	k, m := g.keptFiles, g.member
	if k == nil || k.from == offered || m.raft != nil || !m.rejoin.answers[offered].Votes() {
		return offered, true
	}
	a := m.rejoin.answers[k.from]
	alike := a.Running.Lists(m.id) == m.rejoin.answers[offered].Running.Lists(m.id)
	switch {
	case g.Clock.Elapsed() > k.until:
		return offered, true
	case a.Votes() && alike && g.Peers.Alive(k.from):
		return k.from, true
	}
	return offered, !g.spared()
}
