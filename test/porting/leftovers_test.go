package porting

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func (c cluster) testAKeyDeletedBetweenRunsIsNamed(t *testing.T) {
	source, passed, rerun := c.interruptAScan(t, "logout:", "--replace")
	do(t, source, "DEL", passed)
	for range 2 { // a script that repeats the command until it succeeds must not get past the key
		rerun().failed(t, passed+`": the cluster has it, but the source has stopped giving it`, "and 1 could not")
	}
	expect(t, c.direct, "1", "DEL", passed)
	rerun().succeeded(t)
	expectCopies(t, source, c.direct)
}

// slowLine is a stream that takes a strong write for each entry.
func slowLine(key string) string {
	const entry = `{"fields":["f","v"]}`
	return `{"key":"` + strongPrefix + key + `","type":"stream","value":[` + strings.Repeat(entry+",", 59) + entry + "]}\n"
}

func (c cluster) testALineRemovedBetweenRunsIsNamed(t *testing.T) {
	folder, kept := t.TempDir(), stringLine("edited:kept", "v")+slowLine("edited")
	c.runIn(t, folder, stringLine("edited:out", "v")+kept, "import", "-").
		killWhen(t, func() bool { return do(t, c.direct, "EXISTS", "edited:out") == int64(1) })
	c.runIn(t, folder, kept, "import", "-", "--prefix", "edited:kept").succeeded(t, "under other prefixes")
	c.runIn(t, folder, kept, "import", "-").failed(t, `"edited:out": the cluster has it`, "and 1 could not")
	expect(t, c.direct, "1", "DEL", "edited:out")
	c.runIn(t, folder, kept, "import", "-").succeeded(t)
	must(t, os.Remove(folder)) // which fails if any state is left
}

// An import asks whether a deadline has passed by writing an empty string with it, and deleting that.
func (c cluster) testAKillAmidAQuestionAboutADeadline(t *testing.T) {
	folder := t.TempDir()
	lines := slowLine("probed") + fmt.Sprintf(`{"key":"probed:login","type":"string","deadline":%d,"value":"ann"}
{"key":"probed:cart","type":"hash","deadline":%[1]d,"value":[["hat","1"]]}`, farOff)
	c.runIn(t, folder, lines, "import", "-").killWhen(t, func() bool {
		return do(t, c.direct, "TTL", "probed:login").(int64) > 0 && do(t, c.direct, "TTL", "probed:cart").(int64) > 0
	})
	for _, key := range []string{"probed:login", "probed:cart"} {
		do(t, c.direct, "SET", key, "", "PXAT", farOff) // as a kill between those two writes leaves it
	}
	c.runIn(t, folder, lines, "import", "-").succeeded(t, "going on")
	expect(t, c.direct, "ann", "GET", "probed:login")
	expect(t, c.direct, "[hat 1]", "HGETALL", "probed:cart")
}
