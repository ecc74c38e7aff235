package agreed

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
)

func TestOnlyAScriptThatWritesMuchLeavesADebt(t *testing.T) {
	const source = "local t = {} for i = 1, tonumber(ARGV[1]) do t[i] = i end return redis.call('SADD', KEYS[1], unpack(t))"
	l := newTimedLog(t)
	if l.send("EVAL", source, "1", "k", "40"); l.scriptDebt != 0 {
		t.Errorf("a small script left a debt of %d", l.scriptDebt)
	}
	l.send("EVAL", source, "1", "k", "4000")
	if twin := l.reopen(l.save(), 1<<20); !l.scriptDebt.holdsBack() || twin.scriptDebt != l.scriptDebt {
		t.Errorf("the debt is %d, and %d after a restart", l.scriptDebt, twin.scriptDebt)
	}
	fifth := newTimedLog(t)
	fifth.UseVersion(version.Fifth)
	if fifth.send("EVAL", source, "1", "k", "4000"); fifth.scriptDebt != 0 {
		t.Error("a log of version 5 would not replay as it ran")
	}
}
