package importer

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/ops/record"
)

// test/porting has the tests with real servers.

func streamOf(values string) record.Record {
	stream := record.Record{Key: "chat\xff", Type: record.Stream}
	for _, value := range values {
		stream.Elements = append(stream.Elements, record.Element{"says", string(value)})
	}
	return stream
}

func TestOnlyTheImportsOwnHalfOfAKeyIsCompleted(t *testing.T) {
	for _, c := range []struct {
		theirs           string
		resumed, replace bool
		outcome          error
		present          int
		overwrite        bool
	}{
		{theirs: "abc", outcome: errSame},
		{theirs: "ab", outcome: errConflict},
		{theirs: "ab", resumed: true, present: 2},
		{theirs: "ac", resumed: true, outcome: errConflict},
		{theirs: "abcd", resumed: true, outcome: errConflict},
		{theirs: "ab", replace: true, present: 2},
		{theirs: "ac", replace: true, overwrite: true},
	} {
		j := job{Record: streamOf("abc"), resumed: c.resumed}
		outcome := j.judge(&fetched{Record: streamOf(c.theirs)}, c.replace)
		if outcome != c.outcome || j.present != c.present || j.overwrite != c.overwrite {
			t.Errorf("%+v: got %v, with %d present and overwrite %t", c, outcome, j.present, j.overwrite)
		}
	}
}

func TestAClientsEmptyStringIsNotTakenForTheImportsOwn(t *testing.T) {
	const deadline = 1_900_000_000_000
	for theirs, want := range map[int64]error{deadline: nil, deadline - 60_000: errConflict, 0: errConflict} {
		j := job{Record: record.Record{Type: record.String, Elements: []record.Element{{"ann"}}, Deadline: deadline}, resumed: true}
		empty := fetched{Record: record.Record{Type: record.String, Elements: []record.Element{{""}}, Deadline: theirs}}
		if got := j.judge(&empty, false); got != want {
			t.Errorf("with the deadline %d it gave %v, want %v", theirs, got, want)
		}
	}
}

// These are Redis 7's figures for 1,000 entries that share 1,400 bytes of names.
func TestTheEstimateForAStreamCoversTheNamesInEachEntry(t *testing.T) {
	const memory, reply = 32_792, 1_456_956
	key := fetched{Record: record.Record{Type: record.Stream}, length: 1000, asked: redis.NewCmdResult(int64(memory), nil)}
	if takeMemory(&key); key.mostBytes < reply {
		t.Errorf("a reply of %d bytes is taken for at most %d", reply, key.mostBytes)
	}
}

func TestIntentsOutlastEveryRunUntilTheirKeysAreMet(t *testing.T) {
	settings := Import{
		Source: NewLines("lines", strings.NewReader("")), Target: &Target{}, StatePath: t.TempDir(),
		Report: &record.Report{Log: t.Logf},
	}
	j := &job{Record: streamOf("abc")}
	for run := range 3 {
		s, err := openState(t.Context(), settings)
		if err == nil && run == 0 {
			_, err = s.begin([]*job{j})
		}
		if err != nil {
			t.Fatal(err)
		}
		nonce, found := s.inheritedNonce(j.Key)
		if run > 0 && (!found || nonce != j.nonce) {
			t.Errorf("run %d has the nonce %q, want %q", run, nonce, j.nonce)
		}
		s.close()
	}
}
