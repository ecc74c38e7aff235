package evaluate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Each # is a small number.
var (
	writesByType = [][]string{
		{"SET k #", "SET k # KEEPTTL", "SET k text", "INCRBY k #", "DECRBY k #", "SET k # EX 100", "GETDEL k"},
		{"HSET k f# #", "HINCRBY k f# #", "HDEL k f#"},
		{"SADD k m#", "SREM k m#"},
		{"ZADD k #.1 m#", "ZINCRBY k 0.# m#", "ZINCRBY k 1e1# m#", "ZADD k inf m#", "ZREM k m#"},
		{"XADD k * n #", "XADD k * m #", "XTRIM k MAXLEN #"},
	}
	writesToAnyType = []string{"DEL k", "EXPIRE k 10#", "PEXPIRE k 50#", "PERSIST k", "SET k #"}
)

// lostKey is a key that a recovery has taken back to an earlier state.
type lostKey struct {
	kept, lost *table.Record
	lines      []string
	// overwrites says that a lost write removed or replaced something that the kept key has.
	overwrites bool
}

// The writes are made within the first 50 ms, and so the shorter lifetimes end before the recovery.
const redoEpoch, redoTime hlc.Timestamp = 2e6, 3e6

func loseWrites(t *testing.T, seed uint64) lostKey {
	random := rand.New(rand.NewPCG(seed, 0))
	k, writes := lostKey{kept: newRecord(), lost: newRecord()}, writesByType[random.IntN(len(writesByType))]
	write := func(origin cell.Origin) (words []string, reply string) {
		line := writes[random.IntN(len(writes))]
		if random.IntN(4) == 0 {
			line = writesToAnyType[random.IntN(len(writesToAnyType))]
		}
		for strings.Contains(line, "#") {
			line = strings.Replace(line, "#", fmt.Sprint(1+random.IntN(3)), 1)
		}
		k.lines = append(k.lines, line)
		return strings.Fields(line), run(t, k.lost, cell.Author{Origin: origin, Stamp: hlc.Timestamp(1000 * len(k.lines))}, line)
	}
	for range random.IntN(8) {
		write(cell.Origin(random.IntN(4)))
	}
	k.kept.Merge(k.lost.Beyond(k.kept), hlc.Vector{})
	k.lines = append(k.lines, "and then, lost:")
	for range 1 + random.IntN(8) {
		words, reply := write(0)
		k.overwrites = k.overwrites || takesFrom(t, k.kept, words, reply)
	}
	return k
}

// takesFrom goes only by a write's words, its reply, and what reads of the kept key give.
func takesFrom(t *testing.T, kept *table.Record, words []string, reply string) bool {
	if strings.HasPrefix(reply, "(error)") {
		return false
	}
	finds := func(read string) bool {
		found := run(t, kept, cell.Author{}, read)
		return !strings.HasPrefix(found, "(error)") && found != run(t, newRecord(), cell.Author{}, read)
	}
	switch words[0] {
	case "SET", "GETDEL", "DEL":
		return finds("EXISTS k")
	case "HSET", "HDEL":
		return finds("HGET k " + words[2])
	case "SREM":
		return finds("SISMEMBER k " + words[2])
	case "ZADD", "ZREM":
		return finds("ZSCORE k " + words[len(words)-1])
	case "XTRIM":
		return reply != "0" && finds("XLEN k")
	}
	return false
}

// owesRedo states the rule a second time: the kept key has not expired, and loses neither content nor lifetime.
func (k lostKey) owesRedo(t *testing.T) bool {
	const endless = math.MaxInt
	lifetime := func(record *table.Record) int {
		left, err := strconv.Atoi(run(t, record, cell.Author{}, "PTTL k"))
		if err != nil {
			t.Fatal(err)
		}
		if left < 0 {
			return endless
		}
		return left
	}
	existed, shortened := run(t, k.kept, cell.Author{}, "EXISTS k") == "1", lifetime(k.lost) < lifetime(k.kept)
	expired := len(evaluate.Mark(k.kept, redoTime)) > 0 // no read shows the deadline of a key that was emptied
	return !k.overwrites && !expired && !(existed && shortened)
}

// redo reports false if the key is left as it is.
func (k lostKey) redo(t *testing.T) bool {
	now := evaluate.Moment{Stamp: redoTime, Passed: redoTime, Heard: evaluate.Heard(redoTime)}
	may, fills := evaluate.MayRedo(k.kept, k.lost, 0, now)
	var writer evaluate.Writer
	for fills {
		before, _ := writer.BeforeWrite(k.kept, &command.Command{Operation: command.Increment}, now)
		fills = k.kept.Merge(before, hlc.Vector{})
	}
	if may {
		parts, _ := writer.Redo(k.kept, k.lost, cell.Author{Stamp: redoEpoch, Epoch: redoEpoch}, redoTime)
		k.kept.Merge(parts, hlc.Vector{})
	}
	return may
}

