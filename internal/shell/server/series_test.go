package server

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// queueBehindOne sends some commands, which all wait for an earlier one. The function that it returns answers the backend's
// next request, which must be a series of so many commands, or a single one.
func queueBehindOne(t *testing.T, active version.Number, lines ...string) (*peer, func(count int, response command.Response)) {
	calls := make(chan Call, 2)
	config := Config{Backend: backend(func(call Call) { calls <- call }), Tokens: signer}
	client := startWith(t, config, func(layout *topology.Map) { layout.Gate.Active = active }).dial()
	client.send(append(append([]string{"SET first v NX"}, lines...), "CAUSAL - GET marker")...)
	first, marker := <-calls, <-calls
	describe(marker)
	describe(first)
	client.expect("STRONG first…")
	return client, func(count int, response command.Response) {
		t.Helper()
		call, got := <-calls, 1
		if call.Request.Operation.IsTransaction() && command.IsSeries(call.Request.Steps()) {
			got = len(call.Request.Steps()) - 1
		}
		if got != count {
			t.Errorf("the request for %s has %d commands, and not %d", call.Request.Key, got, count)
		}
		call.Done(response)
	}
}

func replying(reply string) command.Response {
	return command.Response{Reply: []byte(reply), Past: command.Past{Complete: 1}}
}

func failingWith(class command.Class) command.Response {
	return command.Response{Error: command.Errorf(class, "no")}
}

func TestBareStrongWritesOfOneSlotShareARoundTrip(t *testing.T) {
	client, answer := queueBehindOne(t, version.Sixth,
		"EVAL a 1 {t}a", "EVAL b 1 {t}b", "HSETNX {t}a f v", "SET {t}c v NX", "SET {t}d v NX", "SET {u}a v NX", "GET {u}a", "SET {u}b v NX")
	answer(5, replying("*6\r\n-ERR its own\r\n*1\r\n:7\r\n-WRONGTYPE no\r\n$-1\r\n$-1\r\n:3\r\n"))
	answer(2, replying("*3\r\n+OK\r\n$-1\r\n:2\r\n"))
	for range 3 {
		answer(1, replying(":1\r\n"))
	}
	client.expect("(error) ERR its own", "[7]", "(error) WRONGTYPE no", "OK", "(nil)", "1", "1", "1")
}

func TestASeriesThatFailsRunsNoWriteTwice(t *testing.T) {
	writes := []string{"SET {t}a v NX", "SET {t}b v NX", "SET {t}c v NX"}
	t.Run("in doubt", func(t *testing.T) {
		client, answer := queueBehindOne(t, version.Sixth, writes...)
		answer(3, failingWith(command.Unknown))
		client.expect("(error) UNKNOWN no", "(error) UNKNOWN no", "(error) UNKNOWN no")
	})
	t.Run("refused", func(t *testing.T) {
		client, answer := queueBehindOne(t, version.Sixth, writes...)
		answer(3, failingWith(command.NoQuorum))
		answer(2, replying("*3\r\n:2\r\n:3\r\n:2\r\n"))
		client.expect("(error) NOQUORUM no", "2", "3")
	})
	t.Run("too large together", func(t *testing.T) {
		client, answer := queueBehindOne(t, version.Sixth, writes[:2]...)
		answer(2, failingWith(command.Invalid))
		answer(1, replying(":1\r\n"))
		answer(1, replying(":2\r\n"))
		client.expect("1", "2")
	})
}

func TestNoSeriesIsSentBeforeTheSixthVersion(t *testing.T) {
	client, answer := queueBehindOne(t, version.Fifth, "SET k v NX", "SET k v NX")
	answer(1, replying(":1\r\n"))
	answer(1, replying(":2\r\n"))
	client.expect("1", "2")
}
