package consensus

import (
	"testing"
	"time"
)

func TestWriteQueueBacksUpWhileItsDiskIsStuck(t *testing.T) {
	var queue writeQueue
	finishFirst, finishSecond := queue.start(0), queue.start(longestWrite)
	late := longestWrite + time.Millisecond
	if queue.backedUp(longestWrite) || !queue.backedUp(late) {
		t.Error("the queue must back up once its oldest write is overdue, and no sooner")
	}
	if finishFirst(); queue.backedUp(late) {
		t.Error("the queue is still backed up after the overdue write ended")
	}
	if finishSecond(); queue.backedUp(time.Hour) {
		t.Error("an empty queue is backed up")
	}
	for range mostQueuedWrites + 1 {
		queue.start(0)
	}
	if !queue.backedUp(0) {
		t.Error("the queue takes any number of writes")
	}
}
