package evaluate_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/table"
)

// Every replica runs the steps in one event, so a costly transaction would stall a whole shard.
func TestStepsAreCountedByWhatTheyGoThroughThoughTheirRepliesAreShort(t *testing.T) {
	large, middling := strings.Repeat("x", command.MaxValueBytes), strings.Repeat("x", 10<<10)
	for _, c := range []struct {
		first, then string
		times       int
		refused     bool
	}{
		{"HSET k f " + large, "HMGET k" + strings.Repeat(" f", 40), 2, true},
		{"HSET k f " + middling, "HMGET k" + strings.Repeat(" f", 10000), 1, true},
		{"HSET k f " + large, "HINCRBY k f 1", 100, true},
		{"SET k " + large, "GETEX k", 100, true},
		{"SET k " + large, "SET k v NX GET", 100, true},
		{"SET k " + large, "GETEX k", 5, false},
		{"HSET k f " + large, "HMGET k f f", 3, false},
		{"HSET k f " + large, "HINCRBY k other 1", 999, false},
		{"HSET k f " + middling, "HSET k f " + middling, 300, false},
	} {
		first, _ := command.ParseStep(bytes.Fields([]byte(c.first)))
		then, _ := command.ParseStep(bytes.Fields([]byte(c.then)))
		rest := slices.Repeat([]command.Step{then}, c.times)
		held := newRecord()
		run(t, held, cell.Author{Stamp: 1}, c.first)
		refusals := fmt.Sprint(evaluate.RefuseSteps(only(held), rest, version.Newest) != nil,
			evaluate.RefuseSteps(only(newRecord()), append([]command.Step{first}, rest...), version.Newest) != nil)
		if refusals != fmt.Sprint(c.refused, c.refused) {
			t.Errorf("%.12s and %d times %.20s: refused if the first came before, and if it is a step: %s", c.first, c.times, c.then, refusals)
		}
	}
}

func only(record *table.Record) evaluate.Records {
	return func([]byte) *table.Record { return record }
}
