package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A file that is removed together with its sync record, or put back to an older version with it, does not contradict that sync record.
// So each sync record also has an inventory, which says how far the store's other files had been synced when it was written.
// A store opens only if its files meet every inventory in the folder. They are then all of one moment, and have no hole.
//
// An inventory names only what is already durable, and a file only grows until the manifest no longer needs it.
// So no crash leaves one that is not met, however old or new it is.
//
// The newest log has no later sync record to name it. So an inventory is also synced to a file of its own before anything is written to a log,
// and before an ingested table is acknowledged. That file is like a sync record in all else: if it is missing or torn, it says nothing.
//
// A log may be later than all of these, in a folder that is copied while in use. Its records can then follow an ingested table,
// which only the manifest has. So the first record after such a table carries an inventory too, which has only the manifest.
const (
	inventoryFile        = "inventory"
	manifestMarkerPrefix = "marker.manifest."
)

// extent is the part of a numbered file that is on the disk.
type extent struct {
	number, length uint64
	checksum       uint32 // only of a log, since one in a reused file is long before it is written
}

const extentBytes = 8 + 8 + 4

// inventory leaves out the logs of earlier processes. Pebble flushes all that is in those before it begins another.
type inventory struct {
	manifest extent
	logs     []extent
}

func (v inventory) appendTo(encoded []byte) []byte {
	for _, file := range append([]extent{v.manifest}, v.logs...) {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, file.number), file.length)
		encoded = binary.LittleEndian.AppendUint32(encoded, file.checksum)
	}
	return encoded
}

// decodeInventory is given a whole number of extents, and at least one.
func decodeInventory(encoded []byte) inventory {
	var files []extent
	for file := range slices.Chunk(encoded, extentBytes) {
		files = append(files, extent{binary.LittleEndian.Uint64(file), binary.LittleEndian.Uint64(file[8:]), binary.LittleEndian.Uint32(file[16:])})
	}
	return inventory{files[0], files[1:]}
}

// stock keeps the inventory of an open store. It has an entry for each log that is still in the folder, so Pebble bounds it.
type stock struct {
	mutex sync.Mutex
	inventory
	// A new manifest is synced before its marker is made, and until then a crash goes back to the old one.
	newestManifest extent
	saving         sync.Mutex // keeps an earlier inventory from replacing a later one in the file
}

func (s *stock) noteSynced(file extent, isManifest bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isManifest {
		if s.newestManifest = (extent{number: file.number, length: file.length}); file.number == s.manifest.number {
			s.manifest = s.newestManifest
		}
	} else if index := slices.IndexFunc(s.logs, func(log extent) bool { return log.number == file.number }); index >= 0 {
		s.logs[index] = file
	} else {
		s.logs = append(s.logs, file)
	}
}

func (s *stock) noteMarked() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.manifest = s.newestManifest
}

func (s *stock) forgetLog(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logs = slices.DeleteFunc(s.logs, func(log extent) bool { return log.number == number })
}

// take leaves out one log, which its own sync record judges more kindly. No file has the number zero.
func (s *stock) take(without uint64) inventory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return inventory{s.manifest, slices.DeleteFunc(slices.Clone(s.logs), func(log extent) bool { return log.number == without })}
}

// stockOf gives a file of another folder, as in a copy of the store, a stock that nothing else reads.
func (r syncRecordFS) stockOf(path string) *stock {
	if r.PathJoin(r.PathDir(path)) != r.PathJoin(r.folder) {
		return new(stock)
	}
	return r.stock
}

// numberOf returns the number in the name of a manifest or a log, and otherwise zero.
func (r syncRecordFS) numberOf(path string) uint64 {
	number, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(r.PathBase(path), manifestPrefix), logSuffix), 10, 64)
	return number
}

