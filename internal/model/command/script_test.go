package command

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

func TestAScriptSurvivesEncoding(t *testing.T) {
	for _, line := range []string{"EVAL s 0", "EVAL s 0 a", "EVAL s 2 k k a b", "EVAL_RO s 1 k"} {
		step, _ := ParseStep(split(line))
		parsed, err := Parse(split(line))
		if err != nil || parsed.Operation != WriteTransaction || !parsed.HasScript() {
			t.Fatalf("%s gives %+v, %v", line, parsed, err)
		}
		var w wire.Writer
		parsed.Encode(&w)
		var decoded Command
		decoded.Decode(wire.NewReader(w.Bytes))
		got := decoded.Steps()[0]
		if fmt.Sprint(*got.Script) != fmt.Sprint(*step.Script) || !reflect.DeepEqual(got.Commands, step.Commands) {
			t.Errorf("%s is decoded as %+v", line, got)
		}
		if decoded.CheckVersion(version.Fifth) != nil || decoded.CheckVersion(version.Fourth) == nil {
			t.Errorf("%s is not of the fifth version", line)
		}
	}
}

// A log's scripts are run again by later releases, whose parsers must read their calls as this one's does.
// If this fails, have ParseCall give the old result in the old versions, and pin the new version beside them.
func TestWhatScriptsMayCallIsPinned(t *testing.T) {
	const pinned = "f0461ed21e8f0538"
	words := strings.Fields(`k k k 0 1 1 2 -1 1.5 (1 inf x * - + 1-1 ~ = 9223372036854775807 NX XX GT LT CH INCR GET IFEQ IFNE EX PX
		EXAT PXAT KEEPTTL PERSIST BYINT LBOUND UBOUND BYSCORE BYLEX REV LIMIT WITHSCORES COUNT MAXLEN MINID NOMKSTREAM`)
	caller := Step{Commands: []Command{{Operation: ScriptWrites, Key: []byte("k")}}}
	random, digest := rand.New(rand.NewPCG(1, 0)), sha256.New()
	for _, name := range slices.Sorted(maps.Keys(callableSince)) {
		if SyntaxNamed([]byte(name)) == nil {
			t.Errorf("%s is no command", name)
		}
		for range 4000 {
			line := name + " k"
			for range random.Uint64() % 7 {
				line += " " + words[random.Uint64()%uint64(len(words))]
			}
			called, err := caller.ParseCall(split(line), version.Fifth)
			fmt.Fprintf(digest, "%s %x %v\n", line, called.encode(), err)
		}
	}
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != pinned {
		t.Errorf("the digest is %s, and %s is pinned", got, pinned)
	}
}

func TestATransactionsDifferentScriptsShareOneLimit(t *testing.T) {
	step := func(letter string) string { return " 3 EVAL " + strings.Repeat(letter, MaxScriptBytes/2) + " 0" }
	if _, err := Parse(split("ATOMIC" + strings.Repeat(step("a")+step("b"), 10))); err != nil {
		t.Errorf("repeats of two scripts give %v", err)
	}
	if _, err := Parse(split("ATOMIC" + step("a") + step("b") + " 3 EVAL c 0")); err != errScriptsTooLarge {
		t.Errorf("a third gives %v", err)
	}
}
