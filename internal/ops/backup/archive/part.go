package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/quayside/tidemark/internal/sys/durable"
)

const (
	// mostPageBytes is far above any page that a node sends. It keeps a damaged length from exhausting memory.
	mostPageBytes = 16 << 20
	// mostItems bounds those that are decoded at once. An empty one takes 3 bytes of a page, and 72 of memory.
	mostItems   = 16 << 10
	windowBytes = 1 << 20
)

// Part is one file of a backup: a zstd stream of pages, each after its length.
type Part struct {
	File     string `json:"file"`
	Keys     int64  `json:"keys"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"sha256"`

	keyInParts bool
}

// HasKeyInParts reports whether a part that has just been written needs the newest format.
func (p Part) HasKeyInParts() bool { return p.keyInParts }

// WritePart writes a shard's pages durably, holding only a few at a time.
func WritePart(folder string, shard int, pages iter.Seq2[Page, error]) (Part, error) {
	return writePart(folder, fmt.Sprintf("shard-%05d.zst", shard), pages)
}

// WriteReservations is WritePart for a shard's reservations. It leaves no part if there are none.
func WriteReservations(folder string, shard int, pages iter.Seq2[Page, error]) ([]Part, error) {
	part, err := writePart(folder, fmt.Sprintf("reservations-%05d.zst", shard), pages)
	if err == nil && part.Keys == 0 {
		return nil, os.Remove(filepath.Join(folder, part.File))
	}
	return []Part{part}, err
}

func writePart(folder, name string, pages iter.Seq2[Page, error]) (part Part, err error) {
	part.File = name
	file, err := durable.Create(filepath.Join(folder, part.File))
	if err != nil {
		return part, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	hash := sha256.New()
	frames, err := newFrameWriter(io.MultiWriter(&syncingFile{file: file}, hash))
	if err != nil {
		return part, err
	}
	part.Keys, part.keyInParts, err = writePages(frames, pages)
	if err := cmp.Or(err, frames.finish()); err != nil {
		return part, err
	}
	if err := file.Sync(); err != nil {
		return part, err
	}
	part.Checksum = fmt.Sprintf("%x", hash.Sum(nil))
	part.Bytes, err = file.Seek(0, io.SeekCurrent)
	return part, err
}

// syncingFile syncs as it goes, while later pages are being fetched. The disk would otherwise begin only after the last.
type syncingFile struct {
	file          *os.File
	unsyncedBytes int
}

func (f *syncingFile) Write(content []byte) (int, error) {
	const mostUnsyncedBytes = 16 << 20
	count, err := f.file.Write(content)
	f.unsyncedBytes += count
	if err == nil && f.unsyncedBytes >= mostUnsyncedBytes {
		f.unsyncedBytes = 0
		err = f.file.Sync()
	}
	return count, err
}

func writePages(to *frameWriter, pages iter.Seq2[Page, error]) (keys int64, inParts bool, _ error) {
	var lastKey []byte
	for page, err := range pages {
		if err != nil {
			return 0, false, err
		}
		err = page.each(func(item Item) {
			inParts = inParts || item.InParts()
			if keys == 0 || !bytes.Equal(item.Key, lastKey) {
				keys, lastKey = keys+1, item.Key
			}
		})
		if err != nil {
			return 0, false, err
		}
		if err := to.add(page); err != nil {
			return 0, false, err
		}
	}
	return keys, inParts, nil
}

// Read visits the items, some at a time, until visit fails. Only at the end does it know that they were sound.
func (p Part) Read(folder string, visit func([]Item) error) error {
	path := filepath.Join(folder, filepath.Base(p.File))
	file, err := os.Open(path)
	if err != nil {
		return damaged(path, errors.Unwrap(err))
	}
	defer file.Close()
	hash := sha256.New()
	pages, err := zstd.NewReader(io.TeeReader(file, hash), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer pages.Close()
	for {
		switch page, err := readPage(pages); {
		case err == io.EOF && p.Checksum == fmt.Sprintf("%x", hash.Sum(nil)):
			return nil
		case err == io.EOF:
			return damaged(path, errChecksum)
		case err != nil:
			return damaged(path, err)
		default:
			for len(page) > 0 {
				var items []Item
				if items, page, err = page.Cut(mostItems); err != nil {
					return damaged(path, err)
				} else if err := visit(items); err != nil {
					return err
				}
			}
		}
	}
}

func readPage(pages io.Reader) (Page, error) {
	var size uint32
	if err := binary.Read(pages, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if size > mostPageBytes {
		return nil, fmt.Errorf("a page claims to have %d bytes", size)
	}
	page := make(Page, size)
	_, err := io.ReadFull(pages, page)
	return page, err
}