// createMarker makes a new manifest the current one.
func (r syncRecordFS) createMarker(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := r.syncFolder(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.stockOf(name).noteMarked()
	return file, nil
}

func (r syncRecordFS) saveInventoryBeside(name string) error {
	stock := r.stockOf(name)
	stock.saving.Lock()
	defer stock.saving.Unlock()
	file, err := r.OpenReadWrite(r.PathJoin(r.PathDir(name), inventoryFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = (syncRecord{}).save(file, false, stock.take(0)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// checkInventories holds the files against all that the folder says of them, and starts the stock from the current manifest.
func (r syncRecordFS) checkInventories(names []string, manifestName string) error {
	current, firstNeeded := extent{number: r.numberOf(manifestName)}, uint64(0)
	var manifestBytes uint64
	if manifestName != "" {
		path := r.PathJoin(r.folder, manifestName)
		var content bytes.Buffer
		if err := r.read(path, wholeFile, &content); err != nil {
			return err
		}
		saved, _, err := r.load(r.syncRecordOf(path))
		if err != nil {
			return err
		}
		current.length, manifestBytes, firstNeeded = saved.length, uint64(content.Len()), firstNeededLog(&content)
	}
	r.stock.manifest = current

	inventories, err := r.inventoriesInLogs(firstNeeded)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == inventoryFile || strings.HasPrefix(name, syncRecordPrefix) {
			saved, _, err := r.load(r.PathJoin(r.folder, name))
			if err != nil {
				return err
			}
			inventories[name] = saved.others
		}
	}
	met := map[extent]bool{}
	for source, wanted := range inventories {
		if named := wanted.manifest; named.number > current.number || named.number == current.number && named.length > manifestBytes {
			return fmt.Errorf("going by %s, the manifest is missing or has gone back", source)
		}
		for _, log := range wanted.logs {
			if log.number < firstNeeded || met[log] {
				continue
			}
			if err := r.checkLogHas(log); err != nil {
				return fmt.Errorf("going by %s, %w", source, err)
			}
			met[log] = true
		}
	}
	return nil
}

func logName(number uint64) string { return fmt.Sprintf("%06d%s", number, logSuffix) }

// inventoriesInLogs returns the last one in each log that will be replayed, by the log's name.
func (r syncRecordFS) inventoriesInLogs(firstNeeded uint64) (map[string]inventory, error) {
	logs, err := wal.Scan(wal.Dir{FS: r.FS, Dirname: r.folder})
	if err != nil {
		return nil, err
	}
	inventories := map[string]inventory{}
	for _, log := range logs {
		if uint64(log.Num) < firstNeeded {
			continue
		}
		records := log.OpenForRead()
		next, _, err := records.NextRecord()
		for ; err == nil; next, _, err = records.NextRecord() {
			content, _ := io.ReadAll(next) // which is in memory by now
			changes := batchrepr.Read(content)
			if kind, data, _, found, _ := changes.Next(); found && kind == pebble.InternalKeyKindLogData && len(data) == extentBytes {
				inventories[logName(uint64(log.Num))] = decodeInventory(data)
			}
		}
		records.Close()
		// Whether a bad record is damage or a torn end is judged when Pebble opens the log.
		if _, fromSystem := errors.AsType[syscall.Errno](err); fromSystem {
			return nil, err
		}
	}
	return inventories, nil
}

func (r syncRecordFS) checkLogHas(wanted extent) error {
	name, found := logName(wanted.number), syncRecord{}
	if err := r.read(r.PathJoin(r.folder, name), wanted.length, &found); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is missing", name)
	} else if err != nil {
		return err
	} else if found.length != wanted.length || found.checksum != wanted.checksum {
		return fmt.Errorf("%s is not as it was written", name)
	}
	return nil
}

// firstNeededLog returns the number below which a manifest says that all logs have been flushed. Pebble does not export its reader,
// but a record that has this field has it first, or next after the comparer's name. Like Pebble, this stops at a bad record.
func firstNeededLog(manifest io.Reader) (number uint64) {
	const comparerTag, logNumberTag = 1, 2
	for records := record.NewReader(manifest, 0); ; {
		next, err := records.Next()
		if err != nil {
			return number
		}
		var fields bytes.Buffer
		if _, err := fields.ReadFrom(next); err != nil {
			return number
		}
		tag, _ := binary.ReadUvarint(&fields)
		if tag == comparerTag {
			length, _ := binary.ReadUvarint(&fields)
			fields.Next(int(min(length, uint64(fields.Len()))))
			tag, _ = binary.ReadUvarint(&fields)
		}
		if tag == logNumberTag {
			number, _ = binary.ReadUvarint(&fields)
		}
	}
}
