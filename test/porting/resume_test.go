package porting

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/ops/record"
)

// Strong writes from the farthest region are slow enough for several kills to fall within one stream.
func (c cluster) testAnImportSurvivesKills(t *testing.T) {
	const threads, strongEntries = 16, 30
	address, source := startRedis(t, "")
	const fill = "for i = 1, ARGV[1] do redis.call('XADD', KEYS[1], '*', 'n', math.floor(i / 2)) end"
	for number := range threads {
		do(t, source, "EVAL", fill, 1, fmt.Sprint(strongPrefix, "killed:", number), strongEntries)
		do(t, source, "EVAL", fill, 1, fmt.Sprint("killed:", number), 300)
	}
	do(t, source, "EVAL", "for i = 1, 3000 do redis.call('HSET', KEYS[1], i, i) end", 1, strongPrefix+"killed:wide")
	do(t, source, "PEXPIREAT", strongPrefix+"killed:wide", farOff)
	members, err := c.Members()
	must(t, err)
	far := c.connect(t, members[2].Address)
	length := func() int64 { return do(t, far, "XLEN", strongPrefix+"killed:0").(int64) }

	folder := t.TempDir()
	for kills := 0; length() < strongEntries/2; kills++ {
		before := length()
		var grewAt time.Time
		c.runIn(t, folder, "", "import", "redis://"+address, "--region", "ap").killWhen(t, func() bool {
			if length() < before+2 {
				grewAt = time.Now()
				return false
			}
			return time.Since(grewAt) > time.Duration(kills)*5*time.Millisecond
		})
	}
	c.runIn(t, folder, "", "import", "redis://"+address).failed(t, `into the region "ap"`)
	nonce := savedNonce(t, folder, strongPrefix+"killed:0")
	c.runIn(t, folder, "", "import", "redis://"+address, "--region", "ap").succeeded(t, "going on")
	// This is a killed run's last entry, as a node that was paused could deliver it only now.
	do(t, far, "STRONG", "-", "ONCE", fmt.Sprint(nonce, strongEntries-1), "TIMEOUT", 60000,
		"XADD", strongPrefix+"killed:0", "*", "n", strongEntries/2)
	expectCopies(t, source, far)
	if do(t, far, "TTL", strongPrefix+"killed:wide").(int64) <= 0 {
		t.Error("the hash has lost its deadline")
	}
	must(t, os.Remove(folder)) // which fails if any state is left
}

func (c cluster) testAScanGoesOnFromItsCursor(t *testing.T) {
	source, passed, rerun := c.interruptAScan(t, "scanned:")
	value := do(t, c.direct, "GET", passed)
	do(t, c.direct, "SET", passed, "changed since") // it would be named, if it were looked at again
	rerun().succeeded(t, "going on")
	do(t, c.direct, "SET", passed, value)
	expectCopies(t, source, c.direct)
}

// Between the runs, Redis's table also grows fourfold.
func (c cluster) testAScanStartsAgainAfterAWrite(t *testing.T) {
	const fillers = 10_000
	source, passed, rerun := c.interruptAScan(t, "rescanned:", "--replace")
	do(t, source, "SET", passed, "changed since")
	do(t, source, "EVAL", "for i = 1, ARGV[1] do redis.call('SET', 'filler:' .. i, i) end", 0, fillers)
	rerun().succeeded(t, "every key is looked at again")
	do(t, source, "EVAL", "for i = 1, ARGV[1] do redis.call('DEL', 'filler:' .. i) end", 0, fillers)
	expectCopies(t, source, c.direct)
}

