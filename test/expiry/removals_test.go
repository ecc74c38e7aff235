package expiry

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
)

func TestARemovalTakesWhatItNamesFromAnExpiredKey(t *testing.T) {
	for _, each := range []struct {
		write, removal string
		returns        bool
	}{
		{write: "SET k 1", removal: "GETDEL k"},
		{write: "INCR k", removal: "GETDEL k"},
		{write: "SET k 1", removal: "GETEX k PXAT 1"},
		{write: "SET k 1", removal: "SET k 2 PXAT 1"},
		{write: "SET k 1", removal: "PEXPIRE k 0"},
		{write: "HSET k f 1", removal: "DEL k"},
		{write: "HSET k f 1", removal: "HDEL k f"},
		{write: "SADD k 1", removal: "SREM k 1"},
		{write: "ZADD k 1 m", removal: "ZREMRANGEBYSCORE k 0 5"},
		{write: "XADD k * item 1", removal: "XTRIM k MAXLEN 0"},
		// These name none of it. A job that is popped unseen would be lost.
		{write: "HSET k f 1", removal: "GETDEL k", returns: true},
		{write: "ZADD k 1 m", removal: "ZPOPMIN k", returns: true},
		{write: "SET k 1", removal: "GETEX k PX 500", returns: true},
	} {
		p := newPlay(keytype.Value)
		near, far := &p.copies[us], &p.copies[ap]
		send := func(from, to *keyCopy) {
			for _, write := range from.takeWritten() {
				to.merge(write)
			}
		}
		near.write(10, each.write)
		near.write(20, "PEXPIREAT k 50")
		send(near, far)
		near.write(30, "PERSIST k")
		far.write(60, each.removal)
		send(far, near)
		if returns := number(near.read(70, "EXISTS k")) == 1; returns != each.returns {
			t.Errorf("after %s, its expiry and %s, whether an extension brings the key back is %v", each.write, each.removal, returns)
		}
	}
}