func describe(t *testing.T, record *table.Record) (all string) {
	for _, read := range []string{"GET k", "HGETALL k", "SMEMBERS k", "ZRANGE k 0 -1 WITHSCORES", "XRANGE k - +", "PTTL k"} {
		if reply := run(t, record, cell.Author{Stamp: redoTime}, read); !strings.HasPrefix(reply, "(error) WRONGTYPE") {
			all += reply + " "
		}
	}
	return all
}

func TestARedoneKeyReadsAsItsLostCopyWould(t *testing.T) {
	changed := 0
	for seed := range uint64(3000) {
		k, twin := loseWrites(t, seed), loseWrites(t, seed)
		redone := k.redo(t)
		if owed := loseWrites(t, seed).owesRedo(t); redone != owed {
			t.Fatalf("seed %d: whether the key is redone should be %v, after %q", seed, owed, k.lines)
		}
		if !redone {
			continue
		}
		for _, part := range twin.kept.Beyond(newRecord()) {
			if now := k.kept.Cell(part.Name); part.Cell.Live() && (!now.Live() || now.Stamp() != part.Cell.Stamp()) {
				t.Fatalf("seed %d: the redo removed or overwrote %q, after %q", seed, part.Name, k.lines)
			}
		}
		if describe(t, k.kept) != describe(t, twin.kept) {
			changed++
		}
		if describe(t, k.kept) != describe(t, k.lost) {
			t.Fatalf("seed %d: the key has %s, want %s, after %q", seed, describe(t, k.kept), describe(t, k.lost), k.lines)
		}
	}
	if changed < 500 {
		t.Errorf("only %d keys were changed by a redo", changed)
	}
}

func TestARedoOnlyAdds(t *testing.T) {
	for writes, want := range map[[2]string]bool{
		{"SET k 1", "INCR k"}: true, {"HSET k a 1", "HSET k b 1"}: true, {"ZADD k 1 m", "ZINCRBY k 1 m"}: true,
		{"SET k 1 EX 100", "EXPIRE k 200"}: true, {"SET k 1 EX 100", "PERSIST k"}: true, {"SADD k m", "SADD k m n"}: true,
		{"SET k 1", "DEL k"}: false, {"SET k 1", "SET k 2"}: false, {"INCR k", "SET k 2"}: false, {"HSET k a 1", "HDEL k a"}: false,
		{"SADD k m", "SREM k m"}: false, {"ZADD k 1 m", "ZADD k 2 m"}: false, {"XADD k * a 1", "XTRIM k MAXLEN 0"}: false,
		{"SET k 1", "EXPIRE k 100"}: false, {"SET k 1 EX 100", "EXPIRE k 50"}: false,
	} {
		k := lostKey{kept: newRecord(), lost: newRecord()}
		run(t, k.lost, cell.Author{Stamp: 1000}, writes[0])
		k.kept.Merge(k.lost.Beyond(k.kept), hlc.Vector{})
		run(t, k.lost, cell.Author{Stamp: 2000}, writes[1])
		if k.redo(t) != want {
			t.Errorf("after %q, whether the second is redone should be %v", writes, want)
		}
	}
}

func TestARedoLosesToAnOverwriteThatItHasNotSeen(t *testing.T) {
	for _, test := range [][4]string{
		{"SET k lost EX 100", "SET k later", "PTTL k", "-1"},
		{"SET k lost", "SET k later", "GET k", "later"},
		{"HSET k f lost", "HSET k f later", "HGET k f", "later"},
		{"ZADD k 1 m", "ZADD k 2 m", "ZSCORE k m", "2"},
	} {
		k, elsewhere := lostKey{kept: newRecord(), lost: newRecord()}, newRecord()
		run(t, k.lost, cell.Author{Stamp: 2 * redoTime}, test[0]) // by a fast clock
		run(t, elsewhere, cell.Author{Origin: 1, Stamp: redoEpoch + 1}, test[1])
		k.redo(t)
		k.kept.Merge(elsewhere.Beyond(k.kept), hlc.Vector{})
		if got := run(t, k.kept, cell.Author{Stamp: redoTime}, test[2]); got != test[3] {
			t.Errorf("%q gave %s", test, got)
		}
	}
}
