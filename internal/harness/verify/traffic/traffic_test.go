package traffic_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/harness/verify/traffic"
	"github.com/quayside/tidemark/internal/model/command"
)

// flaw may do an operation wrongly; if not, it returns nil.
type flaw func(s *store, operation history.Operation) *history.Outcome

// record runs overlapping clients against the store. Some requests are refused,
// and some left in doubt, to take effect much later or never.
func record(seed uint64, flaw flaw) *history.History {
	const clients, steps = 24, 30_000
	nodes := []traffic.Node{{Name: "us-1", Region: "us"}, {Name: "eu-1", Region: "eu"}, {Name: "ap-1", Region: "ap"}}
	generator := traffic.New(traffic.Config{Seed: seed, Clients: clients, Nodes: nodes})
	s := newStore(seed)
	random := rand.New(rand.NewPCG(seed, 1))
	inFlight, outcomes, late := map[int]history.Operation{}, map[int]history.Outcome{}, map[int]history.Operation{}
	for step := range steps {
		if operation, due := late[step]; due {
			s.perform(operation)
		}
		client, now := random.IntN(clients), time.Duration(step)*time.Millisecond
		operation, busy := inFlight[client]
		outcome, done := outcomes[operation.ID]
		switch roll := random.IntN(100); {
		case !busy:
			inFlight[client] = generator.Next(client, now)
		case done:
			generator.Finish(operation.ID, now, outcome)
			delete(inFlight, client)
		case roll < 3:
			outcomes[operation.ID] = history.Outcome{Error: "NOQUORUM"}
		case roll < 8:
			outcomes[operation.ID] = history.Outcome{Error: "UNKNOWN"}
			late[step+random.IntN(300)] = operation
		default:
			outcomes[operation.ID] = answer(s, operation, flaw, roll < 12)
		}
	}
	s.converge()
	for _, words := range generator.FinalReads() {
		read := history.Operation{Region: "us", Words: words, Final: true, Call: steps * time.Millisecond, Return: steps * time.Millisecond}
		read.Reply = s.perform(read).Encode()
		generator.Record(read)
	}
	generator.History().FaultsUnknown, generator.History().Quiet = true, steps*time.Millisecond
	return generator.History()
}

func answer(s *store, operation history.Operation, flaw flaw, flawed bool) history.Outcome {
	if flawed && flaw != nil {
		if outcome := flaw(s, operation); outcome != nil {
			return *outcome
		}
	}
	return history.Outcome{Reply: s.perform(operation).Encode()}
}

func TestACorrectStorePasses(t *testing.T) {
	for seed := range uint64(10) {
		report := check.Check(record(seed, nil))
		if report.Verdict != check.Passed || report.Coverage.LinearizedKeys < 50 || report.Coverage.InDoubt < 100 {
			t.Fatalf("seed %d:\n%s", seed, report)
		}
	}
}

func TestRegionsTakeTurnsOnOneKey(t *testing.T) {
	const minTurns = 12
	operations := record(1, nil).Operations
	turns, lastRegion, longest := map[string]int{}, map[string]string{}, map[string]int{}
	for _, write := range operations {
		if len(write.Carries) == 0 || write.Level != command.Causal || !write.Answered() {
			continue
		}
		name, key, read := write.Words[0], write.Key(), operations[write.Carries[0]]
		answers := read.Key() == key && read.Words[0] != name && write.Region != lastRegion[key]
		if answers && write.Once != "" {
			turns[key]++
			lastRegion[key] = write.Region
			longest[name] = max(longest[name], turns[key])
		}
	}
	if min(longest["XADD"], longest["HSET"], longest["INCRBY"]) < minTurns {
		t.Errorf("the longest conversations have these turns: %v", longest)
	}
}

func TestFlawsAreFound(t *testing.T) {
	// fromEmptyCopy answers as a copy that has heard of nothing, and then forgets.
	fromEmptyCopy := func(level command.Level, name string) flaw {
		return func(s *store, operation history.Operation) *history.Outcome {
			if operation.Level != level || operation.Words[0] != name {
				return nil
			}
			return &history.Outcome{Reply: evaluate(map[string]string{}, operation.Words, "1-0").Encode()}
		}
	}
	for promise, flaw := range map[check.Promise]flaw{
		check.Causal: func(s *store, _ history.Operation) *history.Outcome {
			s.forgetsDependencies = true
			return nil
		},
		check.Linearizable: fromEmptyCopy(command.Strong, "GET"),
		check.Durable:      fromEmptyCopy(command.Eventual, "XADD"),
		check.Fresh: func(s *store, _ history.Operation) *history.Outcome {
			s.ignoresFresh = true
			return nil
		},
		check.Once: func(s *store, operation history.Operation) *history.Outcome {
			delete(s.results, operation.Once)
			return nil
		},
		check.Refusal: func(s *store, operation history.Operation) *history.Outcome {
			s.perform(operation)
			return &history.Outcome{Error: "OVERLOADED"}
		},
	} {
		if report := check.Check(record(1, flaw)); report.Broken[promise] == 0 {
			t.Errorf("%q was broken unnoticed:\n%s", promise, report)
		}
	}
}

func TestFlawsInSetsAreFound(t *testing.T) {
	for _, name := range []string{"SADD", "ZADD", "ZINCRBY"} {
		forgets := func(_ *store, operation history.Operation) *history.Outcome {
			if operation.Words[0] != name || operation.Level == command.Strong {
				return nil
			}
			return &history.Outcome{Reply: evaluate(map[string]string{}, operation.Words, "").Encode()}
		}
		if report := check.Check(record(1, forgets)); report.Broken[check.Causal] == 0 {
			t.Errorf("a %s was lost unnoticed:\n%s", name, report)
		}
	}
}

func TestASeedGivesOneHistoryWhichSurvivesSaving(t *testing.T) {
	var file bytes.Buffer
	if err := record(7, nil).Save(&file); err != nil {
		t.Fatal(err)
	}
	if _, err := history.Load(bytes.NewReader(file.Bytes()[:file.Len()/2])); err == nil {
		t.Error("half a history was loaded")
	}
	loaded, err := history.Load(&file)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(loaded, record(7, nil)) {
		t.Error("the histories differ")
	}
}
