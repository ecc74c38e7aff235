package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// markedCommands has each type's read of a whole key, and then its other commands. KEY is a key, ? a value and # a digit.
// Only those that begin with ! get ONCE ids, since an erasure would wait 40 minutes for the replies of the others.
var markedCommands = map[string][]string{
	"string": {
		"GET KEY", "!SET KEY ?", "!SET KEY ? PX #00", "!SET KEY ? NX", "SET KEY ? XX GET", "!SETNX KEY ?", "GETDEL KEY", "GETEX KEY PX #00",
		"!MSET KEY ?", "!SET KEY #", "INCR KEY", "EVAL return(redis.call('SET',KEYS[1],ARGV[1],'GET')) 1 KEY ?",
		"EVAL return(redis.error_reply(tostring(redis.call('GET',KEYS[1])))) 1 KEY",
	},
	"hash":   {"HGETALL KEY", "!HSET KEY f# ?", "!HSET KEY f# ? g# ?", "HSETNX KEY f# ?", "!HDEL KEY f#", "HINCRBY KEY n #", "HGET KEY f#"},
	"set":    {"SMEMBERS KEY", "!SADD KEY ?", "!SADD KEY ? ?", "SCARD KEY", "EVAL redis.call('SREM',KEYS[1],redis.call('SMEMBERS',KEYS[1])[1]or'x') 1 KEY"},
	"sorted": {"ZRANGE KEY 0 -1", "!ZADD KEY # ?", "!ZADD KEY # ? # ?", "ZINCRBY KEY # ?", "ZPOPMIN KEY", "ZPOPMAX KEY", "ZREMRANGEBYSCORE KEY # #"},
	"stream": {"XRANGE KEY - +", "XADD KEY * f ?", "XADD KEY MAXLEN # * f ?", "!XTRIM KEY MAXLEN #", "XLEN KEY"},
}

const markedKeys = 12 // of each type

// A marker's first letters may be shared with the name before it in a file, so only its end is searched for.
var markerEnd = regexp.MustCompile(`[A-Z2-7]{14}~`)

// loadMarked sends so many random commands, at all levels. Some are refused, as a pop is at a weak level.
func loadMarked(ctx context.Context, address, kind string, count int, value func() string) {
	commands := append([]string{"!DEL KEY", "!PEXPIRE KEY #00", "PERSIST KEY"}, markedCommands[kind]...)
	for ; count > 0 && ctx.Err() == nil; count-- {
		line, once := strings.CutPrefix(commands[mathrand.IntN(len(commands))], "!")
		words := []string{[]string{"STRONG", "CAUSAL", "CAUSAL", "EVENTUAL"}[mathrand.IntN(4)], "-"}
		if once && mathrand.IntN(2) == 0 {
			words = append(words, "ONCE", rand.Text())
		}
		for word := range strings.FieldsSeq(line) {
			switch word {
			case "KEY":
				word = fmt.Sprint(kind, mathrand.IntN(markedKeys))
			case "?":
				word = value()
			default:
				word = strings.Replace(word, "#", fmt.Sprint(1+mathrand.IntN(4)), 1)
			}
			words = append(words, word)
		}
		admin.Call(ctx, address, words...)
	}
}

// markersIn leaves out Pebble's lists of files, which the manual allows to keep a few names.
func markersIn(dir string) (paths map[string]string) {
	paths = map[string]string{}
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); !strings.HasPrefix(filepath.Base(path), "MANIFEST") {
			for _, marker := range markerEnd.FindAll(content, -1) {
				paths[string(marker)] = path
			}
		}
		return nil
	})
	return paths
}

func TestEraseLeavesNoValueThatARandomLoadHasRemoved(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1, Lanes: 2})
	nodes, err := cluster.Nodes()
	must(t, err)
	writer, dir := nodes[0].Addr, cluster.Dir()
	await(t, writer, "STRONG - SET ready yes", "OK")
	var load sync.WaitGroup
	for kind := range markedCommands {
		for range 2 {
			load.Go(func() { loadMarked(t.Context(), writer, kind, 150, func() string { return rand.Text() + "~" }) })
		}
	}
	load.Wait()
	time.Sleep(2 * time.Second) // for the last TTLs, and the last strong writes' publication
	gone, live := markersIn(dir), 0
	for kind, commands := range markedCommands {
		for number := range markedKeys {
			reply, err := admin.Call(t.Context(), writer, strings.Fields(strings.Replace(commands[0], "KEY", fmt.Sprint(kind, number), 1))...)
			must(t, err)
			for _, marker := range markerEnd.FindAllString(reply.String(), -1) {
				delete(gone, marker)
				live++
			}
		}
	}
	if len(gone) < 100 || live < 20 {
		t.Fatalf("the load has removed only %d values, and left %d", len(gone), live)
	}

	// The load goes on, and a node restarts with the draft of a copy that it was setting aside.
	erasing, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	for kind := range markedCommands {
		load.Go(func() { loadMarked(erasing, writer, kind, 1000, rand.Text) })
	}
	must(t, cluster.Fault(t.Context(), "kill", nodes[1].Name))
	must(t, os.CopyFS(filepath.Join(dir, nodes[1].Name, "struck-1.new"), os.DirFS(filepath.Join(dir, nodes[1].Name, "stores"))))
	must(t, cluster.Fault(t.Context(), "start", nodes[1].Name))
	succeeds(t, "erase", "--dir", dir)
	for marker, path := range markersIn(dir) {
		if gone[marker] != "" {
			t.Errorf("%s is still in %s", marker, path)
		}
	}
}

func TestARestartedNodeGoesOnWithItsRoundOfErasure(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{NodesPerRegion: 1})
	nodes, err := cluster.Nodes()
	must(t, err)
	await(t, nodes[0].Addr, "STRONG - SET ready yes", "OK")
	must(t, cluster.Fault(t.Context(), "kill", nodes[2].Name)) // so that no round can end
	erased := make(chan error, 1)
	go func() {
		_, err := tidemark(t, "erase", "--dir", cluster.Dir())
		erased <- err
	}()
	erasure := func(wanted func(admin.Erasure) bool) (now admin.Erasure) {
		eventually(t, func() error {
			answer := admin.Survey(t.Context(), []admin.Member{{Name: nodes[0].Name, Address: nodes[0].Addr}})[0]
			if answer.Report == nil || !wanted(answer.Report.Erasure) {
				return fmt.Errorf("the node's report is %+v", answer)
			}
			now = answer.Report.Erasure
			return nil
		})
		return now
	}
	before := erasure(func(now admin.Erasure) bool { return now.WaitsFor != "" })
	time.Sleep(3 * time.Second) // for the command to see that too
	must(t, cluster.Fault(t.Context(), "kill", nodes[0].Name))
	must(t, cluster.Fault(t.Context(), "start", nodes[0].Name))
	must(t, cluster.Fault(t.Context(), "start", nodes[2].Name))
	must(t, <-erased)
	if after := erasure(func(admin.Erasure) bool { return true }); !after.Through.Equal(before.Reach) || after.Begun != 1 {
		t.Errorf("the round was %+v, and the node ends with %+v", before, after)
	}
}
