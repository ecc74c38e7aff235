package bench

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/resp"
)

func number(text string) int {
	parsed, _ := strconv.Atoi(text)
	return parsed
}

// applyFeature returns nil for a request that the standard workload could have sent. Sets are kept as carts.
func (f *fake) applyFeature(q query) []byte {
	if deadline, has := f.deadlines[q.key]; has && time.Now().After(deadline) {
		delete(f.values, q.key)
	}
	if f.carts[q.key] == nil && (q.kind == "wishes" || q.kind == "ranking") {
		f.carts[q.key] = map[string]string{}
	}
	members := f.carts[q.key]
	switch {
	case q.is("SET", "login"):
		f.values[q.key] = q.arguments[0]
		f.deadlines[q.key] = time.Now().Add(time.Duration(number(q.arguments[2])) * time.Millisecond)
		return ok
	case q.verb == "PTTL":
		return resp.AppendInteger(nil, max(time.Until(f.deadlines[q.key]).Milliseconds(), 0))
	case q.verb == "MGET":
		return resp.AppendCommand(nil, f.values[q.key], f.values[q.arguments[0]])
	case q.verb == "XFOLLOW":
		return entriesFrom(f.threads[q.key], number(q.arguments[0]))
	case q.verb == "SADD":
		members[q.arguments[0]] = ""
		return one
	case q.verb == "SREM":
		delete(members, q.arguments[0])
		return one
	case q.verb == "SMEMBERS":
		return resp.AppendCommand(nil, slices.Sorted(maps.Keys(members))...)
	case q.verb == "ZINCRBY":
		members[q.arguments[1]] = strconv.Itoa(number(members[q.arguments[1]]) + 1)
		return bulk(members[q.arguments[1]])
	case q.verb == "ZREVRANGE":
		return bestTen(members)
	case q.verb == "RESERVE":
		count := number(f.values[q.key])
		taken := min(count, 1)
		f.values[q.key] = strconv.Itoa(count - taken)
		f.values[q.arguments[0]] = strconv.Itoa(taken)
		return integers(int64(count-taken), int64(taken))
	case q.verb == "CONFIRM":
		return resp.AppendInteger(nil, int64(number(f.values[q.arguments[0]])))
	case q.verb == "RELEASE":
		f.values[q.key] = f.values[q.arguments[0]]
		return one
	}
	return nil
}

func entriesFrom(entries []entry, cursor int) []byte {
	reply := resp.AppendBulkString(resp.AppendArray(nil, 2), strconv.Itoa(len(entries)))
	reply = resp.AppendArray(reply, len(entries)-cursor)
	for _, each := range entries[cursor:] {
		reply = resp.AppendCommand(resp.AppendBulkString(resp.AppendArray(reply, 2), each.id), each.fields...)
	}
	return reply
}

func bestTen(scores map[string]string) []byte {
	byScore := func(a, b string) int { return cmp.Compare(number(scores[b]), number(scores[a])) }
	var words []string
	for _, member := range slices.SortedFunc(maps.Keys(scores), byScore)[:min(len(scores), 10)] {
		words = append(words, member, scores[member])
	}
	return resp.AppendCommand(nil, words...)
}

// runFeaturesUntil offers the same pages ever more slowly until a run will do, since a busy machine sheds most.
func runFeaturesUntil(t *testing.T, meddler func() func(*fake, query) []byte, willDo func(*report.Report) bool) {
	t.Helper()
	options := small()
	options.Shop.Features = 60
	options.Shop.Users = 100
	options.Shop.Zipf = 1.5
	options.Shop.Mix["edit"] = 10
	options.Shop.Mix["checkout"] = 6
	options.Shop.SkipBooks = true
	for options.Rate = 4000; ; options.Rate /= 2 {
		outcome := mustRun(t, startFake(t, meddler()), options)
		if willDo(outcome) {
			return
		}
		if options.Duration > 30*time.Second {
			t.Fatalf("the last run had the rows %+v, and found %+v", outcome.Rows, outcome.Wrong)
		}
		options.Duration *= 2
	}
}

func TestEachFeatureIsTimedAndFaultsAreNotWrongAnswers(t *testing.T) {
	t.Parallel()
	runFeaturesUntil(t, unruly, func(outcome *report.Report) bool {
		if len(outcome.Wrong) > 0 {
			t.Fatalf("a correct store was found wrong: %+v", outcome.Wrong)
		}
		for class := report.ExpiringRead; class <= report.SortedSetWrite; class++ {
			if !slices.ContainsFunc(outcome.Rows, func(row report.Row) bool { return row.Name == class.String() }) {
				return false
			}
		}
		return true
	})
}

func TestEachCheckOfAFeatureCanFail(t *testing.T) {
	say := func(reply []byte) func(*fake, query) []byte { return func(*fake, query) []byte { return reply } }
	for _, each := range []struct {
		name, check, verb, kind string
		lie                     func(*fake, query) []byte
	}{
		{"a key that goes early", "expire", "GET", "login", say(null)},
		{"a lost deadline", "expire", "PTTL", "login", say(resp.AppendInteger(nil, -1))},
		{"a release that gives nothing back", "stock", "RELEASE", "voucher", say(one)},
		{"a lost member", "a set", "SADD", "wishes", say(one)},
		{"a lost increment", "ranking", "ZINCRBY", "ranking", say(bulk("1"))},
		{"a double increment", "ranking", "ZINCRBY", "ranking", func(f *fake, q query) []byte {
			f.apply(q)
			return nil
		}},
		{"a repeated entry", "follower", "XFOLLOW", "thread", func(f *fake, q query) []byte {
			return entriesFrom(f.threads[q.key], 0)
		}},
		{"a skipped entry", "follower", "XFOLLOW", "thread", say(entriesFrom(nil, 0))},
		{"a torn snapshot", "price showed before", "MGET", "listing", func(f *fake, q query) []byte {
			return resp.AppendCommand(nil, f.first[q.key], f.values[q.arguments[0]])
		}},
		{"a stale fresh read", "fresh", "GET", "price", func(f *fake, q query) []byte { return bulk(f.first[q.key]) }},
	} {
		meddle := func(f *fake, q query) []byte {
			if q.is(each.verb, each.kind) {
				return each.lie(f, q)
			}
			return nil
		}
		caught := func(wrong report.Wrong) bool { return strings.Contains(wrong.Check, each.check) }
		t.Run(each.name, func(t *testing.T) {
			t.Parallel()
			runFeaturesUntil(t, func() func(*fake, query) []byte { return meddle },
				func(outcome *report.Report) bool { return slices.ContainsFunc(outcome.Wrong, caught) })
		})
	}
}
