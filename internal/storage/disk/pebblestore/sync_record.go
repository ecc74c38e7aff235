package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble takes any bad record in its manifest for a torn end. It then forgets and deletes the tables that came
// later, but still replays its newest write-ahead log. It also replays whichever of those logs it finds, and takes
// one that ends between two records for whole. Either way the store would have a hole in the middle of its history.
//
// Near the end of the newest log it takes a bad record for a torn one too, and drops the sound ones after it.
//
// So each of these files has a sync record beside it, which is renewed at each sync, for as much of it as is known to be on the disk.
// A sync record never comes before its file or outlasts it, whenever the power fails. If one is itself missing or torn,
// the file's own records are left to go by (records.go), and what other sync records say of it (inventory.go).
//
// A log's sync record is synced only when the log is closed, or every commit would take two syncs. So after a loss of power
// it may not cover the last seconds. Harm to those is found if a sound record is found after it.
// Otherwise it makes the store go back, with no hole, as a restored disk does.
//
// Nor is it damage if a log that is still open lacks its very end, which is how a folder comes out that is copied file by file
// while it is in use. Provided that no sound record follows the first bad one, and the manifest is not from after that end, that store too has only gone back.
const (
	manifestPrefix   = "MANIFEST-"
	logSuffix        = ".log"
	syncRecordPrefix = "receipt."
	endBytes         = 16
	wholeFile        = math.MaxInt64
	// A saved sync record has its fields, whether the file may lack its end, and a count of extents. Those follow, and then a checksum of all.
	headBytes = 8 + 4 + endBytes + 1 + 4
)

type syncRecord struct {
	length   uint64
	checksum uint32         // of that much of the file
	end      [endBytes]byte // its last bytes
}

// Write adds to what the sync record is for.
func (r *syncRecord) Write(content []byte) (int, error) {
	r.length, r.checksum = r.length+uint64(len(content)), crc32.Update(r.checksum, crc32.IEEETable, content)
	last := content[max(len(content)-endBytes, 0):]
	copy(r.end[copy(r.end[:], r.end[len(last):]):], last)
	return len(content), nil
}

// lacksEndOf reports whether a file is shorter than it was written, or ends in other bytes, as a reused one does until they are written.
// An end that differs by only a few bits was written, and has been harmed since.
func (r syncRecord) lacksEndOf(written syncRecord) bool {
	const mostFlips = 3
	differing := 0
	for index := range r.end {
		differing += bits.OnesCount8(r.end[index] ^ written.end[index])
	}
	return r.length < written.length || differing > mostFlips
}

func (r syncRecord) save(file vfs.File, mayLackEnd bool, others inventory) error {
	encoded := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, r.length), r.checksum)
	if encoded = append(append(encoded, r.end[:]...), 0); mayLackEnd {
		encoded[len(encoded)-1] = 1
	}
	encoded = others.appendTo(binary.LittleEndian.AppendUint32(encoded, uint32(1+len(others.logs))))
	_, err := file.WriteAt(binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), 0)
	return err
}

type savedSyncRecord struct {
	syncRecord
	mayLackEnd bool
	others     inventory
}

// load returns the zero sync record, which asks for nothing, if the file is missing or torn. It ignores what a longer sync record has left at the end.
func (r syncRecordFS) load(path string) (_ savedSyncRecord, sound bool, _ error) {
	var content bytes.Buffer
	if err := r.read(path, wholeFile, &content); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return savedSyncRecord{}, false, err
	}
	saved := content.Bytes()
	if len(saved) < headBytes {
		return savedSyncRecord{}, false, nil
	}
	end := headBytes + extentBytes*int(binary.LittleEndian.Uint32(saved[headBytes-4:]))
	if end == headBytes || len(saved) < end+4 || crc32.ChecksumIEEE(saved[:end]) != binary.LittleEndian.Uint32(saved[end:]) {
		return savedSyncRecord{}, false, nil
	}
	own := syncRecord{binary.LittleEndian.Uint64(saved), binary.LittleEndian.Uint32(saved[8:]), [endBytes]byte(saved[12:])}
	return savedSyncRecord{own, saved[12+endBytes] == 1, decodeInventory(saved[headBytes:end])}, true, nil
}

// syncRecordFS keeps the sync records of the store in one folder.
type syncRecordFS struct {
	vfs.FS
	folder string
	stock  *stock
}

func (r syncRecordFS) isManifest(path string) bool {
	return strings.HasPrefix(r.PathBase(path), manifestPrefix)
}

func (r syncRecordFS) hasSyncRecord(path string) bool {
	return r.isManifest(path) || strings.HasSuffix(path, logSuffix)
}

// syncRecordOf leaves off a log's suffix, by which Pebble knows its own files.
func (r syncRecordFS) syncRecordOf(path string) string {
	return r.PathJoin(r.PathDir(path), syncRecordPrefix+strings.TrimSuffix(r.PathBase(path), logSuffix))
}

func (r syncRecordFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(r.PathBase(name), manifestMarkerPrefix) {
		return r.createMarker(name, category)
	} else if !r.hasSyncRecord(name) {
		return r.FS.Create(name, category)
	}
	return r.replace(name, name, category, func() (vfs.File, error) { return r.FS.Create(name, category) })
}

