package admin

import (
	"strings"
	"testing"
)

func TestRacksAreWarnedOfAndCostNoHealth(t *testing.T) {
	for _, example := range []struct {
		racks [4]string // of us-1, us-2, eu-1 and ap-1
		local bool
		want  string
	}{
		{racks: [4]string{"a", "b", "a", "a"}},
		{local: true},
		{racks: [4]string{"a", "a", "b", "c"}, want: "Warning: Rack a in us holds two or more copies of shards 0-2,"},
		{racks: [4]string{"a", "", "a", "a"}, want: "Warning: No rack is set for us-2,"},
		{want: "Warning: No node has a rack,"},
	} {
		answers := healthy()
		for index, answer := range answers {
			answer.Report.Rack = example.racks[index]
			answer.Report.Local = example.local
		}
		overview := Summarize(answers)
		var text strings.Builder
		overview.Print(&text)
		wantCount := min(len(example.want), 1)
		if !overview.Healthy || len(overview.Warnings) != wantCount || !strings.Contains(text.String(), example.want) {
			t.Errorf("%+v gives:\n%s", example, &text)
		}
	}
}
