package check

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/model/command"
)

// script builds a history from lines such as
//
//	ann causal SET x a -> OK
//	bob strong +ann @eu once=1 3-9 GET x -> a
//
// Each client carries its last token, unless "bare"; "+ann" adds ann's. Line n
// runs from second n to n and a half, unless a span is given. "final" marks a
// final read, and "destroyed=2.7" a write that had no copy left from then on. "eu=2.7" says that
// eu had a copy of it until then, and "redone=3" that its ONCE id took effect anew. A result in
// capitals, other than OK, is an error. A hash reads as "field value ...", and a Redis stream as "id=text ...".
// "unnamed" marks a command that was sent with no level and token, and carries only its session's.
func script(t *testing.T, text string) *history.History {
	t.Helper()
	record := &history.History{}
	var clients []string
	tokens := map[string][]int{}
	levels := map[string]command.Level{"strong": command.Strong, "causal": command.Causal, "eventual": command.Eventual}
	for id, line := range strings.Split(strings.TrimSpace(text), "\n") {
		request, result, _ := strings.Cut(line, "->")
		words := strings.Fields(request)
		client := words[0]
		if !slices.Contains(clients, client) {
			clients = append(clients, client)
		}
		call := time.Duration(id) * time.Second
		operation := history.Operation{
			ID: id, Client: slices.Index(clients, client), Region: "us", Level: levels[words[1]],
			Carries: slices.Clone(tokens[client]), Timeout: time.Minute, Call: call, Return: call + time.Second/2,
		}
		for words = words[2:]; syntaxes[words[0]].words == nil; words = words[1:] {
			modify(t, &operation, words[0], tokens)
		}
		operation.Node, operation.Words = operation.Region+"-1", words
		if operation.Outcome = outcome(words[0], strings.TrimSpace(result)); operation.Answered() {
			tokens[client] = []int{id}
		}
		record.Operations = append(record.Operations, operation)
	}
	return record
}

func modify(t *testing.T, operation *history.Operation, word string, tokens map[string][]int) {
	from, until, isSpan := strings.Cut(word, "-")
	switch {
	case word == "bare":
		operation.Carries = nil
	case word == "unnamed":
		operation.Bare = true
	case word == "final":
		operation.Final, operation.Carries = true, nil
	case word[0] == '+':
		operation.Carries = append(operation.Carries, tokens[word[1:]]...)
	case word[0] == '@':
		operation.Region = word[1:]
	case strings.HasPrefix(word, "once="):
		operation.Once = word
	case strings.HasPrefix(word, "destroyed="):
		operation.DestroyedAt, _ = time.ParseDuration(strings.TrimPrefix(word, "destroyed=") + "s")
	case strings.HasPrefix(word, "eu="):
		until, _ := time.ParseDuration(strings.TrimPrefix(word, "eu=") + "s")
		operation.CopiesDestroyedAt = map[string]time.Duration{"eu": until}
	case strings.HasPrefix(word, "redone="):
		operation.RedoneAt, _ = time.ParseDuration(strings.TrimPrefix(word, "redone=") + "s")
	case isSpan:
		operation.Call, _ = time.ParseDuration(from + "s")
		operation.Return, _ = time.ParseDuration(until + "s")
	default:
		t.Fatalf("cannot read %q", word)
	}
}

func outcome(name, result string) history.Outcome {
	reply := history.Bulk(result)
	switch {
	case result == "OK":
		reply.Kind = '+'
	case result != strings.ToLower(result):
		return history.Outcome{Error: result}
	case result == "nil":
		reply = history.Reply{Kind: '$', Nil: true}
	case name == "XRANGE", name == "XREVRANGE":
		reply = history.Array()
		for entry := range strings.FieldsSeq(result) {
			id, text, _ := strings.Cut(entry, "=")
			reply.Items = append(reply.Items, history.Reply{Kind: '*', Items: []history.Reply{history.Bulk(id), history.Array("text", text)}})
		}
	case replyKinds[name] == "*":
		reply = history.Array(strings.Fields(result)...)
	case replyKinds[name] == ":":
		if _, err := strconv.Atoi(result); err == nil {
			reply.Kind = ':'
		}
	}
	return history.Outcome{Reply: reply.Encode()}
}

// example is a history, and the promise that it breaks, if any.
type example struct {
	name   string
	breaks Promise
	script string
}

const nothing Promise = ""

func expect(t *testing.T, record *history.History, breaks Promise) {
	t.Helper()
	report := Check(record)
	if breaks == nothing && report.Verdict != Passed {
		t.Errorf("a good history was not passed:\n%s", report)
	}
	if breaks != nothing && (report.Verdict != Failed || report.Broken[breaks] == 0) {
		t.Errorf("%q should be broken:\n%s", breaks, report)
	}
}

// run judges what the examples' replies say. They do not list the faults behind their errors, so no answer is owed.
func run(t *testing.T, examples []example) {
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			record := script(t, example.script)
			record.FaultsUnknown = true
			expect(t, record, example.breaks)
		})
	}
}
