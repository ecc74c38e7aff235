package admin

import (
	"strings"
	"testing"
)

func TestNodesThatRefuseALoginAreNamedTogether(t *testing.T) {
	const reason = "WRONGPASS invalid username-password pair"
	var answers []Answer
	for _, name := range []string{"us-1", "us-2", "us-3"} {
		answers = append(answers, failedAnswer(Member{Name: name, Region: "us"}, Refusal(reason)))
	}
	var printed strings.Builder
	if err := Summarize(answers).Print(&printed); err != nil {
		t.Fatal(err)
	}
	if text := printed.String(); strings.Count(text, reason) != 1 || !strings.Contains(text, "us-1, us-2, us-3 turned you away") {
		t.Errorf("status prints:\n%s", text)
	}
}
