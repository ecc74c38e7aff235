package known

import "testing"

func TestAKnownBugHidesNoOtherFailure(t *testing.T) {
	const head, known = "--- FAIL: TestIt (1s)\n", "    it_test.go:7: at 3s:\n        GET gave BEHIND\n"
	for output, want := range map[string]bool{
		head + known:                          true,
		head + "    a note\n" + known + known: true,
		head + known + "    it_test.go:9: a write was lost\n": false,
		head + "    it_test.go:5: a write was lost\n" + known: false,
		head + known + "panic: index out of range\n":          false,
		head + "    a note about BEHIND\n":                    false,
	} {
		if showsOnly(output, []string{"BEHIND"}) != want {
			t.Errorf("want %v for:\n%s", want, output)
		}
	}
}
