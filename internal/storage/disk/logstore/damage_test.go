package logstore

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/storage/disk"
)

// afterPowerLoss returns a disk whose last commits no manifest vouches for, and what it holds.
func afterPowerLoss(t *testing.T, seed uint64) (*vfs.MemFS, string) {
	files := vfs.NewCrashableMem()
	work := newWorkload(seed)
	store := openOn(t, files)
	defer store.Close()
	for range 3 + work.random.IntN(120) {
		commit(store, work.next())
	}
	left := files.CrashClone(vfs.CrashCloneCfg{})
	m, _, err := folder{left, here}.loadManifest()
	must(t, err)
	m.nextCommit = 0
	must(t, folder{left, here}.saveManifest(m))
	must(t, left.RemoveAll(left.PathJoin(here, markFile)))
	return left, digest(work.model)
}

func rewrite(t *testing.T, files vfs.FS, name string, change func([]byte) []byte) {
	t.Helper()
	content, err := folder{files, here}.readAll(name)
	must(t, err)
	must(t, folder{files, here}.write(name, change(content)))
}

func expectDamage(t *testing.T, files vfs.FS, after string) {
	t.Helper()
	_, err := open(here, optionsOn(files), smallLimits)
	if !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("after %s, opening gave %v", after, err)
	}
}

// harm changes the byte at an offset, and perhaps those around it.
func harm(random *rand.Rand, content []byte, at int) []byte {
	sizes := [...]int{1, 16, sectorBytes, blockBytes, 1 << 20}
	size := sizes[random.IntN(len(sizes))]
	from := at / size * size
	part := content[from:min(len(content), from+size)]
	switch random.IntN(5) {
	case 0:
		content[at] ^= 1 << random.IntN(8)
	case 1:
		clear(part)
	case 2:
		for index := range part {
			part[index] = byte(random.Uint32())
		}
	case 3:
		copy(part, content) // a write that went to the wrong place
	case 4:
		return content[:from]
	}
	return content
}

func TestHarmToAConfirmedCommitIsNeverATornEnd(t *testing.T) {
	found := 0
	for seed := range uint64(10) {
		sound, wanted := afterPowerLoss(t, seed)
		m, _, _ := folder{sound, here}.loadManifest()
		contents, err := folder{sound, here}.replay(m)
		must(t, err)
		random := rand.New(rand.NewPCG(seed, 2))
		for attempt := range 200 {
			victim := contents.ring[random.IntN(len(contents.ring))]
			at := random.IntN(victim.size)
			if attempt%2 == 0 { // the last commit is the hard case
				victim = contents.ring[len(contents.ring)-1]
				at = victim.usedBytes - 1 - random.IntN(blockBytes)
			}
			files := sound.CrashClone(vfs.CrashCloneCfg{})
			rewrite(t, files, victim.name(), func(content []byte) []byte { return harm(random, content, at) })
			store, err := OpenReadOnly(files, here, func(err error) { t.Fatal(err) })
			if errors.Is(err, disk.ErrDamaged) {
				found++
				continue
			}
			must(t, err)
			if digest(store) != wanted {
				t.Fatalf("seed %d: harm at byte %d of %s went unnoticed, and changed the rows", seed, at, victim.name())
			}
		}
	}
	if found < 1000 {
		t.Errorf("only %d attempts did any harm", found)
	}
}

func TestEveryFileOfTheRingIsMissed(t *testing.T) {
	sound, _ := afterPowerLoss(t, 1)
	_, unlisted, _ := folder{sound, here}.loadManifest()
	names, _ := sound.List(here)
	for _, name := range names {
		if slices.Contains(unlisted, name) || name == ballastFile {
			continue
		}
		files := sound.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, files, name, func(content []byte) []byte { return bytes.Repeat([]byte{7}, len(content)) })
		expectDamage(t, files, "garbling "+name)
		must(t, files.Remove(files.PathJoin(here, name)))
		expectDamage(t, files, "removing "+name)
	}
}

// unwrite puts back what a block held before it was committed to.
func unwrite(t *testing.T, files vfs.FS, in *segment, offset int) {
	rewrite(t, files, in.name(), func(content []byte) []byte {
		segmentID{salt: in.salt}.frame(content[offset:offset+blockBytes], nil, offset)
		return content
	})
}

