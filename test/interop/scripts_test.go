package interop

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func TestScripts(t *testing.T) {
	c := startCluster(t, dev.Options{RoundTrips: nearby})
	t.Run("real", c.testScriptsMatchARealServer)
	t.Run("levels", c.testAScriptTakesATokenAndAnID)
	t.Run("libraries", c.testLocksAndLimitersThroughACutAndAKill)
	t.Run("recipes", c.testTheRecipesForOneRegion)
}

// No script here has a space. Those that run their arguments take the steps of transactionGrammar.
func scriptGrammar() grammar {
	const call = "redis.pcall(unpack(ARGV))"
	g := grammar{
		"<line>":   {"<script>", "<script>", "<script>", "<other>", "MULTI ; <script> ; <step> ; <script> ; EXEC"},
		"<script>": {"EVAL <source> 1 @ <step>"},
		"<source>": {
			"return(" + call + ")", "return{" + call + ",false,{true,1.9}}", "return(type(" + call + "))",
			"return{" + call + "," + call + ",redis.call('type',KEYS[1]).ok}",
		},
		"<other>": {
			"EVAL return(nil) 0", "EVAL return{KEYS,ARGV} 1 @ a b", "EVAL return(1) -1", "EVAL return(1) 2 @", "EVAL return(1) x",
			"EVAL return{err='SOLDOUT'} 0", "EVAL return(redis.status_reply('FINE')) 0", "EVAL_RO return(redis.call('exists',KEYS[1])) 1 @",
			"EVAL return(redis.pcall('set',KEYS[1],0.1+0.2)) 1 @", "EVAL return(redis.pcall('incrby',KEYS[1],2^20)) 1 @",
			"EVAL return{redis.call('ping'),redis.call('echo','x'),#redis.call('time')} 0", "SCRIPT LOAD return(7)",
			"EVALSHA ffffffffffffffffffffffffffffffffffffffff 0", "SCRIPT EXISTS x",
		},
	}
	for _, name := range []string{"<step>", "<read>", "<value>", "<option>"} {
		for _, choice := range transactionGrammar[name] {
			if !strings.HasPrefix(choice, "HGETALL") { // whose order may differ
				g[name] = append(g[name], choice)
			}
		}
	}
	return g
}

func (c cluster) testScriptsMatchARealServer(t *testing.T) {
	const seeds = 16
	lines, _ := strconv.Atoi(cmp.Or(os.Getenv("REFERENCE_STEPS"), "60"))
	reference, commands := startReferenceServer(t), scriptGrammar()
	var runs sync.WaitGroup
	for seed := range uint64(seeds) {
		hello := fmt.Sprint("HELLO ", 2+seed%2)
		ours, theirs := exact(t, "tcp", c.addresses["ap-2"], hello), exact(t, "unix", reference, hello)
		runs.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range lines {
				drawn := strings.ReplaceAll(commands.draw(random, "<line>"), "@", fmt.Sprint("scripts:", seed))
				for line := range strings.SplitSeq(drawn, " ; ") {
					if got, want := ours(line), theirs(line); got != want {
						t.Errorf("seed %d, in %s:\n%s gave %q, and the real server %q", seed, drawn, line, got, want)
						return
					}
				}
			}
		})
	}
	runs.Wait()
}

func (c cluster) testAScriptTakesATokenAndAnID(t *testing.T) {
	const source = "return(redis.call('incr',KEYS[1]))"
	us, eu, ap := plain(t, c.addresses["us-1"]), plain(t, c.addresses["eu-1"]), plain(t, c.addresses["ap-1"])
	_, token := cutToken(t, us("CAUSAL - SET levels:n 10"))
	digest := ap("SCRIPT LOAD " + source)
	reply, token := cutToken(t, ap("STRONG "+token+" ONCE first EVALSHA "+digest+" 1 levels:n"))
	expect(t, us, "STRONG - ONCE first EVALSHA "+digest+" 1 levels:n", "(error) NOSCRIPT …")
	repeat, _ := cutToken(t, us("STRONG - ONCE first EVAL "+source+" 1 levels:n"))
	if reply != "11" || repeat != reply {
		t.Errorf("the script gave %s, and its repeat %s", reply, repeat)
	}
	expect(t, eu, "CAUSAL "+token+" GET levels:n", "[11 …")

	// A script that fails keeps its writes, so its error has a token.
	failure := ap("STRONG - EVAL redis.call('incr',KEYS[1])error('late',0) 1 levels:n")
	text, token, _ := strings.Cut(failure, "; token=")
	if text != "(error) ERR late" {
		t.Fatalf("the script gave %s", failure)
	}
	expect(t, us, "CAUSAL "+token+" GET levels:n", "[12 …")
}
