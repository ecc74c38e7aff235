package logstore

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/storage/disk/patient"
)

const (
	// readySegments is how many are kept ahead of the commits, so that a burst does not wait for one.
	readySegments = 2
	// manifestInterval is the longest that the manifest goes without hearing of a commit.
	manifestInterval = 10 * time.Second
	// spareLifetime spans several checkpoints, between which the logs grow and shrink.
	spareLifetime = time.Minute
)

// segment is one use of a file.
type segment struct {
	segmentID
	size        int
	firstCommit uint64 // the number that its first commit has, or would have had
	torn        bool   // it was found to end in part of a commit

	usedBytes int // by commits
	liveBytes int // the weight of the index's rows that are in it
	views     int // those of which it is the oldest
}

// spare is a file that the manifest no longer lists.
type spare struct {
	*segment
	since time.Time
}

// keeper is the goroutine that makes, recycles and deletes files, and writes the manifest. So no commit does those.
type keeper struct {
	*Store
	saved    manifest
	unlisted *segment   // it has a file, and is ready once a manifest lists it
	retired  []*segment // they have left the ring, and are spare once a manifest omits them
	spares   []spare    // oldest first

	hasBallast bool
}

func (k *keeper) run() {
	ticker := time.NewTicker(manifestInterval)
	defer ticker.Stop()
	due := false
	for {
		last := k.stopKeeper.Load()
		err := k.step(due || last, !last)
		full := errors.Is(err, patient.ErrNoRoom)
		if err != nil && !full {
			k.fail(err)
		}
		if last {
			return
		}
		wasFull := k.starved.Swap(full)
		if full && !wasFull {
			k.options.Logger.Error("the disk is full; writes wait until space is freed")
		}
		if full {
			time.Sleep(patient.RetryInterval)
			k.Reclaim()
		}
		select {
		case <-k.wakeKeeper:
			due = false
		case <-ticker.C:
			due = true
			k.wakeMover.send()
		}
	}
}

// step adds one segment if it may and one is wanted. Otherwise it writes the manifest only if that is due.
func (k *keeper) step(due, mayAdd bool) error {
	k.mutex.Lock()
	for len(k.ring) > 1 && k.ring[0].liveBytes == 0 && k.ring[0].views == 0 {
		k.retired = append(k.retired, k.ring[0])
		k.ring = k.ring[1:]
	}
	frugal := k.frugal()
	adding := mayAdd && len(k.ready) < readySegments && k.unlisted == nil
	least, size := k.nextSize()
	k.mutex.Unlock()

	// Files are given up first, since the rest may fail for lack of their room.
	var err error
	if due || frugal || slices.ContainsFunc(k.retired, k.condemned) || (adding && len(k.spares) == 0 && len(k.retired) > 0) {
		err = k.publish(due)
	}
	if adding && err == nil {
		err = k.prepare(least, size)
	}
	tidyErr := k.deleteSpares(frugal)
	if tidyErr == nil {
		tidyErr = k.keepBallast()
	}
	if tidyErr != nil {
		return tidyErr
	}
	if err != nil || k.unlisted == nil {
		return err
	}
	return k.publish(due)
}

// nextSize returns the least size of a spare that is worth using, and that of a new file. It needs the mutex.
func (k *keeper) nextSize() (least, size int) {
	if !k.frugal() {
		size = max(int(k.bytes.Load())/8, 4*k.neededBytes) / blockBytes * blockBytes
	}
	size = min(max(size, k.limits.leastSegmentBytes), k.limits.mostSegmentBytes)
	return max(size/4, k.neededBytes), max(size, k.neededBytes)
}

// prepare gives the next segment a file. It takes the latest spare, so that those which are not needed grow old.
func (k *keeper) prepare(least, size int) error {
	if k.nextID.number == math.MaxUint32 || size > math.MaxInt32 {
		panic("logstore: a segment's number or size does not fit its field")
	}
	for index, old := range slices.Backward(k.spares) {
		if old.size < least || k.condemned(old.segment) {
			continue
		}
		err := k.patient.Rename(k.folder.pathOf(old.name()), k.folder.pathOf(k.nextID.name()))
		if err != nil {
			return err
		}
		k.spares = slices.Delete(k.spares, index, index+1)
		k.unlisted = &segment{segmentID: k.nextID, size: old.size}
		return nil
	}
	err := k.folder.writeBlank(k.nextID, size)
	if err != nil {
		return err
	}
	k.bytes.Add(int64(size))
	k.unlisted = &segment{segmentID: k.nextID, size: size}
	return nil
}

// publish writes the manifest if the segments have changed, or if it is due and there have been commits.
func (k *keeper) publish(due bool) error {
	m := k.manifest()
	behind := due && m.nextCommit != k.saved.nextCommit
	if k.unlisted == nil && len(k.retired) == 0 && !behind {
		return nil
	}
	err := k.saveManifest(m)
	if err != nil {
		return err
	}
	k.saved = m
	for _, old := range k.retired {
		k.spares = append(k.spares, spare{old, time.Now()})
	}
	k.retired = nil
	if k.unlisted != nil {
		k.mutex.Lock()
		k.ready = append(k.ready, k.unlisted)
		k.nextID.number++
		k.mutex.Unlock()
		k.unlisted = nil
		k.madeReady.Signal()
		k.wakeKeeper.send() // another may be wanted
	}
	return nil
}

func (k *keeper) manifest() manifest {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	m := manifest{first: k.nextID, firstCommit: k.nextCommit, nextCommit: k.nextCommit}
	if len(k.ring) > 0 {
		m.firstCommit = k.ring[0].firstCommit
	}
	listed := slices.Concat(k.ring, k.ready)
	m.first.number -= uint32(len(listed))
	if k.unlisted != nil {
		listed = append(listed, k.unlisted)
	}
	for index, next := range listed {
		if next.segmentID != m.id(index) {
			panic("logstore: the segments' numbers have a gap")
		}
		m.sizes = append(m.sizes, next.size)
	}
	return m
}

func (k *keeper) deleteSpares(all bool) error {
	for len(k.spares) > 0 && (all || k.condemned(k.spares[0].segment) || time.Since(k.spares[0].since) > spareLifetime) {
		err := k.patient.Remove(k.folder.pathOf(k.spares[0].name()))
		if err != nil {
			return err
		}
		k.bytes.Add(-int64(k.spares[0].size))
		k.spares = k.spares[1:]
	}
	return nil
}