func TestACommitThatTheDiskTookBackIsMissed(t *testing.T) {
	closed := vfs.NewCrashableMem()
	store := openOn(t, closed)
	for key := range 10 {
		commit(store, putting(string(rune('a'+key)), 1))
	}
	must(t, store.Close())
	newest := store.ring[len(store.ring)-1]
	for _, in := range store.ring {
		for offset := 0; offset < in.usedBytes; offset += blockBytes {
			files := closed.CrashClone(vfs.CrashCloneCfg{})
			if in != newest || offset+blockBytes < in.usedBytes { // only the last needs the manifest's word
				m, _, _ := folder{files, here}.loadManifest()
				m.nextCommit = 0
				must(t, folder{files, here}.saveManifest(m))
			}
			must(t, files.RemoveAll(files.PathJoin(here, markFile)))
			unwrite(t, files, in, offset)
			expectDamage(t, files, "a commit was taken back")
		}
	}
}

func TestANewestSegmentThatGoesBackBeforeTheManifestHearsOfItIsDamage(t *testing.T) {
	running := vfs.NewCrashableMem()
	store := openOn(t, running)
	defer store.Close()
	commit(store, putting("old", 1))
	commit(store, putting("new", 1))
	var left folder
	var m manifest
	await(t, "the mark has both commits", func() bool {
		left = folder{running.CrashClone(vfs.CrashCloneCfg{}), here}
		m, _, _ = left.loadManifest()
		marked, _ := left.readMark(m.first)
		return marked == 2
	})
	m.nextCommit = 0
	must(t, left.saveManifest(m))
	unwrite(t, left.files, &segment{segmentID: m.first}, blockBytes)
	expectDamage(t, left.files, "the last commit was taken back")
}

// The power fails just after the last commit, before the manifest or the mark has heard of it.
func TestALastCommitThatTheDiskTookBackInALossOfPowerIsMissed(t *testing.T) {
	known.Limit(t, "K21", "opening gave <nil>")
	files := vfs.NewMem()
	store := openOn(t, files)
	commit(store, putting("old", 1))
	commit(store, putting("new", 1))
	must(t, store.Close())
	lagging, _, err := folder{files, here}.loadManifest()
	must(t, err)
	lagging.nextCommit--
	must(t, folder{files, here}.saveManifest(lagging))
	must(t, files.RemoveAll(files.PathJoin(here, markFile)))
	newest := store.ring[len(store.ring)-1]
	unwrite(t, files, newest, newest.usedBytes-blockBytes)
	expectDamage(t, files, "the last commit was taken back")
}

func TestAnOldManifestOfSegmentsIsDamage(t *testing.T) {
	files := vfs.NewMem()
	store := openOn(t, files)
	commit(store, putting("first", 1))
	must(t, store.Close())
	old, err := folder{files, here}.readAll(manifestFile)
	must(t, err)
	store = openOn(t, files)
	for key := range 20 {
		commit(store, putting(string(rune('a'+key)), 7000))
	}
	must(t, store.Close())
	rewrite(t, files, manifestFile, func([]byte) []byte { return old })
	must(t, files.RemoveAll(files.PathJoin(here, markFile)))
	expectDamage(t, files, "the manifest was put back")
}

func TestHarmToARunningStoreStopsTheReadThatMeetsIt(t *testing.T) {
	options := optionsOn(vfs.NewMem())
	ended := make(chan error, 1)
	options.Fail = func(err error) { ended <- err }
	store, err := open(here, options, smallLimits)
	must(t, err)
	commit(store, putting("key", 2000))
	rewrite(t, options.FS, segmentID{number: 1}.name(), func(content []byte) []byte {
		content[1500]++
		return content
	})
	go func() {
		store.Get([]byte("key"))
		ended <- nil
	}()
	err = <-ended
	if !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("the read ended with %v", err)
	}
}

func TestALaterFormatOfSegmentsIsNotDamage(t *testing.T) {
	files := vfs.NewMem()
	must(t, openOn(t, files).Close())
	rewrite(t, files, manifestFile, func([]byte) []byte {
		later := []byte{Format + 1}
		return byteOrder.AppendUint32(later, crc32.Checksum(later, castagnoli))
	})
	_, err := Open(here, optionsOn(files))
	if !errors.Is(err, disk.ErrFormat) || errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("opening gave %v", err)
	}
}
