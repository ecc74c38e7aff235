package once

import "testing"

func TestAnyTextFromAScriptMayQuoteAValue(t *testing.T) {
	for reply, want := range map[string]bool{
		"+OK\r\n": false, ":-1\r\n": false, "$-1\r\n": false, "-WRONGTYPE no\r\n": false, "*3\r\n+OK\r\n+OK\r\n:1\r\n": false,
		"$3\r\nann\r\n": true, "*1\r\n-TAKEN by ann\r\n": true, "*1\r\n+ann\r\n": true, "*2\r\n+OK\r\n*1\r\n+OK ann\r\n": true,
	} {
		if got := quotes([]byte("user" + reply)); got != want {
			t.Errorf("%q is taken to quote a value: %v", reply, got)
		}
	}
}
