package importer

import (
	"context"
	"strconv"
	"time"

	"github.com/quayside/tidemark/internal/ops/record"
)

// Only the cluster decides that a key has expired. Clocks serve only to choose the keys that are worth asking about.

// mayHavePassed reports whether a deadline is over by this machine's clock, or by that of the nodes.
func (t *Target) mayHavePassed(deadline int64) bool {
	return deadline != 0 && deadline <= time.Now().Add(max(t.reads.clock.lead, 0)).UnixMilli()
}

func (t *Target) knowsPassed(deadline int64) bool {
	return deadline != 0 && deadline <= t.passed.Load()
}

func (t *Target) notePassed(deadline int64) {
	for known := t.passed.Load(); known < deadline && !t.passed.CompareAndSwap(known, deadline); {
		known = t.passed.Load()
	}
}

// hasExpired puts an empty string with the key's deadline in its place, and reports whether that is gone at once.
// So no reader sees the content of a key that has expired. It leaves the key missing either way.
func (j *job) hasExpired(ctx context.Context, w *writer, step string) (bool, error) {
	_, err := w.send(ctx, j.freshNonce+step, []string{"SET", j.Key, "", "PXAT", strconv.FormatInt(j.Deadline, 10)})
	if err != nil {
		return false, err
	}
	count, err := w.send(ctx, j.freshNonce+step+"d", []string{"DEL", j.Key})
	if err != nil || count != int64(0) {
		return false, err
	}
	w.target.notePassed(j.Deadline)
	return true, nil
}

// isProbe reports whether a key holds what hasExpired leaves if it is interrupted.
func (j *job) isProbe(key *fetched) bool {
	return key.readable() && key.Type == record.String && key.Elements[0][0] == "" &&
		key.Deadline != 0 && sameDeadline(key.Deadline, j.Deadline)
}
