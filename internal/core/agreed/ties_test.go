package agreed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
)

// runStrong applies one request in an entry of its own. It offers no cells.
func (m *Machine) runStrong(t *testing.T, id string, words ...string) Outcome {
	request := command.Request{Level: command.Strong, Once: []byte(id)}
	var parsed [][]byte
	for _, word := range words {
		parsed = append(parsed, []byte(word))
	}
	if err := request.Parse(parsed); err != nil {
		t.Fatal(err)
	}
	m.beginEntry()
	m.Apply(Execute(&request, Offer{Delta: cell.Delta{Key: request.Key}}, 0, Barrier{Epoch: 1}, version.Newest))
	return m.Outcome()
}

// Tombstones go by themselves. An ERR would be kept under the transaction's id, and so outlast them.
func TestKeysThatOnlyTombstonesMakeTooLargeToTieAreCrowded(t *testing.T) {
	const rounds, fieldsInRound = 18, 1000
	m := emptyMachine(t)
	m.UseVersion(version.Newest)
	eachRound := func(name string, value ...string) {
		for round := range rounds {
			words := []string{name, fmt.Sprint("{t}", round%2)}
			for field := range fieldsInRound {
				words = append(append(words, fmt.Sprint(round, strings.Repeat("f", 1000), field)), value...)
			}
			if outcome := m.runStrong(t, "", words...); string(outcome.Reply) != fmt.Sprintf(":%d\r\n", fieldsInRound) {
				t.Fatalf("%s gave %+v", name, outcome)
			}
		}
	}
	transfer := strings.Fields("ATOMIC 4 HINCRBY {t}0 n 1 4 HINCRBY {t}1 n -1")

	eachRound("HSET", "1")
	if outcome := m.runStrong(t, "first", transfer...); string(outcome.Reply) != string(replyKeysTooLarge) {
		t.Errorf("with live fields it gave %+v", outcome)
	}
	eachRound("HDEL")
	for range 2 {
		if outcome := m.runStrong(t, "second", transfer...); !outcome.Crowded || outcome.Reply != nil {
			t.Errorf("with tombstones it gave %+v", outcome)
		}
	}
	if live := m.Record([]byte("{t}0")).LiveElements(); live != 0 {
		t.Errorf("it has written %d fields", live)
	}
}
