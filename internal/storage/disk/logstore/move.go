package logstore

import "github.com/quayside/tidemark/internal/storage/disk"

// moveBytes is how much is moved in one commit: little enough not to delay the writes that share it.
const moveBytes = 64 << 10

// moveRows is the goroutine that empties the oldest segments while the ring has too much garbage.
func (s *Store) moveRows() {
	for !s.stopMover.Load() {
		pieceBytes := s.moveDue()
		if pieceBytes == 0 {
			<-s.wakeMover
			continue
		}
		s.emptyOldest(pieceBytes)
		s.wakeKeeper.send()
	}
}

// moveDue returns how much to move in each commit, or zero. It allows as much garbage as there are live rows,
// so on average a byte that is written causes at most one to be moved.
func (s *Store) moveDue() (pieceBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var live, garbage int
	for _, full := range s.ring[:max(0, len(s.ring)-1)] {
		if full.liveBytes > 0 && s.condemned(full) {
			return moveBytes
		}
		live += full.liveBytes
		if live > 0 { // those before the first live row go by themselves
			garbage += full.usedBytes - full.liveBytes
		}
	}
	allowed := live + s.limits.slackBytes
	if s.frugal() {
		allowed = live/2 + s.limits.leastSegmentBytes
	}
	if garbage <= allowed {
		return 0
	}
	// The pieces grow as moving falls behind, until it takes as much of the disk as the writers can.
	return min(max(moveBytes, (garbage-allowed)/128), mostCommitBytes)
}

// emptyOldest writes again the rows of the oldest segment that has any.
func (s *Store) emptyOldest(pieceBytes int) {
	now := s.freeze()
	defer now.Close()
	piece := write{batch: new(disk.Batch)}
	rows := run{reader: now.reader, visit: func(at row, value []byte) bool {
		piece.batch.Put([]byte(at.key), value)
		piece.moved = append(piece.moved, at)
		if piece.batch.Size() >= pieceBytes {
			s.move(piece)
			piece = write{batch: new(disk.Batch)}
		}
		return !s.stopMover.Load()
	}}
	now.index.rows.Scan(func(next row) bool { return next.segment != now.oldest || rows.add(next) })
	rows.flush()
	if piece.moved != nil {
		s.move(piece)
	}
}

func (s *Store) move(piece write) {
	durable := make(signal, 1)
	piece.done = durable.send
	s.queue.add(piece)
	<-durable
}
