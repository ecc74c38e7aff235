package once

import "testing"

func TestAnyTextFromAScriptMayQuoteAValue(t *testing.T) {
	for reply, want := range map[string]bool{
		"+OK\r\n": false, ":-1\r\n": false, "$-1\r\n": false, "-WRONGTYPE no\r\n": false, "*3\r\n+OK\r\n+OK\r\n:1\r\n": false,
		"$3\r\nann\r\n": true, "*1\r\n-TAKEN by ann\r\n": true, "*1\r\n+ann\r\n": true, "*2\r\n+OK\r\n*1\r\n+OK ann\r\n": true,
	} {
		if got := quotes([]byte("user"+reply), 0); got != want {
			t.Errorf("%q is taken to quote a value: %v", reply, got)
		}
	}
}

func TestOnlyTheWritesOwnEntryIDIsNoQuote(t *testing.T) {
	const written = 1799600000123_456
	for row, want := range map[string]bool{
		"$18\r\n1799600000123-1824\r\n": false, "*2\r\n:1\r\n$15\r\n1799600000123-0\r\n": false, "\n+\r\n-:1\r\n": false,
		"$18\r\n1799600000122-1824\r\n": true, "$17\r\n1799600000123-ann\r\n": true, "*2\r\n$15\r\n1799600000123-0\r\n$3\r\nann\r\n": true,
		"$20\r\n1799600000123-0\r\nann\r\n": true,
	} {
		if got := quotes([]byte(row), written); got != want {
			t.Errorf("%q is taken to quote a value: %v", row, got)
		}
	}
}