// interruptAScan returns a key that the scan had passed. A slow key in its second page holds the checkpoint there.
func (c cluster) interruptAScan(t *testing.T, prefix string, flags ...string) (source *redis.Client, passed string, rerun func() *process) {
	const pageKeys = 1000
	const fill = "for i = 1, ARGV[2] do redis.call('SET', ARGV[1] .. i, i) end"
	address, source := startRedis(t, "")
	do(t, source, "EVAL", fill, 0, prefix, 3*pageKeys)
	do(t, source, "EVAL", fill, 0, strongPrefix+prefix, 100)
	do(t, source, "EVAL", fill, 0, prefix, 3*pageKeys) // which ends any rehashing, so that the pages stay as they are
	first, cursor, err := source.Scan(t.Context(), 0, "", pageKeys).Result()
	must(t, err)
	second, next, err := source.Scan(t.Context(), cursor, strongPrefix+"*", pageKeys).Result()
	must(t, err)
	rest, _, err := source.Scan(t.Context(), next, prefix+"*", pageKeys/2).Result()
	must(t, err)
	do(t, source, "DEL", second[0])
	do(t, source, "EVAL", "for i = 1, 60 do redis.call('XADD', KEYS[1], '*', 'n', i) end", 1, second[0])

	folder := t.TempDir()
	arguments := []string{
		"import", "redis://" + address, "--state", "state", "--prefix", prefix, "--prefix", strongPrefix,
	}
	arguments = append(arguments, flags...)
	state := filepath.Join(folder, "state")
	c.runIn(t, folder, "", arguments...).killWhen(t, func() bool { return mentions(state, fmt.Sprintf(` 0 %d"`, cursor)) })
	// Later pages are written meanwhile. Without some of their keys, only a scan that goes on can make the copy whole.
	must(t, c.direct.Del(t.Context(), rest...).Err())
	passed = first[slices.IndexFunc(first, func(key string) bool { return strings.HasPrefix(key, prefix) })]
	return source, passed, func() *process { return c.runIn(t, folder, "", arguments...) }
}

func savedNonce(t *testing.T, folder, key string) string {
	files, err := filepath.Glob(filepath.Join(folder, "*", "*.json"))
	must(t, err)
	for _, file := range files {
		saved, err := os.ReadFile(file)
		must(t, err)
		found := regexp.MustCompile(`"key":"` + key + `","nonce":"(\w+)"`).FindSubmatch(saved)
		if found != nil {
			return string(found[1])
		}
	}
	t.Fatalf("no intent was saved for %s", key)
	return ""
}

func (c cluster) testAHalfWrittenKeyThatHasGoneIsNamed(t *testing.T) {
	const key = strongPrefix + "gone"
	address, source := startRedis(t, "")
	for number := range 1000 {
		do(t, source, "XADD", key, "*", "n", number)
	}
	folder := t.TempDir()
	c.runIn(t, folder, "", "import", "redis://"+address).
		killWhen(t, func() bool { return do(t, c.direct, "EXISTS", key) == int64(1) })
	c.runIn(t, folder, "", "import", "redis://"+address, "--prefix", "another").succeeded(t, "under other prefixes")
	do(t, source, "DEL", key)
	c.runIn(t, folder, "", "import", "redis://"+address).failed(t, key+`": an interrupted run may have written only part`)
}

func (c cluster) testLinesGoOnFromTheirCheckpoint(t *testing.T) {
	const keys = 20_000
	var lines strings.Builder
	for number := range keys {
		lines.WriteString(stringLine(fmt.Sprint("resumed:", number), strings.Repeat("v", 300)))
	}
	const slowKey = strongPrefix + "slow"
	slow := `{"key":"` + slowKey + `","type":"stream","value":[` + strings.Repeat(`{"fields":["f","v"]},`, 39) +
		`{"fields":["f","v"]}]}`
	input := "a bad line\n" + lines.String() + slow
	folder := t.TempDir()
	c.runIn(t, folder, input, "import", "-", "--state", "state").
		killWhen(t, func() bool { return mentions(filepath.Join(folder, "state"), `"named":1`) })
	must(t, os.CopyFS(filepath.Join(folder, "copy"), os.DirFS(filepath.Join(folder, "state"))))
	c.runIn(t, folder, lines.String(), "import", "-", "--state", "copy").failed(t, "not those of the interrupted run")
	do(t, c.direct, "SET", "resumed:0", "changed since") // it would be named, if it were looked at again
	c.runIn(t, folder, input, "import", "-", "--state", "state").failed(t, "had named 1", "and 1 could not")
	expect(t, c.direct, "40", "XLEN", slowKey)
	do(t, c.direct, "SET", "resumed:0", strings.Repeat("v", 300))
	expectLines(t, c.run(t, "", "export", "--prefix", "resumed:").succeeded(t), lines.String())
}

func mentions(stateFolder, text string) bool {
	checkpoint, _ := os.ReadFile(filepath.Join(stateFolder, record.CheckpointFile))
	return strings.Contains(string(checkpoint), text)
}