func (r syncRecordFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.replace(old, name, category, func() (vfs.File, error) { return r.FS.ReuseForWrite(old, name, category) })
}

// replace opens a new file, with a sync record for none of it, in the place of an old one.
func (r syncRecordFS) replace(old, name string, category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	if err := r.removeSyncRecord(old); err != nil {
		return nil, err
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	// This also keeps the marker of a new manifest from reaching the disk before the manifest's own name.
	err = r.syncFolder(name)
	opened := &recordedFile{File: file, number: r.numberOf(name), isManifest: r.isManifest(name), stock: r.stockOf(name)}
	if err == nil && !opened.isManifest {
		opened.stock.noteSynced(extent{number: opened.number}, false)
		err = r.saveInventoryBeside(name) // Pebble syncs the folder once more before it uses the log
	}
	if err == nil {
		opened.syncRecord, err = r.FS.Create(r.syncRecordOf(name), category)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if err := opened.written.save(opened.syncRecord, !opened.isManifest, opened.stock.take(opened.number)); err != nil {
		return nil, errors.Join(err, file.Close(), opened.syncRecord.Close())
	}
	return opened, nil
}

func (r syncRecordFS) Remove(name string) error {
	if r.hasSyncRecord(name) {
		if err := r.removeSyncRecord(name); err != nil {
			return err
		}
	}
	return r.FS.Remove(name)
}

func (r syncRecordFS) removeSyncRecord(name string) error {
	r.stockOf(name).forgetLog(r.numberOf(name))
	if err := r.FS.Remove(r.syncRecordOf(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return r.syncFolder(name)
}

func (r syncRecordFS) syncFolder(ofFile string) error {
	folder, err := r.OpenDir(r.PathDir(ofFile))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Open holds a file against its sync record. Pebble opens only the manifest and the logs that it still needs.
func (r syncRecordFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if r.hasSyncRecord(name) {
		if err := r.check(name); err != nil {
			return nil, err
		}
	}
	return r.FS.Open(name, options...)
}

func (r syncRecordFS) check(name string) error {
	saved, sound, err := r.load(r.syncRecordOf(name))
	if err != nil {
		return err
	} else if !sound {
		if r.isManifest(name) {
			return r.checkEveryRecordIsSound(name)
		}
		return errors.Join(r.checkNoRecordIsStranded(name, 0), r.checkIsNewestOrClosed(name))
	}
	wanted, mayLackEnd, found := saved.syncRecord, saved.mayLackEnd, syncRecord{}
	if err := r.read(name, wanted.length, &found); err != nil {
		return err
	} else if found != wanted && !(mayLackEnd && found.lacksEndOf(wanted)) {
		return fmt.Errorf("%s is not as it was written", r.PathBase(name))
	}
	if mayLackEnd {
		return r.checkNoRecordIsStranded(name, wanted.length)
	}
	return nil
}

func (r syncRecordFS) read(name string, mostBytes uint64, into io.Writer) error {
	file, err := r.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(into, io.LimitReader(file, int64(mostBytes)))
	return err
}

// checkNothingIsMissing looks for the files, and parts of files, whose absence Pebble would not notice.
func (r syncRecordFS) checkNothingIsMissing() error {
	names, err := r.List(r.folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	manifest, err := atomicfs.ReadMarker(r, r.folder, "manifest")
	if err != nil {
		return err
	}
	for _, name := range names {
		if manifest == "" && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, logSuffix)) {
			return fmt.Errorf("there is data in %s, but nothing says which is its manifest", name)
		}
		if of, isSyncRecord := strings.CutPrefix(name, syncRecordPrefix); isSyncRecord && !r.isManifest(of) && !slices.Contains(names, of+logSuffix) {
			return fmt.Errorf("%s is missing", of+logSuffix)
		}
	}
	return r.checkInventories(names, manifest)
}

func (r syncRecordFS) Unwrap() vfs.FS { return r.FS }

// recordedFile is written from its start, in order.
type recordedFile struct {
	vfs.File
	number     uint64
	isManifest bool
	syncRecord vfs.File
	written    syncRecord
	stock      *stock
}

func (f *recordedFile) Write(content []byte) (int, error) {
	f.written.Write(content)
	return f.File.Write(content)
}

func (f *recordedFile) Sync() error     { return f.renewAfter(f.File.Sync, f.isManifest) }
func (f *recordedFile) SyncData() error { return f.renewAfter(f.File.SyncData, f.isManifest) }

func (f *recordedFile) renewAfter(syncFile func() error, durably bool) error {
	if err := syncFile(); err != nil {
		return err
	}
	f.stock.noteSynced(extent{f.number, f.written.length, f.written.checksum}, f.isManifest)
	if err := f.written.save(f.syncRecord, !durably, f.stock.take(f.number)); err != nil || !durably {
		return err
	}
	return f.syncRecord.Sync()
}

func (f *recordedFile) Close() error {
	err := f.renewAfter(f.File.SyncData, true)
	return errors.Join(err, f.File.Close(), f.syncRecord.Close())
}
